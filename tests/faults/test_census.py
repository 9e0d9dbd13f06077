"""The census reads what nodes really write, and finds each way in which fragments can fall short."""

import asyncio
import random
import shutil

import pytest

from faults import fragments
from faults.census import Census
from hedgerow.storage.coding.fragments import Fragment, Held, key_of, stored
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import object_name

CODED = [(2, 0), (2, 1), (2, 2), (2, 3)]
AS_RECORDS, AS_FILES = 1 << 20, 5 << 20


def put(folder, held, size=AS_RECORDS, miscoded=None):
    content = random.Random(0).randbytes(size)
    name = object_name(3, content)
    for node, each in enumerate(Held(*it) for it in held):
        [kept] = stored(name, content, [each])
        if each == miscoded:
            body = bytes(len(kept) - fragments.HEADER_BYTES)
            kept = Fragment(name, Cut(size, each.k), each.number).header(body) + body
        asyncio.run(LoggedObjects(folder / f"{node}/objects").put(key_of(name, each), kept))


def census(folder):
    return Census((node, folder / str(node)) for node in range(5))


@pytest.mark.parametrize("size", [AS_RECORDS, AS_FILES])
def test_an_object_needs_every_one_of_its_disks(tmp_path, size):
    put(tmp_path, CODED, size)
    assert census(tmp_path).violations() == []
    assert census(tmp_path).cost() == pytest.approx(2, abs=0.01)
    shutil.rmtree(tmp_path / "1")
    [violation] = census(tmp_path).violations()
    assert "would not survive" in violation


@pytest.mark.parametrize(
    ("held", "miscoded", "blame"),
    [
        ([*CODED[:3], (2, 2)], None, "would not survive"),
        ([*CODED[:3], (3, 3)], None, "would not survive"),
        (2 * [(1, 0)], None, "would not survive"),
        (CODED, (2, 3), "other bytes"),
        (CODED[:1], None, "too few to decode"),
        ([*CODED, (2, 4)], None, "2.50 times"),
        (3 * [(1, 0)], None, "3.00 times"),
    ],
    ids=["a number twice", "another k", "two copies", "wrong parity", "remnant", "surplus", "never recoded"],
)
def test_a_planted_shortfall_is_found(tmp_path, held, miscoded, blame):
    put(tmp_path, held, miscoded=miscoded)
    [violation] = census(tmp_path).violations()
    assert blame in violation


@pytest.mark.parametrize("size", [AS_RECORDS, AS_FILES])
@pytest.mark.parametrize("seed", range(6))
def test_a_spoilt_fragment_does_not_count(tmp_path, size, seed):
    put(tmp_path, CODED, size)
    [victim], [sibling] = (fragments.on_disk(tmp_path / node) for node in "01")
    fragments.spoil(victim, sibling, random.Random(seed))
    assert census(tmp_path).at_risk() == {victim.name}


def test_unseen_damage_excuses_only_its_own_object_and_node(tmp_path):
    put(tmp_path, CODED)
    shutil.rmtree(tmp_path / "1")
    [name] = (found := census(tmp_path)).held
    assert not found.at_risk(damaged={name: [1]}) and not found.at_risk(failures=1)
    assert found.at_risk(damaged={name: [0]}) and found.at_risk(damaged={"another": [1]})


def test_a_machine_without_its_share_is_found(tmp_path, monkeypatch):
    monkeypatch.setattr("faults.census.LEAST_COMPARED", 0)
    put(tmp_path, CODED)
    [found] = census(tmp_path).unevenness()
    assert "4 holds 0 fragments" in found
