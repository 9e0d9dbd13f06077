import itertools
import random
from types import SimpleNamespace

import pytest
from blake3 import blake3

from hedgerow.engine.payloads import parts
from hedgerow.errors import Unavailable
from hedgerow.format import payloads
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import BLOCK_BYTES, Fragment
from hedgerow.storage.coding.pieces import FULL_BYTES, NEARLY_FULL_BYTES, Cut, choose_k
from hedgerow.storage.objects import Damaged, object_name

SIZES = [0, 1, 64, 65, 1000, 100_001, NEARLY_FULL_BYTES - 1, NEARLY_FULL_BYTES, FULL_BYTES, FULL_BYTES + 1]


def content(size):
    return blake3(b"hedgerow").digest(size)


def stored(data, k, count):
    name = object_name(1, data)
    return name, [head + body for head, body in fragments.encode(name, data, k, range(count))]


def read(name, fragment, start, stop):
    """As a holder would, from its disk."""
    found = Fragment.parse(name, fragment)
    head, body = fragment[: found.head_bytes], fragment[found.head_bytes :]
    blocks = found.blocks(start, stop)
    return found.verified(head, body[blocks.start : blocks.stop], start, stop)


def test_the_stored_form_never_changes():
    assert stored(b"hedgerow", 2, 4)[1][3] == bytes.fromhex(
        "ff68656467656631 00000001209ce785 64b0a392fadbfa74 0b6b942b49b6cdb2 "
        "0800000000000000 0203000000000000 ed1bd254922f0ca4 983e10a2c147a66d "
        "d323d7d6232e252d 0000000000000000 0000000000000000 0000000000000000 "
        "0000000000000000 0000000000000000 0000000000000000 0000000000000000 "
    )
    hashes = {
        (size, k): blake3(b"".join(stored(content(size), k, 2 * k + 1)[1])).hexdigest(8)
        for size, k in zip(SIZES[-5:], [2, 7, 7, 15, 4], strict=True)
    }
    assert hashes == {
        (100001, 2): "41f0539400c06145",
        (3727359, 7): "ea6e20a18b8a665f",
        (3727360, 7): "8ffb19d7a7e143d4",
        (4259840, 15): "b7df7901f4d35510",
        (4259841, 4): "bf9832c8eed325b7",
    }


@pytest.mark.parametrize("k", [2, 3, 7, 15])
@pytest.mark.parametrize("size", SIZES)
def test_any_k_fragments_give_the_object_any_range_and_any_other_fragment(size, k):
    draw, data, cut = random.Random(size + k), content(size), Cut(size, k)
    name, every = stored(data, k, 2 * k + 1)
    for _ in range(8):
        numbers, lost = draw.sample(range(2 * k + 1), k), draw.randrange(2 * k + 1)
        held = {found.number: body for found, body in (fragments.unpack(name, every[n]) for n in numbers)}
        assert cut.decode(held) == data
        [body] = cut.rebuild(held, [lost])
        assert Fragment(name, cut, lost).head(body) + body == every[lost]

        start, stop = sorted([draw.randint(0, size), draw.choice([size, draw.randint(0, size)])])
        healthy, degraded = [], []
        for number, *within in cut.stretches(start, stop - start):
            healthy.append(read(name, every[number], *within))
            degraded += cut.rebuild({n: read(name, every[n], *within) for n in numbers}, [number], *within)
        assert b"".join(healthy) == b"".join(degraded) == data[start:stop]


def test_one_piece_is_a_bare_copy():
    cut = Cut(NEARLY_FULL_BYTES, 1)
    data = content(cut.size_bytes)
    assert cut.encode(data, [0, 2]) == [data, data]
    assert cut.decode({2: data}) == data
    assert cut.stretches(5, 10) == [(0, 5, 15)]
    with pytest.raises(ValueError):
        stored(data, 1, 3)


@pytest.mark.parametrize("clip_bytes", [payloads.LARGE_BYTES, 128_000, 500_000, payloads.PART_BYTES])
def test_a_clip_of_a_full_part_is_found_without_the_parts_size(clip_bytes):
    draw = random.Random(0)
    clips = [draw.randbytes(clip_bytes) for _ in range(payloads.PART_BYTES // clip_bytes + 1)]
    chunks = next(payloads.in_parts({payloads.key_of(clip): clip for clip in clips}))
    engine = SimpleNamespace(objects=None, store=SimpleNamespace(archive_secret=bytes(16)))
    part, (keys, offsets, _) = parts.encode(engine, 1, "t" * 200, chunks, bytes(8))
    for k in 2, 7, 15:
        bodies = Cut(len(part.data), k).encode(part.data, range(k))
        for key, offset in zip(keys, offsets, strict=True):
            guessed = Cut(FULL_BYTES, k).stretches(offset, clip_bytes)
            assert b"".join(bodies[n][start:stop] for n, start, stop in guessed) == chunks[key]


@pytest.mark.parametrize("f", range(2, 16))
def test_a_large_object_takes_under_2_2_times_its_size(f):
    for size in SIZES[-5:]:
        k = choose_k(size, f, f, 2 * f + 1)
        if k == f:
            assert sum(map(len, stored(content(size), k, k + f)[1])) < 2.15 * size


def test_any_changed_byte_and_any_other_length_is_damage():
    name, every = stored(content(300), 2, 3)
    for fragment in every:
        flipped = (fragment[:at] + bytes([byte ^ 1]) + fragment[at + 1 :] for at, byte in enumerate(fragment))
        short = (fragment[:length] for length in range(len(fragment)))
        for bad in itertools.chain(flipped, short, [fragment + b"\0"]):
            with pytest.raises(Damaged):
                fragments.unpack(name, bad)
        with pytest.raises(Damaged):
            fragments.unpack(object_name(2, content(300)), fragment)


def test_damage_spoils_only_its_block():
    name, every = stored(data := content(6 * BLOCK_BYTES), 2, 2)
    bad = bytearray(every[0])
    bad[-BLOCK_BYTES - 1] ^= 1
    assert read(name, bad, 5, BLOCK_BYTES) == data[5:BLOCK_BYTES]
    assert read(name, bad, 2 * BLOCK_BYTES, 3 * BLOCK_BYTES) == data[2 * BLOCK_BYTES : 3 * BLOCK_BYTES]
    with pytest.raises(Damaged):
        read(name, bad, 5, BLOCK_BYTES + 1)


def test_a_sound_block_does_not_pass_for_one_of_another_k_or_number():
    data = content(12 * BLOCK_BYTES)
    name, k = object_name(1, data), 2
    [(head, body)] = fragments.encode(name, data, k, [3])
    assert Fragment(name, Cut(len(data), k), 3).verified(head, body[:BLOCK_BYTES], 0, 9) == body[:9]
    for other_k, number in (3, 3), (k, 2):
        with pytest.raises(Damaged):
            Fragment(name, Cut(len(data), other_k), number).verified(head, body[:BLOCK_BYTES], 0, 9)


def test_too_few_or_short_fragments_and_ranges_outside_are_refused():
    cut = Cut(1000, 3)
    held = dict(enumerate(cut.encode(content(1000), range(3))))
    for wrong in {0: held[0], 1: held[1]}, held | {1: held[1][:-1]}:
        with pytest.raises(ValueError):
            cut.decode(wrong)
    with pytest.raises(ValueError):
        cut.stretches(999, 2)


def test_k_follows_the_size_and_gives_way_to_f():
    assert [choose_k(size, 7, 7, 15) for size in (0, 32 << 10, (32 << 10) + 1, 4 << 20)] == [1, 1, 2, 7]
    assert [choose_k(4 << 20, 7, 7, live) for live in (14, 13, 8)] == [7, 6, 1]
    with pytest.raises(Unavailable):
        choose_k(1, 7, 7, 7)
