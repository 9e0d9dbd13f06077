"""Scans take the values of a whole, uncontested segment without asking the index. So all of those must stand."""

import asyncio
import os
import tarfile
from pathlib import Path

import numpy as np
import pytest
from test_undoing_against_model import SHAPES, STEPS, History, shrink_limits

import hedgerow
from hedgerow.engine.cells import lookup
from hedgerow.engine.reading import selection
from hedgerow.folder.opening import open_folder
from hedgerow.format.claims import claimed_addresses
from hedgerow.format.segment import addresses_of

FIXTURES = Path(__file__).parents[1] / "format/fixtures"


def commits_of(store):
    return {commit.id for ref in store.refs() for commit in store.log(ref.name, merged=True)}


async def check(folder, commits):
    """Returns how many segments it checked."""
    engine, checked = await open_folder(folder), 0
    for commit in commits:
        version = await engine.commits.version(commit)
        async for numbers, _ in version.live():
            sure = numbers[await selection._stand(version, numbers)].tolist()
            for number, segment in (await engine.segments.entries(sure)).items():
                if not (segment.claims_ids or segment.is_removal):
                    rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
                    found = await lookup.find_values(engine, version, segment.producer, segment.keys, rows)
                    assert all(np.array_equal(each, addresses_of(number, segment)) for each in found.values())
                    checked += 1
    return checked


class WithSubsets(History):
    def read(self, name):
        """Outside the model: a subset gets a write, and is merged both ways."""
        store, pin = self.store, f"subset{len(self.told)}"
        self.told.append(pin)
        kept = store.pin(name, pin, where=f"id in {self.some(self.ids)}").scan(["id"]).read_all()["id"][::2]
        fork = store.create_branch(f"{pin}/fork", pin)
        fork.attach("p", {"id": kept, "k": ["w"] * len(kept)}, replace=True)
        other = store.create_branch(f"{pin}/other", self.rng.choice(list(self.heads))).name
        for sides in (fork.name, other), (other, fork.name):
            if not store.review(*sides, "source").conflict:
                store.merge(*sides, "source")

    def some(self, ids):
        """Often a few, so that many segments have no rivals."""
        return super().some(ids)[: self.rng.choice([2, 2, 5, None])]


@pytest.mark.parametrize("shape", list(SHAPES)[1:])
@pytest.mark.parametrize("number", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "2"))))
def test_they_stand_in_every_commit(tmp_path, monkeypatch, number, shape):
    id_count, segment_rows = SHAPES[shape]
    shrink_limits(monkeypatch, segment_rows)
    if number % 2:
        monkeypatch.setattr("hedgerow.engine.merging.bulk.LEAST_SEGMENTS", 1)
    WithSubsets(store := hedgerow.connect(tmp_path), None, id_count).run(
        range(number * STEPS, (number + 1) * STEPS)
    )
    assert asyncio.run(check(tmp_path, commits_of(store)))


@pytest.mark.parametrize(
    "name", sorted(it.name for it in FIXTURES.glob("*.tar.gz") if "cluster" not in it.name)
)
def test_they_stand_in_what_earlier_releases_wrote(tmp_path, name):
    with tarfile.open(FIXTURES / name) as packed:
        packed.extractall(tmp_path, filter="data")
    folders = [each.parent for each in tmp_path.rglob("objects")]
    assert folders
    for folder in folders:
        asyncio.run(check(folder, commits_of(hedgerow.connect(folder))))
