import asyncio
import errno
import fcntl
import itertools
import multiprocessing
import os
import random
import signal
import sys
import threading
from contextlib import suppress

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects, listing, records, writes
from hedgerow.storage.objects import Absent, Damaged, Span, object_name

FRAME_BYTES = 56


def store(objects, *contents, epoch=1):
    stored = {object_name(epoch, data): data for data in contents}

    async def put_all():
        await asyncio.gather(*(objects.put(name, data) for name, data in stored.items()))

    asyncio.run(put_all())
    return stored


def noise(count, size, seed=0):
    rng = random.Random(seed)
    return [rng.randbytes(size) for _ in range(count)]


def served(objects, stored):
    """The names that can be read. Whatever is read must be right."""

    async def read_all():
        return await asyncio.gather(*map(objects.get, stored), return_exceptions=True)

    found = dict(zip(stored, asyncio.run(read_all()), strict=True))
    assert all(isinstance(got, Absent | Damaged) or got == stored[name] for name, got in found.items())
    return {name for name, got in found.items() if not isinstance(got, Exception)}


def record_of(data):
    return b"".join(records.frame(1, bytes.fromhex(object_name(1, data)[8:]), data))


@pytest.fixture
def log(tmp_path):
    return tmp_path / "00000001" / "log"


@pytest.fixture(params=["indexed", "tail"])
def either_listing(request, monkeypatch):
    for limit in "LONGEST_TAIL", "LONGEST_QUIET_TAIL":
        monkeypatch.setattr(listing, limit, 0 if request.param == "indexed" else 10**6)


@pytest.mark.usefixtures("either_listing")
@pytest.mark.parametrize("size", [0, 100, 200_000, records.LARGEST_BYTES, records.LARGEST_BYTES + 1])
def test_objects_read_back_whole_and_in_spans(tmp_path, log, size):
    [(name, data)] = store(LoggedObjects(tmp_path), *noise(1, size)).items()
    objects, part = LoggedObjects(tmp_path), data[size // 4 : size // 2]
    assert log.exists() == (size <= records.LARGEST_BYTES)
    assert objects.list_epochs() == [1] and objects.list_names(1) == [name] and objects.holds(name)
    assert asyncio.run(objects.get(name)) == data
    assert asyncio.run(objects.get(name, Span(size // 4, len(part), lambda got: got == part))) == part
    assert asyncio.run(objects.read(name, size // 2, size + 100)) == data[size // 2 :]
    for epoch in 0, 1, 2:
        with pytest.raises(Absent):
            asyncio.run(objects.get(object_name(epoch, b"never stored")))


def test_puts_that_arrive_together_share_a_synchronous_write(tmp_path, monkeypatch):
    flags, write = [], writes.write_and_close
    monkeypatch.setattr(
        writes,
        "write_and_close",
        lambda file, *rest: flags.append(fcntl.fcntl(file, fcntl.F_GETFL)) or write(file, *rest),
    )
    stored = store(LoggedObjects(tmp_path), *noise(2000, 10))
    assert len(flags) == 8 and all(each & os.O_DSYNC for each in flags)
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


def test_an_old_log_is_listed_and_read_without_walking_it(tmp_path, monkeypatch):
    stored = store(LoggedObjects(tmp_path), *noise(5000, 10))
    LoggedObjects(tmp_path).list_names(1)
    monkeypatch.delattr(records.LogFile, "walk")
    objects = LoggedObjects(tmp_path)
    assert served(objects, stored) == set(objects.list_names(1)) == set(stored)
    assert all(map(objects.holds, stored))


@pytest.mark.usefixtures("either_listing")
def test_a_flipped_bit_loses_only_its_object_and_a_put_mends_it(tmp_path):
    for place in range(FRAME_BYTES + 10):
        folder = tmp_path / str(place)
        objects = LoggedObjects(folder)
        _, hurt, _ = stored = store(objects, *noise(3, 10))
        objects.list_names(1)
        data = bytearray((log := folder / "00000001" / "log").read_bytes())
        data[FRAME_BYTES + 10 + place] ^= 1 << place % 8
        log.write_bytes(data)
        assert served(objects, stored) == served(LoggedObjects(folder), stored) == set(stored) - {hurt}
        store(objects, stored[hurt])
        assert served(objects, stored) == served(LoggedObjects(folder), stored) == set(stored)
        assert asyncio.run(objects.read(hurt, 0, 10)) == stored[hurt]


@pytest.mark.usefixtures("either_listing")
def test_a_log_that_is_cut_anywhere_keeps_what_came_before_and_takes_more(tmp_path):
    for size in range(2 * (FRAME_BYTES + 10)):
        folder = tmp_path / str(size)
        objects = LoggedObjects(folder)
        before = store(objects, *noise(2, 10))
        objects.list_names(1)
        os.truncate(folder / "00000001" / "log", size)
        after = store(LoggedObjects(folder), *noise(3, 10, seed=1))
        kept = {*list(before)[: size // (FRAME_BYTES + 10)], *after}
        for reader in objects, LoggedObjects(folder):
            assert served(reader, before | after) == set(reader.list_names(1)) == kept


def test_the_next_record_never_completes_a_seal_that_lacks_its_last_byte(tmp_path, log):
    """One checksum in 256 ends with the byte that begins a record."""
    later = {object_name(1, data): data for data in noise(3000, 8)}
    torn = bytes.fromhex(object_name(1, b"torn")[8:])
    log.parent.mkdir()
    with log.open("wb") as file:
        for name, data in later.items():
            file.write(b"".join(records.frame(1, torn, b"torn", nonce=data))[:-1])
            file.writelines(records.frame(1, bytes.fromhex(name[8:]), data, nonce=data))
    objects = LoggedObjects(tmp_path)
    assert set(objects.list_names(1)) == served(objects, later) == set(later)


def test_a_damaged_index_loses_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(listing, "LONGEST_TAIL", 0)
    stored = store(LoggedObjects(tmp_path), *noise(3, 10))
    LoggedObjects(tmp_path).list_names(1)
    good = (index := tmp_path / "00000001" / "index").read_bytes()
    for place in range(len(good)):
        for bad in good[:place], good[:place] + bytes([good[place] ^ 1 << place % 8]) + good[place + 1 :]:
            index.write_bytes(bad)
            assert served(LoggedObjects(tmp_path), stored) == set(stored)
            index.write_bytes(bad)
            assert set(LoggedObjects(tmp_path).list_names(1)) == set(stored)
            assert index.read_bytes() == good


def test_a_power_cut_loses_only_the_records_whose_blocks_it_lost(tmp_path):
    rng = random.Random(0)
    for trial in range(30):
        folder = tmp_path / str(trial)
        stored = store(LoggedObjects(folder), *(rng.randbytes(rng.randrange(1, 9000)) for _ in range(20)))
        whole = (log := folder / "00000001" / "log").read_bytes()
        blocks = (whole[at : at + 4096] for at in range(0, len(whole), 4096))
        log.write_bytes(torn := b"".join(bytes(len(it)) if rng.random() < 0.2 else it for it in blocks))
        ends = itertools.accumulate((len(data) + FRAME_BYTES for data in stored.values()), initial=0)
        spans = zip(stored, itertools.pairwise(ends), strict=True)
        assert served(LoggedObjects(folder), stored) == {n for n, (a, b) in spans if torn[a:b] == whole[a:b]}


def test_a_torn_second_record_does_not_spoil_the_first(tmp_path, log):
    stored = store(LoggedObjects(tmp_path), b"x" * 100)
    log.write_bytes(log.read_bytes() + record_of(b"x" * 100).replace(b"x" * 50, bytes(50), 1))
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


@pytest.mark.usefixtures("either_listing")
def test_records_inside_an_object_that_is_being_written_do_not_hide_it(tmp_path, log):
    objects, outer = LoggedObjects(tmp_path), record_of(b"inner") + bytes(1000)
    stored = store(objects, b"first")
    with open(log, "ab", buffering=0) as writer:
        fcntl.flock(writer, fcntl.LOCK_SH)
        writer.write((record := record_of(outer))[:500])
        objects.list_names(1)
        writer.write(record[500:])
    stored[object_name(1, outer)] = outer
    assert served(objects, stored) == set(objects.list_names(1)) == set(stored)


@pytest.mark.usefixtures("either_listing")
def test_a_header_inside_a_torn_object_does_not_swallow_later_records(tmp_path, log):
    objects, later = LoggedObjects(tmp_path), record_of(b"later")
    stored = store(objects, b"first") | {object_name(1, b"later"): b"later"}
    header, _, seal = records.frame(1, bytes(20), later)
    with open(log, "ab", buffering=0) as writer:
        writer.write(record_of(record_of(b"inner") + header + bytes(1000))[:-1008])
        objects.list_names(1)
        writer.write(later + seal)
    assert served(objects, stored) == set(stored)


def test_records_behind_a_torn_one_are_found_while_a_writer_is_paused(tmp_path, log):
    objects = LoggedObjects(tmp_path)
    stored = store(objects, b"first")
    with open(log, "ab", buffering=0) as paused:
        fcntl.flock(paused, fcntl.LOCK_SH)
        paused.write(record_of(bytes(10_000))[:100])
        stored |= store(objects, b"second")
        assert served(objects, stored) == set(objects.list_names(1)) == set(stored)


def test_a_sector_that_cannot_be_read_for_a_time_loses_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(listing, "LONGEST_TAIL", 0)
    first, *others = stored = store(LoggedObjects(tmp_path), *noise(3, 100_000))
    pread = os.pread

    def failing(file, length, offset):
        if offset < 10:
            raise OSError(errno.EIO, "Input/output error")
        return pread(file, length, offset)

    with monkeypatch.context() as patched:
        patched.setattr(os, "pread", failing)
        assert LoggedObjects(tmp_path).list_names(1) == others
        asyncio.run(LoggedObjects(tmp_path).delete(others))
    assert served(LoggedObjects(tmp_path), stored) == {first}


@pytest.mark.usefixtures("either_listing")
def test_deleting_erases_the_bytes_and_frees_their_blocks(tmp_path, log):
    objects, other = LoggedObjects(tmp_path), LoggedObjects(tmp_path)
    stored = store(objects, *noise(400, 1500), *noise(1, 500_000))
    kept = list(stored)[::150]
    other.list_names(1)
    for part in 0, 1:
        asyncio.run(objects.delete([name for name in list(stored)[part::2] if name not in kept]))
    assert served(other, stored) == set(other.list_names(1)) == set(kept)
    assert [name for name, data in stored.items() if data[-20:] in log.read_bytes()] == kept
    assert log.stat().st_blocks * 512 <= 8 * 4096
    (log.parent / "index").unlink()
    assert served(LoggedObjects(tmp_path), stored) == set(kept)
    asyncio.run(objects.delete(kept))
    assert other.list_epochs() == []
    again = store(other, b"again")
    assert served(objects, stored | again) == set(again)


def test_a_short_write_is_refused_and_harms_no_later_one(tmp_path, monkeypatch):
    objects, write = LoggedObjects(tmp_path), writes.write_and_close
    with monkeypatch.context() as patched, pytest.raises(Unavailable, match="only a part"):
        patched.setattr(
            writes, "write_and_close", lambda file, parts, done: write(file, [b"".join(parts)[:-1]], done)
        )
        store(objects, b"data")
    stored = store(objects, b"more")
    assert served(objects, stored) == set(objects.list_names(1)) == set(stored)


def test_files_from_before_are_read_mended_and_deleted(tmp_path):
    [old] = stored = store(FolderObjects(tmp_path), b"old")
    stored |= store(objects := LoggedObjects(tmp_path), b"new")
    (tmp_path / "00000001" / old).write_bytes(b"bad")
    store(objects, b"old")
    assert served(objects, stored) == set(objects.list_names(1)) == set(stored)
    asyncio.run(objects.delete(list(stored)))
    assert objects.list_epochs() == []


@pytest.mark.parametrize("files", [1, 40])
def test_a_round_mends_a_file_from_before_in_its_place(tmp_path, files):
    old = store(FolderObjects(tmp_path), *(b"old %d" % number for number in range(files)))
    (path := tmp_path / "00000001" / (name := min(old))).write_bytes(b"bad")
    stored = {name: old[name]} | {object_name(1, data): data for data in noise(8, 100)}

    async def put():
        await LoggedObjects(tmp_path).start_puts(stored)

    asyncio.run(put())
    assert path.read_bytes() == old[name]
    assert served(LoggedObjects(tmp_path), stored) == set(stored)


def churn(folder, seed, acknowledged):
    """Store objects and report them, while emptying a second epoch again and again."""
    objects, rng = LoggedObjects(folder), random.Random(seed)
    for turn in itertools.count():
        data = rng.randbytes(rng.choice([100, 5000, 1 << 20]))
        for epoch in 1, 2:
            [name] = store(objects, data, epoch=epoch)
            assert asyncio.run(objects.get(name)) == data
            if epoch == 2 or turn % 3 == 0:
                asyncio.run(objects.delete([name]))
            else:
                os.write(acknowledged, name.encode())


def test_processes_share_a_log_and_may_be_killed_at_any_point(tmp_path):
    objects, fork = LoggedObjects(tmp_path), multiprocessing.get_context("fork")
    (reports, acknowledged), names = os.pipe(), []
    for round in range(6):
        children = [
            fork.Process(target=churn, args=(tmp_path, 3 * round + n, acknowledged)) for n in range(3)
        ]
        for child in children:
            child.start()
        for child in children:
            names += [os.read(reports, 48).decode() for _ in range(5)]
            child.kill()
            child.join()
        assert [child.exitcode for child in children] == [-signal.SIGKILL] * 3
    assert set(objects.list_names(1)) >= set(names)
    assert all(object_name(1, asyncio.run(objects.get(name))) == name for name in names)


def test_a_span_is_read_from_where_its_object_is_now(tmp_path):
    objects, other, span = LoggedObjects(tmp_path), LoggedObjects(tmp_path), Span(1, 2, b"at".__eq__)
    [name] = store(objects, b"data")
    assert [asyncio.run(objects.get(name, span)) for _ in range(2)] == [b"at"] * 2
    asyncio.run(other.delete([name]))
    store(other, b"something else")
    with pytest.raises(Absent):
        asyncio.run(objects.get(name, span))
    store(other, b"data")
    assert asyncio.run(objects.get(name, span)) == b"at"


def test_a_reader_follows_new_records_without_a_listing_and_past_a_torn_one(tmp_path, log, monkeypatch):
    writer, reader = LoggedObjects(tmp_path), LoggedObjects(tmp_path)
    [first] = store(writer, b"first")
    assert reader.get_cached(first) == b"first"
    with monkeypatch.context() as patched:
        stored = store(writer, *noise(50, 100))
        patched.delattr(listing.Listing, "find")
        assert {name: reader.get_cached(name) for name in reversed(stored)} == stored
    with log.open("ab") as file:
        file.write(b"".join(records.frame(1, bytes(20), bytes(500)))[:200])
    later = store(writer, *noise(50, 101))
    assert served(reader, later) == set(later)
    asyncio.run(writer.delete(list(stored)))
    assert not any(map(reader.get_cached, stored))


@pytest.mark.parametrize("part", [slice(0, 1500), slice(-1500, None), slice(3000, 4500)])
def test_records_are_found_when_their_hashes_are_bunched(tmp_path, part):
    contents = sorted(noise(6000, 8), key=lambda data: object_name(1, data))
    objects = LoggedObjects(tmp_path)
    stored = store(objects, *contents[part])
    store(objects, *contents[part][::7])
    objects.list_names(1)
    assert (tmp_path / "00000001" / "index").stat().st_size > 1500 * 32
    assert LoggedObjects(tmp_path).holding(object_name(1, data) for data in contents) == set(stored)


def test_a_record_that_is_being_erased_is_absent_and_not_damaged(tmp_path, monkeypatch):
    doomed, *_ = store(objects := LoggedObjects(tmp_path), *noise(1000, 100))
    objects.list_names(1)
    is_zeroed, may_end, save = threading.Event(), threading.Event(), listing.Listing._save
    monkeypatch.setattr(listing.Listing, "_save", lambda *it: (is_zeroed.set(), may_end.wait(), save(*it)))
    monkeypatch.setattr(listing.time, "sleep", lambda _: may_end.set())
    (erasing := threading.Thread(target=objects.remove, args=[[doomed]])).start()
    is_zeroed.wait()
    try:
        with pytest.raises(Absent):
            asyncio.run(LoggedObjects(tmp_path).get(doomed))
    finally:
        may_end.set()
        erasing.join()


def thinned(path):
    """A log that has kept every third of its small records, and those."""
    stored = store(objects := LoggedObjects(path), *noise(1500, 900))
    kept = dict(list(stored.items())[::3])
    objects.remove(list(stored.keys() - kept.keys()))
    return objects, kept


@pytest.mark.usefixtures("either_listing")
def test_gathering_frees_the_blocks_between_small_records(tmp_path, log):
    objects, kept = thinned(tmp_path)
    reader = LoggedObjects(tmp_path)

    async def read_starts():
        for name, data in kept.items():
            assert await reader.get(name, Span(0, 9, lambda got, data=data: got == data[:9])) == data[:9]

    asyncio.run(read_starts())
    objects.gather(1)
    assert log.stat().st_blocks * 512 < 1.05 * len(kept) * (900 + FRAME_BYTES)
    size = log.stat().st_size
    objects.gather(1)
    assert log.stat().st_size == size
    asyncio.run(read_starts())
    log.with_name("index").unlink()
    for each in objects, reader, LoggedObjects(tmp_path):
        assert served(each, kept) == set(each.list_names(1)) == set(kept)


@pytest.mark.parametrize("step", ["_append_now", "_punch", "_save"])
def test_gathering_that_fails_loses_nothing(tmp_path, monkeypatch, step):
    objects, kept = thinned(tmp_path)
    append = objects._append_now
    with monkeypatch.context() as patch, suppress(SystemExit):
        if step == "_append_now":
            patch.setattr(objects, step, lambda it: append({key: data[::-1] for key, data in it.items()}))
        else:
            patch.setattr(
                records.LogFile if step == "_punch" else listing.Listing, step, lambda *_: sys.exit()
            )
        objects.gather(1)
    assert served(LoggedObjects(tmp_path), kept) == set(kept)
