"""Lightning restores its own count of steps. One process plays the first of several ranks."""

from itertools import islice
from operator import itemgetter

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from lightning.pytorch.utilities import CombinedLoader  # noqa: E402
from torch.utils.data import DataLoader, IterableDataset  # noqa: E402

from hedgerow.torch import Batches, unchecked  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")
BATCHES, EPOCHS = 12, 3


class Killed(Exception):
    pass


class Pairs(IterableDataset):
    """A program's own batching. It keeps the first of each two."""

    def __init__(self, batches):
        self.batches = batches

    def __len__(self):
        return len(self.batches) // 2

    def __iter__(self):
        return islice(self.batches, 0, None, 2)


class Decoded:
    """A program's own loader. It asks for a pass at once, and may keep the first for good."""

    def __init__(self, source, keeps=False):
        self.source, self.keeps, self.items = source, keeps, None

    def __len__(self):
        return len(self.source)

    def __iter__(self):
        items = self.items or map(dict, self.source)
        self.items = items if self.keeps else None
        return items


class Listed(Decoded):
    def __iter__(self):
        return iter(list(self.source))


LOADERS = {
    "plain": lambda batches: DataLoader(batches, None),
    "bare": lambda batches: batches,
    "decoded": Decoded,
    "listed": Listed,
    "kept": lambda batches: Decoded(batches, keeps=True),
    "decoded loader": lambda batches: Decoded(DataLoader(batches, None)),
    "decoded workers": lambda batches: Decoded(DataLoader(batches, None, num_workers=2)),
    "workers": lambda batches: DataLoader(batches, None, num_workers=2),
    "wrapped": lambda batches: DataLoader(Pairs(batches), None),
    "paired": lambda batches: DataLoader(batches, 2, collate_fn=itemgetter(0)),
    "measured": lambda batches: len(batches) and DataLoader(batches, 2, collate_fn=itemgetter(0)),
    "combined": lambda batches: CombinedLoader([DataLoader(batches, None), range(4)], "min_size"),
    "cycled": lambda batches: [DataLoader(batches, None), range(2)],
    "chained": lambda batches: DataLoader(batches + Pairs(BATCHES // 3 * [{"n": -1}]), None),
}


PLAIN = "plain", "bare", "workers", "paired", "measured"


class Model(lightning.LightningModule):
    def __init__(
        self,
        pin,
        ranks,
        stop=None,
        path=None,
        estimates=False,
        loader="plain",
        lag=0,
        cut=None,
        sizes=None,
        is_checked=True,
    ):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(1))
        self.batches = Batches(pin, ["n"], batch_size=1, shard=(0, ranks), even=True)
        self.stride = ranks * (2 if loader in ("wrapped", "paired", "measured") else 1)
        self.stop, self.path, self.estimates, self.loader, self.lag = stop, path, estimates, loader, lag
        self.place, self.seen, self.validated = (0, 0), [], []
        self.cut, self.is_checked = cut, is_checked
        self.stages = [
            Batches(pin, ["n"], batch_size=size, shard=(0, ranks), even=True) for size in sizes or ()
        ]

    def done(self):
        return self.place[1] if self.place[0] == self.current_epoch else 0

    def train_dataloader(self):
        batches = self.stages[self.current_epoch] if self.stages else self.batches
        batches.seek(self.current_epoch, max(self.done() - self.lag, 0))
        loader = LOADERS[self.loader](batches)
        return loader if self.is_checked else unchecked(loader)

    def val_dataloader(self):
        return DataLoader([0])

    def on_train_batch_start(self, _, step):
        return -1 if step == self.cut else None

    def training_step(self, batch):
        batch = batch[0] if self.loader in ("combined", "cycled") else batch
        self.seen.append((self.current_epoch, int(torch.as_tensor(batch["n"]).flatten()[0])))
        self.place = self.current_epoch, self.done() + self.stride
        return self.weight.sum()

    def validation_step(self, _):
        self.validated.append(self.current_epoch)

    def on_train_batch_end(self, *_):
        self.die_at(self.done())

    def on_validation_end(self):
        self.die_at("validation")

    def on_train_epoch_end(self):
        self.die_at("end")
        self.trainer.should_stop = self.current_epoch == EPOCHS - 1

    def die_at(self, point):
        if self.stop == (self.current_epoch, point):
            self.trainer.save_checkpoint(self.path)
            raise Killed

    def on_save_checkpoint(self, checkpoint):
        checkpoint["place"] = self.place

    def on_load_checkpoint(self, checkpoint):
        self.place = checkpoint["place"]

    def configure_optimizers(self):
        assert not self.estimates or self.trainer.estimated_stepping_batches > 0
        return torch.optim.SGD(self.parameters())


@pytest.fixture(scope="module")
def pin(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("store"))
    store.create_branch("main").import_rows({"id": list(map(str, range(BATCHES))), "n": range(BATCHES)})
    return store.pin("main", "run")


def resumed(pin, folder, before, after, stop, reloads=1, max_steps=-1, limit=None, between=(), **options):
    def fit(model, path):
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        limits = {
            "max_epochs": None if max_steps > 0 else EPOCHS,
            "max_steps": max_steps,
            "limit_train_batches": limit,
            "num_sanity_val_steps": 0,
        }
        trainer = lightning.Trainer(
            accelerator="cpu", reload_dataloaders_every_n_epochs=reloads, **limits, **quiet
        )
        trainer.fit(model, ckpt_path=path)
        return model

    path = folder / "last.ckpt"
    for run, (ranks, point) in enumerate([(before, stop), *between]):
        with pytest.raises(Killed):
            fit(Model(pin, ranks, point, path, **options), path if run else None)
    return fit(Model(pin, after, **options), path)


def rest(pin, ranks, epoch, done):
    whole, rows = Batches(pin, ["n"], batch_size=1), []
    for each in range(epoch, EPOCHS):
        whole.seek(each, done if each == epoch and isinstance(done, int) else BATCHES * (each == epoch))
        left = [(each, int(batch["n"])) for batch in whole]
        rows += left[: len(left) - len(left) % ranks : ranks]
    return rows


OPTIONS = [{}, {"estimates": True}, {"max_steps": 1000}]


@pytest.mark.parametrize("options", OPTIONS, ids=str)
@pytest.mark.parametrize(
    ("before", "after", "stop"),
    [(2, 2, stop) for stop in [(0, 4), (1, 8), (0, BATCHES), (0, "validation"), (0, "end")]]
    + [(1, 2, stop) for stop in [(0, BATCHES), (0, "validation"), (0, "end")]]
    + [(2, 1, stop) for stop in [(0, "validation"), (0, "end")]],
    ids=str,
)
def test_every_batch_is_trained_on_once(pin, tmp_path, before, after, stop, options):
    model = resumed(pin, tmp_path, before, after, stop, **options)
    assert model.seen == rest(pin, after, *stop)
    assert set(model.validated) >= {epoch for epoch, _ in model.seen}


@pytest.mark.parametrize(
    "loader", ["workers", "bare", "decoded", "decoded loader", "listed", "decoded workers", "kept"]
)
def test_so_it_is_with_workers_or_no_loader_or_an_unchecked_one(pin, tmp_path, loader):
    model = resumed(pin, tmp_path, 3, 3, (1, 3), loader=loader, is_checked=loader in PLAIN)
    assert model.seen == rest(pin, 3, 1, 3)


def test_no_reload_is_needed(pin, tmp_path):
    assert resumed(pin, tmp_path, 2, 2, (0, 4), reloads=0).seen == rest(pin, 2, 0, 4)


@pytest.mark.parametrize("options", OPTIONS, ids=str)
@pytest.mark.parametrize("epoch", [0, 1])
def test_the_end_of_an_epoch_that_the_program_cut_short_resumes(pin, tmp_path, epoch, options):
    model = resumed(pin, tmp_path, 2, 2, (epoch, "end"), cut=3, **options)
    rows = rest(pin, 2, epoch, "end")
    assert model.seen == [row for step, row in enumerate(rows) if step % (BATCHES // 2) < 3]


@pytest.mark.parametrize("options", OPTIONS, ids=str)
@pytest.mark.parametrize(("sizes", "steps"), [((1, 2, 2), 3), ((1, 2, 3), 2)], ids=str)
def test_the_last_step_of_a_shorter_stage_resumes(pin, tmp_path, sizes, steps, options):
    model = resumed(pin, tmp_path, 2, 2, (1, BATCHES // 2), sizes=sizes, **options)
    last = Batches(pin, ["n"], batch_size=sizes[2], shard=(0, 2))
    last.seek(2)
    assert len(model.seen) == steps
    assert model.seen == [(2, int(batch["n"][0])) for batch in last]


@pytest.mark.parametrize("options", OPTIONS, ids=str)
def test_the_last_step_before_a_longer_stage_is_refused(pin, tmp_path, options):
    with pytest.raises(hedgerow.InvalidInput, match="epoch's 3 steps, and an epoch now has 6"):
        resumed(pin, tmp_path, 2, 2, (1, BATCHES // 2), sizes=(2, 2, 1), **options)


SHAPES = [*OPTIONS, {"reloads": 0}, {"limit": 100}] + [
    {"loader": loader} for loader in ("workers", "wrapped", "paired", "cycled", "bare")
]


@pytest.mark.parametrize("options", [*SHAPES, {"limit": 0.75}, {"loader": "chained"}], ids=str)
@pytest.mark.parametrize(
    ("before", "after", "stop"), [(1, 2, (0, 4)), (2, 3, (1, 4)), (1, 3, (1, 6)), (2, 1, (0, 4))], ids=str
)
def test_other_ranks_inside_an_epoch_are_refused(pin, tmp_path, before, after, stop, options):
    cause = f"resume on {before}, or from" if options.get("loader", "plain") in PLAIN else "Only a plain"
    with pytest.raises(hedgerow.InvalidInput, match=cause):
        resumed(pin, tmp_path, before, after, stop, **options)


@pytest.mark.parametrize("options", [*SHAPES, {"reloads": 2}, {"reloads": 2, "estimates": True}], ids=str)
@pytest.mark.parametrize("epoch", [0, 1])
def test_fewer_ranks_after_an_epochs_last_step_are_refused(pin, tmp_path, epoch, options):
    with pytest.raises(hedgerow.InvalidInput, match=r"last of an epoch's \d steps.*from the end of an epoch"):
        resumed(pin, tmp_path, 2, 1, (epoch, BATCHES), **options)


def test_a_seek_to_another_place_than_the_checkpoints_is_refused(pin, tmp_path):
    with pytest.raises(hedgerow.InvalidInput, match=r"at \(0, 8\) as .* is at \(0, 6\)"):
        resumed(pin, tmp_path, 2, 2, (0, 8), lag=2)


@pytest.mark.parametrize("reloads", [0, 1])
@pytest.mark.parametrize(
    ("options", "done"),
    [({"limit": limit}, done) for limit in (0.5, 3) for done in (4, 6)]
    + [({"loader": loader}, done) for loader in ("wrapped", "paired", "measured") for done in (4, BATCHES)]
    + [({"loader": "combined"}, 8), ({"loader": "cycled"}, 8), ({"loader": "chained"}, 8)],
    ids=str,
)
def test_the_same_ranks_resume_as_with_a_fixed_length(pin, tmp_path, monkeypatch, options, done, reloads):
    options = options | {"is_checked": options.get("loader", "plain") in PLAIN}
    model = resumed(pin, tmp_path, 2, 2, (0, done), reloads, **options)
    monkeypatch.setattr(Batches, "__len__", lambda _: BATCHES // 2)
    fixed = resumed(pin, tmp_path, 2, 2, (0, done), reloads, **options)
    assert model.seen
    assert (model.seen, model.validated) == (fixed.seen, fixed.validated)


def test_a_checkpoint_with_nothing_of_ours_resumes_inside_an_epoch_only_unchecked(pin, tmp_path, monkeypatch):
    monkeypatch.setattr("hedgerow.torch.lightning._Hooks.on_save_checkpoint", lambda *_: None)
    with pytest.raises(hedgerow.InvalidInput, match="has no place"):
        resumed(pin, tmp_path, 2, 2, (1, 4))
    assert resumed(pin, tmp_path, 2, 2, (1, 4), is_checked=False).seen == rest(pin, 2, 1, 4)
