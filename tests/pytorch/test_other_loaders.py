"""A loader that is not plain resumes at an epoch's end if it has no state. Otherwise it is refused, or `unchecked`."""

from contextlib import suppress
from itertools import islice

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import test_lightning_defaults
import torch
from loader_shapes import COUNTED, KEEPING, RENEWING, SOUGHT, STATEFUL, STATELESS, moved, rows, stream
from test_lightning_defaults import QUIET, Killed, Wrapper
from test_lightning_loaders import fit, numbers, pin, store  # noqa: F401
from test_lightning_stops import run
from torch.utils.data import DataLoader

from hedgerow.torch import unchecked

# ruff: noqa: E402, F811
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def path(tmp_path):
    return tmp_path / "last.ckpt"


def assert_resumes(make, path, stop, **options):
    path.unlink(missing_ok=True)
    assert fit(make, path, stop, **options) + fit(make, path, **options) == fit(make, **options)


def assert_refused(make, path, stop, cause, **options):
    path.unlink(missing_ok=True)
    fit(make, path, stop, **options)
    with pytest.raises(hedgerow.InvalidInput, match=cause):
        fit(make, path, **options)


@pytest.mark.parametrize("name", STATELESS)
def test_one_with_no_state_resumes_only_at_an_epochs_end(pin, path, name):
    def make(*place):
        return STATELESS[name](pin, *place)

    assert_refused(make, path, 2, r"inside an epoch.*unchecked\(loader\)")
    assert_resumes(make, path, "end")


@pytest.mark.parametrize("max_steps", [-1, 99])
@pytest.mark.parametrize(("stop", "limit"), [(8, None), (5, 5), ("end", 5)])
@pytest.mark.parametrize("name", ["no seek", "sampler by epoch"])
def test_an_epoch_ends_with_its_last_step_or_at_a_limit(pin, path, name, stop, limit, max_steps):
    assert_resumes(
        lambda *_: STATELESS[name](pin), path, stop, limit_train_batches=limit, max_steps=max_steps
    )


@pytest.mark.parametrize("stop", [3, 6])
def test_one_that_begins_its_dataset_late_resumes_in_the_next_epoch(pin, path, stop):
    def steps(*saving):
        return run(lambda: STATELESS["begins late"](pin, 0, 0), *saving, limit_train_batches=3)

    assert steps(path, "crash, save each step", stop) + steps(path) == steps(path.with_name("none"))


@pytest.mark.parametrize("name", STATEFUL)
def test_one_with_a_state_is_refused(pin, path, name):
    for stop, limit in (2, None), (3, 3), ("end", None):
        assert_refused(lambda *at: STATEFUL[name](pin, *at), path, stop, "a state", limit_train_batches=limit)


def test_so_it_is_on_other_ranks_or_with_nothing_of_ours_in_the_checkpoint(pin, path):
    fit(make := lambda *_: STATEFUL["spans epochs"](pin), path, "end")
    with pytest.raises(hedgerow.InvalidInput, match="a state"):
        fit(make, path, rank=(0, 2))
    torch.save({name: part for name, part in torch.load(path).items() if name != "hedgerow"}, path)
    with pytest.raises(hedgerow.InvalidInput, match="a state"):
        fit(make, path)


@pytest.mark.parametrize("stop", [8, "end"])
def test_a_plain_loader_may_take_over_at_an_epochs_end(pin, path, stop):
    def plain(*_):
        return DataLoader(stream(pin), None)

    fit(lambda *_: STATEFUL["wrapped stream"](pin), path, stop)
    assert fit(plain, path) == fit(plain)[8:]


@pytest.mark.parametrize("name", KEEPING)
def test_one_whose_pass_outlasts_an_epoch_is_refused(pin, path, name):
    make, limit = KEEPING[name]
    for stop in 2, "end":
        assert_refused(lambda *_: make(pin), path, stop, "outlasts.*unchecked", limit_train_batches=limit)


@pytest.mark.parametrize("name", ["generator", "kept"])
@pytest.mark.parametrize("stop", [2, 4])
def test_so_it_is_from_a_checkpoint_that_is_saved_after_the_fit(pin, path, name, stop):
    def steps(*stop):
        return run(lambda: KEEPING[name][0](pin), path, *stop, limit_train_batches=2)

    steps("stop, save afterwards", stop)
    with pytest.raises(hedgerow.InvalidInput, match="outlasts an epoch"):
        steps()


def test_so_it_is_from_the_start_of_the_next_epochs_first_step(pin, path):
    def steps(*saving):
        return test_lightning_defaults.fit(lambda: KEEPING["kept"][0](pin), *saving, limit_train_batches=2)

    assert len(steps(path, ("on_train_batch_start", 2))) == 2
    with pytest.raises(hedgerow.InvalidInput, match="outlasts an epoch"):
        steps(path)


@pytest.mark.parametrize("name", RENEWING)
def test_one_whose_passes_end_or_are_closed_resumes(pin, path, name):
    make, limit = RENEWING[name]
    for stop in limit or 8, "end":
        assert_resumes(lambda *_: make(pin), path, stop, limit_train_batches=limit)


def test_a_wrapper_is_refused_if_the_checkpoint_does_not_say_how_its_passes_ended(pin, path):
    fit(make := lambda *_: Wrapper(stream(pin)), path, "end")
    del (checkpoint := torch.load(path))["hedgerow"]["is_closed"]
    torch.save(checkpoint, path)
    with pytest.raises(hedgerow.InvalidInput, match="does not record"):
        fit(make, path)
    assert fit(lambda *_: unchecked(make()), path) == fit(make)[8:]


def test_a_seek_that_is_left_from_the_last_epoch_is_refused(pin, path):
    def make(epoch, _):
        return [DataLoader(rows(pin), 2), Wrapper(moved(pin, epoch, 3 * epoch))]

    options = {"limit_train_batches": 3, "reload_dataloaders_every_n_epochs": 1}
    assert_refused(make, path, 3, r"seek\(1, 3\) skips some", **options)


@pytest.mark.parametrize("how", ["stop", "stop, save in a hook", "stop, save afterwards"])
def test_the_end_of_an_epoch_with_nothing_of_ours_loses_no_epoch(pin, path, how):
    def make():
        return DataLoader(rows(pin), 2)

    seen = run(make, path, how, 8, max_steps=99)
    torch.save({name: part for name, part in torch.load(path).items() if name != "hedgerow"}, path)
    assert seen + run(make, path, max_steps=99) == 3 * list(map(numbers, make()))


@pytest.mark.parametrize("name", SOUGHT | COUNTED)
def test_an_unchecked_one_goes_by_its_own_seek_or_state(pin, path, name):
    assert_resumes(lambda *place: unchecked((SOUGHT | COUNTED)[name](pin, *place)), path, 12)


def test_it_is_refused_if_it_leaves_an_epoch_no_step(pin, path):
    assert_refused(lambda *_: unchecked(COUNTED["in order"](pin)), path, 8, "state.*skips all")
    options = {"reload_dataloaders_every_n_epochs": 1}
    assert_refused(lambda epoch, _: unchecked(moved(pin, epoch, 8 * epoch)), path, 8, "skips all", **options)


def test_each_of_several_must_be_unchecked(pin, path):
    def make(*place):
        return [unchecked(moved(pin, *place)), moved(pin, *place)]

    assert_refused(make, path, 2, "inside an epoch")


def test_unchecked_takes_any_loader_and_nothing_else(pin):
    loader = DataLoader(rows(pin))
    several = unchecked({"own": loader, "more": (range(2), iter("ab"))})
    assert several["own"] is loader and [list(each) for each in several["more"]] == [[0, 1], ["a", "b"]]
    with pytest.raises(hedgerow.InvalidInput, match="training loader"):
        unchecked(None)


def test_a_sampler_has_its_epoch_though_the_steps_are_estimated_and_the_loader_reloaded(pin, path):
    def steps(*saving):
        options = {"estimates": True, "reload_dataloaders_every_n_epochs": 1}
        return test_lightning_defaults.fit(lambda: STATELESS["eager sampler"](pin), *saving, **options)

    assert steps(path, ("on_train_batch_end", 7)) + steps(path) == steps()


def fetching(loader, path=None, stop=None, each=1):
    """The rows that a `training_step` trains on which takes `each` batches from `dataloader_iter`."""
    seen = []

    class Model(lightning.LightningModule):
        def training_step(self, dataloader_iter):
            seen.extend(numbers(batch) for batch, *_ in islice(dataloader_iter, each))

        def on_train_batch_end(self, *_):
            if len(seen) == stop:
                self.trainer.save_checkpoint(path)
                raise Killed

        def configure_optimizers(self):
            return torch.optim.SGD([torch.nn.Parameter(torch.zeros(1))])

    with suppress(Killed):
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=2, **QUIET)
        trainer.fit(Model(), loader, ckpt_path=None if stop else path)
    return seen


@pytest.mark.parametrize("each", [1, 2])
def test_steps_that_fetch_their_own_batches_are_no_place(pin, path, each):
    def at(done):
        return DataLoader(moved(pin, 0, done), None)

    seen = fetching(at(0), path, 4, each)
    with pytest.raises(hedgerow.InvalidInput, match="inside an epoch"):
        fetching(at(4), path, each=each)
    assert seen + fetching(unchecked(at(4)), path, each=each) == fetching(at(0), each=each)
