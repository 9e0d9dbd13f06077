"""Merges in bulk, and prepared trees, against the same models as small changes."""

import os

import pytest
import test_racing_histories as racing
import test_subsets_against_model as subsets
import test_undoing_against_model as undoing
from in_bulk import IN_BULK

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "1"))


@pytest.fixture(autouse=True)
def in_bulk(monkeypatch):
    for setting in IN_BULK:
        monkeypatch.setattr(*setting)


@pytest.mark.parametrize("shape", undoing.SHAPES)
@pytest.mark.parametrize("number", range(100, 100 + SEEDS))
def test_undoing(tmp_path, monkeypatch, number, shape):
    undoing.test_undoing_agrees_with_the_model(tmp_path, monkeypatch, number, shape)


@pytest.mark.parametrize("number", range(100, 100 + SEEDS))
def test_subsets(tmp_path, monkeypatch, number):
    subsets.test_subsets_agree_with_the_model(tmp_path, monkeypatch, number, "tiny segments")


@pytest.mark.parametrize("undoes", [False, True])
@pytest.mark.parametrize("number", range(100, 100 + 6 * SEEDS))
def test_overtaken_plans(tmp_path, n, monkeypatch, number, undoes):
    racing.test_an_overtaken_plan_is_right_where_it_lands(tmp_path, n, monkeypatch, number, undoes)
