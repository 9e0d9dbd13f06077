"""A worker may begin the pass of a look only once the trainer has asked for its own."""

import time

import pytest

pytest.importorskip("lightning")

from test_lightning_loaders import Wrapper, fit, pin, store  # noqa: F401
from torch.utils.data import DataLoader

from hedgerow.torch import Batches, workers

pytestmark = pytest.mark.filterwarnings("ignore")


def wait_for_the_trainer(worker):
    while worker == 1 and not workers._line.brief.position:
        time.sleep(0.01)


def test_it_does_not_report_the_place_of_the_look(pin, tmp_path):  # noqa: F811
    def run(*saving):
        dataset = Batches(pin, ["n"], batch_size=2)
        options = {"num_workers": 2, "persistent_workers": True, "worker_init_fn": wait_for_the_trainer}
        next(iter(loader := DataLoader(Wrapper(dataset), None, **options)))
        return fit(lambda *place: (dataset.seek(*place), loader)[1], *saving)

    assert run(tmp_path / "a.ckpt", 3) + run(tmp_path / "a.ckpt") == run()
