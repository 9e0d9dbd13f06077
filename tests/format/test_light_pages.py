"""Light pages give back what was written, also by the specification, and damage is never a crash."""

import contextlib
import hashlib
import os
import random

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from spec_reader import id_claims, read_page, word_claims

from hedgerow import values
from hedgerow.format import claims

EVEN, HEX, UNEVEN, CODED, EDITS, COUNTING = range(1, 7)
COUNT = 700


def digest(n):
    return hashlib.md5(str(n).encode()).hexdigest()


def column(make, type=None):
    return pa.array([make(n) for n in range(COUNT)], type)


COLUMNS = {
    "hex": (HEX, column(digest)),
    "upper-case hex": (EVEN, column(lambda n: digest(n).upper())),
    "odd hex": (EVEN, column(lambda n: digest(n)[1:])),
    "hex but for a digit in each page": (EVEN, column(lambda n: digest(n)[1:] + "0/:`g"[n % 5])),
    "ordered hex": (EDITS, column(lambda n: f"{n:032x}")),
    "paths": (EDITS, column(lambda n: f"speech/{n // 50}/é/{n // 50}_{n % 50}.flac")),
    "growing": (EDITS, column(lambda n: "a" * (n % 256) if n % 3 else "a" * (n % 250) + str(n))),
    "long paths": (UNEVEN, column(lambda n: "folder/" * 40 + str(n * n * n % 1009))),
    "text": (UNEVEN, column(lambda n: digest(n)[: n % 33])),
    "empty": (EVEN, column(lambda n: "")),
    "bytes": (EVEN, column(lambda n: bytes.fromhex(digest(n)))),
    "floats": (EVEN, column(lambda n: n / 7)),
    "zeros of both signs": (CODED, column(lambda n: [0.0, -0.0][n % 2])),
    "constant": (CODED, column(lambda n: 16000, pa.int32())),
    "small numbers": (CODED, column(lambda n: n % 3, pa.int8())),
    "languages": (CODED, column(lambda n: ["en", "de", "fr", "zh", "sw"][n % 5])),
    "speakers": (CODED, column(lambda n: digest(n % 17)[: n % 17])),
    "many speakers": (CODED, column(lambda n: digest(n * 256 // COUNT))),
    "decimals": (CODED, column(lambda n: n % 7, pa.decimal128(20, 2))),
    "uuids": (EVEN, column(lambda n: bytes.fromhex(digest(n)), pa.binary(16)).cast(pa.uuid())),
}


def paged(array, page_bytes):
    starts, offsets, data = values.light_pages(array, page_bytes)
    return [
        (starts[i], starts[i + 1], bytes(data[offsets[i] : offsets[i + 1]])) for i in range(len(starts) - 1)
    ]


def read(type, pages, starts, lengths):
    return values.assemble(type, pages, (np.cumsum(lengths) - lengths, starts, lengths), int(np.sum(lengths)))


@pytest.mark.parametrize("name", COLUMNS)
@pytest.mark.parametrize("page_bytes", [1, 300, 5000, 1 << 20])
def test_any_runs_read_as_they_were_written(name, page_bytes):
    form, whole = COLUMNS[name]
    array, rng = whole[3:], np.random.default_rng(0)
    pages = paged(array, page_bytes)
    if page_bytes == 1 << 20:
        assert [page[0] for _, _, page in pages] == [form]
    specified = pa.concat_arrays([read_page(page, pa.schema([("", array.type)])) for _, _, page in pages])
    assert values.equal(specified, array).all()
    starts = np.append(rng.integers(0, len(array), 50), 0)
    lengths = np.append(np.minimum(rng.geometric(0.05, 50), len(array) - starts[:50]), len(array))
    expected = pa.concat_arrays([array.slice(*run) for run in zip(starts, lengths, strict=True)])
    assert values.as_page(read(array.type, pages, starts, lengths)) == values.as_page(
        values.canonical(expected)
    )


def test_long_runs_of_links_take_a_page_each():
    array = pa.array([*range(1 << 61, (1 << 61) + 100), *range(-70, 70), 5])
    starts, offsets, data = values.counting_pages(array)
    pages = [(starts[i], starts[i + 1], bytes(data[offsets[i] : offsets[i + 1]])) for i in range(3)]
    assert [(page[0], len(page)) for _, _, page in pages] == [(COUNTING, 20)] * 3
    assert pa.concat_arrays([read_page(page, pa.schema([("", array.type)])) for _, _, page in pages]) == array
    assert read(array.type, pages, [230, 98], [11, 4]) == pa.concat_arrays([array[230:], array[98:102]])
    assert values.counting_pages(pa.array(range(0, 400, 2))) is None
    page = pages[0][2]
    wrong = [(type, page) for type in (pa.int32(), pa.binary(), pa.list_(pa.int64()))]
    for type, stored in *wrong, (array.type, page[:-1]), (array.type, page + b"0"), (array.type, pages[2][2]):
        with pytest.raises(ValueError, match="does not hold"):
            read(type, [(0, 100, stored)], [0], [100])


@pytest.mark.parametrize("array", [[1, None], [True], [[1]], [None], pa.array([b""], pa.binary(0))])
def test_other_columns_have_none(array):
    assert values.light_pages(pa.array(array), 1000) is None


@pytest.mark.parametrize("name", COLUMNS)
def test_a_malformed_page_is_refused_or_read_within_its_bounds(name):
    array, rng = COLUMNS[name][1], random.Random(0)
    ((_, _, page),) = paged(array, 1 << 20)
    for _ in range(300):
        damaged = bytearray(page[: rng.choice([len(page), rng.randrange(len(page))])])
        for at in rng.sample(range(len(damaged)), min(len(damaged), 2)):
            damaged[at % rng.choice([12, len(damaged)])] = rng.choice([0, 1, 4, 255, rng.randrange(256)])
        with contextlib.suppress(ValueError):
            assert len(read(array.type, [(0, COUNT, bytes(damaged))], [5], [COUNT - 5])) == COUNT - 5


def spoilt(column, rng):
    pages, fields = bytearray(column.pages), {"starts": [*column.starts], "offsets": [*column.offsets]}
    for _ in range(rng.choice([1, 1, 2, 4])):
        page, luck = rng.randrange(len(column.starts) - 1), rng.random()
        at = (column.offsets[page] + rng.randrange(rng.choice([12, 40, 400, len(pages)]))) % len(pages)
        step = rng.choice([-4, -1, 1, 4, 1 << 31, 1 << 32, -(1 << 63)])
        if luck < 0.65:
            pages[at] = rng.choice([0, 1, 2, 3, 4, 5, 255, pages[at] ^ 1, rng.randrange(256)])
        elif luck < 0.8:
            before = len(pages)
            pages[at : at + rng.randrange(3)] = rng.randbytes(rng.randrange(3))
            fields["offsets"][page + 1 :] = [it + len(pages) - before for it in fields["offsets"][page + 1 :]]
        elif luck < 0.9:
            fields[rng.choice(["starts", "offsets"])][page + rng.randrange(2)] += step
        elif luck < 0.96:
            name = rng.choice(["count", "nbytes"])
            fields[name] = getattr(column, name) + step
        else:
            fields["kind"] = rng.choice([*values.LIGHT_TYPES, "bool"])
    return msgspec.structs.replace(column, pages=bytes(pages), **fields)


@pytest.mark.parametrize("name", [name for name in COLUMNS if name not in ("decimals", "uuids")])
def test_pages_that_pass_the_check_read_alike_in_every_reader(name, monkeypatch):
    monkeypatch.setattr("hedgerow.values.light.PAGE_BYTES", 2000)
    whole, rng, passed = COLUMNS[name][1][:150], random.Random(0), []
    column = values.Light.of(pa.chunked_array([whole]))
    assert values.as_array(column.take(order := np.arange(150) * 7 % 150)) == whole.take(order)
    for _ in range(int(os.environ.get("HEDGEROW_SEEDS", 1000))):
        damaged = spoilt(column, rng)
        try:
            array = values.as_array(damaged)
        except ValueError:
            passed.append(False)
            continue
        passed.append(True)
        array.validate(full=True)
        assert (len(array), array.nbytes) == (damaged.count, damaged.nbytes)
        pages, start = paged(damaged, 0), rng.randrange(len(array))
        assert [page[:2] for page in pages] == [page[:2] for page in paged(array, 2000)]
        specified = pa.concat_arrays([read_page(page, pa.schema([("", array.type)])) for *_, page in pages])
        assert values.equal(specified, array).all()
        length = rng.randint(1, len(array) - start)
        assert values.equal(read(array.type, pages, [start], [length]), array.slice(start, length)).all()
    assert any(passed) and not all(passed)


def test_ids_of_every_length_hash_as_specified():
    rng, secret = random.Random(0), bytes(range(16))
    for ids in ["é" * n for n in range(41)], [digest(n)[: rng.randrange(33)] * (n % 12) for n in range(203)]:
        found = claims.claim_ids(secret, pa.array(["before", *ids])[1:])
        assert list(zip(range(len(ids)), *(half.tolist() for half in found[:2]), strict=True)) == id_claims(
            secret, ids
        )


def test_words_read_as_they_were_written():
    addresses = np.array([0, 64, 65, 127, 128 * 64, *range(10**6, 10**6 + 200), 2**52 - 1])
    made = claims.claim_addresses("p", addresses)
    stored = claims.encode_words("p", made)
    assert claims.claimed_addresses("p", claims.decode_words("p", stored)).tolist() == addresses.tolist()
    assert list(word_claims("p", stored)) == list(zip(made.positions(), *made[:2], strict=True))
    with pytest.raises(ValueError, match="malformed"):
        claims.decode_words("p", stored[:-1])
