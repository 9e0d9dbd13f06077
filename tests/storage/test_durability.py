"""An object in a file is on the disk before its put returns. This watches the system calls."""

import asyncio
import os

import pytest

from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects, records
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize(("kind", "size"), [(FolderObjects, 10), (LoggedObjects, records.LARGEST_BYTES + 1)])
def test_a_file_is_synced_whole_before_it_is_named_and_its_name_after(tmp_path, monkeypatch, kind, size):
    objects, data, synced, fsync = kind(tmp_path / "objects"), bytes(size), [], os.fsync
    path = objects.file(name := object_name(1, data))

    def watch(descriptor):
        status = os.fstat(descriptor)
        synced.append((status.st_ino, status.st_size, os.path.exists(path)))
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", watch)
    asyncio.run(objects.put(name, data))
    assert (os.stat(path).st_ino, size, False) in synced
    assert (os.stat(objects.epoch_folder(1)).st_ino, True) in [(inode, named) for inode, _, named in synced]
    assert {tmp_path.stat().st_ino, objects.path.stat().st_ino} <= {inode for inode, *_ in synced}
