"""Loaders that are made of several parts resume as if unbroken. No test here starts a process."""

import time
from contextlib import suppress
from copy import copy
from itertools import islice
from types import SimpleNamespace

import pytest

import hedgerow

pytest.importorskip("lightning")

from test_lightning_defaults import Wrapper
from test_lightning_loaders import ROWS, fit, numbers
from test_lightning_stops import StatefulLoader
from torch.utils.data import ChainDataset, ConcatDataset, DataLoader, DistributedSampler

from hedgerow.torch import Batches, IterableDataset, MapDataset
from hedgerow.torch.callers import caller
from hedgerow.torch.lines import Brief, Line

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def pin(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("store"))
    rows = {"id": list(map(str, range(ROWS))), "n": range(ROWS), "duration": [1.0] * ROWS}
    store.create_branch("main").import_rows(rows)
    return store.snapshot("main")


@pytest.fixture
def path(tmp_path):
    return tmp_path / "checkpoint"


def assert_resumes(make, path, stop, **options):
    assert fit(make, path, stop, **options) + fit(make, path, **options) == fit(make, **options)


def moved(pin, epoch, done, **options):
    (batches := Batches(pin, ["n"], **options)).seek(epoch, done)
    return batches


def test_a_persistent_worker_may_seek(pin, monkeypatch):
    batches, line = Batches(pin, ["n"], batch_size=2), Line(1)
    line.tell(Brief(time.monotonic_ns(), caller(), None))
    worker = SimpleNamespace(id=0, num_workers=1, seed=7, dataset=batches)
    monkeypatch.setattr("torch.utils.data._utils.worker._worker_info", worker)
    monkeypatch.setattr("hedgerow.torch.workers._line", line)
    batches.seek(0, 3)
    assert len(list(batches)) == 5


def test_a_concatenation_resumes_in_a_part_that_was_not_yet_read(pin, path):
    class Skipping(StatefulLoader):
        """Like torchdata's, it reads no row that it skips by index."""

        def __iter__(self):
            skipped, self.skipped = self.skipped, 0
            left = islice(enumerate(self.batch_sampler, 1), skipped, None)
            for self.given, indexes in left:
                yield self.collate_fn([self.dataset[index] for index in indexes])

    def make(*_):
        return Skipping(ConcatDataset(MapDataset(pin, ["n"], where=it) for it in ("n < 8", "n >= 8")), 2)

    assert_resumes(make, path, 4)


def test_a_chain_resumes_between_its_parts(pin, path):
    def make(epoch, steps):
        parts = enumerate([min(steps, 8), max(steps - 8, 0)])
        chain = ChainDataset([moved(pin, epoch, done, max_duration=2, shuffle=n) for n, done in parts])
        return DataLoader(chain, None)

    assert_resumes(make, path, 8)


def test_a_short_loader_resumes_at_the_start_of_its_cycle(pin, path):
    def make(epoch, steps):
        return [moved(pin, epoch, steps, batch_size=2), moved(pin, epoch, steps % 2, batch_size=8)]

    assert_resumes(make, path, 4)


def test_a_wrapper_may_look_rows_up(pin, path):
    noise = MapDataset(pin, ["n"])

    class Noisy(Wrapper):
        def __iter__(self):
            return (batch | {"noise": noise[int(batch["n"][0])]} for batch in self.source)

    assert_resumes(lambda *place: DataLoader(Noisy(moved(pin, *place, batch_size=2)), None), path, 3)


def test_each_rank_may_have_its_own_filter(pin, path):
    def reading(where):
        return lambda *_: IterableDataset(pin, ["n"], where=where, shard=(0, 1), batch_size=2)

    fit(reading("n < 8"), path, 1, rank=(0, 2))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lightning.Trainer.is_global_zero", False)
        assert fit(reading("n >= 8"), path, rank=(1, 2)) == fit(reading("n >= 8"), rank=(1, 2))[1:]


def test_a_state_that_spans_limited_epochs_is_kept(pin, path):
    class Endless(StatefulLoader):
        __module__ = StatefulLoader.__module__

        def __iter__(self):
            self.given, self.skipped = self.given or self.skipped, 0
            for batch in islice(DataLoader.__iter__(self), self.given, None):
                self.given += 1
                yield batch

    assert_resumes(lambda *_: Endless(MapDataset(pin, ["n"]), 2), path, 4, limit_train_batches=4)


def test_a_state_does_not_count_the_batch_that_was_read_ahead(pin, path):
    def make(*_):
        return StatefulLoader(Wrapper(Batches(pin, ["n"], max_duration=2)), None)

    with suppress(hedgerow.InvalidInput):
        assert_resumes(make, path, 3)


def test_a_state_is_restored_in_its_samplers_epoch(pin, path):
    class Eager(StatefulLoader):
        """Like torchdata's, it asks its sampler as a resumed pass is made."""

        __module__ = StatefulLoader.__module__

        def __iter__(self):
            return iter(list(super().__iter__())) if self.skipped else super().__iter__()

    def make(*_):
        return Eager(MapDataset(pin, ["n"]), 2, sampler=DistributedSampler(range(ROWS), 1, 0))

    with suppress(hedgerow.InvalidInput):
        assert_resumes(make, path, 11)


def test_parts_in_another_order_are_other_batches(pin, path):
    def joining(*filters):
        return lambda *_: StatefulLoader(ConcatDataset(MapDataset(pin, ["n"], where=it) for it in filters), 2)

    seen = fit(joining("n < 8", "n >= 8"), path, 5)
    with suppress(hedgerow.InvalidInput):
        seen += fit(joining("n >= 8", "n < 8"), path)
        assert sorted(row for _, rows in seen[:8] for row in rows) == list(range(ROWS))


def test_a_wrong_seek_proves_no_place(pin, path):
    def make(epoch, steps):
        return DataLoader(Wrapper(moved(pin, epoch, min(steps, 1), batch_size=2)), None)

    with suppress(hedgerow.InvalidInput):
        assert_resumes(make, path, 5)


def test_a_seek_does_not_move_the_pass_that_has_begun(pin, monkeypatch):
    batches, line, seen = Batches(pin, ["n"], batch_size=2), Line(1), []
    forked = copy(batches)
    forked._cursor = copy(batches._cursor)  # They share its memory.
    for epoch in range(3):
        line.tell(Brief(time.monotonic_ns(), caller(), None))
        batches.seek(epoch + 1)
        with monkeypatch.context() as worker:
            worker.setattr(
                "torch.utils.data._utils.worker._worker_info", SimpleNamespace(id=0, num_workers=1)
            )
            worker.setattr("hedgerow.torch.workers._line", line)
            seen.append(list(map(numbers, forked)))
    assert seen == [list(map(numbers, moved(pin, epoch, 0, batch_size=2))) for epoch in range(3)]
