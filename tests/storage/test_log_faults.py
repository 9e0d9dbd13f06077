"""Object logs after failed writes, failed reads, and the tears that 0.4.0 could leave."""

import asyncio
import errno
import io
import itertools
import os
from types import SimpleNamespace

import pytest
from test_logged_objects import noise, record_of, served, store
from xxhash import xxh3_64_digest

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs import LoggedObjects, listing, records, writes
from hedgerow.storage.objects import Damaged, hash_of, object_name


def only_cached(monkeypatch, path, start):
    """The bytes of the file from `start` on turn to zeros once they leave the cache."""

    def evict(descriptor, offset, length, advice):
        end = min(offset + length if length else 2**62, os.path.getsize(path))
        if advice == os.POSIX_FADV_DONTNEED and end > (offset := max(offset, start)):
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes(end - offset), offset)

    monkeypatch.setattr(os, "posix_fadvise", evict)


def failing_reads(monkeypatch, fails):
    pread = os.pread

    def read(file, length, offset):
        if fails(offset, length):
            raise OSError(errno.EIO, "Input/output error")
        return pread(file, length, offset)

    monkeypatch.setattr(os, "pread", read)
    monkeypatch.setattr("hedgerow.storage._at_hand.read_into", lambda *_: False)  # Nothing is cached.


def test_a_failed_append_is_not_listed_as_a_copy(tmp_path, monkeypatch):
    objects, write = LoggedObjects(tmp_path), writes.write_and_close
    kept = store(objects, b"kept")
    only_cached(monkeypatch, objects.log_file(1), os.path.getsize(objects.log_file(1)))
    monkeypatch.setattr(
        writes, "write_and_close", lambda file, parts, done: write(file, parts, lambda _: done(-errno.EIO))
    )

    with pytest.raises(Unavailable):
        store(objects, *noise(1, 20_000))

    assert LoggedObjects(tmp_path).list_names(1) == list(kept)


def test_a_node_vouches_for_no_copy_that_only_its_cache_has(tmp_path, monkeypatch):
    disk = Disk(SimpleNamespace(data=tmp_path))
    kept = store(disk.objects, b"kept")
    only_cached(monkeypatch, disk.objects.log_file(1), os.path.getsize(disk.objects.log_file(1)))
    failed = store(LoggedObjects(disk.objects.path), *noise(1, 20_000))  # As by a writer that then died.

    keys, damaged, _ = asyncio.run(disk.objects.look([*kept, *failed], verifies=True))

    assert set().union(*keys.values()) - damaged == set(kept)


def test_a_read_error_is_no_reason_to_erase_the_neighbours(tmp_path, monkeypatch):
    objects = LoggedObjects(tmp_path)
    doomed, *kept = stored = store(objects, *noise(9, 1000))
    with monkeypatch.context() as patched:
        failing_reads(patched, lambda offset, length: (offset, length) == (0, 4096))
        asyncio.run(objects.delete([doomed]))
    assert served(LoggedObjects(tmp_path), stored) == set(kept)


def test_what_a_read_error_hides_is_not_absent_and_shows_again(tmp_path, monkeypatch):
    first, *_ = stored = store(LoggedObjects(tmp_path), *noise(3, 100_000))
    objects = LoggedObjects(tmp_path)
    with monkeypatch.context() as patched, pytest.raises(Damaged):
        failing_reads(patched, lambda offset, _: offset < 10)
        asyncio.run(objects.get(first))
    assert served(objects, stored) == set(stored)


def torn_by_0_4_0(data, short):
    """A record that lacks the end of its seal, which equals the start of any record."""
    for nonce in itertools.count():
        fields = records._FIELDS.pack(
            records._MAGIC, hash_of(object_name(1, data)), len(data), nonce.to_bytes(8)
        )
        if (seal := xxh3_64_digest(fields, 1)).endswith(records._MAGIC[:short]):
            return fields + seal + data + seal[:-short]


@pytest.mark.parametrize("short", [1, 2])
def test_the_record_after_a_torn_one_is_read_and_outlives_it(tmp_path, monkeypatch, short):
    monkeypatch.setattr(listing, "LONGEST_TAIL", 0)
    objects = LoggedObjects(tmp_path)
    stored = store(objects, b"before")
    with open(objects.log_file(1), "ab") as log:
        log.write(torn_by_0_4_0(b"torn", short) + record_of(b"next") + record_of(b"last"))
    stored |= {object_name(1, data): data for data in (b"next", b"last")}
    with monkeypatch.context() as earlier:  # An earlier release indexes the log.
        earlier.setattr(listing, "_EDITION", 0, raising=False)
        earlier.setattr(records.LogFile, "_is_overlapped", lambda *_: False, raising=False)
        assert object_name(1, b"next") not in LoggedObjects(tmp_path).list_names(1)

    assert served(LoggedObjects(tmp_path), stored) == set(stored)
    asyncio.run(LoggedObjects(tmp_path).delete([object_name(1, b"torn")]))
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


@pytest.mark.parametrize("torn_bytes", [100, 4096, 8193])
def test_it_is_read_though_an_earlier_release_erased_its_first_byte(tmp_path, torn_bytes):
    objects = LoggedObjects(tmp_path)
    stored = store(objects, b"before")
    with open(objects.log_file(1), "r+b") as log:
        log.seek(torn_bytes)
        log.write(record_of(b"next")[1:])
    stored[object_name(1, b"next")] = b"next"
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


@pytest.mark.parametrize("reads_up_to_it", [True, False], ids=["short read", "whole read fails"])
@pytest.mark.parametrize("block", [0, 1, 2, 5])
def test_a_bad_block_hides_no_record_that_lies_outside_it(tmp_path, monkeypatch, block, reads_up_to_it):
    objects, bad, pread = LoggedObjects(tmp_path), range(block * 4096, (block + 1) * 4096), os.pread
    stored, outside = {}, set()
    for data in noise(20, 3000):
        start = os.path.getsize(objects.log_file(1)) if stored else 0
        stored |= store(objects, data)
        if start >= bad.stop or os.path.getsize(objects.log_file(1)) <= bad.start:
            outside.add(object_name(1, data))

    def read(file, length, offset):
        if offset >= bad.stop or offset + length <= bad.start:
            return pread(file, length, offset)
        if reads_up_to_it and offset < bad.start:  # As Linux does.
            return pread(file, bad.start - offset, offset)
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(listing, "LONGEST_TAIL", 0)
    with monkeypatch.context() as patched:
        patched.setattr(os, "pread", read)
        patched.setattr("hedgerow.storage._at_hand.read_into", lambda *_: False)
        assert served(LoggedObjects(tmp_path), stored) == outside
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


@pytest.mark.parametrize("is_repair", [False, True])
def test_a_failed_append_that_leaves_a_record_with_a_hole_is_wanted_at_once(tmp_path, monkeypatch, is_repair):
    disk, write = Disk(SimpleNamespace(data=tmp_path)), writes.write_and_close
    store(disk.objects, b"kept")
    path, [data] = disk.objects.log_file(1), noise(1, 20_000)
    start, name = os.path.getsize(path), object_name(1, data)

    def evict(*_):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), start + 8192)

    class Failing(io.FileIO):
        def write(self, data):
            super().write(data)
            raise OSError(errno.EIO, "Input/output error")

    def opening(file, *rest):
        return Failing(file, "wb") if rest == ("wb", 0) else open(file, *rest)

    monkeypatch.setattr(os, "posix_fadvise", evict)
    monkeypatch.setattr("hedgerow.storage.object_logs.objects.open", opening, raising=False)
    monkeypatch.setattr(
        writes, "write_and_close", lambda file, parts, done: write(file, parts, lambda _: done(-errno.EIO))
    )

    with pytest.raises(Unavailable):
        asyncio.run(disk.objects.put_new({name: data}) if is_repair else disk.objects.put(name, data))

    assert disk.objects.holds(name)
    assert disk.wanted() == [name]
