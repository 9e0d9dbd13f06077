"""The generated data has the shape that the benchmark claims for it."""

import numpy as np
import pyarrow as pa
import pytest

from hedgerow.bench.data import Corpus, Producer, count_from, seed_of
from hedgerow.bench.plan import Kind, Plan
from hedgerow.bench.settings import Fate, Settings, Twist


@pytest.mark.parametrize("style", ["random", "ordered", "paths"])
@pytest.mark.parametrize("payload_bytes", [0, 13, 32])
def test_a_row_depends_only_on_its_number(style, payload_bytes):
    corpus = Corpus(seed_of("a"), style, payload_bytes)
    numbers = count_from(2**50, 1000)
    table = corpus.rows(numbers)
    table.validate(full=True)
    ids = table["id"].to_pylist()
    assert len(set(ids)) == 1000
    assert (ids == sorted(ids)) == (style == "ordered")
    assert all(each.endswith(".flac") and "/" in each for each in ids) == (style == "paths")
    assert {len(payload) for payload in table["payload"].to_pylist()} == {payload_bytes}
    assert corpus.rows(numbers[[700, 3]]).equals(table.take([700, 3]))
    assert corpus.numbers(table["id"].chunk(0).slice(5)).tolist() == numbers[5:].tolist()


@pytest.mark.parametrize("scattered", [False, True])
@pytest.mark.parametrize("blocks", [1, 7, 64])
def test_slots_cover_each_row_once(scattered, blocks):
    producer = Producer("p", scattered, blocks, batch_rows=50)
    slots = [producer.numbers(slot) for slot in range(blocks)]
    assert sorted(np.concatenate(slots).tolist()) == list(range(blocks * 50))
    for slot, numbers in enumerate(slots):
        assert [each.tolist() for each in producer.places(numbers)] == [[slot] * 50, list(range(50))]


def test_a_scattered_slot_spreads_over_a_huge_trunk():
    numbers = Producer("p", True, 80_000, 10_000).numbers(123)
    tenths, _ = np.histogram(numbers, bins=10, range=(0, 800_000_000))
    assert tenths.min() > 880 and tenths.max() < 1120


def test_the_plan_has_the_stated_mix_and_rate():
    plan = Plan(Settings(run="r", base="b", rate=333, seconds=100, open_branches=0, trunks=30))
    assert np.bincount(plan.kind) / plan.size == pytest.approx([0.5, 0.25, 0.25], abs=0.01)
    assert np.bincount(plan.twist)[Twist.RESUBMIT :] / plan.size == pytest.approx([0.01] * 3, abs=0.003)
    assert plan.cycles[plan.start < 100].sum() == pytest.approx(33_300, abs=1)
    traffic = np.bincount(plan.trunk)
    assert traffic[0] > 30 * traffic[-1] > 0


def test_half_of_the_bad_days_cycles_overlap():
    plan = Plan(Settings(run="r", base="b", mix="bad-day", rate=333, seconds=100, open_branches=0))
    jobs = np.flatnonzero(plan.start < 100)
    overlaps = [each.overlaps for job in jobs for each in plan.script(job) if each.fate == Fate.MERGE]
    assert len(overlaps) == pytest.approx(33_300, abs=17)
    assert np.mean(overlaps) == pytest.approx(0.5, abs=0.015)


@pytest.mark.parametrize("mix", ["all", "bad-day"])
def test_no_two_jobs_share_a_cell_when_a_small_trunk_runs_out(mix):
    plan = Plan(Settings(run="r", base="b", mix=mix, rows=100, batch_rows=10, rate=100, seconds=3))
    cells = {
        (job, None if plan.kind[job] == Kind.IMPORT else plan.producer(job).name, number)
        for job in range(plan.size)
        for attempt in range(len(plan.script(job)))
        for number in plan.numbers(job, attempt).tolist()
    }
    assert len({cell[1:] for cell in cells}) == len(cells) == plan.batches.sum() * 10


@pytest.mark.parametrize("text", ["", "speech/clip.flac", "1_99999999999999999999999.flac"])
def test_text_that_is_no_path_has_no_number(text):
    with pytest.raises(ValueError, match=r"null|parse"):
        Corpus(seed_of("a"), "paths", 0).numbers(pa.array([text]))
