"""A member whose process restarts goes on voting only if a witness shows that its files have all that it said."""

import pytest
from journal_world import SEED, World
from msgspec.structs import replace
from test_journal_scenarios import Story
from test_journal_simulation import STORM_MILLISECONDS, plant
from test_rival_machines import Rivals

from hedgerow.cluster.journal.consensus import witness
from hedgerow.cluster.journal.consensus.member import FAILED
from hedgerow.cluster.journal.consensus.messages import Standing, Vote


class Witnessed:
    """Mostly it is only the member's process that ends, whatever happens to its disk."""

    def _supervisor_lives(self):
        return self.random.random() < 0.8

    def start(self, node):
        was_stopped = not node.member
        super().start(node)
        self.seen["kept votes"] += bool(was_stopped and node.member and node.member.replica.is_voter)


class WitnessedWorld(Witnessed, World):
    pass


class WitnessedRivals(Witnessed, Rivals):
    pass


class WitnessedStory(Story):
    def _supervisor_lives(self):
        return True


def storm(seed):
    world = (WitnessedWorld, WitnessedWorld, WitnessedRivals)[seed % 3](seed, (3, 5)[seed % 2])
    world.storm(STORM_MILLISECONDS)
    return world


@pytest.mark.parametrize("first", range(0, 120, 40))
def test_members_keep_one_history_across_witnessed_restarts(first):
    seen = [storm(seed).seen for seed in range(first, first + 40)]
    for kind in ("writes", "kept votes", "old", "empty", "damaged", "foreign"):
        assert sum(each[kind] for each in seen) >= 20, f"the storms had few {kind}"


def test_the_storms_notice_when_an_old_journal_is_enough(monkeypatch):
    plant(monkeypatch, witness, " and tail >= self.stored", "")
    with pytest.raises((AssertionError, ValueError)):
        for seed in range(400):
            storm(seed)


@pytest.mark.parametrize("change", [{}, {"promise": 8}, {"store": "theirs"}, {"is_sound": False}])
def test_a_witness_vouches_only_for_intact_files_of_its_store_with_every_vote(change):
    seen = witness.Witness().after([("B", Vote(9, 1))], None, "ours")
    assert seen.vouches_for(replace(Standing(9, True, "ours"), **change), SEED) == (not change)


def restart_beside_a_dead_member(story, name, is_disk_old=False):
    """Returns whether the two that are left serve."""
    node = story.nodes[name]
    story.crash(story.nodes["C"])
    story.run(3000)
    old = node.disk
    assert story.put(b"more") is not FAILED
    story.crash(node)
    node.disk = old if is_disk_old else node.disk
    story.start(node)
    story.run(3000)
    return bool(story.leaders()) and story.put(b"most") is not FAILED


@pytest.mark.parametrize("name", "AB")
@pytest.mark.parametrize("is_disk_old", [False, True])
def test_two_of_three_serve_after_a_witnessed_restart_unless_the_disk_is_old(name, is_disk_old):
    assert restart_beside_a_dead_member(WitnessedStory(), name, is_disk_old) != is_disk_old
