"""Journals that go back are noticed after a power cut too, and a power cut alone is taken for no loss."""

import asyncio
import fcntl
import os
from pathlib import Path
from types import SimpleNamespace

import pytest
from test_journal_scenarios import Story

from hedgerow.cluster.journal import disk
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.journal.consensus.chain import BLANK, Batch
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import Standing, Synced, Write
from hedgerow.cluster.journal.disk import Disk, HighWater


class Powered(Story):
    """Its members have the real `HighWater`. A power cut keeps only what that has synced, under a synced name."""

    def __init__(self, folder, monkeypatch, size=3):
        self._folder, self._notes, self._durable, self._named = folder, {}, {}, set()
        monkeypatch.setattr(disk, "os", SimpleNamespace(**vars(os) | {"pwrite": self._pwrite}))
        monkeypatch.setattr(disk, "sync_folder", lambda it: self._named.update(it.iterdir()))
        super().__init__(size)

    def _pwrite(self, descriptor, data, offset):
        os.pwrite(descriptor, data, offset)
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC:
            path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
            self._durable[path] = path.read_bytes()

    def start(self, node):
        (data := self._folder / node.name).mkdir(exist_ok=True)
        self._notes[node] = HighWater(data, node.disk.load().chain.tail)
        node.high_water = self._notes[node].read(node.disk.standing.store)
        super().start(node)

    def _synced(self, node, count):
        self._notes[node].keep(node.writes[:count])
        super()._synced(node, count)

    def cut_the_power(self):
        for node in self.nodes.values():
            self.crash(node)
            self._notes[node].close()
        for path in self._folder.glob("*/high-water"):
            path.write_bytes(self._durable.get(path, b"") if path in self._named else b"")


@pytest.mark.parametrize("size", [1, 3, 5])
@pytest.mark.parametrize("goes_back", [False, True])
def test_a_loss_is_told_at_whatever_instant_the_power_fails(tmp_path, monkeypatch, size, goes_back):
    confirmed = set()
    for milliseconds in range(0, 24, 2):
        (folder := tmp_path / str(milliseconds)).mkdir()
        story, answers = Powered(folder, monkeypatch, size), []
        story.random.seed(milliseconds)
        old = {name: node.disk for name, node in story.nodes.items() if goes_back}
        (leader,) = story.leaders()
        story._step(leader, leader.member, leader.member.commit, {}, {"k": b"last"}, answers.append)
        story.run(milliseconds)
        story.cut_the_power()
        story.restart(**old)
        story.cut_the_power()
        confirmed.add(bool(answers))
        if answers or not goes_back:
            assert story.seen["losses"] == goes_back
    assert confirmed == {False, True}


def test_a_member_notes_a_batch_after_it_has_synced_it_and_before_it_says_so(tmp_path):
    async def main():
        member, events = Member("a", "a", 1, (own := files.Files(tmp_path / "journal")).load()), []
        disk = Disk(own, member, lambda _: None, lambda: None, lambda _: events.append("noted"))
        disk._files = SimpleNamespace(write=lambda _: events.append("synced"))
        disk._loop = SimpleNamespace(call_soon_threadsafe=lambda *_: events.append("said"))
        disk._write([Write(None, Standing(), [], BLANK, [("a", Synced(1, BLANK, False))])])
        disk._loop = asyncio.get_running_loop()
        disk._jobs.put(lambda: 1 / 0)  # This ends its thread.
        with pytest.raises(ZeroDivisionError):
            await asyncio.wait_for(disk.failure, 120)
        return events

    assert asyncio.run(main()) == ["synced", "noted", "said"]


def test_so_it_does_with_one_that_its_last_life_had_only_synced(tmp_path):
    tail, standing = Batch.make(BLANK, 1, 1, b"").end, Standing(1, True, "ours")
    note = HighWater(tmp_path, tail)
    note.keep([Write(None, standing, [], BLANK, [])])
    assert note.read("ours") == BLANK
    note.keep([Write(None, standing, [], BLANK, [("a", Synced(1, tail, True))])])
    note.close()
    assert note.read("ours") == tail


def test_a_note_that_is_deleted_under_its_member_is_made_again(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "_LOOK_SECONDS", 0)
    story = Powered(tmp_path, monkeypatch, 1)
    old = story.nodes["A"].disk
    (tmp_path / "A/high-water").unlink()
    story.put(b"last")
    story.cut_the_power()
    story.restart(A=old)
    story.cut_the_power()
    assert story.seen["losses"]
