"""A worker may begin its pass late: once the trainer has asked for the next, or the rank has sought another."""

import time
from copy import copy
from types import SimpleNamespace

import pytest

pytest.importorskip("lightning")

from test_lightning_loaders import Wrapper, fit, numbers, pin, store  # noqa: F401
from torch.utils.data import DataLoader

from hedgerow.torch import Batches, unchecked, workers
from hedgerow.torch.callers import caller
from hedgerow.torch.cursors import Brief, Line

pytestmark = pytest.mark.filterwarnings("ignore")


def wait_for_the_trainer(worker):
    while worker == 1 and not workers._line.brief.position:
        time.sleep(0.01)


def test_it_does_not_report_the_place_of_the_look(pin, tmp_path):  # noqa: F811
    def run(*saving):
        dataset = Batches(pin, ["n"], batch_size=2)
        options = {"num_workers": 2, "persistent_workers": True, "worker_init_fn": wait_for_the_trainer}
        next(iter(loader := DataLoader(Wrapper(dataset), None, **options)))
        return fit(lambda *place: (dataset.seek(*place), unchecked(loader))[1], *saving)

    assert run(tmp_path / "a.ckpt", 3) + run(tmp_path / "a.ckpt") == run()


def test_a_persistent_worker_may_seek(pin, monkeypatch):  # noqa: F811
    batches, line = Batches(pin, ["n"], batch_size=2), Line(1)
    line.tell(Brief(time.monotonic_ns(), caller(), None))
    worker = SimpleNamespace(id=0, num_workers=1, seed=7, dataset=batches)
    monkeypatch.setattr("torch.utils.data._utils.worker._worker_info", worker)
    monkeypatch.setattr("hedgerow.torch.workers._line", line)
    batches.seek(0, 3)
    assert len(list(batches)) == 5


def test_a_seek_does_not_move_the_pass_that_has_begun(pin, monkeypatch):  # noqa: F811
    batches, line, seen = Batches(pin, ["n"], batch_size=2), Line(1), []
    forked = copy(batches)
    forked._cursor = copy(batches._cursor)  # They share its memory.
    for epoch in range(3):
        line.tell(Brief(time.monotonic_ns(), caller(), None))
        batches.seek(epoch + 1)
        with monkeypatch.context() as worker:
            worker.setattr(
                "torch.utils.data._utils.worker._worker_info",
                SimpleNamespace(id=0, num_workers=1, dataset=forked),
            )
            worker.setattr("hedgerow.torch.workers._line", line)
            seen.append(list(map(numbers, forked)))
    assert seen == [batches.seek(epoch) or list(map(numbers, batches)) for epoch in range(3)]
