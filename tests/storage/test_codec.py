import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from pyeclib.ec_iface import ECDriver

from hedgerow.storage.coding.codec import compute, term


def coded(k, count, size, seed=0):
    draw = random.Random(seed)
    pieces = {number: draw.randbytes(size) for number in range(k)}
    return [bytes(each) for each in compute(pieces, range(count))]


def times(a, b):
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = a << 1 ^ 0x11D * (a >> 7)
    return product


def test_the_bytes_never_change():
    pieces = {0: b"hedg", 1: b"erow", 2: b"\0\1\xfe\xff"}
    assert [bytes(each).hex() for each in compute(pieces, [3, 4, 30, 255])] == [
        "6f1b909c",
        "f03e2f6f",
        "39cd278d",
        "ca749415",
    ]


@pytest.mark.parametrize("k", [2, 3, 7, 15])
def test_the_bytes_are_those_that_the_docstring_defines(k):
    inverse = {a: b for a in range(256) for b in range(256) if times(a, b) == 1}
    every = coded(k, 256, 70)
    for number in k, k + 1, 30, 255:
        expected = [0] * 70
        for c in range(k):
            expected = [
                sum ^ times(byte, inverse[number ^ c]) for sum, byte in zip(expected, every[c], strict=True)
            ]
        assert every[number] == bytes(expected)


def test_pyeclibs_own_calls_give_the_same_parity():
    every = coded(7, 15, 4096)
    theirs = ECDriver(k=7, m=8, ec_type="isa_l_rs_cauchy").encode(b"".join(every[:7]))
    assert [each[-4096:] for each in theirs] == every


@pytest.mark.parametrize("k", range(1, 16))
def test_every_choice_of_k_among_15_gives_all_the_rest(k):
    """A number does not depend on how many are stored, so this covers every smaller cluster."""
    every = coded(k, 15, 65)
    for held in itertools.combinations(range(15), k):
        assert compute({n: every[n] for n in held}, range(15)) == every


@pytest.mark.parametrize("count", [*range(16, 32), 256])
def test_sampled_choices_among_more(count):
    draw = random.Random(count)
    for k in range(2, 17):
        every = coded(k, count, 65)
        for _ in range(20):
            assert compute({n: every[n] for n in draw.sample(range(count), k)}, range(count)) == every


def test_a_range_of_any_length_and_alignment_decodes_alone():
    every = coded(7, 15, 400)
    for start, length in itertools.product([0, 1, 33], range(300)):
        held = {n: memoryview(every[n])[start : start + length] for n in range(8, 15)}
        assert compute(held, range(8)) == [each[start : start + length] for each in every[:8]]


def test_one_piece_is_copied():
    assert compute({5: b"abc"}, [0, 9]) == [b"abc", b"abc"]


def test_threads_do_not_disturb_each_other():
    expected = [coded(7, 14, 100_000, seed) for seed in range(16)]
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda seed: coded(7, 14, 100_000, seed), range(16))) == expected


@pytest.mark.parametrize(
    ("held", "wanted"), [({0: b"ab", 1: b"a"}, [2]), ({0: b"a", 1: b"b"}, [256]), ({-1: b"a", 1: b"b"}, [0])]
)
def test_what_would_read_out_of_bounds_is_refused(held, wanted):
    with pytest.raises(ValueError):
        compute(held, wanted)


@pytest.mark.parametrize("length", [1, 63, 1000])
@pytest.mark.parametrize("k", [2, 3, 5])
def test_the_terms_of_any_k_add_up_to_a_piece(k, length):
    pieces = {number: random.Random(number).randbytes(length) for number in range(k)}
    bodies = compute(pieces, range(k + 3))
    for held, wanted in itertools.product(itertools.combinations(range(k + 3), k), range(k)):
        total = 0
        for number in held:
            total ^= int.from_bytes(term(held, wanted, number, bodies[number]))
        assert total.to_bytes(length) == pieces[wanted]
