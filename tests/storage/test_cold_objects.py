"""Cold objects go past the page cache, a few at a time, and are otherwise like any other."""

import asyncio
import errno
import fcntl
import os
import random
import threading

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage import urgency
from hedgerow.storage.object_logs import LoggedObjects, records
from hedgerow.storage.objects import object_name

MIB = 1 << 20
DATA = random.Random(0).randbytes(4 * MIB + 2731)


def is_direct(descriptor):
    return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT)


async def put_cold(objects, data):
    with urgency.putting_cold():
        await objects.put(name := object_name(1, data), data)
    return await objects.get(name)


@pytest.mark.parametrize("size", [10, records.LARGEST_BYTES + 1, 3 * MIB, len(DATA)])
def test_it_reads_back(tmp_path, size):
    assert asyncio.run(put_cold(LoggedObjects(tmp_path), DATA[:size])) == DATA[:size]


def test_all_but_its_end_is_written_directly_and_in_short_steps_beside_small_writes(tmp_path, monkeypatch):
    try:
        os.close(os.open(tmp_path / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
    except OSError:
        pytest.skip("this file system has no direct writes")
    objects, cached, write = LoggedObjects(tmp_path / "objects"), [], os.write
    steps, synced, sync = [], [], os.fdatasync

    def step(to, data):
        (steps if is_direct(to) else cached).append(len(data))
        return write(to, data)

    monkeypatch.setattr(os, "write", step)
    monkeypatch.setattr(os, "fdatasync", lambda to: synced.append(len(steps)) or sync(to))
    asyncio.run(put_cold(objects, DATA))
    assert steps == [len(DATA) - sum(cached)]
    assert urgency.CACHED_BYTES <= sum(cached) < 2 * urgency.CACHED_BYTES
    asyncio.run(objects.put(object_name(2, DATA), DATA))
    assert cached[-1] == len(DATA)

    monkeypatch.setattr(urgency, "SHARED_SECONDS", 3600)
    asyncio.run(objects.put(object_name(1, b"small"), b"small"))
    assert asyncio.run(put_cold(objects, DATA[::-1])) == DATA[::-1]
    assert max(steps[1:]) == urgency.SHARED_STEP_BYTES
    assert synced == list(range(1, len(steps) + 1))


def test_it_needs_no_flag_that_condas_python_lacks(tmp_path, monkeypatch):
    for flag in [name for name in dir(os) if name.startswith("RWF_")]:
        monkeypatch.delattr(os, flag)
    assert asyncio.run(put_cold(LoggedObjects(tmp_path), DATA)) == DATA


@pytest.mark.parametrize("taken", [0, 4096, MIB])
def test_a_file_system_may_refuse_direct_writes_at_any_point(tmp_path, monkeypatch, taken):
    def refusing(to, data, write=os.write):
        if not is_direct(to):
            return write(to, data)
        if room := taken - os.fstat(to).st_size:
            return write(to, data[:room])
        raise OSError(errno.EINVAL, "refused")

    monkeypatch.setattr(os, "write", refusing)
    assert asyncio.run(put_cold(LoggedObjects(tmp_path), DATA)) == DATA


@pytest.mark.parametrize("call", ["write", "fdatasync"])
def test_a_disk_that_fails_leaves_nothing(tmp_path, monkeypatch, call):
    """The kernel reports a failed sync only once."""

    def failing(*_):
        raise OSError(errno.EIO, "it failed")

    monkeypatch.setattr(os, "O_DIRECT", 0)  # Not every file system has it.
    monkeypatch.setattr(os, call, failing)
    with pytest.raises(Unavailable, match="it failed"):
        asyncio.run(put_cold(LoggedObjects(tmp_path), DATA))
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


@pytest.mark.parametrize(("shared_seconds", "at_once"), [(0, urgency.WRITES_AT_ONCE), (3600, 1)])
def test_others_do_not_wait_behind_those_that_wait_for_the_disk(
    tmp_path, monkeypatch, shared_seconds, at_once
):
    monkeypatch.setattr(urgency, "SHARED_SECONDS", shared_seconds)
    objects, begun, may_write = LoggedObjects(tmp_path), [], threading.Event()
    monkeypatch.setattr(urgency, "write_start", lambda *_: begun.append(1) or may_write.wait() * 0)
    parts = [DATA[start:] for start in range(20)]

    async def run():
        await objects.put(object_name(1, b"first"), b"first")
        puts = asyncio.gather(*(put_cold(objects, part) for part in parts))
        try:
            while len(begun) < at_once:
                await asyncio.sleep(0.005)
            for other in b"small", DATA[::-1]:
                await asyncio.wait_for(objects.put(object_name(1, other), other), 60)
            assert len(begun) == at_once
        finally:
            may_write.set()
        assert await puts == parts

    asyncio.run(run())
