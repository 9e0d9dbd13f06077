"""Who is elected, and how soon, by the simulator's clock."""

import statistics

import pytest
from failovers import FAULTS, Settled, failover

from hedgerow.cluster.journal.consensus.election import Election
from hedgerow.cluster.journal.consensus.replica import UNFIT_TICKS, Replica


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("size, count, trials", [(3, 1, 30), (5, 2, 20), (15, 1, 3), (15, 7, 3)])
def test_a_leader_is_soon_replaced(fault, size, count, trials):
    times = [failover(Settled(seed, size), fault, count) for seed in range(trials)]
    # Nobody but a deaf leader itself can tell that it is, which takes two ticks.
    assert statistics.median(times) <= (850 if fault == "deaf" else 700)
    assert max(times) <= 2000


@pytest.mark.parametrize("size, count", [(3, 1), (5, 2), (9, 4)])
@pytest.mark.parametrize("has_rule", [True, False])
def test_a_split_vote_ends_as_soon_as_it_shows(size, count, has_rule, monkeypatch):
    """Each member jumps the queue once. All of them are needed, so any two candidates spoil each other."""
    if not has_rule:
        monkeypatch.setattr(Election, "has_lost", lambda _: False)
    real, waits = Replica._consider, []

    def consider(replica, election):
        if replica in eager and election.could_win():
            eager.remove(replica)
            election.is_its_turn = lambda _: True
        real(replica, election)

    monkeypatch.setattr(Replica, "_consider", consider)
    for seed in range(20):
        eager = []
        world = Settled(seed, size)
        world.run(50)
        world.fail("killed", count)
        eager += [node.member.replica for node in world.nodes.values() if node.member]
        waits.append(world.until_a_write())
    assert (max(waits) < 400) == has_rule


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("way", ["both", "in", "out", "from the leader", "restarts"])
def test_a_member_that_comes_and_goes_deposes_no_leader(size, way):
    for seed in range(5):
        world = Settled(seed, size)
        (leader,) = world.leaders()
        leader_term, nodes = leader.member.replica.leader_term, world.nodes.values()
        flapper = next(node for node in nodes if node is not leader)
        for _ in range(10):
            length = world.random.randint(50, 1500)
            if way in ("both", "in", "from the leader"):
                world.cut([leader] if way == "from the leader" else nodes, [flapper], length)
            if way in ("both", "out"):
                world.cut([flapper], nodes, length)
            if way == "restarts":
                world._restart(flapper, length)
            end = world.now + length + world.random.randint(20, 400)
            while world.now < end:
                assert world.until_a_write() <= 100
        assert leader.member.replica.leader_term == leader_term


@pytest.mark.parametrize("seed", range(10))
def test_a_leader_that_resigns_is_followed_at_once_by_the_fittest(seed):
    world = Settled(seed, 5)
    world.run(50)
    (old,) = world.leaders()
    *unfit, fittest = (node for node in world.nodes.values() if node is not old)
    for node in unfit:
        node.handicap = 2
    world.run(100)
    world._step(old, old.member, old.member.replica.resign)
    assert world.until_a_write() <= 100
    assert world.leaders() == [fittest]


def test_an_unfit_member_leads_if_no_other_can():
    world = Settled(0, 3)
    (old,) = world.leaders()
    unfit, behind = (node for node in world.nodes.values() if node is not old)
    unfit.handicap = UNFIT_TICKS
    world.cut([old], [behind])
    world.serve(200)
    assert failover(world, "killed", 1) <= 200
    assert world.leaders() == [unfit]


@pytest.mark.parametrize("seed", range(5))
def test_only_a_majority_and_one_get_each_batch_at_once_and_the_rest_soon_stand_in(seed):
    world = Settled(seed, 9)
    world.serve(300)
    (leader,) = world.leaders()

    def receivers():
        world.run(200)
        leader.member.commit({}, {"a": b"x"}, lambda _: None)
        letters, write = leader.member.turn()
        leader.writes.append(write)
        world._begin_sync(leader)
        return [world.nodes[name] for name, _ in letters]

    prompt = receivers()
    assert len(prompt) == 5
    for node in prompt[:4]:
        world.crash(node)
    assert world.until_a_write() <= 150
    assert sum(bool(node.member) for node in receivers()) == 4


@pytest.mark.parametrize("seed", range(10))
def test_a_leader_stays_through_a_short_pause_of_all_its_followers(seed):
    world = Settled(seed, 3)
    (leader,) = world.leaders()
    leader_term = leader.member.replica.leader_term
    for node in world.nodes.values():
        node.paused_until = world.now + 750 * (node is not leader)
    world.serve(2000)
    assert leader.member.replica.leader_term == leader_term
