"""How a member judges other journals, and its own, by their ancestry. These are rules 10 and 11 of `replica`."""

from collections.abc import Callable
from itertools import pairwise

from msgspec.structs import replace

from hedgerow.cluster.journal.consensus.chain import (
    BLANK,
    SALVAGE_LEAP,
    UNCHANGED,
    Chain,
    Line,
    Lineage,
    Position,
    Step,
    covers,
    is_salvaged_since,
)
from hedgerow.cluster.journal.consensus.election import are_foreign
from hedgerow.cluster.journal.consensus.messages import Fate, Report, Snapshot
from hedgerow.cluster.journal.consensus.voters import Quorum

_RIVAL_TICKS = 30


class Ancestry:
    def __init__(self, me: str, chain: Callable[[], Chain], store: Callable[[], str]) -> None:
        self.voters_term = 0
        """The voters changed in this term, as the member's node knows from outside the journal."""
        self.rumoured_term = 0
        """`voters_term`, as other nodes know it. It has no ancestry to check, so it decides votes, and deposes no
        leader."""
        self.inherited: Callable[[Position], int] = lambda _: 0
        """The term of the last change of voters up to a position that 0.7.0 wrote."""
        self.rivals: dict[str, int] = {}
        """Members whose journals have parted from this one, where neither may give way. Each is kept for some ticks."""
        self.stale = Line().stale
        self._me, self._chain, self._store = me, chain, store
        self._heard: dict[str, Lineage] = {}
        """By store, the latest steps that are committed."""

    def tick(self) -> None:
        self.rivals = {name: ticks - 1 for name, ticks in self.rivals.items() if ticks}

    def note_rival(self, name: str) -> None:
        self.rivals[name] = _RIVAL_TICKS

    def lineage(self, position: Position) -> Lineage:
        if recorded := self._chain().change_at(position).lineage:
            return recorded
        return (Step(max(self.inherited(position), position.term // SALVAGE_LEAP * SALVAGE_LEAP)),)

    def line(self) -> Line:
        steps, known = self.lineage(self._chain().tail), self._known(self._store())
        return Line(self._store(), steps, () if known == steps else known, self.voters_term, self.stale)

    def last_term(self) -> int:
        """The term of the last change of voters of which this member has heard in any way."""
        return max(self._known(self._store())[-1].term, self.voters_term, self.rumoured_term)

    def hear(self, sender: str, line: Line) -> bool:
        """Learn from another member's descent. Returns False if each side has committed a step that the other lacks."""
        self.stale |= line.stale
        theirs, ours = line.known or line.steps, self._known(line.store)
        if covers(theirs, ours):
            self._heard[line.store] = theirs
        elif not covers(ours, theirs):
            self.note_rival(sender)
            return False
        if not are_foreign(line.store, self._store()):
            self.rumoured_term = max(self.rumoured_term, line.voters_term)
        return True

    def may_lead(self, line: Line) -> bool:
        return line.steps[-1].term >= self.voters_term and covers(line.steps, self._known(line.store))

    def may_stand(self, line: Line) -> bool:
        return line.steps[-1].term >= self.rumoured_term and self.may_lead(line)

    def weigh(self, sender: str, report: Report) -> Report:
        """The report without what it says of another history. Seats that were given there count for nothing here."""
        chain = self._chain()
        if are_foreign(report.store, self._store()):
            return report
        lacks_a_step = not covers(report.line.steps, self.lineage(chain.committed))
        if report.committed > chain.committed:
            has_parted = lacks_a_step
        else:
            has_parted = chain.descends_from(report.committed, report.committed_life) is False
        if has_parted:
            if report.is_sound and report.line.steps == self.lineage(chain.committed):
                self.note_rival(sender)
            report = replace(report, is_voter=False, is_sound=report.is_sound and lacks_a_step, seats={})
        elif lacks_a_step and report.is_voter and chain.life_at(report.tail) != report.tail_life:
            unseated = {sender: report.seats[sender]._replace(life=0)}
            report = replace(report, is_voter=False, seats=report.seats | unseated)
        return report if self.may_stand(report.line) else replace(report, is_outdated=True, committed=BLANK)

    def fate(self, snapshot: Snapshot, is_sound: bool) -> Fate | None:
        """What becomes of this journal if the snapshot takes its place. None if it must not."""
        chain = self._chain()
        own, ours, theirs = chain.committed, self.lineage(chain.committed), snapshot.line.steps
        descends = snapshot.chain().descends_from(own, chain.life_at(own))
        if own.term > 0 and own >= snapshot.base:
            descends = False
        if descends or are_foreign(snapshot.line.store, self._store()):
            return "replaced"
        if descends is None or is_salvaged_since(theirs, ours):
            return "set aside"
        # 0.7.0 did not record who followed its changes.
        if theirs != ours and (self._find_out_if_stale(snapshot) or theirs[0] > ours[0] or not is_sound):
            return "stale"
        return None if is_sound else "set aside"

    def _find_out_if_stale(self, snapshot: Snapshot) -> bool:
        """Whether this journal's history is known to be stale.

        That it lacks a change of voters does not show it: most of them may have gone back in time, and then made that
        change.
        """
        chain = self._chain()
        terms = {it[:2] for it in chain.ancestry_at(chain.committed).terms}
        own_terms = terms.difference(it[:2] for it in snapshot.ancestry.terms)
        if own_terms and self._has_followed(snapshot):
            self.stale |= {min(own_terms)}
        return not self.stale.isdisjoint(own_terms)

    def _has_followed(self, snapshot: Snapshot) -> bool:
        """Whether this member once synced a term of that history which its journal now lacks."""
        chain, voters = self._chain(), snapshot.voters
        twins = snapshot.line.steps[-1].twins
        return not Quorum(voters, twins).is_met(set(voters) - {self._me}) or any(
            chain.life_at(term.after) != before.life and chain.descends_from(term.after, before.life) is False
            for before, term in pairwise(snapshot.ancestry.terms)
            if self._me in term.followers
        )

    def _known(self, store: str) -> Lineage:
        heard = self._heard.get(store or self._store(), UNCHANGED)
        if are_foreign(store, self._store()):
            return heard
        own = self.lineage(self._chain().committed)
        return heard if covers(heard, own) else own
