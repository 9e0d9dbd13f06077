"""A restore puts names that the nodes have noted as deleted."""

import asyncio
import os
import shutil
from pathlib import Path

from replica_rig import eventually, with_rig

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import placing
from hedgerow.format.marks import Mark

BEFORE, RESTORED = (Mark("0" * 16, digit * 16, 1, "0" * 16).name for digit in "01")


async def delete_and_restore(rig, away=""):
    await rig.start()
    await rig.objects.put_mark(BEFORE)
    stored = await rig.fill(20)
    await rig.settled(stored)
    await eventually(lambda: asyncio.to_thread(all_know_the_history, rig))
    await rig.objects.delete(list(stored))
    await rig.stop(away)
    for name, data in stored.items():
        await rig.objects.put(name, data)
    return stored


def all_know_the_history(rig):
    return all((rig.folder / node.name / "repair/histories").exists() for node in rig.cluster.nodes)


@with_rig
async def test_a_retiring_machine_keeps_them_until_its_heir_has_them(rig, monkeypatch):
    rig.describe("a1 a2")
    stored = await delete_and_restore(rig)
    await eventually(lambda: asyncio.to_thread(lambda: rig.held("a1") | rig.held("a2") == set(stored)))
    monkeypatch.setattr(placing, "DELETION_SECONDS", 1000)
    rig.describe("a1 a2", retire=["a1"])
    await rig.until("a2", lambda status: status.stuck)
    assert rig.held("a1") | rig.held("a2") == set(stored) != rig.held("a2")

    async with rig.emptying("a1"):
        await rig.objects.put_mark(RESTORED)

    assert rig.held("a2") == set(stored)


@with_rig
async def test_a_machine_that_was_away_fetches_them_once_it_has_the_new_mark(rig):
    rig.describe("a b c")
    stored = await delete_and_restore(rig, away="c")
    await rig.start("c")
    await rig.settled()

    await eventually(lambda: marked(rig, "c"))

    await rig.settled(stored)
    assert rig.held("c") == set(stored)


@with_rig
async def test_a_retiring_machine_that_missed_a_deletion_is_let_go(rig, monkeypatch):
    monkeypatch.setattr(placing, "DELETION_SECONDS", 1)
    rig.describe("a1 a2 b c")
    await rig.start()
    await rig.settled(stored := await rig.fill(40))
    await eventually(lambda: asyncio.to_thread(lambda: not rig.held("a1") & rig.held("a2")))
    await rig.stop("a1")
    await rig.objects.delete(list(stored))
    assert (missed := rig.held("a1"))

    async with rig.emptying("a1"):
        rig.describe("a1 a2 b c", retire=["a1"])
        await rig.start()

    assert rig.held("a2") == missed


async def marked(rig, node):
    await rig.objects.put_mark(RESTORED)
    return (rig.folder / node / "objects/marks" / RESTORED).exists()


@with_rig
async def test_they_are_repaired_after_older_objects_are_put_back_beside_newer_notes(rig):
    rig.describe("a b c")
    await rig.start()
    await rig.settled(stored := await rig.fill(20))
    await rig.stop("a b c")
    for node in "abc":
        shutil.copytree(rig.folder / node / "objects", rig.folder / node / "older")
    await rig.start()
    await rig.objects.delete(list(stored))
    await rig.stop("a b c")
    for node in "abc":
        shutil.rmtree(rig.folder / node / "objects")
        (rig.folder / node / "older").rename(rig.folder / node / "objects")
    (rig.folder / "c/objects/00000001/log").unlink()

    await rig.start()
    await rig.settled()

    assert rig.held("c") == set(stored)


@with_rig
async def test_the_notes_of_histories_and_of_adopted_logs_outlast_a_power_cut(rig, monkeypatch):
    rig.describe("a")
    disk, fsync, contents, listed = Disk(rig.cluster.nodes[0]), os.fsync, {}, {}

    def recording(descriptor):
        fsync(descriptor)
        if (path := Path(f"/proc/self/fd/{descriptor}")).is_file():
            contents[path.stat().st_ino] = path.read_bytes()
        elif path.samefile(disk.notes):
            listed.update({each.name: each.stat().st_ino for each in path.iterdir()})

    disk.notes.mkdir(parents=True)
    await disk.objects.put_mark(BEFORE)
    monkeypatch.setattr(os, "fsync", recording)

    disk.adopt_earlier_logs()
    assert "adopted" in listed
    await disk.forget_deletions_of_other_histories()
    assert contents[listed["histories"]] == b"0" * 16
