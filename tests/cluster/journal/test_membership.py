"""A journal that has gone back in time has an old map, until the nodes put theirs back."""

from types import SimpleNamespace

from hedgerow.cluster.journal.consensus.chain import Chain, Position
from hedgerow.cluster.journal.consensus.member import Member, Saved
from hedgerow.cluster.journal.consensus.messages import Standing
from hedgerow.cluster.journal.membership import Membership
from hedgerow.cluster.map.record import Machine, Map
from hedgerow.storage.refs import MAP


def map_of(version, names):
    machines = tuple(Machine(it, it, it, 7400, it) for it in names)
    return Map(version, machines, False, tuple(names), (), (), origin="ours")


def test_a_leader_neither_follows_nor_builds_on_a_map_that_is_older_than_its_nodes():
    old = map_of(4, "abc")
    saved = Saved(Standing(1, True), {MAP: (old.encode(), 1)}, Chain(Position(1, 1, b""), ("d",)))
    member = Member("d", (), 1, saved)
    membership = Membership(member, SimpleNamespace(map=map_of(5, "d")))
    for _ in range(20):
        membership.tick()
        member.tick()
        _, write = member.turn()
        for letter in write.letters if write else ():
            member.receive(*letter)
    assert member.is_serving
    assert Map.decode(member.table.get(MAP)[0]) == old, "there are two maps of version 5"
    assert member.replica.goal.wanted == {"d"}
