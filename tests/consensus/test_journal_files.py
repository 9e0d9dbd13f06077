"""A member's folder after crashes and damage."""

import os
import shutil
from itertools import count

import msgspec
import pytest

from hedgerow.cluster.journal.consensus import files as files_module
from hedgerow.cluster.journal.consensus.chain import BLANK, Ancestry, Batch, Position, Step, Term
from hedgerow.cluster.journal.consensus.files import Files, Image, exists, found
from hedgerow.cluster.journal.consensus.member import Member, store_id
from hedgerow.cluster.journal.consensus.messages import Snapshot, Standing, Write
from hedgerow.format import records
from hedgerow.storage.refs import Entry

encode = msgspec.msgpack.encode
STANDING = Standing(3, True, "ours")


def load(folder):
    files = Files(folder)
    saved = files.load()
    return files, saved


def rows_of(saved):
    saved.chain.commit(saved.chain.tail)
    return Member("A", "A", 1, saved).table.rows()


def put(files, after, key, term=3):
    batch = Batch.make(after, term, after.revision + 1, encode([{key: key.encode()}]))
    files.write([Write(None, STANDING, [batch], BLANK, [])])
    return batch


@pytest.fixture
def folder(tmp_path):
    """A journal with the keys "store" and "seed", and then one batch each for "a", "b" and "c"."""
    found(tmp_path / "journal", [("store", Entry(encode([2, "ours"]), 2)), ("seed", Entry(b"", 5))], 9)
    files, saved = load(tmp_path / "journal")
    position = saved.chain.tail
    for key in "abc":
        position = put(files, position, key).end
    files.close()
    return tmp_path / "journal"


def test_a_journal_goes_on_from_its_seed_and_is_founded_once(folder):
    found(folder)
    files, saved = load(folder)
    assert (files.damage, saved.standing) == (None, STANDING)
    assert {key: row[1] for key, row in rows_of(saved).items()} == {
        "store": 2,
        "seed": 5,
        "a": 10,
        "b": 11,
        "c": 12,
    }


def test_a_missing_folder_is_not_sound_and_is_left_missing(tmp_path):
    _, saved = load(tmp_path / "journal")
    assert (saved.standing.is_sound, saved.chain.tail, exists(tmp_path / "journal")) == (False, BLANK, False)


def test_a_torn_tail_is_not_damage(folder):
    (path,) = folder.glob("batches-*")
    whole = path.read_bytes()
    last = whole.rindex(b"HJF1")
    for cut in range(last, len(whole)):
        for rest in (b"", bytes(len(whole) - cut - 1) + b"?"):
            path.write_bytes(whole[:cut] + rest)
            files, saved = load(folder)
            assert (files.damage, saved.standing.is_sound, saved.chain.tail.revision) == (None, True, 11)
            files.close()
    files, saved = load(folder)
    put(files, saved.chain.tail, "d")
    assert set(rows_of(load(folder)[1])) == {"store", "seed", "a", "b", "d"}


def test_two_bad_frames_at_the_end_are_no_torn_tail(folder):
    (path,) = folder.glob("batches-*")
    path.write_bytes(
        path.read_bytes().replace(b"\xa1b\xc4", b"\xa1x\xc4").replace(b"\xa1c\xc4", b"\xa1y\xc4")
    )
    files, saved = load(folder)
    assert files.damage and not saved.standing.is_sound


def test_any_flipped_byte_before_the_tail_is_damage(folder):
    for path in folder.iterdir():
        whole = path.read_bytes()
        for at in range(whole.rindex(b"HJF1") if path.name.startswith("batches") else len(whole)):
            path.write_bytes(flipped := whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
            files, saved = load(folder)
            assert files.damage and not saved.standing.is_sound
            assert "c" not in rows_of(saved)
            assert path.read_bytes() == flipped
        path.write_bytes(whole)


@pytest.mark.parametrize("kind", ["batches", "checkpoint"])
def test_a_deleted_file_is_noticed_while_running_and_at_the_start(folder, kind):
    files, _ = load(folder)
    assert files.are_in_place()
    next(folder.glob(kind + "-*")).unlink()
    assert not files.are_in_place()
    assert not load(folder)[1].standing.is_sound


def test_a_fork_is_cut_off(folder):
    files, saved = load(folder)
    put(files, saved.chain.between(saved.chain.base, saved.chain.tail)[0].end, "x", term=4)
    assert set(rows_of(load(folder)[1])) == {"store", "seed", "a", "x"}


def crashes(monkeypatch, folder, work):
    """Do the work on copies of the folder, each time dying at a later call that changes or syncs the disk."""
    for limit in count():
        copy = shutil.copytree(folder, folder.with_name(f"copy{limit}"))
        files, saved = load(copy)
        calls = count()

        def mortal(real, calls=calls, limit=limit):
            def call(*args, **kwargs):
                if next(calls) >= limit:
                    raise KeyboardInterrupt
                return real(*args, **kwargs)

            return call

        with monkeypatch.context() as patch:
            for name in ("fsync", "fdatasync", "rename", "unlink", "pwrite"):
                patch.setattr(os, name, mortal(getattr(os, name)))
            try:
                work(files, saved)
            except KeyboardInterrupt:
                is_done = False
            else:
                is_done = True
        yield is_done, copy, *load(copy)
        if is_done:
            return


def test_a_crash_in_a_checkpoint_loses_nothing(monkeypatch, folder):
    monkeypatch.setattr(files_module, "_PAGE_ROWS", 2)

    def checkpoint(files, saved):
        first, *rest = saved.chain.between(saved.chain.base, saved.chain.tail)
        generation = files.begin_checkpoint(STANDING, first.end, rest)
        files.finish_checkpoint(generation, first.end, Image.of(saved.rows | {"a": (b"a", 10)}))

    expected = rows_of(load(folder)[1])
    for is_done, copy, files, saved in crashes(monkeypatch, folder, checkpoint):
        assert (files.damage, saved.standing, rows_of(saved)) == (None, STANDING, expected)
        assert not is_done or len(list(copy.iterdir())) == 2


@pytest.mark.parametrize("store", ["ours", "theirs"])
def test_a_snapshot_replaces_the_journal_whole_or_not_at_all(monkeypatch, folder, store):
    state = {"store": (encode([2, store]), 2), "z": (b"z", 40)}
    snapshot = Snapshot(7, 1, BLANK, Position(7, 40, b"z"), {}, state)

    def install(files, _):
        files.write([Write(snapshot, Standing(7, True, store), [], snapshot.position, [])])

    before = rows_of(load(folder)[1])
    for is_done, copy, files, saved in crashes(monkeypatch, folder, install):
        assert files.damage is None and saved.standing.promise >= 3
        assert rows_of(saved) in ([state] if is_done else [before, state])
        assert not is_done or (copy / "set-aside").exists() == (store == "theirs")


def test_the_store_id_is_read_from_the_record_that_the_engine_writes():
    assert store_id({records.STORE: (records.encode(records.Store(1, "ours", b"")), 1)}) == "ours"


@pytest.mark.parametrize("way", ["checkpoint", "repair", "snapshot"])
def test_the_voters_outlast_the_batch_that_brought_them(folder, way):
    files, saved = load(folder)
    voters, position, rows = ("A", "D", "E"), saved.chain.tail, rows_of(saved)
    if way == "checkpoint":
        generation = files.begin_checkpoint(STANDING, position, [])
        files.finish_checkpoint(generation, position, Image.of(rows, voters))
    elif way == "repair":
        files.replace_all(STANDING, position, rows, [], voters)
    else:
        files.write([Write(Snapshot(3, 1, BLANK, position, {}, rows, voters), STANDING, [], position, [])])
    files.close()
    assert Member("A", "A", 1, load(folder)[1]).replica.voters == voters


def test_a_checkpoint_keeps_the_voters_and_the_ancestry(tmp_path):
    position = Position(5, 9, b"digest")
    ancestry = Ancestry((Step(0), Step(4, 77, False, ("a", "d"))), (Term(4, 77, BLANK), Term(5, 78, BLANK)))
    (files := Files(tmp_path)).load()
    files.replace_all(Standing(5, True), position, {}, [], tuple("abcd"), ancestry)
    files.close()
    chain = (files := Files(tmp_path)).load().chain
    files.close()
    assert (chain.voters, chain.ancestry_at(position)) == (tuple("abcd"), ancestry)
