"""The checkpoints that 0.8.0 saved of plain loaders resume exactly. Earlier ones resume at an epoch's end."""

import json
import tarfile
from pathlib import Path

import pytest

import hedgerow

pytest.importorskip("lightning")

import torch
from checkpoint_story import CASES, steps
from test_lightning_defaults import DATASETS, LOADERS, by_hand

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def folder(tmp_path):
    with tarfile.open(Path(__file__).with_name("fixtures") / "checkpoints-0.8.0.tar.gz") as tar:
        tar.extractall(tmp_path)
    return tmp_path


def assert_resumes(folder, case):
    dataset, loader, _ = CASES[case]
    whole = by_hand(DATASETS[dataset](hedgerow.connect(folder / "store").snapshot("run")), LOADERS[loader])
    assert json.loads((folder / "steps.json").read_text())[case] + steps(folder, case, False) == whole


@pytest.mark.parametrize("case", CASES)
def test_one_of_0_8_resumes_exactly(folder, case):
    assert_resumes(folder, case)


@pytest.mark.parametrize("stop", ["inside", "last step", "end"])
def test_one_of_0_7_is_refused_inside_an_epoch(folder, stop):
    checkpoint = torch.load(path := folder / "checkpoints" / (case := f"by size, plain, {stop}"))
    saved = {it: checkpoint["hedgerow"][it] for it in ("step", "steps", "began", "next_epoch", "is_counted")}
    for name in "identity", "rank", "is_moved", "end":
        del saved["began"][name]
    torch.save(checkpoint | {"hedgerow": saved}, path)
    if stop == "inside":
        with pytest.raises(hedgerow.InvalidInput, match=r"0\.8\.0 and later.*unchecked"):
            steps(folder, case, False)
    else:
        assert_resumes(folder, case)
