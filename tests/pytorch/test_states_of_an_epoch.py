"""A loader whose state is the generator of its shuffles."""

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")
torch = pytest.importorskip("torch")


class Loader(torch.utils.data.DataLoader):
    def state_dict(self):
        return {"generator": self.generator.get_state()}

    def load_state_dict(self, state):
        self.generator.set_state(state["generator"])


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append(batch["id"])
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(rows, folder, checkpoint=None):
    loader = Loader(rows, 6, shuffle=True, generator=torch.Generator().manual_seed(0))
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=8, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=3, logger=False, callbacks=[saving], enable_progress_bar=False)
    trainer.fit(model := Model(), loader, ckpt_path=checkpoint)
    return model.seen


@pytest.mark.xfail(strict=True, raises=hedgerow.InvalidInput, reason="its state repeats no last batch")
def test_it_resumes_from_an_epochs_last_step(tmp_path):
    from hedgerow.torch import MapDataset

    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(48)))})
    rows = MapDataset(store.pin("main", "run"), ["id"])
    due = fit(rows, tmp_path)[8:]
    assert fit(rows, tmp_path, tmp_path / "step=8.ckpt") == due
