"""Pages that one native call reads and checks, straight from this machine's files."""

import os
import sys

import numpy as np
import pyarrow as pa
import pytest
from xxhash import xxh3_64_intdigest

import hedgerow
from hedgerow import values
from hedgerow.engine.data import _pages, pages, segments
from hedgerow.format.segment import Column
from hedgerow.storage import _at_hand


def load(path, size, checksum, offset=0, type=b"t", most_bytes=sys.maxsize):
    column = Column(b"t", [0, 4], [1, 1 + size], [checksum])
    visit = (os.fsencode(path), offset), 64, 68, {"x": column}, [0], [4]
    return _pages.load((visit,), {"x": type, "y": b"u"}, pa.allocate_buffer, most_bytes)


@pytest.fixture
def file(tmp_path):
    data = np.random.default_rng(0).bytes(70_000)
    (tmp_path / "file").write_bytes(data)
    with open(tmp_path / "file") as opened:
        if not _at_hand.read_into(opened.fileno(), bytearray(1), 0):
            pytest.skip("this file system cannot read without waiting")
    return tmp_path / "file", data


def test_pages_of_every_length_are_checked_as_the_library_checks_them(file):
    path, data = file
    for size in *range(1, 2200), 65_535, 65_536, 65_537:
        page = data[4 : 4 + size]
        ((start, stop, found),), nulls = load(path, size, xxh3_64_intdigest(page), 3)
        assert (start, stop, bytes(found), nulls) == (64, 68, page, [(64, 68, None)])
        assert load(path, size, xxh3_64_intdigest(page) ^ 1 << size % 64, 3) is None


def test_any_trouble_gives_nothing(file):
    path, data = file
    checksum = xxh3_64_intdigest(data[1:1001])
    assert load(path, 1000, checksum)
    assert load(path.with_name("absent"), 1000, checksum) is None
    assert load(path, 1000, checksum, offset=69_500) is None
    assert load(path, 1000, checksum, type=b"narrower") is None
    assert load(path, 1000, checksum, most_bytes=999) is None


def test_the_pages_that_hold_ranges():
    rng = np.random.default_rng(0)
    for _ in range(300):
        bounds = np.unique([0, 60, *rng.integers(0, 60, 8)])
        starts, stops = np.sort(rng.choice(61, 2 * rng.integers(1, 6), replace=False)).reshape(-1, 2).T
        positions = np.concatenate(list(map(np.arange, starts, stops)))
        expected = np.unique(bounds.searchsorted(positions, "right") - 1).tolist()
        assert _pages.holding(bounds.tolist(), starts.tolist(), stops.copy().data) == expected


@pytest.mark.parametrize("form", ["even", "hex", "uneven"])
def test_a_page_that_was_checked_once_is_read_by_its_blocks(file, form):
    """Damage to the blocks of a value gives nothing. Damage elsewhere does not stop it from being read."""
    path, rng = file[0], np.random.default_rng(1)
    sizes = rng.integers(0, 30, 2000) if form == "uneven" else [16] * 2000
    column = pa.array([rng.bytes(size).hex() if form == "hex" else rng.bytes(size) for size in sizes])
    starts, offsets, stored = values.light_pages(column, values.PAGE_BYTES)
    page = bytes(stored[: offsets[1]])
    described = {"x": Column(b"t", starts[:2], [0, len(page)], [xxh3_64_intdigest(page)])}

    def pick(start, stored):
        path.write_bytes(stored)
        visit = (os.fsencode(path), 0), 0, starts[1], described, [start], [start + 3]
        found = _pages.load((visit,), {"x": b"t"}, lambda size: bytearray(b"\xff" * size), sys.maxsize)
        return found and values.assemble(column.type, found[0], np.array([[0], [start], [3]]), 3)

    for start in range(0, starts[1] - 2, 3):
        assert pick(start, page) == column[start : start + 3]
    for start in 0, starts[1] // 2, starts[1] - 3:
        outcomes = []
        for at in range(0, len(page), 1024):
            outcomes.append(found := pick(start, page[:at] + bytes([page[at] ^ 1]) + page[at + 1 :]))
            assert found is None or found == column[start : start + 3]
        assert 0 < sum(each is None for each in outcomes) <= 16 < len(outcomes)


def test_few_values_are_picked_from_pages_of_every_form(file, tmp_path, monkeypatch):
    rng, store, rows = np.random.default_rng(0), hedgerow.connect(tmp_path / "store"), 40_000
    table = pa.table(
        {
            "id": [rng.bytes(16).hex() for _ in range(rows)],
            "coded": rng.choice(["en", "de"], rows),
            "edited": [f"clips/part-{n // 100}/{n}.flac" for n in range(rows)],
            "even": rng.random(rows),
            "nulls": pa.array(np.arange(rows), mask=np.arange(rows) % 3 == 0),
            "uneven": [rng.bytes(size) for size in rng.integers(0, 40, rows)],
            "uneven codes": rng.choice(["", "a", "longer"], rows),
        }
    )
    main = store.create_branch("main")
    for start in range(0, rows, 5000):
        main.import_rows(table.slice(start, 5000))
    snapshot = store.snapshot("main")
    monkeypatch.setattr(segments, "_SLAB_SEGMENTS", 2)
    monkeypatch.delattr(pages.Pages, "read")
    for count in 1, 9, 100, 1000:
        for chosen in (
            rng.integers(0, rows, count),
            (rng.integers(0, rows - 9, (count, 1)) + range(9)).ravel(),
        ):
            assert snapshot.take(chosen) == table.take(chosen)
