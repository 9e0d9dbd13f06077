"""Scattered values read the same from bundles as from their segments, whatever happens to the bundles."""

import asyncio
import time

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.embedded import open_folder
from hedgerow.engine.reading import bundler, reads
from hedgerow.engine.reading.bundler import Bundler
from hedgerow.engine.reading.views import View
from hedgerow.engine.segments import Segments
from hedgerow.format import records
from hedgerow.format.bundle import Shelf

ROWS = 60_000
IDS = pa.array([f"{i:06}" for i in range(ROWS)])


def load(store, name):
    branch = store.create_branch(name)
    for start in range(0, ROWS, 7000):
        branch.import_rows(pa.table({"id": IDS[start : start + 7000]}))
    return branch


def scatter(branch, parts, wanted, stamp=0, **options):
    for part in parts:
        numbers = part + stamp
        branch.attach(
            "p", pa.table({"id": IDS.take(part), "k": numbers, "t": numbers.astype(str)}), **options
        )
        wanted[part] = numbers


def parts(seed, count, size=100):
    return np.random.default_rng(seed).permutation(ROWS)[: count * size].reshape(count, size)


def expected(wanted):
    k = pa.array(wanted, mask=wanted < 0)
    return pa.table({"p/k": k, "p/t": k.cast(pa.string())})


async def shelf_of(engine):
    (entry,) = await engine.refs.get(records.BUNDLE + "p")
    return records.decode(entry.value, type=Shelf)


def bundle(folder):
    async def work():
        engine = await open_folder(folder)
        await Bundler(engine, "test").round()
        return await shelf_of(engine)

    return asyncio.run(work())


@pytest.fixture
def cold_read(tmp_path, monkeypatch):
    """Reads a commit's keys in a fresh engine. Returns them, and how many segments it had to visit."""
    visits = []
    original = Segments.header
    monkeypatch.setattr(Segments, "header", lambda *args: visits.append(1) or original(*args))

    async def work(commit):
        engine = await open_folder(tmp_path)
        engine.bundles.on_miss = lambda: None
        view = await View.at(engine, commit)
        visits.clear()
        table = await reads.read(engine, view, await reads.pieces(engine, view, 0, ROWS), ["p/k", "p/t"])
        return table, len(visits)

    return lambda snapshot: asyncio.run(work(snapshot.id))


def test_bundles_merge_in_tiers_and_replace_every_visit(tmp_path, cold_read, monkeypatch):
    monkeypatch.setattr(bundler, "FAN_IN", 4)
    monkeypatch.setattr(bundler, "_PART_BYTES", 100_000)
    monkeypatch.setattr(bundler, "_READ_PAGES", 1)
    store = hedgerow.connect(str(tmp_path))
    main, wanted = load(store, "main"), np.full(ROWS, -1)
    for group in parts(1, 64, 300).reshape(16, 4, -1):
        scatter(main, group, wanted)
        shelf = bundle(tmp_path)
    assert sum(each.entries for each in shelf.bundles) == 64 * 300
    assert len(shelf.bundles) < 8 and max(len(each.parts) for each in shelf.bundles) > 1
    assert cold_read(store.snapshot("main")) == (expected(wanted), 0)


def test_the_parts_of_an_abandoned_merge_outlive_collections_and_then_go(tmp_path, cold_read, monkeypatch):
    monkeypatch.setattr(bundler, "FAN_IN", 4)
    monkeypatch.setattr(bundler, "_PART_BYTES", 100_000)
    store, publish = hedgerow.connect(str(tmp_path)), Bundler._publish
    main, wanted = load(store, "main"), np.full(ROWS, -1)

    async def die_in_a_merge(self, producer, change):
        if change.replaced:
            raise hedgerow.Unavailable("it has crashed")
        await publish(self, producer, change)

    with monkeypatch.context() as crashing:
        crashing.setattr(Bundler, "_publish", die_in_a_merge)
        for group in parts(1, 16, 300).reshape(4, 4, -1):
            scatter(main, group, wanted)
            spare = bundle(tmp_path).spare()
    store.gc()
    assert spare and all(list((tmp_path / "objects").rglob(name)) for name in spare)
    shelf = bundle(tmp_path)
    assert (len(shelf.bundles), shelf.spare()) == (1, [])
    store.gc()
    assert not any(list((tmp_path / "objects").rglob(name)) for name in spare)
    assert cold_read(store.snapshot("main")) == (expected(wanted), 0)


def test_each_version_takes_only_its_own_values_from_a_bundle(tmp_path, cold_read):
    store = hedgerow.connect(str(tmp_path))
    main, early = load(store, "main"), np.full(ROWS, -1)
    scatter(main, parts(1, 20), early)
    pin, late, aside = store.pin("main", "early"), early.copy(), early.copy()
    scatter(store.create_branch("aside", source="main"), parts(2, 20), aside, 10**6, replace=True)
    scatter(main, parts(1, 30)[10:], late, 10**7, replace=True)
    store.create_branch("other", source="main").attach("q", pa.table({"id": IDS[:1], "k": [1]}))
    odd = load(store, "odd")
    odd.attach("p", pa.table({"id": IDS[:1], "k": ["text"], "t": [1.5]}))
    bundle(tmp_path)
    assert cold_read(pin) == (expected(early), 0)
    assert cold_read(store.snapshot("aside")) == (expected(aside), 0)
    scatter(main, parts(3, 2), late, 10**8, replace=True)
    assert cold_read(store.snapshot("main")) == (expected(late), 2)


@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_harmed_bundle_falls_back_to_the_segments(tmp_path, cold_read, harm):
    store = hedgerow.connect(str(tmp_path))
    main, wanted = load(store, "main"), np.full(ROWS, -1)
    scatter(main, parts(1, 20), wanted)
    (name,) = bundle(tmp_path).objects
    (file,) = (tmp_path / "objects").rglob(name)
    data = file.read_bytes()
    file.unlink()
    if harm == "damaged":
        file.write_bytes(data[:5000] + bytes(100) + data[5100:])
    assert cold_read(store.snapshot("main")) == (expected(wanted), 20)


def test_a_collection_keeps_bundles(tmp_path, cold_read):
    store = hedgerow.connect(str(tmp_path))
    main, wanted = load(store, "main"), np.full(ROWS, -1)
    scatter(main, parts(1, 20), wanted)
    bundle(tmp_path)
    store.gc()
    assert cold_read(store.snapshot("main")) == (expected(wanted), 0)


def test_scans_stay_the_same_while_the_store_bundles_by_itself(store, n):
    main, wanted = load(store, n.main), np.full(ROWS, -1)
    scatter(main, parts(1, 40), wanted)
    snapshot = store.snapshot(n.main)
    scans = set()
    for _ in range(12):
        table = snapshot.scan(["p/k", "p/t"]).read_all()
        assert table == expected(wanted)
        scans.add(b"".join(batch.serialize() for batch in table.to_batches()))
        time.sleep(0.25)
    assert len(scans) == 1
