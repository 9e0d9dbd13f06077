"""Ruling once for each shape gives every cell what ruling on it alone would."""

import random

import numpy as np
import pyarrow as pa
import pytest
import test_short_cuts

from hedgerow.engine.rules import merge_rules, rulings, stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, Cell, Occasion
from hedgerow.engine.rules.rulings import Input, Step

CELLS = 150
TYPES = [b"m" * 8 + b"t" * 8] * 5 + [b"m" * 8, b"n" * 8 + b"u" * 8]
WRITES = "attach", "replace", "replace", "fill", "undo", "withdraw", "restore"


def play(script, rng):
    """Two sides of a cell. Most cells follow the script with their own names and times, and some stray from it."""
    heads, sides = [rng.randbytes(16) for _ in range(3)], [EMPTY] * 3
    time = rng.choice([0, 120, 250, 65_530, 70_000, 70_000, 1 << 33])
    for side, policy, head, type, other in script:
        if rng.random() < 0.03:
            head = rng.randrange(3)
        time += rng.randint(1, 3)
        now = Occasion(time + 9 * (rng.random() < 0.03), rng.randbytes(16))
        if policy in merge_rules.MERGES:
            cell = merge_rules.rule(sides[side], sides[other], policy, now)
        else:
            content = None if policy == "withdraw" or (policy == "undo" and other) else heads[head] + type
            cell = merge_rules.write(sides[side], content, policy, now)
        sides[side] = sides[side] if isinstance(cell, str) else cell
    return sides[:2]


def stored(cells):
    """A detach may follow, as a link that must be replayed."""

    def apply(_, name, encoded, salt, time):
        cell = stored_cells.decode(encoded, time)
        return merge_rules.write(cell, None, "undo", Occasion(time, salt, name)) if salt else cell

    return apply, Input("cell", pa.array([stored_cells.encode(cell) for cell in cells]))


@pytest.mark.parametrize("seed", range(30))
def test_a_shape_rules_as_each_of_its_cells(monkeypatch, seed):
    rng, ruled_alone, rule = random.Random(seed), [], merge_rules.rule
    policies = *WRITES, *merge_rules.MERGES
    script = [
        (rng.randrange(3), rng.choice(policies), rng.randrange(3), rng.choice(TYPES), rng.randrange(3))
        for _ in range(rng.randint(3, 14))
    ]
    sides = []
    for cells in zip(*(play(script, rng) for _ in range(CELLS)), strict=True):
        apply, encoded = stored(cells)
        removes = rng.random() < 0.3
        salts = pa.array([rng.randbytes(16) if removes else None for _ in cells], pa.binary())
        times = pa.array([(1 << 34) + rng.randrange(3) for _ in cells])
        sides.append([Step(np.arange(CELLS), [encoded, Input("name", salts), Input("time", times)], apply)])
    monkeypatch.setattr("os.urandom", lambda size: b"s" * size)
    monkeypatch.setattr(merge_rules, "rule", lambda *args: ruled_alone.append(1) or rule(*args))
    for policy in "attach", "replace", "restore", *merge_rules.UNDOS, *merge_rules.MERGES:
        found = []
        for least in 2, CELLS + 1:
            monkeypatch.setattr(rulings, "LEAST_CELLS", least)
            encoded, refusals, *facts = rulings.rule(*sides, policy, np.zeros(CELLS, bool), bool(seed % 2))
            cells = [stored_cells.decode(each, 1 << 35) for each in encoded]
            found.append(
                (cells, {why: at.tolist() for why, at in refusals.items()}, np.array(facts).tolist())
            )
        assert found[0] == found[1]
    assert len(ruled_alone) < 2 * 9 * CELLS, "no cells shared a shape"


def test_cells_of_one_shape_take_one_ruling(monkeypatch):
    rng, rulings_made, rule = random.Random(0), [], merge_rules.rule
    monkeypatch.setattr(merge_rules, "rule", lambda *args: rulings_made.append(1) or rule(*args))
    sides = []
    for first in 1000, 5000:
        names, times = (
            pa.array([rng.randbytes(16) + TYPES[0] for _ in range(CELLS)]),
            np.arange(CELLS) + first,
        )
        inputs = [Input("name", names), Input("time", pa.array(times))]
        sides.append([Step(np.arange(CELLS), inputs, lambda _, __, *first: Cell.first(*first))])
    assert rulings.rule(*sides, "source", np.zeros(CELLS, bool)).takes_theirs.all()
    assert len(rulings_made) == 1


@pytest.mark.parametrize("seed", range(50, 52))
def test_the_engine_rules_as_the_rules_do_when_every_cell_has_a_shape(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(rulings, "LEAST_CELLS", 1)
    test_short_cuts.test_the_engine_rules_as_the_rules_do(tmp_path, monkeypatch, seed)
