"""Each kind of storage tells when it is short of room, and a full collection then keeps no replaced block."""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
import replica_world
from garage_server import GARAGE, _run, garage
from msgspec.structs import replace

from hedgerow.cluster.replicas.store import open_bucket
from hedgerow.cluster.settings.config import Cluster
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.reserve import RESERVE_BYTES, Filling, using_reserve


def fill(monkeypatch, full):
    """The disks of these folders have only their reserve left."""

    def usage(path):
        is_full = any(Path(path).is_relative_to(each) for each in full)
        return SimpleNamespace(total=1 << 40, free=RESERVE_BYTES if is_full else 1 << 39)

    monkeypatch.setattr(shutil, "disk_usage", usage)


def is_short(objects):
    assert isinstance(objects, Filling)
    with using_reserve():
        return asyncio.run(objects.is_short_of_room())


@pytest.mark.parametrize("is_full", [False, True])
def test_a_folder_does_not_count_its_reserve(tmp_path, monkeypatch, is_full):
    fill(monkeypatch, [tmp_path] * is_full)
    assert is_short(FolderObjects(tmp_path)) == is_full


def test_any_one_node_counts_unless_it_is_away(monkeypatch):
    async def story(world):
        fill(monkeypatch, full := [])
        await world.start()
        objects = world.machines["a"].objects
        assert isinstance(objects, Filling) and not await objects.is_short_of_room()
        full.append(world.machines["c"].folder)
        assert await objects.is_short_of_room()
        await world.machines["c"].crash()
        assert not await objects.is_short_of_room()

    replica_world.simulate(0, "a b c", story)


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_bucket_counts_its_quota_and_no_other_refusal(tmp_path):
    with garage(tmp_path) as ([table], _):

        def bucket(**changes):
            return open_bucket(Cluster([], str(tmp_path), False, s3=replace(table, **changes)))

        assert not is_short(bucket()) and not is_short(bucket(bucket="unknown"))
        assert asyncio.run(bucket().marks()) == []
        _run(tmp_path / "garage0.toml", "bucket", "set-quotas", "--max-size", "1000000", "samples")
        assert is_short(bucket())
