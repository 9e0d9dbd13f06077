"""A refusal holds little of the large values that it reports."""

import random

import pytest
from lab import refused, table

import hedgerow
from hedgerow.engine.data import apart
from hedgerow.engine.drafting.conflicts import Conflicts
from hedgerow.format.payloads import PART_BYTES


def rivals(tmp_path, write, count, size_bytes):
    """The refusal to merge two branches with other bytes for the same ids, and those bytes."""
    store, ids, rng = hedgerow.connect(tmp_path), [f"s{n:03}" for n in range(count)], random.Random(0)
    given = {name: [rng.randbytes(size_bytes) for _ in ids] for name in ("main", "job")}
    for name, data in given.items():
        write(store.create_branch(name), ids, data)
    return refused(store, "job", "main"), given


def as_payloads(branch, ids, data):
    branch.import_rows(table(ids, payload=data))


def as_values(branch, ids, data):
    branch.import_rows(table(ids))
    branch.attach("p", table(ids, k=data))


@pytest.mark.parametrize("count, size_bytes, most_bytes", [(100, 10_000, 100_000), (1, 9 << 20, PART_BYTES)])
def test_it_loads_a_few_chunks_at_a_time(tmp_path, monkeypatch, count, size_bytes, most_bytes):
    async def noting(*arguments, load=apart.load):
        loaded.append((array := await load(*arguments)).buffers()[2].size)
        return array

    loaded = []
    monkeypatch.setattr(apart, "load", noting)
    conflict, given = rivals(tmp_path, as_payloads, count, size_bytes)
    assert 0 < max(loaded) <= most_bytes
    assert conflict.total == count
    cells = conflict.cells.sort_by("id").to_pylist()
    for cell, ours, theirs in zip(cells, given["main"], given["job"], strict=True):
        assert cell["into_value"] == f"{{payload: 0x{ours[:100].hex()}"[:199] + "…"
        assert cell["source_value"] == f"{{payload: 0x{theirs[:100].hex()}"[:199] + "…"


def test_a_few_clips_are_listed_whole(tmp_path):
    conflict, given = rivals(tmp_path, as_payloads, 10, 10_000)
    listed = conflict.cells.sort_by("id")["into_value"].to_pylist()
    assert listed == [{"payload": each} for each in given["main"]]


@pytest.mark.parametrize("write", [as_payloads, as_values])
def test_it_keeps_only_what_it_will_show(tmp_path, monkeypatch, write):
    async def noting(self, *arguments, refusal=Conflicts.refusal):
        kept.append(sum(each.into_values.nbytes + each.source_values.nbytes for each in self._clashes))
        return await refusal(self, *arguments)

    kept = []
    monkeypatch.setattr(Conflicts, "refusal", noting)
    conflict, _ = rivals(tmp_path, write, 200, 10_000)
    assert len(conflict.cells) == 200
    assert 0 < max(kept) < 500_000
