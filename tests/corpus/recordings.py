"""Makes audio in many codecs, and trims, shifts and decodes it, through FFmpeg's libraries."""

import io
import zlib

import av
import numpy as np
from corpora import RATE


def sweep(seconds, rate=RATE):
    """No two stretches of it are alike."""
    time = np.arange(round(seconds * rate)) / rate
    noise = np.random.default_rng(1).standard_normal(len(time))
    return (
        0.4 * np.sin(2 * np.pi * (200 * time + 90 * time**2)) * (0.6 + 0.4 * np.sin(7 * time)) + noise / 100
    )


def made(container, codec, seconds=3, rate=RATE, tracks=1, **options):
    file = io.BytesIO()
    with av.open(file, "w", container, options=options) as out:
        streams = [out.add_stream(codec, rate, layout="mono") for _ in range(tracks)]
        for stream in streams:
            stream.codec_context.bit_rate = 24_000
        for stream in streams:
            frame = av.AudioFrame.from_ndarray(np.float32(sweep(seconds, rate))[None], "flt", "mono")
            frame.rate, frame.pts = rate, 0
            out.mux([*stream.encode(frame), *stream.encode(None)])
    return file.getvalue()


def remuxed(data, container, moved):
    """Each packet's time in seconds is `moved`, and the packet is dropped if that gives None."""
    file = io.BytesIO()
    with av.open(io.BytesIO(data)) as old, av.open(file, "w", container) as out:
        stream = out.add_stream_from_template(old.streams.audio[0])
        for packet in (each for each in old.demux(audio=0) if each.size):
            if (seconds := moved(packet.pts * packet.time_base)) is not None:
                packet.pts = packet.dts = round(seconds / packet.time_base)
                packet.stream = stream
                out.mux(packet)
    return file.getvalue()


def heard(data):
    """Its first track's samples, between -1 and 1, and their rate."""
    frames = []
    with av.open(io.BytesIO(data)) as file:
        for packet in file.demux(audio=0):
            try:
                frames += packet.decode()
            except av.InvalidDataError:
                continue
    samples = np.concatenate([each.to_ndarray()[0] for each in frames])
    return samples / (-np.iinfo(samples.dtype).min if samples.dtype.kind == "i" else 1), frames[0].rate


def signed(ogg):
    """With each page's checksum made anew. It is zlib's, with the bits in the other order."""
    pages = [b"OggS" + each for each in ogg.split(b"OggS")[1:]]
    mirrored = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))
    sums = (
        zlib.crc32((it[:22] + bytes(4) + it[26:]).translate(mirrored), 2**32 - 1) ^ (2**32 - 1)
        for it in pages
    )
    return b"".join(
        it[:22] + crc.to_bytes(4).translate(mirrored) + it[26:] for it, crc in zip(pages, sums, strict=True)
    )
