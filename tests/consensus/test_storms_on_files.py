"""Storms on the real files, after which a minority stays dead and the others restart."""

from contextlib import closing

import pytest
from changing_world import Changing
from filed_world import Filed
from journal_world import World
from parting_world import AnyDisks, OldMajority, PastVoters
from test_away_seats import Absences
from test_journal_simulation import STORM_MILLISECONDS, plant
from test_witnesses import Witnessed

from hedgerow.cluster.journal.consensus import files


class Bereaved:
    """In the end a largest minority dies for good. Once they are away, the rest restart, one of them after a pause."""

    def _settle(self):
        if not super()._settle():
            return False
        self.run(5000)
        voters = [self.nodes[it] for it in self.leaders()[0].member.replica.voters]
        self.random.shuffle(voters)
        self.bury(voters[len(voters) // 2 + 1 :])
        for node in voters[: len(voters) // 2 + 1]:
            self._restart(node, self.random.randint(1, 500))
        voters[0].paused_until, before = self.now + 2000, self._acknowledged
        self.run(6000)
        return self._acknowledged > before


KINDS = {
    "changing voters": (Bereaved, Changing, Absences, Witnessed, World),
    "past voters": (Bereaved, PastVoters),
    "any disks": (AnyDisks,),
    "an old majority": (OldMajority,),
}


@pytest.fixture(autouse=True)
def no_syncs(monkeypatch):
    """No power is cut."""
    monkeypatch.setattr(files, "_SYNCED", files.os.O_WRONLY)
    monkeypatch.setattr(files.os, "fsync", lambda _: None)


def storm(folder, kind, seed):
    with closing(type("World", (Filed, *KINDS[kind]), {})(folder / str(seed), seed, 3)) as world:
        world.storm(STORM_MILLISECONDS)
    return world.seen


@pytest.mark.parametrize("kind", KINDS)
def test_the_files_keep_all_that_members_write(tmp_path, kind):
    seen = [storm(tmp_path, kind, seed) for seed in range(5)]
    for event in "checkpoints", "snapshots", "torn":
        assert sum(each[event] for each in seen) >= 5, f"the storms had few {event}"


def test_the_storms_notice_a_checkpoint_that_forgets_its_ancestry(tmp_path, monkeypatch):
    plant(monkeypatch, files, "head.voters, head.ancestry)", "head.voters)")
    with pytest.raises(AssertionError, match="the files differ"):
        for seed in range(5):
            storm(tmp_path, "changing voters", seed)
