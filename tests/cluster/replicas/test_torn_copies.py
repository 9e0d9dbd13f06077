"""A power cut can leave a hole in a record whose header and seal are intact."""

import asyncio
import os
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
from replica_rig import ALONE, with_rig

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import keeper
from hedgerow.cluster.replicas.repair.catalog import Catalog
from hedgerow.storage.object_logs import LoggedObjects, objects, records
from hedgerow.storage.objects import hash_of, object_name


def append(folder, count, epoch=1, torn=False):
    stored = {object_name(epoch, data): data for data in (os.urandom(1000) for _ in range(count))}
    disk = LoggedObjects(folder / "objects")
    asyncio.run(disk.put_new(stored))
    if torn:
        with open(disk.log_file(epoch), "r+b") as log:
            for data in stored.values():
                log.seek(0)
                os.pwrite(log.fileno(), bytes(100), log.read().index(data) + 500)
    return set(stored)


def start(folder):
    disk = Disk(SimpleNamespace(data=folder))
    with closing(Catalog(disk, ALONE, "a")) as catalog:
        catalog.scan(ALONE, {})
    return disk


@pytest.fixture
def hashed(monkeypatch):
    digests, is_intact = set(), records.LogFile.is_intact
    monkeypatch.setattr(
        records.LogFile, "is_intact", lambda log, record: digests.add(record.digest) or is_intact(log, record)
    )
    return digests


@pytest.mark.parametrize("lost", ["", "catalog.sqlite", "."])
def test_a_start_hashes_just_what_was_not_known_to_be_synced(tmp_path, hashed, lost):
    for epoch in 1, 2, 3:
        append(tmp_path, 10, epoch)
    start(tmp_path)
    torn = append(tmp_path, 1, 2, torn=True) | append(tmp_path, 2, 4, torn=True)
    sound = append(tmp_path, 10, 2)
    LoggedObjects(tmp_path / "objects").list_names(2)
    if lost:
        (shutil.rmtree if lost == "." else os.unlink)(tmp_path / "repair" / lost)
    hashed.clear()

    disk = start(tmp_path)

    assert set(disk.wanted()) == torn
    assert disk.progress().missing == len(torn)
    assert hashed == set(map(hash_of, torn | sound))
    hashed.clear()
    assert set(start(tmp_path).wanted()) == torn
    assert not hashed


def test_of_an_earlier_release_it_hashes_the_ends_of_the_newest_logs(tmp_path, hashed, monkeypatch):
    monkeypatch.setattr(objects, "DOUBTED_LOGS", 1)
    monkeypatch.setattr(objects, "DOUBTED_BYTES", 1500)
    for epoch in 1, 2, 3:
        append(tmp_path, 10, epoch)
        os.utime(LoggedObjects(tmp_path / "objects").log_file(epoch), (1, 1))
    torn = append(tmp_path, 1, 2, torn=True)

    assert set(start(tmp_path).wanted()) == torn
    assert len(hashed) == 2


def test_no_length_is_noted_before_the_log_is_synced(tmp_path, monkeypatch):
    start(tmp_path)
    append(tmp_path, 1)
    with monkeypatch.context() as patched, pytest.raises(ZeroDivisionError):
        patched.setattr(os, "fdatasync", lambda _: 1 / 0)
        start(tmp_path)
    with open(tmp_path / "objects/00000001/log", "r+b") as log:
        os.pwrite(log.fileno(), bytes(100), 500)

    assert len(start(tmp_path).wanted()) == 1


def test_a_log_that_is_made_again_starts_with_nothing_synced(tmp_path):
    first = append(tmp_path, 2)
    asyncio.run(start(tmp_path).delete(sorted(first)))
    torn = append(tmp_path, 3, torn=True)

    assert set(start(tmp_path).wanted()) == torn


@with_rig
async def test_a_torn_copy_is_fetched_again_without_the_scrub(rig, monkeypatch):
    monkeypatch.setattr(keeper.Keeper, "_scrub", lambda _: asyncio.sleep(0))
    rig.describe("a b c")
    await rig.start("a b")
    [(name, data)] = stored = (await rig.fill(1)).items()
    await LoggedObjects(rig.folder / "c/objects").put_new(dict(stored))
    rig.harm("c", data, "zero")

    await rig.start("c")
    await rig.until("c", lambda status: status and status.whole and not status.missing)

    assert await rig.copy("c", name) == data
