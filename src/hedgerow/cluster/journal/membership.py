"""Ties the voters to the cluster's map, which says who is wanted, and is told who is in force."""

from time import monotonic

from msgspec.structs import replace

from hedgerow.cluster.journal.consensus.key_map import Row
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.steps import Goal
from hedgerow.cluster.journal.protocol import Lead, Voting
from hedgerow.cluster.map.changes import renewed, with_voters
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.storage.refs import MAP

_READY_SECONDS = 1.0
"""A member counts as ready for this long after it was. A leader forgets that at each of its elections, which its
callers should not see."""
_HEIR_TICKS = 100
"""A machine that is to take its zone's vote gets this long to start its member."""


class Membership:
    def __init__(self, member: Member, live: LiveMap) -> None:
        self._member = member
        self._live = live
        self._row: Row | None = None
        self._map: Map | None = None
        """The map in this journal, without its cells."""
        self._ready_at: dict[str, float] = {}

    def tick(self) -> None:
        member, replica = self._member, self._member.replica
        if (row := member.table.get(MAP)) != self._row:
            self._row, self._map = row, Map.decode(row[0]) if row else None
        self._note_the_ready()
        if not (row and self._map):
            return
        # After a salvage the journal's map may be old. The nodes put theirs back only while it is the later.
        known = self._live.map
        is_old = known.origin == self._map.origin and known.age > self._map.age
        replica.goal = _goal(known if is_old else self._map)
        if member.is_serving and not is_old:
            _, voters, lineage = replica.chain.change_at(member.applied)
            if set(voters) != set(self._map.voters):
                told = with_voters(self._map, voters, lineage[-1].term)
            else:
                told = self._with_other_heirs(self._map)
            if told is not self._map:
                member.commit({MAP: row[1]}, {MAP: told.encode()}, lambda _: None)

    def voting(self) -> Voting:
        """What this member, which leads, knows of the others."""
        self._note_the_ready()
        replica, oldest = self._member.replica, monotonic() - _READY_SECONDS
        ready = frozenset(id for id, at in self._ready_at.items() if at > oldest)
        voters = frozenset(replica.chain.change_at(self._member.applied).voters)
        return Voting(voters, frozenset(replica.goal.wanted) or voters, ready)

    def lead(self, last: Lead | None) -> Lead:
        """Which journal this member leads, for a caller that had `last` from an earlier leader."""
        chain, position = self._member.replica.chain, self._member.applied
        map = Map.decode(row[0]) if (row := self._member.table.get(MAP)) else None
        return Lead(
            map.origin if map else "",
            chain.change_at(position).lineage[-1].term,
            position,
            chain.life_at(position),
            has_parted=last is not None and chain.descends_from(last.position, last.life) is False,
            machines=frozenset(it.id for it in map.machines) if map else frozenset(),
        )

    def _with_other_heirs(self, map: Map) -> Map:
        leadership = self._member.replica.leadership
        if not (leadership and (silent := leadership.silent_learners(_HEIR_TICKS))):
            return map
        passed_over = *(id for id in map.passed_over if id not in silent), *silent
        new = replace(renewed(map), passed_over=passed_over)
        return map if set(new.wanted_voters()) == set(map.wanted_voters()) else new

    def _note_the_ready(self) -> None:
        if leadership := self._member.replica.leadership:
            self._ready_at |= dict.fromkeys(leadership.ready(), monotonic())


def _goal(map: Map) -> Goal:
    return Goal(frozenset(map.wanted_voters()), {it.id: it.zone for it in map.machines})
