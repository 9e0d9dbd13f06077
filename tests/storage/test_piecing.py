import random

import pytest

from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import Held, key_of, piecings
from hedgerow.storage.objects import object_name


def kept_of(data, k, count):
    name, wanted = object_name(1, data), [Held(k, number) for number in range(count)]
    stored = fragments.stored(name, data, wanted)
    return [(key_of(name, held), bytearray(it)) for held, it in zip(wanted, stored, strict=True)]


@pytest.mark.parametrize("seed", range(40))
def test_damage_to_every_body_is_undone_if_no_two_share_a_byte(seed):
    draw = random.Random(seed)
    k = draw.randint(1, 7)
    data = draw.randbytes(draw.randint(1, 50_000))
    kept = kept_of(data, k, k + draw.randint(2, 7))
    longest = max(len(stored) for _, stored in kept)
    for place in draw.sample(range(longest), min(longest, 40)):
        # One header must survive, to give the object's size.
        _, stored = draw.choice(kept[place < fragments.HEADER_BYTES :])
        if place < len(stored):
            stored[place] ^= draw.randint(1, 255)
    assert data in piecings(kept)


@pytest.mark.parametrize("k", [1, 3])
def test_nothing_is_made_of_noise(k):
    draw = random.Random(k)
    kept = kept_of(draw.randbytes(300_000), k, k + 2)
    for _, stored in kept[:3]:
        stored[1000:5000] = draw.randbytes(4000)
    assert not list(piecings(kept))


def test_a_body_that_is_cut_short_is_left_out():
    kept = kept_of(data := random.Random(0).randbytes(9000), 2, 5)
    del kept[0][1][500:]
    for at, (_, stored) in enumerate(kept[1:]):
        stored[100 + at] ^= 1
    assert data in piecings(kept)
