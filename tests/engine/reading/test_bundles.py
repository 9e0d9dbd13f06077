"""Scattered values read the same from bundles as from their segments, whatever happens to the bundles."""

import asyncio
import time
from collections import Counter
from itertools import count, cycle, islice
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.engine.coordination import lease
from hedgerow.engine.data.bundles import Bundles
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.reading import bundler, reads, selection
from hedgerow.engine.reading.bundler import Bundler
from hedgerow.engine.reading.scan_order import View
from hedgerow.folder.opening import open_folder
from hedgerow.format import records
from hedgerow.format.bundle import BundleList, parts_of
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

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


async def list_of(engine):
    (entry,) = await engine.refs.get(records.BUNDLE + "p")
    return records.decode(entry.value, type=BundleList)


def bundle(folder):
    async def work():
        engine = await open_folder(folder)
        await Bundler(engine, "test").round()
        return await list_of(engine)

    return asyncio.run(work())


@pytest.fixture
def cold_read(tmp_path, monkeypatch):
    """Reads a commit's keys in a fresh engine. Returns them, and how many segments it had to visit."""
    visits = []
    header, headers = Segments.header, Segments.headers
    monkeypatch.setattr(Segments, "header", lambda self, one: visits.append(one) or header(self, one))
    monkeypatch.setattr(Segments, "headers", lambda self, many: visits.extend(many) or headers(self, many))

    async def work(commit):
        engine = await open_folder(tmp_path)
        engine.bundles.on_miss = lambda: None
        view = await View.at(engine, commit)
        visits.clear()
        table = await reads.read(engine, view, await reads.pieces(engine, view, 0, ROWS), ["p/k", "p/t"])
        return table, len(set(visits))

    return lambda snapshot: asyncio.run(work(snapshot.id))


def test_bundles_merge_in_tiers_and_replace_every_visit(tmp_path, cold_read, monkeypatch):
    monkeypatch.setattr(bundler, "FAN_IN", 4)
    monkeypatch.setattr(bundler, "_PART_BYTES", 100_000)
    monkeypatch.setattr(bundler, "_READ_PAGES", 1)
    store = hedgerow.connect(str(tmp_path))
    main, wanted = load(store, "main"), np.full(ROWS, -1)
    for group in parts(1, 64, 300).reshape(16, 4, -1):
        scatter(main, group, wanted)
        listing = bundle(tmp_path)
    assert sum(each.entries for each in listing.bundles) == 64 * 300
    assert len(listing.bundles) < 8 and max(len(each.parts) for each in listing.bundles) > 1
    assert cold_read(store.snapshot("main")) == (expected(wanted), 0)


def test_bundled_values_follow_what_is_undone(tmp_path, cold_read):
    store = hedgerow.connect(str(tmp_path))
    main, wanted, groups = load(store, "main"), np.full(ROWS, -1), parts(9, 40)
    scatter(main, groups, wanted)
    assert bundle(tmp_path).bundles
    before = store.pin("main", "before")
    detaches = [main.detach("p", ids=IDS.take(part[:50])) for part in groups[:20]]
    store.revert(detaches[0].id, "main")
    store.revert(main.remove(IDS.take(groups[:, 70])).id, "main")
    left = wanted.copy()
    left[groups[1:20, :50]] = -1
    for _ in range(2):
        assert (cold_read(store.snapshot("main"))[0], cold_read(before)[0]) == (
            expected(left),
            expected(wanted),
        )
        bundle(tmp_path)
        store.gc()
    assert store.check().findings == []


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
    listing = bundle(tmp_path)
    assert (len(listing.bundles), listing.spare()) == (1, [])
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


@pytest.fixture
def scattered(tmp_path, monkeypatch):
    """Scatters more segments, and returns the values so far. A merge takes 4 bundles and makes several parts."""
    monkeypatch.setattr(bundler, "FAN_IN", 4)
    monkeypatch.setattr(bundler, "_BATCH_SEGMENTS", 4)
    monkeypatch.setattr(bundler, "_PART_BYTES", 50_000)
    monkeypatch.setattr(bundler, "_READ_PAGES", 1)
    monkeypatch.setattr("hedgerow.format.bundle.PAGE_ENTRIES", 100)
    main, wanted = load(hedgerow.connect(str(tmp_path)), "main"), np.full(ROWS, -1)
    left = iter(parts(1, 64, 300))

    def more(count):
        scatter(main, islice(left, count), wanted)
        return expected(wanted)

    return more


def before_each(monkeypatch, owner, name, hook):
    original = getattr(owner, name)

    async def hooked(*arguments):
        await hook(*arguments)
        return await original(*arguments)

    monkeypatch.setattr(owner, name, hooked)


def assert_bundled(folder, cold_read, wanted):
    """After a collection, the list's parts hold every value once."""
    store = hedgerow.connect(str(folder))
    listing = bundle(folder)
    store.gc()
    assert sum(each.entries for each in listing.bundles) == ROWS - wanted["p/k"].null_count
    assert sorted(listing.objects) == sorted(parts_of(listing.bundles))
    assert cold_read(store.snapshot("main")) == (wanted, 0)
    assert store.check().findings == []


def test_pending_segments_go_before_each_merge(tmp_path, scattered, cold_read, monkeypatch):
    scattered(32)
    bundled, wanted = [], []

    async def write_meanwhile(self, *_):
        bundled.append(sum(each.entries for each in (await list_of(self._engine)).bundles) // 300)
        if not wanted:
            wanted.append(await asyncio.to_thread(scattered, 4))

    before_each(monkeypatch, Bundler, "_merge", write_meanwhile)
    bundle(tmp_path)
    assert bundled == [32, 36]
    assert_bundled(tmp_path, cold_read, *wanted)


def test_a_lost_swap_is_retried_with_the_same_part(tmp_path, scattered, cold_read, monkeypatch):
    wanted, key, commit = scattered(16), records.BUNDLE + "p", SqliteRefs.commit
    losing, stored = cycle([True, False]), []

    async def rewrite_the_list(refs, guards, _):
        if key in guards and next(losing):
            (entry,) = await refs.get(key)
            await commit(refs, {}, {key: entry.value if entry else records.encode(BundleList())})

    async def note(_, name, data):
        stored.append(name)

    with monkeypatch.context() as racing:
        before_each(racing, SqliteRefs, "commit", rewrite_the_list)
        before_each(racing, FolderObjects, "put", note)
        (merged,) = bundle(tmp_path).bundles
    assert stored[4:] == parts_of([merged])
    assert_bundled(tmp_path, cold_read, wanted)


@pytest.mark.parametrize("turn", range(5))
def test_a_swap_is_not_retried_after_a_rival_did_the_work(tmp_path, scattered, cold_read, monkeypatch, turn):
    wanted, swaps = scattered(16), count()

    async def overtake(*_):
        if next(swaps) == turn:
            await Bundler(await open_folder(tmp_path), "rival").round()

    before_each(monkeypatch, Bundler, "_swap", overtake)
    bundle(tmp_path)
    assert_bundled(tmp_path, cold_read, wanted)


def test_a_bundler_leaves_a_producer_that_has_passed_to_another_machine(tmp_path, scattered, monkeypatch):
    scattered(8)
    slack = {"p": 1}

    async def refuse(*_):
        raise AssertionError("it is still bundling")

    async def work():
        await (former := Bundler(await open_folder(tmp_path), "test", slack.get)).round()
        slack["p"] = 0
        before_each(monkeypatch, FolderObjects, "put", refuse)
        await former.round()

    asyncio.run(work())


@pytest.mark.parametrize("slack", [1, 8])
def test_segments_gather_and_a_stand_in_waits_longer(tmp_path, scattered, cold_read, monkeypatch, slack):
    wanted, clock, listed = scattered(32), SimpleNamespace(monotonic=lambda: 0), []
    times = iter([bundler._GATHER_SECONDS * slack - 0.1, bundler._GATHER_SECONDS * slack])

    async def round(self):
        await self.round()
        listed.extend(map(bool, await self._engine.refs.get(records.BUNDLE + "p")))
        if not (now := next(times, None)):
            raise TimeoutError
        clock.monotonic = lambda: now

    async def work():
        await Bundler(await open_folder(tmp_path), "test", lambda _: slack).run()

    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr(bundler, "time", clock)
        patch.setattr(Bundler, "_try_round", round)
        asyncio.run(work())
    assert listed == [False, False, True]
    assert_bundled(tmp_path, cold_read, wanted)


@pytest.mark.parametrize("harm", [None, "spoilt", "refused"])
def test_a_segment_is_read_once_unless_that_goes_wrong(tmp_path, scattered, cold_read, monkeypatch, harm):
    wanted, get, reads = scattered(4), FolderObjects.get, Counter()

    async def unreliable(self, name, span=None):
        data = await get(self, name, span)
        reads[name] += bool(span)
        if harm and span and not span.offset:
            if harm == "refused":
                raise hedgerow.Unavailable("a holder is away")
            return bytes(byte ^ (at % 500 == 499) for at, byte in enumerate(bytes(data)))
        return data

    with monkeypatch.context() as patch:
        patch.setattr(FolderObjects, "get", unreliable)
        assert bundle(tmp_path).bundles
    assert reads.total() > 4 if harm else reads.total() == 4
    assert_bundled(tmp_path, cold_read, wanted)


def test_a_part_is_not_listed_after_its_epoch_was_swept(tmp_path, scattered, cold_read, monkeypatch):
    wanted, swaps = scattered(8), count()

    async def collect(_, guards, changes):
        if records.BUNDLE + "p" in guards and next(swaps) == 2:
            await asyncio.to_thread(hedgerow.connect(str(tmp_path)).gc)

    monkeypatch.setattr(lease, "SLOW_SECONDS", 10_000)
    before_each(monkeypatch, SqliteRefs, "commit", collect)
    assert len(bundle(tmp_path).objects) == 1
    assert_bundled(tmp_path, cold_read, wanted)


@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_harmed_bundle_does_not_stop_the_merges(tmp_path, scattered, cold_read, harm):
    scattered(12)
    (file,) = (tmp_path / "objects").rglob(bundle(tmp_path).objects[0])
    data = file.read_bytes()
    file.unlink()
    if harm == "damaged":
        file.write_bytes(data[:-1000] + bytes(100) + data[-900:])
    wanted = scattered(20)
    listing = bundle(tmp_path)
    assert (len(listing.bundles), listing.spare()) == (1, [])
    assert cold_read(hedgerow.connect(str(tmp_path)).snapshot("main"))[0] == wanted


def test_the_parts_of_a_failing_merge_do_not_pile_up(tmp_path, scattered, cold_read, monkeypatch):
    wanted = scattered(16)

    async def fail_near_the_end(_, bundle, part, pages):
        if pages["high"][-1] == part.high:
            raise hedgerow.Unavailable("no copy can be reached")

    with monkeypatch.context() as failing:
        before_each(failing, Bundles, "pages", fail_near_the_end)
        assert [bundle(tmp_path).spare() for _ in range(3)] == [[]] * 3
    assert_bundled(tmp_path, cold_read, wanted)


def test_the_cursor_is_saved_while_merges_keep_a_round_going(tmp_path, scattered, monkeypatch):
    scattered(32)
    cursors = []

    async def note(self, *_):
        cursors.extend(await self._engine.refs.get(records.BUNDLER + "test"))

    monkeypatch.setattr(bundler, "_SAVE_EVERY", 8)
    before_each(monkeypatch, Bundler, "_merge", note)
    listing = bundle(tmp_path)
    assert cursors[-1] and records.decode(cursors[-1].value, type=int) == listing.upto + 1


def test_dense_keys_ask_the_index_only_about_the_rows_that_are_left(tmp_path, monkeypatch):
    store, asked, find = hedgerow.connect(str(tmp_path)), [], selection.find_keys
    main, wanted, groups = load(store, "main"), np.full(ROWS, -1), parts(5, 100, 600)

    async def spy(engine, version, schema, rows):
        asked.append(len(rows) * ("p/k" in schema.names))
        return await find(engine, version, schema, rows)

    async def read(commit):
        view = await View.at(engine := await open_folder(tmp_path), commit)
        return await reads.read(engine, view, await reads.pieces(engine, view, 0, ROWS), ["p/k"])

    def rows_asked(ref, wanted):
        bundle(tmp_path)
        asked.clear()
        assert asyncio.run(read(store.snapshot(ref).id)) == expected(wanted).select(["p/k"])
        return sum(asked)

    monkeypatch.setattr(selection, "find_keys", spy)
    scatter(main, groups[:80], wanted)
    assert rows_asked("main", wanted) == 20 * 600
    store.pin("main", "early")
    early, other = wanted.copy(), wanted.copy()
    scatter(main, groups[80:], wanted)
    assert rows_asked("main", wanted) == 0
    scatter(store.create_branch("other", "early"), groups[70:90, :50], other, 7, replace=True)
    assert (rows_asked("main", wanted), rows_asked("early", early)) == (0, 20 * 600)
    assert rows_asked("other", other) == 30 * 600
    store.merge("other", "main", "source")
    main.detach("p", ids=IDS.take(groups[3, :9]))
    wanted[groups[70:90, :50]] += 7
    wanted[groups[3, :9]] = -1
    assert rows_asked("main", wanted) == 21 * 600
    store.pin("main", "most", where="id >= '000100'")
    rows_asked("most", wanted[100:])
