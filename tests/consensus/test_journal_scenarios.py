"""Races too narrow for the storms to meet, and what waits for an operator."""

import pytest
from journal_world import EMPTY, FOREIGN, FOUNDED, SEED, TICK, Disk, World

from hedgerow.cluster.journal.consensus.chain import Batch, Chain, Position
from hedgerow.cluster.journal.consensus.election import Election, Order
from hedgerow.cluster.journal.consensus.leadership import Leadership
from hedgerow.cluster.journal.consensus.member import FAILED, Member
from hedgerow.cluster.journal.consensus.messages import Ack, Append, Standing, Vote, VoteRequest
from hedgerow.storage.refs import LEADER_TERM


def accepts(member, request):
    member.receive("A", request)
    _, write = member.turn()
    return bool(write) and ("A", Vote(request.term, request.candidate_life)) in write.letters


def test_a_vote_request_works_only_on_the_life_and_promise_that_it_names():
    tail = Position(8, 99, b"")
    request = VoteRequest(
        term=9, candidate_life=1, tail=tail, store="ours", life=2, standing=FOUNDED.standing, seats={}
    )
    assert accepts(Member("B", "ABC", 2, FOUNDED.load()), request)
    assert not accepts(Member("B", "ABC", 3, FOUNDED.load()), request)
    overtaken = Member("B", "ABC", 2, FOUNDED.load())
    overtaken.receive("C", Append(5, SEED, (), SEED, 0, {}))
    assert not accepts(overtaken, request)


def test_only_voters_commit_and_only_a_batch_of_the_leaders_term():
    chain = Chain(SEED)
    chain.add(earlier := Batch.make(SEED, 1, 8, b"x"))
    chain.add(opening := Batch.make(earlier.end, 2, 8, b""))
    leadership = Leadership("A", "ABC", 2, {}, chain)
    leadership.on_ack("A", Ack(2, 1, True, 0, opening.end))
    leadership.on_ack("B", Ack(2, 2, True, 0, earlier.end))
    leadership.on_ack("C", Ack(2, 3, False, 1, opening.end))
    assert (chain.committed, leadership.confirmed(1)) == (SEED, 0)
    leadership.on_ack("B", Ack(2, 2, True, 1, opening.end))
    assert (chain.committed, leadership.confirmed(1)) == (opening.end, 1)


class Story(World):
    """A calm cluster that holds the key "k", and whose history the test checks itself."""

    def __init__(self, size=3):
        super().__init__(0, size, is_calm=True)
        self.run(1000)
        self.written = self.put(b"kept")

    def _note_commits(self, node):
        pass

    def _check_voter(self, node):
        pass

    def put(self, value):
        (leader,) = self.leaders()
        answers = []
        self._step(leader, leader.member, leader.member.commit, {}, {"k": value}, answers.append)
        self.run(4000)
        return answers[0]

    def restart(self, **disks):
        for node in self.nodes.values():
            self.crash(node)
            node.disk = disks.get(node.name, node.disk)
            if node.disk:
                self.start(node)
        self.run(3000)

    def allow(self, order):
        for node in self.nodes.values():
            if node.member:
                node.member.replica.allow(order)
        self.run(3000)

    def values(self):
        return {node.member.table.rows().get("k", [None])[0] for node in self.nodes.values() if node.member}

    def waiting_for(self):
        assert not self.leaders()
        return self.nodes["A"].member.replica.election.waiting_for()


def test_with_no_quorum_all_must_be_present_unless_the_operator_says_otherwise():
    story = Story()
    story.restart(C=None)
    assert story.waiting_for() == "the journal's member in C, since there is no quorum"
    story.allow(Order(frozenset("C")))
    assert story.values() == {b"kept"}
    assert story.put(b"more") == story.written + 1


@pytest.mark.parametrize("disk", [EMPTY, FOUNDED, FOREIGN])
def test_a_cold_start_outvotes_one_bad_disk(disk):
    story = Story()
    story.restart(A=disk)
    assert story.values() == {b"kept"}
    assert all(node.member.replica.is_voter for node in story.nodes.values())


def test_one_journal_of_three_is_used_only_by_a_salvage_which_reuses_no_revision():
    story = Story()
    story.restart(B=EMPTY, C=EMPTY)
    assert story.waiting_for() == "an intact journal of this store in B, C"
    story.allow(Order(salvage=True))
    assert story.values() == {b"kept"}
    assert story.put(b"more") > story.written + 10**9


def test_nothing_is_salvaged_from_nothing():
    story = Story()
    story.restart(A=EMPTY, B=EMPTY, C=EMPTY)
    story.allow(Order(salvage=True))
    assert not story.leaders()


def test_the_seed_with_the_highest_revision_founds_the_journal():
    def seed(revision):
        return Disk(Standing(0, True), Position(0, revision, b"seed"), {"k": (b"%d" % revision, revision)})

    story = Story()
    story.restart(A=seed(40), B=seed(50), C=EMPTY)
    assert story.values() == {b"50"}
    assert story.put(b"more") == 51


def test_a_lone_member_starts_from_its_own_journal_and_refuses_damage():
    story = Story(1)
    story.restart()
    assert story.put(b"more") == story.written + 1
    disk = story.nodes["A"].disk
    story.restart(A=Disk(Standing(1, False, "ours"), disk.position, disk.rows, disk.batches))
    assert story.waiting_for() == "an intact journal of this store in A"


def test_a_leader_without_a_majority_fails_its_callers():
    story = Story()
    for node in set(story.nodes.values()) - set(story.leaders()):
        story.crash(node)
    assert story.put(b"lost") is FAILED
    assert not story.leaders()


def test_a_member_that_restarts_does_not_change_the_leader():
    story = Story(5)
    (leader,) = story.leaders()
    leader_term = leader.member.replica.leader_term
    for node in story.nodes.values():
        if node is not leader:
            story.crash(node)
            node.disk = EMPTY
            story.start(node)
            assert story.put(b"more") is not FAILED
            assert node.member.replica.is_voter
    assert leader.member.replica.leader_term == leader_term


def test_a_peek_guards_a_commit_only_within_its_reign():
    story = Story()

    def try_with(leader_term):
        (leader,), answers = story.leaders(), []
        story._step(
            leader, leader.member, leader.member.commit, {LEADER_TERM: leader_term}, {}, answers.append
        )
        story.run(100)
        return answers[0]

    (first,) = story.leaders()
    (_, leader_term), row = first.member.peek([LEADER_TERM, "k"])
    assert row == (b"kept", story.written)
    assert try_with(leader_term)
    story.crash(first)
    story.run(2000)
    assert try_with(leader_term) is None


@pytest.mark.parametrize("has_rule", [True, False])
def test_a_deposed_leader_that_still_has_followers_gives_way(has_rule, monkeypatch):
    """It hears a majority, counting two that do not vote, and keeps the voter that the better journal needs."""
    if not has_rule:
        monkeypatch.setattr(Election, "is_outdone", lambda _: False)
    story = Story(5)
    (old,) = story.leaders()
    loyal, *rest = [node for node in story.nodes.values() if node is not old]
    disks, end = {node: node.disk for node in rest}, story.now + 6000
    story._cut = {(a.name, b.name): (end, False) for a in rest for b in (old, loyal)}
    old.paused_until = loyal.paused_until = story.now + 3000
    story.run(2999)
    (new,) = (node for node in story.leaders() if node is not old)
    for node in rest:
        if node is not new:
            story.crash(node)
            node.disk = disks[node]
            story.start(node)
    story._cut = {pair: (end, False) for name in story.nodes for pair in ((name, new.name), (new.name, name))}
    story.run(13_000)
    assert all(node.member.replica.is_voter for node in story.nodes.values()) == has_rule


@pytest.mark.parametrize("size", [3, 5])
def test_members_that_learn_of_their_leaders_end_one_by_one_elect_another_without_a_tick(size, monkeypatch):
    story = Story(size)
    (old,) = story.leaders()
    story.crash(old)
    story.run(10)
    monkeypatch.setattr(Member, "tick", lambda _: None)
    for node in story.nodes.values():
        if node.member:
            story._step(node, node.member, node.member.replica.lose_leader)
            story.run(20)
    story.run(TICK)
    assert len(story.leaders()) == 1
