"""Files that are deleted in the middle of a member's own work on them do not end the member."""

import asyncio
import os
import shutil
import threading
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from hedgerow.cluster.journal import disk as disk_module
from hedgerow.cluster.journal.consensus.files import Files, found
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import Poll, Snapshot, Write
from hedgerow.cluster.journal.disk import Disk
from hedgerow.storage.refs import Entry

LOSSES = {
    "newest checkpoint": lambda folder: max(folder.glob("checkpoint-*")).unlink(),
    "oldest checkpoint": lambda folder: min(folder.glob("checkpoint-*")).unlink(),
    "newest batches": lambda folder: max(folder.glob("batches-*")).unlink(),
    "oldest batches": lambda folder: min(folder.glob("batches-*")).unlink(),
    "folder": shutil.rmtree,
}


class Lone:
    """A member and its disk, whose ticks the test gives."""

    def __init__(self, folder):
        found(folder, [("key", Entry(b"value", 1))])
        self.folder, self.files = folder, Files(folder)
        self.member = Member("A", "A", 1, self.files.load())
        self._synced = asyncio.Queue()
        self.disk = Disk(self.files, self.member, self._synced.put_nowait, lambda: None)

    async def write(self, snapshot=None):
        """Returns once the disk is idle, and raises if it has failed."""
        self.disk.write(
            Write(snapshot, self.member.replica.standing, [], self.member.applied, [("A", Poll())])
        )
        synced = asyncio.create_task(self._synced.get())
        await asyncio.wait([synced, self.disk.failure], return_when=asyncio.FIRST_COMPLETED)
        for thread in threading.enumerate():
            if thread.name == "checkpoint":
                await asyncio.to_thread(thread.join)
        if self.disk.failure.done():
            self.disk.failure.result()

    async def inspect(self):
        for _ in range(2):  # One to find a loss, and one to mend it.
            self.disk.tick()
            await self.write()

    async def checkpoint(self):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(disk_module, "_REFRESH_SECONDS", 0)
            self.disk.tick()
        await self.write()

    async def repair(self):
        os.truncate(max(self.folder.glob("batches-????????")), 0)
        await self.inspect()

    async def snapshot(self):
        await self.write(
            Snapshot(1, 1, self.member.applied, self.member.applied, {}, self.member.table.rows())
        )


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("work", [Lone.checkpoint, Lone.repair, Lone.snapshot])
def test_a_loss_at_any_step_is_mended(tmp_path, monkeypatch, work, loss):
    monkeypatch.setattr(disk_module, "_INSPECT_TICKS", 1)
    folder = tmp_path / "journal"

    async def main():
        lone = Lone(folder)
        for step in count():
            calls = count()

            def after_a_loss(real, calls=calls, step=step):
                def call(*args, **kwargs):
                    if next(calls) == step:
                        with suppress(ValueError):
                            LOSSES[loss](folder)
                    return real(*args, **kwargs)

                return call

            with monkeypatch.context() as patch:
                for owner, name in (
                    (os, "open"),
                    (os, "fsync"),
                    (Path, "open"),
                    (Path, "rename"),
                    (Path, "unlink"),
                ):
                    patch.setattr(owner, name, after_a_loss(getattr(owner, name)))
                await work(lone)
            await lone.inspect()
            files = Files(folder)
            saved = files.load()
            files.close()
            assert (files.damage, saved.standing.is_sound, saved.rows) == (None, True, {"key": (b"value", 1)})
            if next(calls) <= step:
                return step

    assert asyncio.run(main()) > 8


def test_any_other_failure_still_ends_the_member(tmp_path, monkeypatch):
    def fail(_):
        raise OSError("the disk is broken")

    async def main():
        lone = Lone(tmp_path / "journal")
        monkeypatch.setattr(os, "fsync", fail)
        await lone.checkpoint()

    with pytest.raises(OSError, match="broken"):
        asyncio.run(main())
