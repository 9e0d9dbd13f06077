"""Running an operation exactly once under its op id, however often it is submitted or restarted."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import lru_cache, partial
from typing import TypeAlias

import msgspec
import numpy as np

from hedgerow.api import limits
from hedgerow.api.access import Permit
from hedgerow.api.outcomes import Failure, Outcome
from hedgerow.engine import identity
from hedgerow.engine.coordination.lease import Run
from hedgerow.engine.core import Engine
from hedgerow.engine.data.recall import LANDINGS, Guess
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.allowance import Allowance, TooSlow
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.errors import (
    AlreadyExists,
    Barred,
    Conflict,
    InvalidInput,
    NotFound,
    NotMerged,
    OpIdReused,
    Unauthorized,
    Unavailable,
)
from hedgerow.format import records, restrictions
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.pack import Pointer
from hedgerow.format.records import OpRecord, Ref, decode, ref_in
from hedgerow.storage.objects import Absent
from hedgerow.storage.refs import LEADER_TERM, Entry, leader_term_guard
from hedgerow.util.tasks import abandon

_FINAL_REFUSALS = (AlreadyExists, Conflict, NotFound, NotMerged)
_MAX_ATTEMPTS = 50


class Stale(Exception):
    """What an attempt had read has changed. It published nothing, and must start again."""


class Unread(Exception):
    """An attempt cannot go on from a guess. It published nothing, and the refs must be read."""


class Intent(msgspec.Struct, frozen=True):
    """Who asks for an operation, under which op id, and a hash of what they ask."""

    permit: Permit
    op_id: str
    request: bytes
    author: str = ""
    message: str = ""
    former_requests: tuple[bytes, ...] = ()
    """The hashes that earlier formats recorded for the same request."""
    is_failover: bool = False
    """Whether the client has sent it before, and got no answer. An earlier try may still be running on another node."""
    ticket: int = 0
    """The revision that the call's `barred_key` must have for this try to land."""
    call: bytes = b""
    """The hash of the request without its data."""
    facts: tuple[str, ...] = ()
    """What a write adds to its branch's lineage."""

    def under(self, prefix: str) -> "Intent":
        """This intent, marked with its target's restricted prefix, so that its op record says who may read it."""
        request = restrictions.marked_request(restrictions.unmarked_request(self.request), prefix)
        return self if request == self.request else msgspec.structs.replace(self, request=request)

    @property
    def barred_key(self) -> str:
        return records.barred_key(self.op_id, self.permit.target, self.call)


class Attempt(msgspec.Struct, frozen=True):
    """One try at an operation, with the refs as they were when it found its op id unused, or as it guesses them.

    An attempt on a guess has not read the op record. So it may answer only with what it has published under the guards
    of `confirmation`. That transaction proves that the refs were as guessed and that the metadata store had no op
    record. While the fence holds, the only other place for a record is the archive, where `archived` has looked.
    """

    engine: Engine
    intent: Intent
    fence: Fence
    entries: dict[str, Entry | None]
    earlier: int
    """How many tries came before it."""
    lease: str = ""
    """The key of the operation's lease."""
    leader_term: int = 0
    """The leader's term, if the refs were read without proof that it still leads. What the attempt publishes must then
    be guarded by this revision of `LEADER_TERM`."""
    archived: asyncio.Future[bytes | None] | None = None
    """For a guess, the op record in the archive."""
    guessed: Sequence[str] = ()
    """For a guess, the names whose entries were not read."""
    allowance: Allowance | None = None
    """Decides how long a reservation a retry may ask for."""
    started: float = 0
    """When this try began, by the monotonic clock. The length of a reservation follows from it."""

    @property
    def is_retry(self) -> bool:
        return self.earlier > 0

    @property
    def reserve_seconds(self) -> float:
        """How long to hold other writers back if this attempt proves stale. Read it once the attempt's work is done."""
        return self.allowance.ask(self.earlier, time.monotonic() - self.started) if self.allowance else 0

    @property
    def is_guess(self) -> bool:
        return self.archived is not None

    def may_plan_on(self, name: str) -> bool:
        """Whether to plan a commit on this ref. Of guessed refs, only the first is likely to be current."""
        return not self.guessed or name == self.guessed[0]

    async def confirmation(self, but: str | None = None) -> dict[str, int]:
        """The guards that this attempt's transaction needs: its ticket, an errand's mandate, and each guessed ref `but`
        one.

        Raises `Unread` if the attempt is on a guess, and the archive has a record for its op id.
        """
        guards = {self.intent.barred_key: self.intent.ticket}
        if mandate := self.engine.errands.mandate:
            guards |= mandate.guards
        if self.archived and await self.archived is not None:
            raise Unread
        for name in self.guessed:
            if name != but:
                guards[records.REF + name] = entry.revision if (entry := self.entries[name]) else 0
        return guards

    def ref(self, name: str) -> tuple[Ref | None, int]:
        """A ref, and the revision that guards it."""
        entry = self.entries[name]
        return ref_in(entry), entry.revision if entry else 0

    def branch(self, name: str) -> tuple[Ref, int]:
        entry = self.entries[name]
        return directory.require_branch(name, ref_in(entry)), entry.revision if entry else 0

    async def resolve(self, name: str) -> Pointer:
        """The commit that a source names. A restricted source is refused unless the target is under the same prefix."""
        ref, _ = self.ref(name)
        commit_id = ref.head if ref else await resolve_commit(self.engine, name)
        line = ref.line if ref else (await self.engine.commits.get(commit_id)).line
        self.intent.permit.require_within(restrictions.of_line(line))
        return commit_id

    @property
    def restriction(self) -> str:
        return restrictions.of_request(self.intent.request)

    async def settle(
        self, outcome: Outcome, guards: Mapping[str, int] = {}, changes: Mapping[str, bytes | None] = {}
    ) -> Outcome:
        """Record the outcome under the op id, atomically with these changes."""
        intent = self.intent
        confirmation = await self.confirmation()
        is_free, record = records.recording(intent.op_id, OpRecord(intent.request, outcome), confirmation)
        if {**confirmation, **guards} != {**guards, **confirmation}:
            raise Unread
        guards = {**guards, **self.fence.guard(), **leader_term_guard(self.leader_term), **is_free}
        if not (revision := await self.engine.refs.commit(guards, {**changes, **record})):
            raise Stale
        for name in self.entries:
            if records.REF + name in changes:
                self.engine.recall.wrote(name, changes[records.REF + name], revision)
        return outcome


Work: TypeAlias = Callable[[Attempt], Awaitable[Outcome]]


async def perform(
    engine: Engine, intent: Intent, names: Sequence[str], work: Work, is_fork: bool = False
) -> Outcome:
    """Return the op id's recorded outcome, or else run `work`, which reads the refs `names` and records an outcome.

    `is_fork` says that the operation makes the first of two names from the head of the second, so the first is expected
    to be free.
    """
    limits.check_name("the op id", intent.op_id)
    may_name_a_commit = intent.permit.target != limits.ABSORBED and sum(map(_check_name, names)) > 0
    if len(intent.message.encode()) + len(intent.author.encode()) > limits.MAX_MESSAGE_BYTES:
        work = _refuse_message  # A replay may have a longer author.
    run = Run(engine.running, engine.refs, intent.op_id, intent.is_failover, bool(engine.errands.mandate))
    attempts = partial(_attempts, engine, intent, names, work, run, is_fork and not may_name_a_commit)
    outcome = await engine.running.alone(run, attempts)
    if may_name_a_commit and not (engine.role or isinstance(outcome, Failure)):
        await identity.stamp_if_any_unheld(engine.refs, engine.objects, engine.store)
    return outcome


async def _refuse_message(_: Attempt) -> Outcome:
    raise InvalidInput(f"the message and author are longer than {limits.MAX_MESSAGE_BYTES} bytes")


@lru_cache(1024)
def _check_name(name: str) -> bool:
    """Refuse a malformed name. Returns whether the name may be a commit id."""
    limits.check_ref_name(name)
    return bool(limits.COMMIT_ID.fullmatch(name) or limits.SHORT_COMMIT_ID.fullmatch(name))


async def _attempts(
    engine: Engine, intent: Intent, names: Sequence[str], work: Work, run: Run, is_fork: bool
) -> Outcome:
    """Make one attempt on a guess of the refs, if there is one, and then attempts on reads.

    The guess may be wrong, so a refusal from that attempt is dropped, and the refs are read.
    """
    engine.errands.begin(intent.op_id, intent.request)
    if not engine.recall.may_guess(intent.op_id) or intent.is_failover:
        return await _attempts_on_reads(engine, intent, names, work, run, 0)
    if not ((guess := engine.recall.guess(names)) or is_fork):
        return await _attempts_on_reads(engine, intent, names, work, run, 0)
    key, upto, earlier = records.OP + intent.op_id, engine.recall.archived, 0
    archived = engine.lookups.start(engine.read_archive, key, upto)
    try:
        if guess := guess or await _guess_fork(engine, *names):
            if guess.archived > upto:
                abandon([archived])
                archived = engine.lookups.start(engine.read_archive, key, guess.archived)
            run.before_attempt(guess.fence.epoch, None)
            marked = _admitted(engine, intent, guess.entries)
            about = run.lease_key, guess.leader_term, archived, guess.names
            return await work(Attempt(engine, marked, guess.fence, guess.entries, 0, *about))
    except Stale:
        earlier = 1
    except Exception as error:
        if isinstance(error, Unavailable) and not isinstance(error, Absent):
            raise
    finally:
        abandon([archived])
    return await _attempts_on_reads(engine, intent, names, work, run, earlier)


async def _guess_fork(engine: Engine, name: str, source: str) -> Guess | None:
    """Read the source, and guess that the new name is free. All forks of a trunk then read the same keys, so concurrent
    ones share one read.

    If the name is taken, the transaction's guard finds that. A name that is in none of the epoch's tables cannot move
    from the metadata store into one while the fence holds.
    """
    keys = records.REF + source, records.HEAD_PACK + source, LEADER_TERM, *LANDINGS
    epoch, fence, (entry, pack, leader_term, *landings), _ = await engine.read_with_epoch(keys, ())
    try:
        is_parked = epoch.parked and await engine.tables.get(epoch.parked, records.REF + name)
    except Unavailable:  # The tables may have been replaced.
        return None
    if is_parked or not (ref := ref_in(entry)):
        return None
    engine.recall.saw({source: entry})
    engine.recall.saw_landings(dict(zip(LANDINGS, landings, strict=True)))
    if leader_term:
        engine.commits.offer(ref.head, pack and pack.value)
    return Guess(
        fence,
        epoch.archived,
        {name: None, source: entry},
        (name,),
        leader_term.revision if leader_term else 0,
    )


async def _attempts_on_reads(
    engine: Engine, intent: Intent, names: Sequence[str], work: Work, run: Run, earlier: int
) -> Outcome:
    """Read the refs and the op record, and run `work` on them, again and again while it proves stale."""
    allowance, first = Allowance(), earlier
    while earlier < _MAX_ATTEMPTS:
        others = [run.key, intent.barred_key, *LANDINGS]
        others += [] if earlier > first else [LEADER_TERM, *(records.HEAD_PACK + n for n in names)]
        fence, found, (leased, barred, removal, write, *quick), (stored,) = await directory.read(
            engine, names, others, [records.OP + intent.op_id]
        )
        engine.recall.saw(found)
        engine.recall.saw_landings(dict(zip(LANDINGS, [removal, write], strict=True)))
        if stored is not None:
            record = decode(stored, type=OpRecord)
            if restrictions.unmarked_request(record.request) not in (intent.request, *intent.former_requests):
                raise OpIdReused(f"the op id {intent.op_id!r} was used before for a different request")
            return record.outcome
        if (ticket := barred.revision if barred else 0) != intent.ticket:
            raise Barred(ticket)
        for name, brought in zip(names, quick[1:], strict=False):
            if quick[0] and (ref := ref_in(found[name])):
                engine.commits.offer(ref.head, brought and brought.value)
        leader_term = quick[0].revision if quick and quick[0] else 0
        try:
            marked = _admitted(engine, intent, found)
            if not run.before_attempt(fence.epoch, leased):
                await run.follow(leased)
                continue
            if (entries := await directory.unpark(engine, fence, found)) is not None:
                about = run.lease_key, leader_term, None, (), allowance, time.monotonic()
                attempt = Attempt(engine, marked, fence, entries, earlier, *about)
                try:
                    return await work(attempt)
                except _FINAL_REFUSALS as refusal:
                    return await attempt.settle(Failure.of(refusal))
        except Stale:
            if allowance.is_spent:
                raise TooSlow(allowance.wanted_seconds) from None
            await engine.errands.before_retry(engine.refs)
        # These refusals are not recorded, but they too rest on the read, which may have been stale.
        except (InvalidInput, Unauthorized):
            if not leader_term or await engine.refs.commit(leader_term_guard(leader_term), {}):
                raise
        earlier += 1
    raise Unavailable(f"other writers overtook the operation {_MAX_ATTEMPTS} times")


def _admitted(engine: Engine, intent: Intent, entries: Mapping[str, Entry | None]) -> Intent:
    """The intent, marked with its target's restriction, if its permit allows it on these refs."""
    intent.permit.require_room()
    if not (target := ref_in(entries.get(name := intent.permit.target or ""))):
        prefix = restrictions.covering(engine.recall.restrictions[0].prefixes, name)
    else:
        intent.permit.require(target.protected)
        prefix = restrictions.of_line(target.line)
    return intent.under(prefix) if prefix else intent


async def resolve(engine: Engine, name: str) -> Pointer:
    """The commit at a branch, a pin or a commit id, as of now."""
    ref = await directory.get(engine, name)
    if ref and ref.kind == "pin":
        engine.pinned.put(ref.head, True, 1)
    return ref.head if ref else await resolve_commit(engine, name)


async def outcomes(engine: Engine, op_ids: Sequence[str]) -> list[Outcome | None]:
    stored = await engine.read_settled([records.OP + op_id for op_id in op_ids])
    return [None if record is None else decode(record, type=OpRecord).outcome for record in stored]


async def writers(engine: Engine, addresses: I64) -> list[Outcome | None]:
    """The commit that stored what lies at each address, or None for address 0.

    It is also None if an earlier release lost its op record, even if a later run under that op id has made another.
    """
    numbers, inverse = np.unique(addresses >> POSITION_BITS, return_inverse=True)
    segments = await engine.segments.entries(numbers[numbers > 0].tolist())
    op_ids = [header.op_id for header in await engine.segments.headers(segments.values())]
    stored = await engine.read_settled([records.OP + op_id for op_id in op_ids])
    found = {n: decode(each, type=OpRecord) for n, each in zip(segments, stored, strict=True) if each}
    commits = {number: record.outcome for number, record in found.items() if number in record.segments}
    return [commits.get(number) for number in numbers[inverse].tolist()]


# ------------------------------------------------------------------------------------------------------------
# Barring the tries of a call that are under way, so that a refusal is final and the op id stays free.
#
# Every try has a *ticket*, at first 0, and lands only if that is the revision of its call's `BARRED` key. A try with
# another ticket is told the right one. If its client still waits for it, the client sends it again at once. A try that
# was given up is not sent again, and so never lands.
#
# A *call* is a request without its data, since refused data may have no hash.


async def bar(engine: Engine, op_id: str, ref: str | None, call: bytes) -> int | None:
    """The new ticket, or None if the op id has an outcome."""
    limits.check_name("the op id", op_id)
    while True:
        fence, _, (stored,) = await engine.read([], [records.OP + op_id])
        if stored is not None:
            return None
        guards = {records.OP + op_id: 0, **fence.guard()}
        if ticket := await engine.refs.commit(guards, {records.barred_key(op_id, ref, call): b""}):
            return ticket
