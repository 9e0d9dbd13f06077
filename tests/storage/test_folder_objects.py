import asyncio
import errno
import multiprocessing
import os
import random
from pathlib import Path

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import Absent, Damaged, Span, object_name


def store(objects, epoch, data):
    name = object_name(epoch, data)
    asyncio.run(objects.put(name, data))
    return name


@pytest.mark.parametrize("size", [0, 100, 3 << 20])
def test_objects_read_back_whole_and_in_spans(tmp_path, size):
    objects = FolderObjects(tmp_path / "new" / "objects")
    data = random.Random(size).randbytes(size)
    name = store(objects, 7, memoryview(data))
    part = data[size // 4 : size // 2]
    assert asyncio.run(objects.get(name)) == data
    assert asyncio.run(objects.get(name, Span(size // 4, len(part), lambda got: got == part))) == part


def test_listing_and_deleting(tmp_path):
    objects = FolderObjects(tmp_path)
    a, b, c = store(objects, 1, b"a"), store(objects, 1, b"b"), store(objects, 20, b"c")
    assert asyncio.run(objects.epochs()) == [1, 20]
    assert sorted(asyncio.run(objects.names(1))) == sorted([a, b])
    asyncio.run(objects.delete([a, c, object_name(3, b"never stored")]))
    assert asyncio.run(objects.epochs()) == [1]
    assert asyncio.run(objects.names(20)) == []
    with pytest.raises(Absent):
        asyncio.run(objects.get(a))
    assert asyncio.run(objects.get(store(objects, 20, b"c"))) == b"c"


@pytest.mark.parametrize("size", [100, 1 << 20])
@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: data[:-1] + b"y"])
def test_damage_is_never_served_and_a_put_mends_it(tmp_path, size, damage):
    objects = FolderObjects(tmp_path)
    data = b"x" * size
    name = store(objects, 1, data)
    Path(objects.file(name)).write_bytes(damage(data))
    for span in None, Span(1, size - 1, lambda got: got == data[1:]):
        with pytest.raises(Damaged):
            asyncio.run(objects.get(name, span))
    assert asyncio.run(objects.get(store(objects, 1, data))) == data


def test_a_failed_write_leaves_nothing(tmp_path, monkeypatch):
    def no_space(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "write", no_space)
    with pytest.raises(Unavailable, match="No space"):
        store(FolderObjects(tmp_path), 1, b"data")
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []


@pytest.mark.parametrize("kind", [FolderObjects, LoggedObjects])
def test_the_reserve_is_left_free(tmp_path, monkeypatch, kind):
    store(kind(tmp_path), 1, b"while there is room")
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((1, 1, 1 << 40, 0, 1 << 30, *[0] * 5)))
    with pytest.raises(Unavailable, match="full"):
        store(kind(tmp_path), 1, b"data")


def test_files_of_crashed_writers_are_removed(tmp_path):
    live, crashed = "1" * 24, "2" * 24
    (tmp_path / "incoming").mkdir()
    (tmp_path / "incoming" / live).touch()
    (tmp_path / "incoming" / crashed).touch()
    os.utime(tmp_path / "incoming" / crashed, (0, 0))
    store(FolderObjects(tmp_path), 1, b"data")
    assert os.listdir(tmp_path / "incoming") == [live]


def test_forked_children_share_the_folder(tmp_path):
    objects = FolderObjects(tmp_path)
    store(objects, 1, b"parent")
    fork = multiprocessing.get_context("fork")
    children = [fork.Process(target=store, args=(objects, 1, b"%d" % (i % 2))) for i in range(4)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4
    assert len(asyncio.run(objects.names(1))) == 3
