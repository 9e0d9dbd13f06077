import asyncio
import shutil
import sqlite3
from contextlib import closing

import pytest
from replica_rig import eventually, with_rig

from hedgerow.cluster.replicas.repair import census, keeper
from hedgerow.cluster.replicas.repair.catalog import Catalog
from hedgerow.cluster.settings import config
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import Absent, object_name


async def assert_never_absent(rig, name):
    for _ in range(20):
        with pytest.raises(Unavailable) as caught:
            await rig.objects.get(name)
        assert not isinstance(caught.value, Absent)
        await asyncio.sleep(0.1)


@with_rig
async def test_an_empty_disk_is_refilled(rig, monkeypatch):
    monkeypatch.setattr(census, "PAGE_NAMES", 16)
    rig.describe("a b c")
    await rig.start()
    stored = await rig.fill(50, epoch=1) | await rig.fill(50, epoch=2)
    await rig.stop("a")
    shutil.rmtree(rig.folder / "a")
    await rig.start("a")
    await rig.until("a", lambda status: status.whole)
    assert rig.held("a") == set(stored)
    await rig.until("a", lambda status: (status.objects, status.missing) == (100, 0))


@with_rig
async def test_an_old_disk_cannot_deny_what_it_acknowledged(rig):
    rig.describe("a b c")
    await rig.start()
    await rig.settled()
    shutil.copytree(rig.folder / "a", rig.folder / "old")
    await rig.stop("c")
    [(name, data)] = (await rig.fill(1)).items()
    await rig.stop("a b")
    shutil.rmtree(rig.folder / "a")
    shutil.move(rig.folder / "old", rig.folder / "a")
    await rig.start("a c")
    await assert_never_absent(rig, name)
    await rig.until("a", lambda status: not status.whole and status.waiting_for == ["b"])
    await rig.start("b")
    await rig.settled([name])
    assert await rig.copy("a", name) == data


@with_rig
async def test_one_of_five_becomes_whole_while_another_is_dead(rig):
    rig.describe("a b c d e")
    await rig.start()
    await rig.settled()
    await rig.stop("a b")
    stored = await rig.fill(30)
    await rig.start("a")
    await rig.until("a", lambda status: status.whole)
    assert rig.held("a") == {name for name in stored if "a" in rig.owners(name)}


@with_rig
async def test_five_copies_of_an_earlier_release_become_three(rig):
    rig.describe("a b c d e")
    stored = {object_name(1, data): data for data in (rig.random.randbytes(100) for _ in range(60))}
    for position, (name, data) in enumerate(stored.items()):
        for node in rig.random.sample("abcde", 3 if position % 2 else 5):  # Some had yet to spread.
            await LoggedObjects(rig.folder / node / "objects").put(name, data)
    await rig.start()
    assert [await rig.objects.get(name) for name in stored] == [*stored.values()]
    await rig.settled(stored)
    assert sum(len(rig.held(node)) for node in "abcde") == 3 * len(stored)


@pytest.mark.usefixtures("either_layout")
@with_rig
async def test_copies_that_go_bad_on_a_running_node_are_restored_with_no_reader(rig, monkeypatch):
    monkeypatch.setattr(keeper, "SCRUB_REST_SECONDS", 0.1)
    rig.describe("a b c")
    await rig.start()
    stored = {name: data for epoch in (1, 2, 3, 4) for name, data in (await rig.fill(1, epoch=epoch)).items()}
    await rig.settled(stored)
    for node, data, how in zip("abcb", stored.values(), ["flip", "cut", "remove", "empty"], strict=True):
        rig.harm(node, data, how)

    async def restored():
        return [await rig.copy(node, name) for node in "abc" for name in stored] == [*stored.values()] * 3

    await eventually(restored)


@pytest.mark.usefixtures("either_layout")
@pytest.mark.parametrize("how", ["cut", "empty", "remove"])
@with_rig
async def test_a_node_does_not_deny_a_copy_whose_loss_its_keeper_has_yet_to_notice(rig, monkeypatch, how):
    rig.describe("a")
    await rig.start()
    [(name, data)] = (await rig.fill(1)).items()
    await rig.until("a", lambda status: status.whole and status.objects == 1)
    monkeypatch.setattr(Catalog, "scan", lambda *_: None)
    await asyncio.sleep(0.2)
    rig.harm("a", data, how)
    await assert_never_absent(rig, name)


@with_rig
async def test_a_log_that_is_cut_and_written_on_is_refilled(rig):
    rig.describe("a b c")
    await rig.start()
    stored = await rig.fill(30)
    await rig.settled(stored)
    rig.harm("a", next(iter(stored.values())), "cut")
    stored |= await rig.fill(40)

    async def restored():
        return [await rig.copy("a", name) for name in stored] == [*stored.values()]

    await eventually(restored)


@pytest.mark.parametrize(
    "harm",
    [
        "UPDATE batches SET data = substr(data, 25)",
        "UPDATE batches SET data = zeroblob(length(data))",
        "UPDATE summary SET data = substr(data, 2)",
        "DELETE FROM summary",
    ],
)
@with_rig
async def test_a_damaged_feed_hides_no_copy(rig, harm):
    rig.describe("a b c")
    await rig.start("a b")
    stored = await rig.fill(10)
    for node in "ab":
        await rig.until(node, lambda status: status.objects == 10)
    await rig.stop("b")
    shutil.rmtree(rig.folder / "b")
    await rig.stop("a")
    with closing(sqlite3.connect(rig.folder / "a/repair/catalog.sqlite")) as db, db:
        db.execute(harm)
    await rig.start("a b c")
    await rig.settled(stored)


@pytest.mark.parametrize(
    "harm", [lambda file: file.write_bytes(b"\xff"), lambda file: file.unlink(missing_ok=True)]
)
@with_rig
async def test_a_node_is_whole_again_after_damage_to_any_note(rig, harm):
    rig.describe("a b c")
    await rig.start()
    stored = await rig.fill(10)
    for note in "whole", "progress", "catalog.sqlite", "catalog.sqlite-wal":
        await rig.settled(stored)
        harm(rig.folder / "a" / "repair" / note)
        stored |= await rig.fill(1)
    await rig.settled(stored)


@with_rig
async def test_an_object_with_only_a_damaged_copy_is_never_absent(rig):
    rig.describe("a b c")
    name = object_name(1, b"data")
    await FolderObjects(rig.folder / "a" / "objects").put(name, b"dada")
    await rig.start()
    await rig.settled()
    await assert_never_absent(rig, name)
    await rig.until("b", lambda status: status.missing == 1)
    await rig.objects.delete([name])
    await rig.until("b", lambda status: status.missing == 0)


@with_rig
async def test_a_full_disk_catches_up_when_there_is_room(rig, monkeypatch):
    full = {"a"}
    monkeypatch.setattr(FolderObjects, "room", lambda self: -1 if self.path.parent.name in full else 1 << 30)
    rig.describe("a b c")
    await rig.start()
    stored = await rig.fill(10)
    await rig.until("a", lambda status: status.full and status.missing == 10)
    full.clear()
    await rig.settled(stored)


@with_rig
async def test_a_node_that_missed_a_deletion_does_not_spread_its_copy(rig):
    rig.describe("a b c")
    await rig.start()
    deleted = await rig.fill(5)
    await rig.settled(deleted)
    await rig.stop("c")
    await rig.objects.delete(list(deleted))
    await rig.start()
    await rig.settled()
    assert rig.held("a") == rig.held("b") == set()
    assert await rig.objects.names(1) == sorted(deleted)


@pytest.mark.parametrize(
    "before, after, retire",
    [
        ("a1 b1 c1", "a1 a2 b1 b2 c1 c2", []),
        ("a1 b1 c1", "a1 a2 b1 b2 c1 c2", ["a1", "b1", "c1"]),
        ("a b c", "a b c d e", []),
        ("a b c d e", "a b c d e", ["d", "e"]),
    ],
    ids=["add", "replace", "more zones", "fewer zones"],
)
@with_rig
async def test_copies_move_when_machines_change_and_stay_readable(rig, before, after, retire):
    rig.describe(before)
    await rig.start()
    stored = await rig.fill(60)
    await rig.settled(stored)

    async def read_forever():
        while True:
            for name, data in stored.items():
                assert await rig.objects.get(name) == data

    async with rig.emptying(*retire):
        rig.describe(after, retire)
        reader = asyncio.create_task(read_forever())
        for node in set(after.split()) - set(before.split()):
            await rig.start(node)
    await rig.stop(" ".join(retire))
    await rig.settled(stored)
    assert not reader.done(), reader.exception()
    reader.cancel()
    for node in set(after.split()) - set(retire):
        assert rig.held(node) == {name for name in stored if node in rig.owners(name)}


@with_rig
async def test_a_retiring_machine_keeps_its_copies_until_they_are_taken(rig):
    rig.describe("a1")
    await rig.start()
    stored = await rig.fill(10)
    await rig.settled(stored)
    rig.describe("a1 a2", retire=["a1"])
    await rig.start("a2", keeper=False)
    await rig.until("a1", lambda status: status.whole and status.misplaced == status.to_move == 10)
    await asyncio.sleep(1.5)
    assert rig.held("a1") == set(stored) and "a1" in rig.stored.map.zones()
    async with rig.emptying("a1"):
        await rig.start("a2")
    assert rig.held("a2") == set(stored)


def test_the_last_machine_of_a_zone_cannot_retire_alone(tmp_path):
    three = (
        "".join(f'[[nodes]]\nhost = "{zone}.test"\nzone = "{zone}"\n' for zone in "abc") + "retire = true\n"
    )
    with pytest.raises(InvalidInput, match="all of c has retire"):
        config.parse(three, tmp_path)
    cluster = config.parse(three + '[[nodes]]\nhost = "d.test"\nzone = "c"\n', tmp_path)
    assert [node.retire for node in cluster.nodes] == [False, False, True, False]


@with_rig
async def test_an_emptied_node_stores_each_copy_once(rig, monkeypatch):
    monkeypatch.setattr(census, "PAGE_NAMES", 1000)
    rig.describe("a b c")
    stored = {object_name(1, data): data for data in (rig.random.randbytes(100) for _ in range(4000))}
    for node in "bc":
        disk = LoggedObjects(rig.folder / node / "objects")
        await asyncio.gather(*(disk.put(name, data) for name, data in stored.items()))
    await rig.start()
    await rig.until("a", lambda status: status.whole)
    sizes = {(rig.folder / node / "objects" / "00000001" / "log").stat().st_size for node in "abc"}
    assert rig.held("a") == set(stored) and len(sizes) == 1


@with_rig
async def test_one_of_five_becomes_whole_while_another_answers_but_can_save_no_scan(rig, monkeypatch):
    """So it is with a disk that has turned read-only."""
    rig.describe("a b c d e")
    await rig.start()
    await rig.settled(await rig.fill(20))
    scan, read_only = Catalog.scan, rig.folder / "e/repair"
    monkeypatch.setattr(Catalog, "scan", lambda it, *given: it._disk.notes == read_only or scan(it, *given))

    await rig.start("a")

    await asyncio.wait_for(rig.until("a", lambda status: status and status.whole), 10)
