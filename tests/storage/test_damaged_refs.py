"""Whichever bit of a folder's refs flips, each answer is right or refused, and `gc` deletes nothing that is held."""

import asyncio
import random
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

import hedgerow
from hedgerow.collect.routine import Collector
from hedgerow.folder.opening import open_folder
from hedgerow.storage import mounts
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.refs import Entry, satisfies

KEYS = [f"ref/{number:03}" for number in range(300)]
CLIP = {"id": ["a"], "payload": [bytes(range(256)) * 40]}


def flip(path, bit):
    """In place, and with no care for SQLite's locks, as a disk would."""
    with path.open("r+b") as file:
        file.seek(bit // 8)
        byte = file.read(1)[0]
        file.seek(bit // 8)
        file.write(bytes([byte ^ 1 << bit % 8]))


def bits_to_flip(path, seed, count, strides=(0, 4096)):
    """Half lie among the headers of pages or frames, and the rest in bytes that are not zero."""
    chance, data = random.Random(seed), path.read_bytes()
    used = [at for at, byte in enumerate(data) if byte]
    headers = [0, *range(strides[0], len(data), strides[1])]
    places = [chance.choice(headers) + chance.randrange(32) for _ in range(count // 2)]
    return [8 * at + chance.randrange(8) for at in places + chance.choices(used, k=count // 2)]


async def answers(path):
    refs = SqliteRefs(path)
    try:
        await refs.verify(reads_rows=False)
        return await refs.get(*KEYS), await refs.scan("", "~", 1000)
    finally:
        refs.disconnect()


def written(folder, is_killed):
    """Refs, as a writer leaves them that ends or is killed. Their pages have overflowed, split and been freed."""
    (scratch := folder / "scratch").mkdir()
    refs, chance = SqliteRefs(scratch / "refs.sqlite"), random.Random(0)
    for _ in range(8):
        sizes = {key: chance.choice([0, 40, 40, 200, 5000]) for key in chance.sample(KEYS, 50)}
        asyncio.run(refs.commit({}, {key: chance.randbytes(size) or None for key, size in sizes.items()}))
    if not is_killed:
        refs.disconnect()
    shutil.copytree(scratch, folder / "good")
    refs.disconnect()
    return folder / "good"


@pytest.mark.parametrize("is_local", [True, False], ids=["opened", "read from a copy"])
@pytest.mark.parametrize("name", ["refs.sqlite", "refs.sqlite-wal", "refs.sqlite-shm"])
def test_a_read_is_right_or_refused(tmp_path, monkeypatch, name, is_local, seed=0, count=40):
    good, refusals = written(tmp_path, is_killed=name != "refs.sqlite"), 0
    right = asyncio.run(answers(tmp_path / "scratch/refs.sqlite"))
    if not is_local:
        monkeypatch.setattr(mounts, "_LOCAL_TYPES", set())
    for bit in bits_to_flip(good / name, seed, count, (32, 4120) if name.endswith("wal") else (0, 4096)):
        shutil.copytree(good, damaged := tmp_path / str(bit))
        flip(damaged / name, bit)
        try:
            assert asyncio.run(answers(damaged / "refs.sqlite")) == right, bit
        except hedgerow.HedgerowError:
            refusals += 1
            with pytest.raises(hedgerow.HedgerowError):  # The first try has left the evidence.
                asyncio.run(answers(damaged / "refs.sqlite"))
        shutil.rmtree(damaged)
    assert refusals or name.endswith("shm")


async def use(refs, model, clock, chance):
    """Read and write at random, and compare each answer with the model's."""
    for _ in range(40):
        keys = chance.sample(KEYS, 12)
        start, end = sorted(keys[:2])
        limit, kind = chance.choice([1, 5, 1000]), chance.choice(["get", "scan", "commit", "commit"])
        if kind == "get":
            assert await refs.get(*keys) == [model.get(key) for key in keys]
        elif kind == "scan":
            right = [(key, model[key]) for key in KEYS if key in model and start <= key < end]
            assert await refs.scan(start, end, limit) == right[:limit]
        else:
            guards = {key: chance.choice([*model.get(key, [0])] * 15 + [0]) for key in keys[:8]}
            changes = {key: chance.randbytes(chance.choice([0, 40, 5000])) or None for key in keys[5:]}
            holds = all(satisfies(model.get(key), guard) for key, guard in guards.items())
            clock += holds
            assert await refs.commit(guards, changes) == (clock if holds else None)
            for key, value in changes.items() if holds else ():
                model.pop(key, None)
                model.update({key: Entry(value, clock)} if value else {})
    assert await refs.get(*KEYS) == [model.get(key) for key in KEYS]
    assert await refs.scan("", "~", 1000) == sorted(model.items())


def outcome_under_an_open_process(good, folder, harm, seed):
    """The harm comes after the check at opening, and after another writer's commit has emptied the caches."""

    async def run():
        await refs.verify()
        model = dict(await refs.scan("", "~", 1000))
        clock = await other.commit({}, {})
        harm(folder)
        await use(refs, model, clock, random.Random(seed))

    shutil.copytree(good, folder)
    refs, other = SqliteRefs(folder / "refs.sqlite"), SqliteRefs(folder / "refs.sqlite")
    try:
        asyncio.run(run())
        return "right"
    except hedgerow.HedgerowError as error:
        assert "refs.sqlite is damaged" in str(error)
        return "refused"
    finally:
        refs.disconnect()
        other.disconnect()
        shutil.rmtree(folder)


@pytest.mark.parametrize("name", ["refs.sqlite", "refs.sqlite-wal"])
def test_so_is_each_read_and_commit_of_a_process_that_had_the_file_open(tmp_path, name):
    good, outcomes = written(tmp_path, is_killed=name != "refs.sqlite"), set()
    for bit in bits_to_flip(good / name, 0, 120, (32, 4120) if name.endswith("wal") else (0, 4096)):
        harm = lambda folder, bit=bit: flip(folder / name, bit)  # noqa: E731
        outcomes.add(outcome_under_an_open_process(good, tmp_path / str(bit), harm, bit))
    assert outcomes == {"right", "refused"}


CALLS = {
    "get": lambda refs: refs.get("ref/run-42"),
    "scan": lambda refs: refs.scan("ref/", "ref0", 10),
    "take the name": lambda refs: refs.commit({"ref/run-42": 0}, {"ref/run-42": b"another"}),
    "delete": lambda refs: refs.commit({}, {"ref/run-42": None}),
}


@pytest.mark.parametrize("index", ["sqlite_autoindex_refs_1", "second_index"])
@pytest.mark.parametrize("call", CALLS)
def test_a_key_that_one_index_hides_is_not_taken_for_absent(tmp_path, index, call):
    """The page's count of cells falls by one, which leaves a tree that looks sound."""
    refs = SqliteRefs(path := tmp_path / "refs.sqlite")
    asyncio.run(refs.commit({}, {"ref/a": b"head", "ref/b": b"head", "ref/run-42": b"head"}))
    refs.disconnect()
    with closing(sqlite3.connect(path)) as db:
        [(page,)] = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [index])
    flip(path, 8 * (4096 * (page - 1) + 4))
    with pytest.raises(hedgerow.HedgerowError, match="is damaged: its two indexes of keys disagree"):
        asyncio.run(CALLS[call](refs))
    refs.disconnect()


def pinned(folder):
    """A store in which only a pin holds a clip."""
    store = hedgerow.connect(folder)
    store.create_branch("job").import_rows(CLIP)
    store.pin("job", "run-42")
    store.delete_branch("job", force=True)
    store.gc()
    with closing(sqlite3.connect(folder / "refs.sqlite")) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return store


def objects(folder):
    return {path.name for path in folder.glob("objects/0*/*")}


def test_gc_deletes_nothing_that_a_pin_holds(tmp_path, seed=0, count=30):
    pinned(good := tmp_path / "good")
    data = (good / "refs.sqlite").read_bytes()
    names = [8 * (at + 5) for at in range(len(data)) if data.startswith(b"ref/run-42", at)]
    for bit in {*names, *bits_to_flip(good / "refs.sqlite", seed, count)}:
        shutil.copytree(
            good, damaged := tmp_path / str(bit), ignore=shutil.ignore_patterns("*-???", "writer")
        )
        flip(damaged / "refs.sqlite", bit)
        with suppress(hedgerow.HedgerowError):
            hedgerow.connect(damaged, timeout=0).gc()
        try:
            read = hedgerow.connect(damaged, timeout=0).snapshot("run-42").get(["a"], ["id", "payload"])
            assert read.to_pydict() == CLIP, bit
        except hedgerow.HedgerowError as error:
            assert not isinstance(error, hedgerow.NotFound), bit
            assert objects(damaged) >= objects(good), bit


HARMS = {
    "a value": "UPDATE refs SET value = CAST(value || ' ' AS BLOB) WHERE key = 'ref/run-42'",
    "a key": "UPDATE refs SET key = 'reg/run-42' WHERE key = 'ref/run-42'",
    "a revision": "UPDATE refs SET revision = revision - 1 WHERE key = 'ref/run-42'",
    "the count of commits": "INSERT OR REPLACE INTO clock VALUES (1, 0, ~0)",
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_process_that_has_the_folder_open_neither_collects_nor_vouches_after_damage(tmp_path, harm):
    store = pinned(folder := tmp_path / "store")
    collector, before = Collector(asyncio.run(open_folder(folder))), objects(folder)
    with closing(sqlite3.connect(folder / "refs.sqlite")) as db, db:
        db.execute(HARMS[harm])

    for call in (
        store.check,
        lambda: store.backup(tmp_path / "b"),
        lambda: asyncio.run(collector.round()),
        store.gc,
    ):
        with pytest.raises(hedgerow.HedgerowError, match=r"refs\.sqlite is damaged"):
            call()
    assert objects(folder) >= before


def test_nor_after_a_flip_in_a_page_that_its_writing_connection_has_cached(tmp_path):
    """Its other connection, which the collector reads by, would see the flip."""
    refs = SqliteRefs(tmp_path / "refs.sqlite")
    asyncio.run(refs.commit({}, {"ref/run-42": b"head"}))
    asyncio.run(refs.verify())
    wal = tmp_path / "refs.sqlite-wal"
    flip(wal, 8 * wal.read_bytes().rindex(b"ref/run-42"))
    for call in refs.verify, lambda: refs.get("ref/run-42"), lambda: refs.commit({"ref/run-42": 0}, {}):
        with pytest.raises(hedgerow.HedgerowError, match="is damaged"):
            asyncio.run(call())
    refs.disconnect()
