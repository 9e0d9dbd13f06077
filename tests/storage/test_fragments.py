import itertools
import random
from types import SimpleNamespace

import pytest
from blake3 import blake3

from hedgerow.engine.payloads import parts
from hedgerow.errors import Unavailable
from hedgerow.format import payloads
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import HEADER_BYTES, Fragment, Held, key_of
from hedgerow.storage.coding.pieces import FULL_BYTES, NEARLY_FULL_BYTES, Cut, choose_k
from hedgerow.storage.objects import object_name

SIZES = [0, 1, 64, 65, 1000, 100_001, NEARLY_FULL_BYTES - 1, NEARLY_FULL_BYTES, FULL_BYTES, FULL_BYTES + 1]


def content(size):
    return blake3(b"hedgerow").digest(size)


def stored(data, k, count):
    name = object_name(1, data)
    return name, fragments.stored(name, data, [Held(k, number) for number in range(count)])


def read(fragment, start, stop):
    return fragment[HEADER_BYTES:][start:stop]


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
        (100001, 2): "176e243b22582849",
        (3727359, 7): "52f8408b83c03054",
        (3727360, 7): "8199529c058ea319",
        (4259840, 15): "39dcd8900c696280",
        (4259841, 4): "f8563173c47104c8",
    }


@pytest.mark.parametrize("k", [2, 3, 7, 15])
@pytest.mark.parametrize("size", SIZES)
def test_any_k_fragments_give_the_object_any_range_and_any_other_fragment(size, k):
    draw, data, cut = random.Random(size + k), content(size), Cut(size, k)
    name, every = stored(data, k, 2 * k + 1)
    for _ in range(8):
        numbers, lost = draw.sample(range(2 * k + 1), k), draw.randrange(2 * k + 1)
        held = {n: read(every[n], 0, None) for n in numbers}
        assert cut.decode(held) == data
        [body] = cut.rebuild(held, [lost])
        assert Fragment(name, cut, lost).header(body) + body == every[lost]

        start, stop = sorted([draw.randint(0, size), draw.choice([size, draw.randint(0, size)])])
        healthy, degraded = [], []
        for number, *within in cut.stretches(start, stop - start):
            healthy.append(read(every[number], *within))
            degraded += cut.rebuild({n: read(every[n], *within) for n in numbers}, [number], *within)
        assert b"".join(healthy) == b"".join(degraded) == data[start:stop]


def test_one_piece_is_a_bare_copy():
    cut = Cut(NEARLY_FULL_BYTES, 1)
    data = content(cut.size_bytes)
    assert cut.encode(data, [0, 2]) == [data, data]
    assert cut.decode({2: data}) == data
    assert cut.stretches(5, 10) == [(0, 5, 15)]
    assert stored(data, 1, 3)[1] == [data] * 3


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
    for number, fragment in enumerate(every):
        assert fragments.is_sound(key := key_of(name, Held(2, number)), fragment)
        flipped = (fragment[:at] + bytes([byte ^ 1]) + fragment[at + 1 :] for at, byte in enumerate(fragment))
        short = (fragment[:length] for length in range(len(fragment)))
        assert not any(
            fragments.is_sound(key, bad) for bad in itertools.chain(flipped, short, [fragment + b"\0"])
        )


def test_a_sound_fragment_does_not_pass_for_one_of_another_object_k_or_number():
    name, every = stored(data := content(300), 2, 4)
    for other, held in (object_name(2, data), (2, 3)), (name, (3, 3)), (name, (2, 2)), (name, (1, 0)):
        assert not fragments.is_sound(key_of(other, Held(*held)), every[3])
    assert not fragments.is_sound(key_of(name, Held(2, 3)), every[3][:HEADER_BYTES] + read(every[2], 0, None))


@pytest.mark.parametrize("wrong", range(4))
def test_one_decoding_does_without_a_fragment_that_was_made_wrongly(wrong):
    name, every = stored(data := content(1536), 3, 4)
    every[wrong] = Fragment(name, Cut(len(data), 3), wrong).header(bytes(512)) + bytes(512)
    assert data in fragments.decodings({key_of(name, Held(3, n)): kept for n, kept in enumerate(every)})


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


@pytest.mark.parametrize("size", [1, 64, 129, 1000, 70_000])
@pytest.mark.parametrize("k", [2, 3, 7])
def test_a_put_makes_the_same_fragments_as_repair(size, k):
    name, every = stored(data := content(size), k, 2 * k)
    assert [b"".join(parts) for parts in fragments.encode(name, data, k, range(2 * k))] == every
