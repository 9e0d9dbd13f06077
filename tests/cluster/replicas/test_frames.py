"""Frames arrive whole and in order, wherever the network divides them."""

import asyncio
import random
from itertools import pairwise

from hedgerow.cluster.calls.frames import Framed, Kind


class End(Framed):
    """Its own transport, which keeps what is written."""

    def __init__(self):
        super().__init__()
        self.frames, self.written = [], b""
        self.connection_made(self)

    def on_frame(self, *frame):
        self.frames.append(frame)

    def get_extra_info(self, name):
        return None

    def is_closing(self):
        return False

    def writelines(self, parts):
        self.written += b"".join(parts)


def encoded(frames):
    async def send():
        sender = End()
        for frame in frames:
            sender.send(*frame)
        await asyncio.sleep(0)
        return sender.written

    return asyncio.run(send())


def received(stream, cuts):
    receiver = End()
    for start, stop in pairwise([0, *cuts, len(stream)]):
        receiver.data_received(stream[start:stop])
    return receiver.frames


def test_small_frames_divided_at_any_two_bytes():
    frames = [
        (Kind.PING, 0, b"", b""),
        (Kind.CALL, 2**32 - 1, b"put", b"body"),
        (Kind.CALL, 1, b"m", b""),
    ] * 2
    stream = encoded(frames)
    for first in range(len(stream) + 1):
        for second in range(first, len(stream) + 1):
            assert received(stream, [first, second]) == frames
    assert received(stream, range(len(stream))) == frames


def test_large_and_small_frames_keep_their_order():
    rng = random.Random(0)
    sizes = [0, 1, 100, 32 << 10, (32 << 10) + 1, 200_000]
    frames = [(Kind.ANSWER, number, b"", rng.randbytes(rng.choice(sizes))) for number in range(60)]
    stream = encoded(frames)
    for count in 0, 10, 3000:
        assert received(stream, sorted(rng.sample(range(len(stream)), count))) == frames


def test_a_large_frame_waits_outside_a_transport_that_is_full():
    frames = [(Kind.CALL, 1, b"put", random.Random(0).randbytes(5 << 20)), (Kind.PING, 0, b"", b"")]

    class Slow(End):
        def writelines(self, parts):
            assert sum(map(len, parts)) <= 1 << 20
            super().writelines(parts)
            self.pause_writing()

        def get_write_buffer_size(self):
            return 0

    async def send():
        sender = Slow()
        for frame in frames:
            sender.send(*frame)
        total = sender.unsent_bytes()
        await asyncio.sleep(0)
        assert 0 < len(sender.written) <= 1 << 20
        while sender.unsent_bytes():
            assert sender.unsent_bytes() + len(sender.written) == total
            sender.resume_writing()
            await asyncio.sleep(0)
        return sender.written

    assert received(asyncio.run(send()), []) == frames
