"""A member of the journal: a replica, the map that its committed batches make, and the callers that wait on it.

It does no I/O. Whoever runs it passes in calls, messages and ticks, and then takes a `turn`.
"""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

from msgspec import msgpack

from hedgerow.cluster.journal.consensus.chain import Chain, Position
from hedgerow.cluster.journal.consensus.key_map import Changes, KeyMap, Row, Rows, Uncommitted
from hedgerow.cluster.journal.consensus.messages import Letter, Message, Snapshot, Standing, Write
from hedgerow.cluster.journal.consensus.replica import Replica
from hedgerow.cluster.journal.consensus.witness import Witness
from hedgerow.storage.refs import LATEST, LEADER_TERM, MAP, Guard

MAX_BATCHES_IN_FLIGHT = 2
"""While this many are not yet committed, transactions gather for the next."""
_WAIT_TICKS = 30

Answer: TypeAlias = Callable[[Any], object]
"""Called once, with a result or with `FAILED`."""
FAILED = object()
"""The leader lost its majority. A transaction may or may not be applied."""


class Saved(NamedTuple):
    """What a member starts from."""

    standing: Standing
    rows: Rows
    chain: Chain
    """The batches after `rows`, whose position is the chain's base."""


@dataclass(slots=True)
class _Flight:
    """Verdicts, which are given once the journal is committed up to `position` and `round` is confirmed."""

    position: Position
    round: int
    since: int
    verdicts: list[tuple[Answer, object]]
    calls: int


@dataclass(slots=True)
class _Reads:
    round: int = 0
    since: int = 0
    waiting: list[tuple[Answer, Callable[[KeyMap], object]]] = field(default_factory=list)


class Member:
    def __init__(
        self, me: str, founders: Sequence[str], life: int, saved: Saved, witness: Witness | None = None
    ) -> None:
        self.replica = Replica(me, founders, life, saved.standing, saved.chain, witness)
        self.replica.ancestry.inherited = self._voters_term_at
        self.table = KeyMap(saved.rows)
        self.applied = saved.chain.base
        self._uncommitted: Uncommitted | None = None
        self.rests: Callable[[int], bool] = lambda _: False
        """Called as a batch or a round of reads leaves, with how many calls wait. Its result becomes `is_resting`."""
        self.is_resting = False
        """Calls gather until whoever runs the member clears this."""
        self._verdicts: list[tuple[Answer, object]] = []
        self._calls = 0
        """How many calls `_verdicts` answer."""
        self._deferred: list[Callable[[], None]] = []
        self._flights: deque[_Flight] = deque()
        self._new_reads = _Reads()
        self._reads: deque[_Reads] = deque()
        self._ticks = 0
        self._apply()
        self._learn_store()

    @property
    def is_serving(self) -> bool:
        """Whether it leads, and takes calls."""
        return self._uncommitted is not None

    def commit(self, guards: Mapping[str, Guard], changes: Changes, answer: Answer) -> None:
        """Decide now, and answer with the revision or None once the decision cannot be undone."""
        self.tell(answer, self.decide(guards, changes))

    def decide(self, guards: Mapping[str, Guard], changes: Changes) -> int | None:
        """Decide a transaction: its revision, or None if a guard fails. Only `tell` may pass that on to a caller."""
        assert self._uncommitted
        return self._uncommitted.decide(guards, changes)

    def tell(self, answer: Answer, verdict: object, calls: int = 1) -> None:
        """Answer once nothing that has been decided so far can be undone."""
        self._verdicts.append((answer, verdict))
        self._calls += calls

    def decided(self, key: str) -> bytes | None:
        """The value that the next transaction would find. It may never be committed, but then neither is that
        transaction."""
        assert self._uncommitted
        return self._uncommitted.value(key)

    def before_batch(self, decide: Callable[[], None]) -> None:
        """Have `decide` make its commits just before the next batch leaves, with all that has gathered by then."""
        self._deferred.append(decide)

    def read(self, look: Callable[[KeyMap], object], answer: Answer) -> None:
        """Answer with what `look` finds, once the table is known to be current."""
        assert self._uncommitted
        self._new_reads.waiting.append((answer, look))

    def peek(self, keys: Sequence[str]) -> list[Row | None]:
        """Read at once, which is stale if another leads by now. `LEADER_TERM` gives the guard that would then fail."""
        assert self._uncommitted
        rows = list(map(self.table.get, keys))
        if LEADER_TERM in keys:
            rows[keys.index(LEADER_TERM)] = b"", self._uncommitted.leader_term
        if LATEST in keys:
            rows[keys.index(LATEST)] = b"", self.applied.revision
        return rows

    def map_at(self, position: Position) -> bytes | None:
        """The cluster's map as of a position, applied or not. A member that starts may not know that its last batches
        were committed."""
        later = KeyMap({})
        for batch in self.replica.chain.between(self.applied, position):
            later.apply(batch)
        row = later.get(MAP) or self.table.get(MAP)
        return row[0] if row else None

    def receive(self, sender: str, message: Message) -> None:
        chain = self.replica.chain
        self.replica.receive(sender, message)
        if self.replica.chain is not chain:
            assert isinstance(message, Snapshot)
            self.table, self.applied = message.table or KeyMap(message.state), message.position
            self._learn_store()
        self._check_leader_term()

    def tick(self) -> None:
        self._ticks += 1
        self.replica.tick()
        self._check_leader_term()
        if any(
            queue and self._ticks - queue[0].since > _WAIT_TICKS for queue in (self._flights, self._reads)
        ):
            self._fail_callers()

    def turn(self) -> tuple[list[Letter], Write | None]:
        """Answer whoever can be answered. Returns the messages to send now, and what to write.

        A `Snapshot` among the messages has no state. That is the table, until anything else is passed in.
        """
        self._check_leader_term()
        self._apply()
        leadership = self.replica.leadership
        if leadership and leadership.is_established and not self._uncommitted:
            self._uncommitted = Uncommitted(self.table, self.applied.revision, self.replica.leader_term)
        if self._uncommitted:
            self._answer()
            if not self.is_resting and self._launch(self._uncommitted):
                waiting = sum(it.calls for it in self._flights) + sum(len(it.waiting) for it in self._reads)
                self.is_resting = self.rests(waiting)
                self._answer()
        return self.replica.flush()

    def _apply(self) -> None:
        chain = self.replica.chain
        if self.applied == chain.committed:
            return
        for batch in chain.between(self.applied, chain.committed):
            self.table.apply(batch)
        self.applied = chain.committed
        if self._uncommitted:
            self._uncommitted.settle(self.applied.revision)
        if not self.replica.standing.store:
            self._learn_store()

    def _voters_term_at(self, position: Position) -> int:
        stored = self.map_at(position)
        return int(msgpack.decode(stored).get("voters_term", 0)) if stored else 0

    def _learn_store(self) -> None:
        self.replica.learn_store(store_id(self.table))

    def _launch(self, uncommitted: Uncommitted) -> bool:
        """Begin a round for the waiting reads, and propose a batch of the waiting transactions. Returns whether it did
        either."""
        replica, round_ = self.replica, 0
        if self._new_reads.waiting and len(self._reads) < MAX_BATCHES_IN_FLIGHT:
            reads, self._new_reads = self._new_reads, _Reads()
            reads.round = round_ = replica.begin_round()
            reads.since = self._ticks
            self._reads.append(reads)
        if (
            (self._verdicts or self._deferred)
            and replica.leadership
            and len(self._flights) < MAX_BATCHES_IN_FLIGHT
        ):
            self._decide_deferred()
            if uncommitted.unsealed:
                position, needed = replica.propose(uncommitted.revision, uncommitted.seal()), 0
            else:  # A failed guard is a read, of what may not be committed yet.
                position, needed = replica.chain.tail, round_ or replica.begin_round()
            self._flights.append(_Flight(position, needed, self._ticks, self._verdicts, self._calls))
            self._verdicts, self._calls = [], 0
            return True
        return bool(round_)

    def _answer(self) -> None:
        flights, reads = self._flights, self._reads
        if not (flights or reads):
            return
        confirmed = self.replica.confirmed()
        while flights and flights[0].position <= self.applied and flights[0].round <= confirmed:
            for answer, verdict in flights.popleft().verdicts:
                answer(verdict)
        while reads and reads[0].round <= confirmed:
            for answer, look in reads.popleft().waiting:
                answer(look(self.table))

    def _check_leader_term(self) -> None:
        if self._uncommitted and self._uncommitted.leader_term != self.replica.leader_term:
            self._fail_callers()
            self._uncommitted = None
            self._flights.clear()
            self._reads.clear()

    def _decide_deferred(self) -> None:
        while self._deferred:
            self._deferred.pop(0)()

    def _fail_callers(self) -> None:
        self._decide_deferred()
        for verdicts in (*(flight.verdicts for flight in self._flights), self._verdicts):
            for answer, _ in verdicts:
                answer(FAILED)
            verdicts.clear()
        self._calls = 0
        for reads in (*self._reads, self._new_reads):
            for answer, _ in reads.waiting:
                answer(FAILED)
            reads.waiting.clear()


def store_id(rows: Rows | KeyMap) -> str:
    """The id in the `Store` record, or nothing while there is none. Importing `format` would bring in Arrow."""
    row = rows.get("store")
    return str(msgpack.decode(row[0])[1]) if row else ""
