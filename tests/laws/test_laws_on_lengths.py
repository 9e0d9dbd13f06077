"""A revert leaves a length that was measured with its row. Any other is a value like all others."""

import asyncio
import os
import random

import numpy as np
import pyarrow as pa
import pytest
from observing import Place, row_value
from reverted_merges import first_parents
from witness import Broken, Witness

import hedgerow
from hedgerow.engine.drafting import measures

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))
STEPS = 50


def step(witness, rng, head, other):
    row = {"id": rng.choice("ab"), "payload": rng.choice([b"A", b"BB"]), "text": rng.choice("xyz")}
    shown = head.state.cells.get(Place(row["id"]))
    match rng.randrange(12):
        case 0 | 1 | 2 if shown != row_value(row | {"id": None}):
            return witness.import_measured(head, row, float(len(row["payload"])), rng.random() < 0.5)
        case 3:
            return witness.import_rows(head, pa.Table.from_pylist([row]), restore=True)
        case 4 if shown is not None:
            return witness.attach(head, "import", pa.table({"id": [row["id"]], "duration": [9.0]}), True)
        case 5 if shown is not None:
            return rng.choice(
                [lambda: witness.detach(head, "import"), lambda: witness.remove(head, [row["id"]])]
            )()
        case 6 | 7 | 8 if own := [each for each in first_parents(head) if each.parents]:
            return witness.revert(head, own[int(rng.random() ** 2 * len(own))])
    return witness.merge(head, other, rng.choice([None, "into", "source"]))


def walk(folder, seed):
    witness, rng = Witness(hedgerow.connect(folder)), random.Random(seed)
    heads = [witness.root] * 3
    for _ in range(STEPS):
        at = rng.randrange(3)
        head = heads[at] if rng.random() < 0.9 else witness.root
        heads[at] = step(witness, rng, head, rng.choice(heads)) or heads[at]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_histories_with_lengths_obey_the_laws(tmp_path, seed):
    walk(tmp_path, seed)


@pytest.mark.parametrize("all_stay", [False, True])
def test_the_witness_knows_which_stay(tmp_path, monkeypatch, all_stay):
    monkeypatch.setattr(measures, "stay", lambda *given: asyncio.sleep(0, np.full(len(given[3]), all_stay)))
    with pytest.raises(Broken, match=r"^law 6"):
        for seed in range(4):
            walk(tmp_path / str(seed), seed)
