"""A `training_step` that takes `dataloader_iter` is held to its place like any other."""

from contextlib import suppress
from itertools import islice

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch
from test_composed_loaders import moved, path, pin  # noqa: F401
from test_lightning_defaults import QUIET, Killed, Wrapper
from test_lightning_loaders import numbers
from test_proofs_of_place import STATES
from torch.utils.data import DataLoader

# ruff: noqa: E402, F811
pytestmark = pytest.mark.filterwarnings("ignore")


def fit(loader, path=None, stop=None, each=1, ahead=0):
    """The rows of the batches that were trained on. A step takes `each`, and keeps some `ahead`."""
    seen, held = [], []

    class Model(lightning.LightningModule):
        def training_step(self, dataloader_iter):
            held.extend(numbers(batch) for batch, *_ in islice(dataloader_iter, each + ahead - len(held)))
            seen.extend(held[:each])
            del held[:each]

        def on_train_batch_end(self, *_):
            if len(seen) == stop:
                self.trainer.save_checkpoint(path)
                raise Killed

        def configure_optimizers(self):
            return torch.optim.SGD([torch.nn.Parameter(torch.zeros(1))])

    with suppress(Killed):
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=1, **QUIET)
        trainer.fit(Model(), loader, ckpt_path=None if stop else path)
    return seen


@pytest.mark.parametrize("each", [1, 2])
@pytest.mark.parametrize("wrap", [Wrapper, lambda it: it])
def test_only_the_right_seek_resumes(pin, path, each, wrap):
    def at(done):
        return DataLoader(wrap(moved(pin, 0, done, batch_size=2)), None)

    seen = fit(at(0), path, 4, each)
    for done in 0, 2, 3, 5:
        with pytest.raises(hedgerow.InvalidInput, match="seek"):
            fit(at(done), path, each=each)
    assert seen + fit(at(4), path, each=each) == fit(at(0))


@pytest.mark.parametrize("each", [1, 2])
def test_only_the_right_state_does(pin, path, each):
    seen = fit(STATES["sampler"](pin, 0), path, 4, each)
    with pytest.raises(hedgerow.InvalidInput, match="other batches"):
        fit(STATES["sampler"](pin, 1), path, each=each)
    assert seen + fit(STATES["sampler"](pin, 0), path, each=each) == fit(STATES["sampler"](pin, 0))


@pytest.mark.parametrize("stop", [1, 3])
def test_a_step_that_reads_ahead_is_refused(pin, path, stop):
    fit(STATES["sampler"](pin, 0), path, stop, ahead=1)
    with pytest.raises(hedgerow.InvalidInput, match="held batches"):
        fit(STATES["sampler"](pin, 0), path, ahead=1)
