"""What a loader keeps from one epoch to the next outlives a resume between them."""

import pickle
from contextlib import nullcontext, suppress

import numpy as np
import pytest

import hedgerow

pytest.importorskip("lightning")

import torch
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from test_composed_loaders import assert_resumes, moved, path, pin  # noqa: F401
from test_lightning_loaders import ROWS, fit
from test_lightning_stops import HOW, StatefulLoader, run
from torch.utils.data import DataLoader, RandomSampler

from hedgerow.torch import MapDataset

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore")


class Spanning:
    """Each pass has the next three rows."""

    def __init__(self, pin):
        self.rows, self.at, self.given, self.skipped = MapDataset(pin, ["n"]), 0, 0, 0

    def row(self):
        return self.at

    def __iter__(self):
        self.given, self.skipped = self.skipped, 0
        while self.given < 3:
            self.at, self.given = self.at + 1, self.given + 1
            yield {"n": torch.tensor(self.rows[self.row()]["n"])}

    def state_dict(self):
        return {"at": self.at, "skipped": self.given}

    def load_state_dict(self, state):
        vars(self).update(state)


class Sized(Spanning):
    def __len__(self):
        return 3


class Restarting(Spanning):
    def row(self):
        return self.given


@pytest.mark.parametrize("options", [{}, {"max_steps": 99}, {"reload_dataloaders_every_n_epochs": 1}])
@pytest.mark.parametrize(("stop", "limit"), [("end", None), (3, None), ("end", 2), (2, 2)])
@pytest.mark.parametrize("kind", [Sized, Restarting])
def test_the_next_epoch_is_that_of_an_unbroken_run(pin, path, kind, stop, limit, options):
    if kind is Restarting and not limit and "max_steps" not in options:
        kind, options = Spanning, {}  # Lightning drops a batch whenever it reloads a loader with no length.
    assert_resumes(lambda *_: kind(pin), path, stop, limit_train_batches=limit, **options)


@pytest.mark.parametrize("reloads", [0, 1])
@pytest.mark.parametrize("how", HOW)
def test_however_the_checkpoint_was_saved(pin, tmp_path, how, reloads):
    def steps(*stop):
        loader, options = Sized(pin), {"reload_dataloaders_every_n_epochs": reloads, "val": DataLoader([0])}
        return run(lambda: loader, tmp_path / "c.ckpt", *stop, **options)

    assert steps(how, 3) + steps() == [[row] for row in range(1, 10)]


@pytest.mark.parametrize("state", [lambda at: {"at": 7}, lambda at: {"at": at + 5}])
def test_a_state_that_does_not_lead_to_where_a_limit_cut_its_pass_is_refused(pin, path, state):
    class Forgetful(Spanning):
        def state_dict(self):
            return state(self.at)

    fit(lambda *_: Forgetful(pin), path, "end", limit_train_batches=2)
    with pytest.raises(hedgerow.InvalidInput, match="the end of the one before"):
        fit(lambda *_: Forgetful(pin), path, limit_train_batches=2)


@pytest.mark.parametrize("limit", [2, 3])
def test_a_state_that_is_only_a_seed_resumes_exactly_or_is_refused(pin, path, limit):
    class Seeded(Spanning):
        def state_dict(self):
            return {"seed": 0}

    with pytest.raises(hedgerow.InvalidInput) if limit == 3 else nullcontext():
        assert_resumes(lambda *_: Seeded(pin), path, "end", limit_train_batches=limit)


@pytest.mark.parametrize("limit", [None, 2])
def test_a_state_of_its_epoch_but_not_of_where_that_begins_is_refused(pin, path, limit):
    class Forgetful(Sized):
        epoch = 0

        def __iter__(self):
            self.epoch += 1
            return super().__iter__()

        def state_dict(self):
            return {"epoch": self.epoch}

    fit(lambda *_: Forgetful(pin), path, "end", limit_train_batches=limit)
    with pytest.raises(hedgerow.InvalidInput, match="the end of the one before"):
        fit(lambda *_: Forgetful(pin), path, limit_train_batches=limit)


def test_another_loader_starts_afresh(pin, path):
    fit(lambda *_: Spanning(pin), path, "end")
    assert (
        fit(lambda *_: Sized(pin), path)
        == fit(lambda *_: Restarting(pin), path)
        == [(1, [1]), (1, [2]), (1, [3])]
    )


@pytest.mark.parametrize("stop", [1, 3, "end", 6])
def test_a_divided_shuffle_may_be_drawn_twice_as_its_state_is_restored(pin, path, stop):
    class Twice(StatefulLoader):
        """As torchdata's does."""

        def __iter__(self):
            if self.skipped:
                iter(self.sampler)
            return super().__iter__()

    def make(*_):
        sampler = RandomSampler(range(ROWS), generator=torch.Generator().manual_seed(0))
        return Twice(MapDataset(pin, ["n"]), 2, sampler=DistributedSamplerWrapper(sampler, 2, 0))

    assert_resumes(make, path, stop)


@pytest.mark.parametrize("kind", [np.array, torch.tensor])
def test_a_large_array_of_a_state_is_copied_only_when_it_changes(pin, path, kind, monkeypatch):
    class Buffered(Spanning):
        held = [kind([float(each)] * 10_000) for each in range(5)]  # noqa: RUF012

        def state_dict(self):
            self.held[0][0] = self.at
            return super().state_dict() | {"held": self.held}

    sizes, dumps = [], pickle.dumps
    monkeypatch.setattr(pickle, "dumps", lambda *given: sizes.append(len(data := dumps(*given))) or data)
    fit(lambda *_: Buffered(pin), path, 6)
    assert sum(sizes) < 13 * Buffered.held[0].nbytes
    [state] = torch.load(path, weights_only=False)["hedgerow"]["states"]
    assert [each[0] for each in state["held"]] == [5, 1, 2, 3, 4]


@pytest.mark.parametrize("stop", [2, 3, "end"])
def test_a_loader_that_had_run_out_does_not_lengthen_the_epoch(pin, path, stop):
    class Short(Spanning):
        """It has one row in each epoch's first pass, and then three."""

        def __iter__(self):
            self.skipped = self.skipped or 2 * (self.at % 3 == 0)
            return super().__iter__()

    assert_resumes(lambda *_: [Spanning(pin), Short(pin)], path, stop)


def test_nor_does_one_that_is_resumed_by_seek(pin, path):
    def make(epoch, steps):
        return [moved(pin, epoch, steps, max_duration=2), moved(pin, epoch, steps % 6, max_duration=3)]

    assert_resumes(make, path, 7)


def test_a_state_that_spans_epochs_outlives_a_change_of_workers(pin, path):
    fit(lambda *_: Spanning(pin), path, "end")
    (loader := Spanning(pin)).num_workers = 2
    assert fit(lambda *_: loader, path)[0] == (1, [4])


class Wider(Spanning):
    """It takes no state of another size, as torchdata's takes none of other workers."""

    def __init__(self, pin, size=1):
        super().__init__(pin)
        self.batch_size = size

    def load_state_dict(self, state):
        assert self.batch_size == 1
        super().load_state_dict(state)


@pytest.mark.parametrize(("size", "rank"), [(2, (0, 1)), (1, (0, 2))])
def test_one_that_does_not_fit_is_refused_until_it_is_dropped(pin, path, size, rank):
    fit(lambda *_: Wider(pin), path, "end")
    with pytest.raises(hedgerow.InvalidInput, match="does not fit"):
        fit(lambda *_: Wider(pin, size), path, rank=rank)
    (checkpoint := torch.load(path))["hedgerow"]["states"] = None
    torch.save(checkpoint, path)
    assert fit(lambda *_: Wider(pin, size), path, rank=rank)[0] == (1, [1])


@pytest.mark.parametrize("rank", [(0, 1), (0, 2)])
def test_a_loader_that_keeps_nothing_between_passes_may_change(pin, path, rank):
    class Again(Wider, Restarting):
        pass

    fit(lambda *_: Again(pin), path, "end")
    assert fit(lambda *_: Again(pin, 2), path, rank=rank) == [(1, [1]), (1, [2]), (1, [3])]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two first batches show nothing of it")
def test_one_that_moves_only_as_a_pass_ends_is_not_lost_on_other_ranks(pin, path):
    class Windows(Restarting):
        first = 0

        def __iter__(self):
            yield from super().__iter__()
            self.first = self.at

        def row(self):
            return self.first + self.given

    fit(lambda *_: Windows(pin), path, "end")
    with pytest.raises(hedgerow.InvalidInput):
        fit(lambda *_: Windows(pin), path, rank=(0, 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Lightning restores the first rank's on each")
def test_from_an_epochs_last_step_no_new_rank_gets_the_first_ones_state(pin, path, monkeypatch):
    class Cursor(Sized):
        def state_dict(self):
            return {"at": self.at}

    def resumed(rank):
        for name, value in {"world_size": 2, "global_rank": rank, "is_global_zero": not rank}.items():
            monkeypatch.setattr(f"lightning.Trainer.{name}", value)
        (loader := Cursor(pin)).at = rank * ROWS // 2
        return fit(lambda *_: loader, path, rank=(rank, 2))

    fit(lambda *_: Cursor(pin), path, 3)
    with suppress(hedgerow.InvalidInput):
        assert resumed(0) != resumed(1)
