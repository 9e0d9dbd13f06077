"""What a holder deletes on a full disk is never taken for lost."""

import asyncio
import errno
from contextlib import closing
from unittest.mock import AsyncMock

import pytest
from replica_rig import ALONE

from hedgerow.cluster.replicas import notes
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair.catalog import Catalog, CopiesLost
from hedgerow.cluster.settings import config
from hedgerow.storage.objects import Damaged, object_name

CLIPS = {object_name(epoch, data): data for epoch in (1, 2) for data in (b"one", b"two")}


def no_room(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def disk(tmp_path):
    disk = Disk(config.parse('data = "data"\n[[nodes]]\nhost = "a"', tmp_path).nodes[0])
    for name, data in CLIPS.items():
        asyncio.run(disk.objects.put(name, data))
    return disk


@pytest.fixture
def catalog(disk):
    with closing(Catalog(disk, ALONE, "a")) as catalog:
        catalog.scan(ALONE, {})
        yield catalog


def test_a_deletion_is_noted_though_no_block_is_free(disk, catalog, monkeypatch):
    kept, *gone = CLIPS
    disk.tidy_deletions()
    with monkeypatch.context() as patch:
        patch.setattr(notes.Deletions, "_append", no_room)
        for name in gone:
            asyncio.run(disk.delete([name]))
        disk.tidy_deletions()
        catalog.scan(ALONE, {})
        disk.want_vanished()
        assert not disk.wanted() and disk.objects.list_names(1) == [kept] and not disk.objects.list_names(2)

    disk.tidy_deletions()
    assert not any((disk.notes / "deleting").read_bytes())
    assert (disk.deleted(1), disk.deleted(2)) == ({gone[0]}, {*gone[1:]})
    asyncio.run(disk.objects.delete([kept]))
    with pytest.raises(CopiesLost):
        catalog.scan(ALONE, {})


def test_with_no_room_held_either_it_is_noted_in_the_room_that_it_frees(disk, catalog, monkeypatch):
    append = notes.Deletions._append
    monkeypatch.setattr(
        notes.Deletions, "_append", lambda *it: (no_room if disk.objects.list_names(1) else append)(*it)
    )
    asyncio.run(disk.delete(list(CLIPS)))
    catalog.scan(ALONE, {})
    assert disk.deleted(1) | disk.deleted(2) == CLIPS.keys()


def test_a_scrub_misses_nothing_that_is_deleted_under_it(disk, monkeypatch):
    kept, gone, *_ = CLIPS
    asyncio.run(disk.delete([gone]))
    monkeypatch.setattr(disk.objects, "get", AsyncMock(side_effect=Damaged("its bytes are zeros")))
    assert [asyncio.run(disk.verify(name)) for name in (kept, gone)] == ["damaged"] * 2
    assert disk.wanted() == [kept]
