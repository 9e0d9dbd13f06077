"""What the leader of one term knows of each member, and what it sends them."""

from collections.abc import Callable, Sequence, Set
from dataclasses import dataclass

from hedgerow.cluster.journal.consensus.chain import BLANK, Chain, Line, Position
from hedgerow.cluster.journal.consensus.messages import (
    AWAY,
    NO_SEAT,
    VACANT,
    Ack,
    Append,
    Letter,
    Missed,
    Seats,
    Snapshot,
)
from hedgerow.cluster.journal.consensus.voters import Quorum

_APPEND_BYTES = 512 << 10
_WINDOW_BYTES = 3 << 20
"""No more is sent to a member while this much of what it was sent is not on its disk."""
AWAY_TICKS = 300
"""A silent member keeps its seat this long. Until then, it makes a majority from the moment that it is back."""
_READY_TICKS = 3
_DEAF_TICKS = 2
SPARE_PROMPT = 1
"""How many voters beyond a majority get each batch at once. The rest get them at each tick."""


@dataclass(slots=True)
class _Progress:
    sent: Position
    settled: Position
    """How far it has acknowledged. The window of `_WINDOW_BYTES` begins here."""
    stored: Position = BLANK
    round: int = 0
    """Only what a voter says counts towards `stored` and `round`."""
    round_sent: int = 0
    silence: int = 0
    is_seated: bool = False
    is_due: bool = True
    stranded: Missed | None = None


class Leadership:
    def __init__(
        self,
        me: str,
        voters: Sequence[str],
        term: int,
        seats: Seats,
        chain: Chain,
        line: Callable[[], Line] = Line,
        twins: Sequence[str] = (),
    ) -> None:
        self.term = term
        self._me = me
        self._seats = seats
        self._chain = chain
        self._ask_line, self._line = line, line()
        self._quorum = Quorum(voters, twins)
        self._voters = {name: _Progress(chain.tail, chain.tail) for name in voters}
        self._others = {name: progress for name, progress in self._voters.items() if name != me}
        self._learners: dict[str, _Progress] = {}
        self._prompt = set(self._others)
        self._mark, self._quickest = chain.tail, list[str]()
        """The tail at the last tick, and the voters that have synced it since, in order."""

    def teach(self, names: Set[str]) -> None:
        """Make learners of those of these members that are no voters. They get the committed batches, and count for
        nothing."""
        start = self._chain.committed
        self._learners = {
            name: self._learners.get(name) or _Progress(start, start)
            for name in sorted(names - self._voters.keys())
        }

    def ready(self) -> set[str]:
        """The members that answer from their seats, have this term's opening batch, and keep up."""
        chain = self._chain
        return {
            name
            for name, it in (self._voters | self._learners).items()
            if it.is_seated and it.silence <= _READY_TICKS and it.stored.term == self.term
            if it.stored in chain and chain.bytes_between(it.stored, chain.committed) < _WINDOW_BYTES
        }

    def followers(self) -> tuple[str, ...]:
        """The members that have synced this term's opening batch."""
        members = self._voters | self._learners
        return tuple(sorted(name for name, it in members.items() if it.stored.term == self.term))

    @property
    def is_established(self) -> bool:
        return self._chain.committed.term == self.term

    def confirmed(self, own_round: int) -> int:
        """The last round in which a majority of voters had promised no later term."""
        return self._quorum.reached(
            {name: it.round for name, it in self._others.items()} | {self._me: own_round}
        )

    def silence(self) -> int:
        """The ticks since a majority was heard from."""
        return -self._quorum.reached({name: -it.silence for name, it in self._others.items()} | {self._me: 0})

    def tick(self) -> None:
        for progress in (self._others | self._learners).values():
            progress.silence += 1
        self.hurry()
        count = len(self._voters) // 2 + SPARE_PROMPT
        self._prompt = set(self._quickest[:count] if len(self._quickest) >= count else self._others)
        self._mark, self._quickest = self._chain.tail, []

    def hurry(self) -> None:
        """The next letters go to everyone."""
        self._line = self._ask_line()
        for progress in (self._others | self._learners).values():
            progress.is_due = True

    def silences(self) -> dict[str, int]:
        """For how many ticks each other voter that has a seat has been silent."""
        return {
            name: it.silence for name, it in self._others.items() if self._seats.get(name, NO_SEAT).life > 0
        }

    def silent_learners(self, ticks: int) -> list[str]:
        return [name for name, it in self._learners.items() if it.silence >= ticks]

    def give_up(self, name: str) -> None:
        """Do not wait out the silence of a member that is known to have ended."""
        self._others[name].silence = AWAY_TICKS

    def leaving(self) -> Seats:
        """The committed seats that the next term should vacate, or mark as away."""
        if not self.is_established:
            return {}
        return {
            name: seat
            for name, progress in self._others.items()
            if (seat := self._seats.get(name, NO_SEAT)).life != AWAY
            and progress.silence >= (1 if seat.life == VACANT else AWAY_TICKS)
        }

    def has_welcomed(self, name: str, life: int) -> bool:
        return self._seats.get(name, NO_SEAT).life == life

    def on_ack(self, sender: str, ack: Ack) -> None:
        if not (progress := self._heard(sender)):
            return
        progress.is_seated = ack.is_voter
        if ack.stored and ack.stored > progress.settled:
            progress.settled, progress.sent = ack.stored, max(progress.sent, ack.stored)
        if not ack.is_voter:
            return
        progress.round = max(progress.round, ack.round)
        if sender in self._others and sender not in self._quickest and (ack.stored or BLANK) >= self._mark:
            self._quickest.append(sender)
        if ack.stored and ack.stored > progress.stored:
            progress.stored = ack.stored
            held = self._quorum.reached({name: it.stored for name, it in self._voters.items()})
            if held.term == self.term:
                self._chain.commit(held)

    def on_missed(self, sender: str, missed: Missed) -> None:
        if not (progress := self._heard(sender)):
            return
        if shared := [position for position in (missed.tail, missed.committed) if position in self._chain]:
            progress.sent = progress.settled = shared[0]
            progress.is_due = True
        else:
            progress.sent = progress.settled = BLANK
            progress.stranded = missed

    def letters(self, round_: int) -> list[Letter]:
        """At most one `Append` for each member. Those that are equally far get the same object."""
        chain, tail = self._chain, self._chain.tail
        letters: list[Letter] = []
        appends: dict[tuple[Position, Position, bool], Append] = {}
        for name, progress in (self._others | self._learners).items():
            if missed := progress.stranded:
                progress.stranded = None
                letters.append((name, self._snapshot(missed)))
            if not progress.is_due and progress.sent is tail and progress.round_sent >= round_:
                continue
            # One that is catching up cannot wait a tick for each message.
            if not (progress.is_due or name in self._prompt or self._is_far_behind(progress)):
                continue
            after = progress.sent if progress.sent in chain else chain.committed
            # A learner gets only what is committed. If it alone had the batch that removes it, it could neither lead
            # nor vote for another.
            end = chain.tail if name in self._others else chain.committed
            has_room = self._has_room(progress)
            if not (append := appends.get((after, end, has_room))):
                batches = tuple(chain.between(after, end, _APPEND_BYTES) if has_room else ())
                is_deaf = self.silence() >= _DEAF_TICKS
                append = appends[after, end, has_room] = Append(
                    self.term, after, batches, chain.committed, round_, self._seats, is_deaf, self._line
                )
            if append.batches or progress.is_due or (progress.round_sent < round_ and progress.sent in chain):
                letters.append((name, append))
                progress.is_due, progress.round_sent = False, round_
                if append.batches:
                    progress.sent = append.batches[-1].end
        return letters

    def _heard(self, name: str) -> _Progress | None:
        if progress := self._voters.get(name) or self._learners.get(name):
            progress.silence = 0
        return progress

    def _snapshot(self, missed: Missed) -> Snapshot:
        chain, position = self._chain, self._chain.committed
        descent = chain.change_at(position).voters, chain.ancestry_at(position), self._line, chain.base
        return Snapshot(self.term, missed.life, missed.committed, position, self._seats, None, *descent)

    def _is_far_behind(self, progress: _Progress) -> bool:
        chain = self._chain
        return progress.sent in chain and chain.bytes_between(progress.sent, chain.tail) >= _APPEND_BYTES

    def _has_room(self, progress: _Progress) -> bool:
        chain = self._chain
        if progress.settled not in chain or progress.sent not in chain:
            return False
        return chain.bytes_between(progress.settled, progress.sent) < _WINDOW_BYTES
