"""`Batches` makes one sequence for any ranks and workers, by size or by duration, from one corpus or several."""

import contextlib
import hashlib
import io
import itertools
import pickle
from collections import Counter
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
import soundfile

import hedgerow
from hedgerow import InvalidInput, NotFound, Snapshot
from hedgerow.client.batching import mixture, plan
from hedgerow.ordering.stream import stratified

torch = pytest.importorskip("torch")

from torch.utils.data import DataLoader  # noqa: E402

from hedgerow.torch import Batches, IterableDataset  # noqa: E402

MODES = [{"batch_size": 7}, {"max_duration": 100}]


def clips(count):
    """From 1 to 30 s, in no order."""
    return 1 + np.arange(count) * 7919 % 2901 / 100


@pytest.fixture
def corpus(tmp_path):
    store, names = hedgerow.connect(tmp_path), itertools.count()

    def make(seconds, first=0, **columns):
        branch, numbers = store.create_branch(f"c{next(names)}"), range(first, first + len(seconds))
        ids = pa.array(map(str, numbers), pa.string())
        branch.import_rows({"id": ids, "n": numbers, "duration": seconds, **columns})
        return store.snapshot(branch.name)

    return make


@pytest.fixture
def small_windows(monkeypatch):
    monkeypatch.setattr(plan, "_WINDOW_ROWS", 64)


def numbers(batches, workers=0):
    return [batch["n"].tolist() for batch in DataLoader(batches, batch_size=None, num_workers=workers)]


def flat(batches):
    return list(itertools.chain.from_iterable(batches))


@pytest.mark.parametrize("count", [1, 2, 255, 257, 1023, 2049, 70_001])
def test_the_stratified_order_is_a_permutation_however_it_is_cut(count):
    whole = stratified(count, 5, 0, count)
    assert np.array_equal(np.sort(whole), np.arange(count))
    assert np.array_equal(stratified(count, 5, count // 3, count), whole[count // 3 :])


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_any_ranks_and_workers_take_one_sequence_from_any_point(corpus, small_windows, mode):
    pin = corpus(clips(500))
    batches = Batches(pin, ["n"], **mode)
    first = numbers(batches)
    batches.seek(1)
    whole = numbers(batches)
    assert sorted(flat(first)) == sorted(flat(whole)) == list(range(500))
    assert len(whole) == batches.count(1) and len({*map(frozenset, first)} & {*map(frozenset, whole)}) < 20
    for ranks, workers, done in (2, 3, 0), (3, 2, 17), (5, 0, len(whole) - 3), (1, 0, len(whole) + 1):
        for rank in range(ranks):
            batches = Batches(pin, ["n"], shard=(rank, ranks), **mode)
            batches.seek(1, done)
            assert numbers(pickle.loads(pickle.dumps(batches)), workers) == whole[done + rank :: ranks]
    assert numbers(batches) == []
    with pytest.raises(InvalidInput, match="began inside epoch 1"):
        numbers(batches)


@pytest.mark.parametrize("even", [False, True])
def test_windows_that_need_more_batches_than_the_sample_lose_no_row(corpus, small_windows, monkeypatch, even):
    monkeypatch.setattr(plan, "_SAMPLED_WINDOWS", 1)
    seconds = np.ones(640)
    seconds[::40] = 40
    pin = corpus(seconds)

    def read(done=0, **options):
        batches = Batches(pin, ["n"], max_duration=40, **options)
        batches.seek(0, done)
        return numbers(batches)

    whole = read()
    assert sorted(flat(whole)) == list(range(640))
    regular = Batches(pin, ["n"], max_duration=40)._plan.regular
    assert len(whole) > regular + 6
    assert max(seconds[batch].max() * len(batch) for batch in whole) == 40
    for done in 0, 7, regular - 1, regular, regular + 4:
        left = whole[done : len(whole) - (len(whole) - done) % 3 * even]
        assert [read(done, shard=(rank, 3), even=even) for rank in range(3)] == [left[r::3] for r in range(3)]


@pytest.mark.parametrize(
    ("seconds", "limit", "least_fill"),
    [
        (clips(40_000), 600, 0.95),
        (np.sort(clips(70_000)), 600, 0.95),
        (clips(300), 600, 0.3),
        (clips(900), 30, 0.7),
    ],
    ids=["many", "sorted", "few", "tight"],
)
def test_batches_are_full_and_have_little_padding(corpus, seconds, limit, least_fill):
    batches = [batch["duration"] for batch in Batches(corpus(seconds), ["duration"], max_duration=limit)]
    padded = [float(batch.max()) * len(batch) for batch in batches]
    assert sum(map(len, batches)) == len(seconds) and max(padded) <= limit
    assert seconds.sum() > 0.95 * sum(padded) and seconds.sum() > least_fill * limit * len(batches)
    longest = [float(batch.max()) for batch in batches]
    assert longest not in (sorted(longest), sorted(longest, reverse=True))


def test_batch_size_caps_clips_of_no_length(corpus):
    batches = numbers(Batches(corpus([0.0] * 9 + [5.0] * 3), ["n"], max_duration=10, batch_size=4))
    assert sorted(flat(batches)) == list(range(12)) and max(map(len, batches)) == 4


def test_the_first_batch_reads_no_more_of_a_larger_pin(corpus, small_windows, monkeypatch):
    read, take = [], Snapshot.take
    monkeypatch.setattr(
        Snapshot, "take", lambda pin, rows, columns: read.append(len(rows)) or take(pin, rows, columns)
    )
    for count in 6_400, 64_000:
        read.clear()
        batches = Batches(corpus(clips(count)), ["n"], max_duration=100, shard=(63, 64))
        batches.seek(3, count // 10)
        next(iter(batches))
        assert sum(read) < 10 * 64


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_corpora_mix_by_weight_all_through_an_epoch(corpus, small_windows, mode):
    large, small = corpus(clips(900), note=pa.nulls(900)), corpus(clips(120), 1000, note=["x"] * 120)
    batches = list(Batches([(large, 3), (small, 1)], ["n", "id", "note"], **mode))
    rows = flat(batch["n"].tolist() for batch in batches)
    seen = Counter(rows)
    assert len(rows) == 1200 and len(seen) == 1020
    assert {seen[n] for n in range(900)} == {1} and {seen[n] for n in range(1000, 1120)} == {2, 3}
    assert all(60 <= sum(n >= 1000 for n in rows[at : at + 300]) <= 90 for at in range(0, 1200, 300))
    assert flat(batch["id"] for batch in batches) == list(map(str, rows))
    assert flat(batch["note"] for batch in batches) == ["x" if n >= 1000 else None for n in rows]
    by_size = numbers(Batches([(large, 0.9), (small, 0.12)], ["n"], **mode))
    assert sorted(flat(by_size)) == sorted(seen)


def test_by_size_only_the_last_batch_is_short(corpus, small_windows):
    pin = corpus(clips(500))
    assert list(map(len, numbers(Batches(pin, ["n"], batch_size=7)))) == [7] * 71 + [3]
    assert flat(numbers(Batches(pin, ["n"], batch_size=7, shuffle=None))) == list(range(500))
    for even, lengths in (False, [15, 14]), (True, [14, 14]):
        parts = [Batches(pin, ["n"], batch_size=7, shard=(rank, 5), even=even) for rank in (1, 2)]
        assert [len(DataLoader(part, None, num_workers=2)) for part in parts] == lengths
        assert [len(numbers(part)) for part in parts] == lengths


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_an_empty_pin_has_no_batches(corpus, mode):
    assert list(Batches(corpus(pa.array([], pa.float64())), ["id"], **mode)) == []


def test_the_duration_is_any_column_of_seconds(store, n):
    main, ids = store.create_branch(n.main), list("abcd")
    main.import_rows({"id": ids})
    kinds = {
        "whole": [1, 5, 1, 5],
        "exact": list(map(Decimal, "1515")),
        "ms": pa.array([1000, 5000] * 2, pa.duration("ms")),
    }
    main.attach("audio", {"id": ids, **kinds})
    for key in kinds:
        batches = Batches(store.snapshot(n.main), ["id"], max_duration=10, duration=f"audio/{key}")
        assert sorted(sorted(batch["id"]) for batch in batches) == [["a", "c"], ["b", "d"]]


def test_a_duration_that_import_measured_comes_first(store, n):
    main = store.create_branch(n.main)
    main.import_rows({"id": list("ac")})
    main.attach("import", {"id": list("ac"), "duration": [1.0, 1.0]})
    assert [sorted(batch["id"]) for batch in Batches(store.snapshot(n.main), ["id"], max_duration=2)] == [
        ["a", "c"]
    ]
    main.import_rows({"id": list("bd"), "duration": [5, 5000]})
    main.attach("import", {"id": ["d"], "duration": [5.0]})
    batches = Batches(store.snapshot(n.main), ["id"], max_duration=10)
    assert sorted(sorted(batch["id"]) for batch in batches) == [["a", "c"], ["b", "d"]]


@pytest.mark.parametrize("where", [None, "id != ''"])
@pytest.mark.parametrize("replaced", ["b", "ab"])
def test_a_duration_that_is_left_over_from_other_audio_is_refused(store, n, replaced, where):
    main, ids = store.create_branch(n.main), list(replaced)
    main.import_rows({"id": list("ab"), "payload": [b"a", b"b"], "duration": [1.0, 1.0]})
    main.attach("import", {"id": list("ab"), "duration": [1.0, 1.0]})
    main.import_rows({"id": ["never measured"], "payload": [b"c"], "duration": [1.0]})
    main.import_rows({"id": ["never measured"], "payload": [b"louder"]}, replace=True)
    main.import_rows({"id": ids, "payload": [b"much longer"] * len(ids)}, replace=True)
    pin = store.pin(n.main, f"{n.main}-pin", where=where)
    with pytest.raises(InvalidInput, match=r"'[ab]' has had another payload.*duration='duration'"):
        Batches(pin, ["id"], max_duration=10)
    assert Batches(pin, ["id"], max_duration=10, duration="duration").count(0) == 1
    main.import_rows({"id": ids, "duration": [10.0] * len(ids)}, replace=True)
    assert Batches(store.snapshot(n.main), ["id"], max_duration=10).count(0) == 1 + len(ids)


def wav(seconds, level=0.0):
    soundfile.write(file := io.BytesIO(), np.full(round(seconds * 8000), level), 8000, format="WAV")
    return file.getvalue()


@pytest.mark.parametrize("columns", [["id"], ["id", "payload"]])
@pytest.mark.parametrize("way", ["own", "copy", "mixed copy"])
def test_new_audio_is_refused_only_if_its_length_differs(tmp_path, columns, way):
    lab, other = (hedgerow.connect(tmp_path / name) for name in ("lab", "other"))
    main, ids = lab.create_branch("main"), list("abcd")
    rows = {"id": ids, "payload": [wav(1)] * 3 + [wav(9)], "payload_start": [None] * 3 + [2.0]}
    main.import_rows(rows | {"duration": [1.0] * 4})
    main.attach("import", {"id": ids[:3], "duration": [1.0] * 3})
    other.create_branch("more").import_rows(
        {"id": list("wxyz"), "payload": [wav(1)] * 4, "duration": [1.0] * 4}
    )

    def read(name, **options):
        pin = lab.snapshot(name) if way == "own" else lab.copy(name, hedgerow.connect(tmp_path / name))
        sources = [(other.snapshot("more"), 1), (pin, 1)] if way == "mixed copy" else pin
        return sorted(flat(batch["id"] for batch in Batches(sources, columns, max_duration=8, **options)))[:4]

    main.import_rows({"id": ["a"], "payload": [wav(1.01, 0.5)]}, replace=True)
    lab.pin("main", "denoised")
    assert read("denoised") == ids
    main.import_rows({"id": ["b"], "payload": [wav(5)]}, replace=True)
    lab.pin("main", "longer")
    with pytest.raises(InvalidInput, match=r"'b' lasts 5 s.*duration='duration'"):
        read("longer")
    assert read("longer", duration="duration") == ids


@pytest.mark.parametrize("bad", [None, float("nan"), -1.0, 10.5])
def test_a_clip_that_fits_no_batch_is_named(corpus, bad):
    with pytest.raises(InvalidInput, match="for '1'"):
        Batches(corpus([1.0, bad, 10.0]), ["n"], max_duration=10)


def test_bad_arguments_are_refused(corpus):
    pin, other, empty = corpus([1.0], x=[1]), corpus([1.0], x=["a"]), corpus([])
    for sources in [], "run", [pin], [(pin, 0)], [(pin, "1")], [(pin, 1), (other, 1)], [(pin, 1), (empty, 1)]:
        with pytest.raises(InvalidInput):
            Batches(sources, ["x"], batch_size=1)
    for options in (
        {},
        {"max_duration": 0},
        {"batch_size": 1, "shard": (2, 2)},
        {"max_duration": 1, "duration": "id"},
    ):
        with pytest.raises(InvalidInput):
            Batches(pin, ["x"], **options)
    with pytest.raises(NotFound, match="such as 'duration'"):
        Batches(pin, ["x"], max_duration=1, duration="seconds")
    with pytest.raises(InvalidInput):
        Batches(pin, ["x"], batch_size=1).seek(0, -1)


@pytest.mark.parametrize(("large", "small", "weight"), [(20_000, 5000, 1), (3000, 40, 0.5), (300, 1, 0.1)])
def test_no_batch_by_duration_holds_a_clip_twice(corpus, large, small, weight):
    sources = [(corpus(clips(large)), 1), (corpus(clips(small), 100_000), weight)]
    batches, before = (
        list(Batches(sources, ["n", "duration"], max_duration=300, order=o)) for o in (None, 1)
    )
    rows, old_rows = ([batch["n"].tolist() for batch in each] for each in (batches, before))
    assert all(len(set(batch)) == len(batch) for batch in rows)
    assert any(len(set(batch)) < len(batch) for batch in old_rows)
    assert sorted(flat(rows)) == sorted(flat(old_rows))
    padded = [float(batch["duration"].max()) * len(batch["n"]) for batch in batches]
    assert max(padded) <= 300 and sum(float(batch["duration"].sum()) for batch in batches) > 0.95 * sum(
        padded
    )


@pytest.mark.parametrize("seconds", [clips(400), np.arange(400) % 3], ids=["varied", "tied"])
@pytest.mark.parametrize("window_rows", [64, 16_384])
def test_nor_one_that_several_sources_have(corpus, monkeypatch, seconds, window_rows):
    monkeypatch.setattr(plan, "_WINDOW_ROWS", window_rows)
    sources = [(corpus(seconds), 4), (corpus(seconds[:100]), 2), (corpus(seconds[50:350], 50), 3)]
    batches = Batches(sources, ["n", "duration"], max_duration=300, order=3)
    found, before = list(batches), numbers(Batches(sources, ["n"], max_duration=300, order=2))
    rows = [batch["n"].tolist() for batch in found]
    assert all(len(set(batch)) == len(batch) for batch in rows)
    assert any(len(set(batch)) < len(batch) for batch in before)
    assert sorted(flat(rows)) == sorted(flat(before)) and batches.count() == len(rows)
    padded = [float(batch["duration"].max()) * len(batch["n"]) for batch in found]
    assert max(padded) <= 300 and sum(float(each["duration"].sum()) for each in found) > 0.95 * sum(padded)


@pytest.mark.filterwarnings("error")
def test_corpora_that_only_use_the_same_ids_keep_their_order(corpus):
    sources = [(corpus(clips(300)), 1), (corpus(clips(300) + 0.001), 1)]
    now, before = (Batches(sources, ["n"], max_duration=300, order=order) for order in (None, 2))
    now.seek(0, 2)
    assert numbers(now) == numbers(before)[2:]


@pytest.fixture
def seldom_shared(corpus, monkeypatch):
    """Sources with so few clips in common that the sampled window may have none twice in a batch."""
    monkeypatch.setattr(plan, "_WINDOW_ROWS", 64)
    monkeypatch.setattr(plan, "_SAMPLED_WINDOWS", 1)
    return [(corpus(clips(400)), 10), (corpus(clips(400)[:40]), 1)]


@pytest.mark.parametrize("most_rows", [100, 1000], ids=["looked up", "scanned"])
def test_a_mix_that_shares_few_clips_is_refused_too(seldom_shared, corpus, monkeypatch, most_rows):
    monkeypatch.setattr(mixture, "_MOST_COMPARED_ROWS", most_rows)
    monkeypatch.setattr(mixture, "_IDS_AT_ONCE", 16)
    large, small = (source for source, _ in seldom_shared)
    unrelated = [(large, 10), (corpus(clips(40) + 0.001), 1), (corpus(clips(40) + 0.002), 1)]
    last_is_shared = [*unrelated, (corpus([clips(40)[-1] + 0.002], 39), 0.01)]
    for seed in range(8):
        for sources in seldom_shared, last_is_shared:
            with pytest.raises(InvalidInput, match="order=3"):
                Batches(sources, ["n"], max_duration=300, shuffle=seed)
    assert numbers(Batches(unrelated, ["n"], max_duration=300))
    assert numbers(Batches([(large, 1), (small, 1)], ["n"], max_duration=300, batch_size=1))


def test_one_too_large_to_compare_is_refused_before_such_a_batch(seldom_shared, monkeypatch):
    monkeypatch.setattr(mixture, "_MOST_COMPARED_ROWS", 10)
    under_way = 0
    for seed in range(8):
        before = numbers(Batches(seldom_shared, ["n"], max_duration=300, shuffle=seed, order=2))
        given = []
        has_twice = any(len(set(each)) < len(each) for each in before)
        with pytest.raises(InvalidInput, match="order=3") if has_twice else contextlib.nullcontext():
            batches = Batches(seldom_shared, ["n"], max_duration=300, shuffle=seed)
            for batch in pickle.loads(pickle.dumps(batches)):
                given.append(batch["n"].tolist())
        assert given == before[: len(given)] and all(len(set(each)) == len(each) for each in given)
        assert has_twice or given == before
        under_way += 0 < len(given) < len(before)
    assert under_way


@pytest.mark.filterwarnings("error")
def test_a_count_of_batches_must_name_its_order_only_where_the_order_changed(corpus, small_windows):
    large, small, tiny = corpus(clips(900)), corpus(clips(120), 1000), corpus(clips(10), 2000)
    changed = [(large, 3), (tiny, 1)]
    with pytest.warns(UserWarning, match="order=1"):
        Batches(changed, ["n"], max_duration=100).seek(0, 5)
    Batches(changed, ["n"], max_duration=100).seek(1)
    for order in 1, 2:
        Batches(changed, ["n"], max_duration=100, order=order).seek(0, 5)
    for sources, mode in (large, MODES[1]), ([(large, 3), (small, 1)], MODES[1]), (changed, MODES[0]):
        now, before = (Batches(sources, ["n"], order=order, **mode) for order in (None, 1))
        now.seek(0, 5)
        assert numbers(now) == numbers(before)[5:]


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_even_never_leaves_out_a_whole_epoch(corpus, mode):
    pin = corpus([14.0] * 21)
    for rank in range(4):
        for use in [iter, len] if "batch_size" in mode else [iter]:
            with pytest.raises(InvalidInput, match="it has 3"):
                use(Batches(pin, ["n"], shard=(rank, 4), even=True, **mode))
        with pytest.raises(InvalidInput, match="all 21 rows"):
            list(IterableDataset(pin, ["n"], shard=(rank, 22), even=True))
    batches = Batches(pin, ["n"], shard=(0, 3), even=True, **mode)
    batches.seek(0, 2)
    assert not numbers(batches)
    batches.seek(0)
    assert len(numbers(batches)) == 1


def test_the_sequence_never_changes(corpus):
    sources = [(corpus(clips(70_000)), 0.9), (corpus(clips(3000), 100_000), 0.1)]
    found = []
    for mode in {"batch_size": 32}, {"max_duration": 600}:
        batches = Batches(sources, ["n"], shuffle=7, shard=(3, 50), **mode)
        batches.seek(2, 100)
        found.append(numbers(batches))
    assert hashlib.sha256(repr(found).encode()).hexdigest()[:16] == "0d41104623e907e5"


@pytest.mark.parametrize(("small", "order"), [(700, 2), (15, 1), (15, 2), (15, 3), (3000, 3)])
def test_the_store_counts_the_spills_for_all_readers(store, n, small_windows, monkeypatch, small, order):
    monkeypatch.setattr(plan, "_SAMPLED_WINDOWS", 1)
    sources = []
    for name, rows, weight in ("a", 3000, 2), ("b", small, 1):
        store.create_branch(n[name]).import_rows({"id": list(map(str, range(rows))), "duration": clips(rows)})
        sources.append((store.snapshot(n[name]), weight))
    by_duration = Batches(sources, ["id"], max_duration=60, order=order)._plan
    with monkeypatch.context() as patch:
        patch.setattr(plan.ByDuration, "question", lambda *_: None)
        alone = plan.Epoch(by_duration, 1)
        spilled = range(by_duration.regular, alone.count())
        wanted = [batch.tolist() for batch in alone.batches(spilled)]
    planned, window = [], plan.ByDuration.window
    monkeypatch.setattr(plan.ByDuration, "window", lambda *given: planned.append(given) or window(*given))
    shared = plan.Epoch(by_duration, 1)
    assert (shared.count(), planned) == (spilled.stop, []) and len(spilled) > 10
    assert [batch.tolist() for batch in shared.batches(spilled)] == wanted


def test_the_store_names_a_clip_that_is_too_long(corpus, small_windows):
    seconds = clips(2000)
    for at in range(0, 2000, 100):  # One that the quota's sample does not meet.
        with contextlib.suppress(InvalidInput):
            batches = Batches(corpus(np.where(np.arange(2000) == at, 99, seconds)), ["n"], max_duration=60)
            break
    with pytest.raises(InvalidInput, match=f"99.0 for '{at}'"):
        batches.count()


def test_an_epoch_too_long_to_count_is_refused_and_can_still_be_read(corpus, monkeypatch):
    batches = Batches([(corpus(clips(50)), 1), (corpus(clips(50), 50), 1e-12)], ["n"], max_duration=100)
    monkeypatch.setattr(plan.questions, "totals", lambda *_: pytest.fail("it would fill the memory"))
    with pytest.raises(InvalidInput, match="weights"):
        batches.count()
    assert len(next(iter(batches))["n"])
