"""A commit in the making: what it changes, and the premises on which that is right.

A draft is planned against one head, and may land on any later one at which its premises hold. They are enough,
because whatever changes a cell makes some segment held that claims it, and of two such rivals the later in the log
knows the earlier:

- A cell that the draft changes lies in a segment that it makes held. The rivals that it knows must stay absent. One
  that it does not know is later, and raises that segment's shadow on landing, so the segment's state must stay too.
- For a value that the draft leaves as it is, the segment where that stands must keep its state, since whatever
  overlays it raises its shadow.
- A row that is there leaves only by a removal or replacement, and the manifest counts those.
"""

import asyncio
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.access import NO_PRODUCER, Effect
from hedgerow.api.limits import is_key_column, key_column, producer_and_key
from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.data.segments import Kind, Types
from hedgerow.engine.drafting import column_types, staging
from hedgerow.engine.drafting.conflicts import Conflicts, type_conflict
from hedgerow.engine.drafting.staging import MOST_DATES, LandingOrder, Staged, idle_claims
from hedgerow.engine.graph import fact_sets
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing.batch import TICK, Proposal
from hedgerow.engine.operations.operation import Attempt, Stale, Unread
from hedgerow.engine.operations.preparing import prepare
from hedgerow.errors import HedgerowError, InvalidInput
from hedgerow.format import masks
from hedgerow.format.change import Change, Counts, Detached, Plan, Premises, attaches_of
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct
from hedgerow.format.derivations import Derivation
from hedgerow.format.notes import Notes
from hedgerow.format.pack import Pointer
from hedgerow.format.payloads import APART
from hedgerow.format.records import DATE_PRODUCER
from hedgerow.format.segment import Segment, decode_type, encode_type
from hedgerow.format.states import CHECK_SHIFT, CONTESTED, LIVE, MASKED, ROWS, SEEN, check_of
from hedgerow.storage.urgency import putting_urgently
from hedgerow.util.tasks import map_limited
from hedgerow.values import Columns

_MOST_REPLAYED_SEGMENTS = 128
"""A plan that names more segments is not kept in its commit for a merge to reuse."""
MOST_QUEUED_SEGMENTS = 4096
"""A plan that names more segments has its tree prepared before it goes to the queue, which it would hold up."""
_SEGMENTS_A_STEP = 256
ROW = ""
"""Stands for the row itself, where a key's column is expected."""


class Source(NamedTuple):
    """What a merge takes in."""

    name: str
    commit: Pointer
    lines: Iterable[tuple[str, int]]


class _Edit(NamedTuple):
    number: int
    segment: Segment
    positions: I64 | None
    """The positions that it holds or releases, or None for all."""
    is_held: bool
    flags: int


@dataclass
class Moves:
    """The rows that were removed, replaced or restored, by address."""

    left: list[int] = field(default_factory=list)
    came: list[int] = field(default_factory=list)
    """The rows that stopped and began to show. Neither list has a row that replaces another with the same payload."""
    carried: dict[int, int] = field(default_factory=dict)
    """For each row that takes over the keys of another, that other row."""

    def __bool__(self) -> bool:
        return bool(self.left or self.came or self.carried)


class Draft:
    def __init__(self, attempt: Attempt, branch: str, target: Version, fence: Fence | None = None) -> None:
        self.attempt = attempt
        self.engine = attempt.engine
        self.branch = branch
        self.target = target
        self.ground = target
        """The target with what a large merge has taken in bulk. The edits apply to this."""
        self.fence = fence or attempt.fence
        self.order = LandingOrder(attempt)
        self.conflicts = Conflicts()
        self.counts = Counts()
        self.replaced = 0
        """How many of the cells counted as added take the place of a row or value that showed."""
        self.hidden = 0
        """How many of the cells counted as added do not show, less how many of those counted as removed did not."""
        self.gained: Counter[str] = Counter()
        self.lost: Counter[str] = Counter()
        """How many rows gain and lose each column. One whose value is replaced does both."""
        self.types: dict[str, pa.DataType | None] = {}
        """The type of each column that it adds to. None notes a key that only removed rows gain."""
        self.narrowed: dict[str, pa.DataType | None] = {}
        """The types that an undo or a merge sets, whatever the columns have now. None leaves a column without a
        type."""
        self.source_id: Pointer = ""
        """What a merge takes in."""
        self.renewed: tuple[list[Claims], list[Claims]] = [], []
        """The ids whose withdrawals a merge renews, for its target and for its source."""
        self.clashes: dict[str, tuple[pa.DataType, pa.DataType]] = {}
        self.moves = Moves()
        self.changed: set[str] = set()
        """The producers whose cells it changes, hides or shows. To store a value again is no change."""
        self.superseded: set[str] = set()
        """The producers for whose cells it needs the right to replace. A merge lists them all only for a protected
        branch."""
        self._restores_freely = False
        self.attached: set[str] = set()
        """The producers of the segments of values that a large merge has taken in bulk."""
        self.revises_rows = self.spoils_plans = self.rests_on_all_rows = False
        self.rests_on_values_of: set[str] = set()
        """The producers none of whose values may change, whether or not their rows show."""
        self.rests_on_history = False
        """Whether it lands only on this very head, as when a filter or the routes of withdrawals decide."""
        self.rests_on_gaps: set[str] = set()
        """The keys that must stay absent from cells which it does not change."""
        self.detached: Detached | None = None
        self.derivation: Derivation | None = None
        """From which commit and inputs `enrich` computed the values that this draft stores."""
        self.reverted = ""
        self.is_copied = False
        """Whether it repeats another store's removals."""
        self.restores_bases = False
        self.spare_bases: list[tuple[str, str, I64, I64]] = []
        """For a producer, a key and some rows, the bases of the equal values that a merge did not keep."""
        self.notes = Notes()
        self.written: dict[int, Segment] = {}
        self._stored: dict[int, Types] = {}
        """The types of the values in each segment that it has staged. Nulls can be read as any type."""
        self._suppressed: list[tuple[str, I64]] = []
        self._edits: list[_Edit] = []
        self._seen: set[int] = set()
        self._shadows: set[int] = set()
        self._states: dict[int, int] = {}
        self._absent: set[int] = set()

    @classmethod
    async def begin(cls, attempt: Attempt, branch: str, fence: Fence | None = None) -> "Draft":
        if not attempt.may_plan_on(branch):
            raise Unread
        ref, _ = attempt.branch(branch)
        return cls(attempt, branch, await attempt.engine.commits.version(ref.head), fence)

    @property
    def is_protected(self) -> bool:
        return self.attempt.branch(self.branch)[0].protected

    def part(self) -> "Draft":
        """A draft of some cells, which a later attempt can `include` again for as long as its own premises hold."""
        part = Draft(self.attempt, self.branch, self.target, self.fence)
        part.conflicts, part.source_id, part.order = self.conflicts, self.source_id, self.order
        part.renewed, part.is_copied = self.renewed, self.is_copied
        return part

    def include(self, part: "Draft") -> None:
        """Add what a `part` has planned to this draft."""
        for name in Counts.__struct_fields__:
            setattr(self.counts, name, getattr(self.counts, name) + getattr(part.counts, name))
        self.replaced += part.replaced
        self.hidden += part.hidden
        self.gained.update(part.gained)
        self.lost.update(part.lost)
        for column, type in part.types.items():
            self.take_type(column, type)
        self.clashes |= part.clashes
        self.moves.left += part.moves.left
        self.moves.came += part.moves.came
        self.moves.carried |= part.moves.carried
        self.changed |= part.changed
        self.spare_bases += part.spare_bases
        self.superseded |= part.superseded
        self.revises_rows |= part.revises_rows
        self.written |= part.written
        self._stored |= part._stored
        self._suppressed += part._suppressed
        self._edits += part._edits
        self._seen |= part._seen
        self._shadows |= part._shadows
        self._states |= part._states
        self._absent |= part._absent

    def supersede(self, producer: str = NO_PRODUCER, *, only_if: object = True) -> None:
        if only_if:
            self.superseded.add(producer)

    def take_type(self, column: str, type: pa.DataType | None) -> None:
        if (ours := self.types.get(column)) is None:
            self.types[column] = type
        elif type is not None and ours != type:
            if (unified := values.unify(ours, type)) is None:
                self.clashes[column] = ours, type
            else:
                self.types[column] = unified

    def gain(self, column: str, type: pa.DataType, count: int) -> None:
        self.take_type(column, type)
        self.gained[column] += count

    async def gain_whole(self, source: Version, numbers: I64, kind: Kind, count: int) -> None:
        """Count this many positions of these segments of the source, for which the target had nothing."""
        producer, keys = kind.producer, sorted(kind.keys)
        if producer:
            self.changed.add(producer)
        if producer and kind.is_removal:
            for key in keys:
                self.take_type(key_column(producer, key), None)
            return
        types = await column_types.brought(self.engine, source, self.target, numbers, producer, keys)
        for column, type in types.items():
            self.gain(column, type, count)
        self.counts.added += count * (len(keys) if producer else 1)

    def lose_whole(self, producer: str, keys: Iterable[str], count: int) -> None:
        """Count the removal of these keys from so many rows, which show before and after."""
        self.changed.add(producer)
        self.supersede(producer)
        for key in keys:
            self.counts.removed += count
            self.lost[key_column(producer, key)] += count
            self.take_type(key_column(producer, key), None)

    def narrow(self, column: str, type: pa.DataType | None) -> None:
        """Give a column a type that holds all that it has after this draft. The plan then rests on no more values
        arriving."""
        self.narrowed[column] = type
        self.supersede(_producer_of(column))
        if is_key_column(column):
            self.rests_on_values_of.add(_producer_of(column))
        else:
            self.rests_on_all_rows = True

    def excuse_restores(self) -> None:
        """Ask no right to replace for the restores that are planned so far. A merge of them needs that right, so it
        cannot reuse this plan."""
        self._restores_freely, self.superseded = bool(self.superseded), set()

    def suppress(self, column: str, stored: I64) -> None:
        """Count the source's rows or values at these addresses as suppressed."""
        if len(stored):
            self._suppressed.append((column, stored))
            self.counts.suppressed += len(stored)

    def suppress_once(self, column: str, stored: I64) -> None:
        """`suppress`, for the addresses that are not counted yet."""
        counted = [each for name, each in self._suppressed if name == column]
        self.suppress(column, np.setdiff1d(stored, np.concatenate([stored[:0], *counted])))

    async def stage(
        self,
        producer: str | None,
        keys: Iterable[str],
        columns: Mapping[str, values.Column],
        claims: Claims,
        is_removal: bool = False,
        known_rivals: I64 | None = None,
    ) -> Staged:
        about = self.attempt, self.fence, self.order, self.target.manifest.last
        with putting_urgently(bool(self.source_id)):
            staged = await staging.stage(
                *about, producer, keys, columns, claims, is_removal, self.derivation, known_rivals
            )
        return self.adopt(staged, columns)

    def adopt(self, staged: Staged, columns: Mapping[str, pa.Array]) -> Staged:
        """Note a segment of these columns that was staged under this draft's `order`."""
        segment = staged.segment
        if not (segment.claims_ids or segment.is_removal):
            self._stored[staged.number] = {
                key: columns[key].type for key in segment.keys if columns[key].null_count < segment.size
            }
        return staged

    async def keep(self, staged: Staged, overlaid: I64 | None = None, is_contested: bool = False) -> None:
        """Hold all of a segment that this operation wrote."""
        self.written[staged.number] = staged.segment
        self.see(staged.number)
        await self.hold(staged.number, staged.segment, None, staged.rivals, overlaid, is_contested)

    async def hold(
        self,
        number: int,
        segment: Segment,
        positions: I64 | None,
        rivals: I64,
        overlaid: I64 | None = None,
        is_contested: bool = False,
    ) -> None:
        """Hold these positions. `rivals` claim any of them, and what they replace is stored at `overlaid`, if known."""
        self._edits.append(
            _Edit(number, segment, positions, True, CONTESTED * (is_contested or len(rivals) > 0))
        )
        self._states[number] = await self.target.state(number)
        if len(rivals):
            states = await self.target.states(rivals)
            unseen = states & SEEN == 0
            self._absent.update(rivals[unseen & (states & LIVE == 0)].tolist())
            await self.watch(rivals[unseen & (states & LIVE != 0)])
            standing = rivals if overlaid is None else distinct(overlaid[overlaid != 0] >> POSITION_BITS)
            self._shadows.update(rivals[unseen].tolist(), standing.tolist())

    def release(self, number: int, segment: Segment, positions: I64) -> None:
        self._edits.append(_Edit(number, segment, positions, False, CONTESTED))

    def released(self) -> list[int]:
        return [edit.number for edit in self._edits if not edit.is_held]

    def contest(self, stored: I64) -> None:
        """Note that the values at these addresses have lost their rows, so that no merge takes them unread."""
        self._shadows.update(distinct(stored >> POSITION_BITS).tolist())

    def see(self, number: int) -> None:
        """Note that all of a segment is joined in, so that later merges can skip it."""
        self._seen.add(number)

    async def watch(self, numbers: I64) -> None:
        """Make it a premise that these segments keep their states."""
        self._states.update(zip(numbers.tolist(), (await self.target.states(numbers)).tolist(), strict=True))

    def premises(self) -> Premises:
        manifest = self.target.manifest
        attaches = manifest.attaches if self.moves or self.rests_on_all_rows else None
        rows = manifest.rows if self.rests_on_all_rows else None
        counted = *self.rests_on_gaps, *map(attaches_of, self.rests_on_values_of)
        counts = {name: self.target.count(name) for name in counted}
        return Premises(self._states, manifest.removals, list(self._absent), attaches, rows, counts)

    async def so_far(self) -> Version:
        """The target with the rows and values that are planned by now. Its schema is still the target's."""
        return await self.ground.apply(await self._holdings()) if self._edits else self.ground

    async def finish(self, action: str, origin: Pointer | None = None) -> Plan:
        """The plan, or else the refusal. `origin` is the commit that the offer comes from."""
        change = await self._holdings()
        await self._count_columns(change)
        await self._give_up_types()
        self._settle_types(change)
        if self.clashes:
            others = await self.conflicts.refusal(self.engine, action) if self.conflicts.total else None
            raise type_conflict(
                action, self.clashes, self.attempt.branch(self.branch)[0].head, origin, others
            )
        if self.conflicts.total:
            raise await self.conflicts.refusal(self.engine, action)
        await self._check_counts(change, action)
        await self._check_types(change, action)
        edited = (edit.segment for edit in self._edits)
        attached = self.attached | {each.producer or "" for each in edited if not each.claims_ids}
        change.changes_values = bool(attached)
        change.counts |= dict.fromkeys(map(attaches_of, sorted(attached)), 1)
        change.shadows = list(self._shadows)
        change.supersedes, change.notes = bool(self.superseded), self.notes or None
        retyped = {
            _producer_of(column) for column, type in change.types.items() if type or column in self.narrowed
        }
        effect = Effect((self.changed | retyped) - {NO_PRODUCER}, self.superseded)
        self.attempt.intent.permit.require(self.is_protected, effect)
        change.removes = self.revises_rows or self.spoils_plans or self.counts.removed > 0
        return Plan(change, self.premises(), self.counts)

    async def land(self, action: str, origin: Pointer | None = None, source: Source | None = None) -> Commit:
        """Finish the plan and propose it. Raises `Stale` if a premise has failed."""
        plan = await self.finish(action, origin)
        named = len(plan.change.states) + len(plan.change.shadows) + len(plan.premises.states)
        is_kept = not (origin or self.narrowed or self._restores_freely) and named <= _MOST_REPLAYED_SEGMENTS
        is_bulk, change = self.ground is not self.target, plan.change
        named += len(change.seen) + len(plan.premises.absent) + sum(map(len, change.masks.values())) // 256
        if is_bulk or named > MOST_QUEUED_SEGMENTS:
            head, after = self.attempt.branch(self.branch)[0].head, await self.ground.apply(change)
            plan = await prepare(self.engine, self.fence, plan, head, after, origin if is_bulk else None)
            is_kept = False
        replay = Counts(self.counts.added, 0, self.counts.removed) if is_kept else None
        for _ in range(MOST_DATES):
            touches = await self.order.changes(self.written, self._absent)
            about = (
                self.written,
                replay,
                self.detached,
                self.reverted,
                self.order.guards(self.written),
                touches,
                self.restores_bases,
                self.rests_on_history,
            )
            try:
                proposal = await proposal_of(self.attempt, self.branch, self.fence, plan, source, *about)
                commit = await propose(self.engine, proposal)
            except Stale:
                if not await self.order.is_overtaken(self.written):
                    raise
                plan = await self._date_later(plan)
            else:
                self.order.landed(touches)
                return commit
        raise Stale

    async def _date_later(self, plan: Plan) -> Plan:
        """The plan with one more segment, which holds nothing and only dates the commit later. See `LandingOrder`."""
        columns, claims = {"date": pa.nulls(1)}, idle_claims(self.engine, self.attempt.intent.op_id)
        staged = await self.stage(DATE_PRODUCER, columns, columns, claims, self.order.kind == "removal")
        self.written[staged.number] = staged.segment
        return replace(plan, change=replace(plan.change, seen=[*plan.change.seen, staged.number]))

    async def _holdings(self) -> Change:
        """The states and masks that the edits give their segments."""
        by_segment: dict[int, list[_Edit]] = {}
        for edit in self._edits:
            by_segment.setdefault(edit.number, []).append(edit)
        change = Change(seen=list(self._seen - by_segment.keys()))
        for number, edits in by_segment.items():
            segment = edits[0].segment
            count = segment.size
            if len(edits) > 1 or edits[0].positions is not None:
                held = await self.ground.held(number, segment.size)
                for edit in edits:
                    held[slice(None) if edit.positions is None else edit.positions] = edit.is_held
                if 0 < (count := int(np.count_nonzero(held))) < segment.size:
                    change.masks[number] = masks.encode(masks.cuts_of(held))
            state = max(edit.flags for edit in edits) | SEEN * (number in self._seen)
            if count:
                state |= holding(segment, count)
            change.states[number] = state
            if len(change.states) % _SEGMENTS_A_STEP == 0:
                await asyncio.sleep(0)
        return change

    async def _check_counts(self, change: Change, action: str) -> None:
        """The counts must account for the change in the rows held, and in the values that the schema counts."""
        before = await self.ground.listed_states(change.states)
        rows = sum(state & ROWS for state in change.states.values()) - sum(state & ROWS for state in before)
        rows += self.ground.manifest.rows - self.target.manifest.rows
        keys = {column: more for column, more in change.counts.items() if is_key_column(column)}
        counted = self.counts.added - self.counts.removed - self.replaced - self.hidden
        most = self.target.manifest.rows + rows
        if counted != rows + sum(keys.values()) or not all(
            0 <= self.target.count(column) + more <= most for column, more in keys.items()
        ):
            raise HedgerowError(
                f"{action} was not made, because of a fault in hedgerow: its {self.counts} do not account for "
                f"a change of {rows} rows and {sum(keys.values())} values"
            )

    async def _check_types(self, change: Change, action: str) -> None:
        """The schema must hold each value that was stored for this change and shows, or no read could give it."""
        for number in self._stored.keys() & self.written.keys():
            segment = self.written[number]
            for key, stored in self._stored[number].items():
                encoded = change.types.get(column := key_column(segment.producer or "", key))
                type = decode_type(encoded) if encoded else self.target.type(column)
                if not column_types.holds(type, stored) and await column_types.shows(
                    self.engine, await self.so_far(), number, segment, key
                ):
                    raise HedgerowError(
                        f"{action} was not made, because of a fault in hedgerow: it stores {stored} in {column!r}, "
                        f"which is {type}"
                    )

    async def _count_columns(self, change: Change) -> None:
        counts = Counter(self.gained)
        counts.subtract(self.lost)
        if not self.target.manifest.is_counted and any(not is_key_column(column) for column in self.lost):
            change.recounts = True
            counts.update(await self._count_row_columns())
            counts.subtract(
                {
                    column: self.target.count(column)
                    for column in self.target.types
                    if not is_key_column(column)
                }
            )
        change.counts = {column: count for column, count in counts.items() if count and column != "id"}

    async def _count_row_columns(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        async for numbers, states in self.target.live():
            rows = dict(
                zip(
                    numbers[states & ROWS != 0].tolist(),
                    (states[states & ROWS != 0] & ROWS).tolist(),
                    strict=True,
                )
            )
            entries = await self.engine.segments.entries(list(rows))
            columns = await map_limited(self.engine.segments.row_columns, entries.values())
            for number, names in zip(entries, columns, strict=True):
                counts.update(dict.fromkeys(names, rows[number]))
        return counts

    def _offered_types(self) -> dict[str, bytes]:
        return {column: b"" if type is None else encode_type(type) for column, type in self.types.items()}

    async def _give_up_types(self) -> None:
        """Settle a merge's clashes of types where one side no longer needs its type.

        Nulls keep a column in the type of values that are gone. Untyped nulls, and those in a row's column, refuse no
        merge.
        """
        engine, target = self.engine, self.target
        for column in target.widened(self._offered_types())[1] if self.source_id else ():
            if target.count(column) <= self.lost[column]:
                continue
            after, offered, is_row = await self.so_far(), self.types[column], not is_key_column(column)
            may_change = await column_types.may_change(engine, target, column)
            needed = await column_types.needed(engine, after, column, offered) if may_change else None
            if needed is not None:
                self.narrow(column, needed)
            elif is_row and await column_types.keeps_only_nulls(engine, target, after, column):
                self.narrow(column, offered)
            elif is_row and await column_types.brings_only_nulls(engine, target, after, column):
                self.types[column] = pa.null()

    def _settle_types(self, change: Change) -> None:
        offered = self._offered_types()
        change.types, clashes = self.target.widened(offered)
        for column, encoded in change.types.items():
            self.supersede(_producer_of(column), only_if=self.target.reads_otherwise({column: encoded}))
        for column in (each for each in clashes if each not in self.narrowed):
            # A merge brings no type that is only declared, so neither does such a type refuse one.
            is_counted = self.target.manifest.is_counted or is_key_column(column)
            keeps_none = self.target.count(column) + change.counts.get(column, 0) == self.gained[column]
            if keeps_none and (self.lost[column] or (self.source_id and is_counted)):
                change.types[column], change.retyped[column] = offered[column], self.target.count(column)
                self.supersede(_producer_of(column))
            else:
                self.clashes[column] = self.target.type(column), self.types[column]
        for column, type in self.narrowed.items():
            count = self.target.count(column)
            is_emptied = count and not count + change.counts.get(column, 0)
            change.types[column] = b"" if type is None or is_emptied else encode_type(type)
            change.retyped[column] = count


def holding(segment: Segment, count: int) -> int:
    """The part of a state which says that so many of a segment's positions are held."""
    rows = count if segment.producer is None else 0
    return LIVE | MASKED * (count < segment.size) | rows | check_of(segment.object) << CHECK_SHIFT


def _producer_of(column: str) -> str:
    return producer_and_key(column)[0] if is_key_column(column) else NO_PRODUCER


async def proposal_of(
    attempt: Attempt,
    branch: str,
    fence: Fence,
    plan: Plan,
    source: Source | None,
    written: Mapping[int, Segment] = {},
    replay: Counts | None = None,
    detached: Detached | None = None,
    reverted: str = "",
    guards: Mapping[str, int] = {},
    touches: tuple[str, ...] = (),
    restores_bases: bool = False,
    rests_on_history: bool = False,
) -> Proposal:
    """The proposal of a plan, which the caller's permit must already have allowed."""
    intent = attempt.intent
    ref, revision = attempt.branch(branch)
    time = clock = await attempt.engine.now()
    commits, facts = attempt.engine.commits, intent.facts
    if source:
        merged = await commits.get(source.commit)
        time, facts = (
            max(time, merged.time + TICK),
            await fact_sets.brought(commits, merged, ref.line, ref.head),
        )
    elif len(facts) > 1:  # Each write of an import names all its paths, which would hold up the queue.
        facts = await fact_sets.new_to(commits, ref.head, facts)
    return Proposal(
        name=branch,
        ref=ref,
        revision=revision,
        fence=fence,
        op_id=intent.op_id,
        request=intent.request,
        author=intent.author,
        message=intent.message,
        time=time,
        clock=clock,
        plan=plan,
        segments={number: segment.seal() for number, segment in written.items()},
        replay=replay,
        detached=detached,
        reverted=reverted,
        restores_bases=restores_bases,
        rests_on_history=rests_on_history,
        token=intent.permit.token,
        source_name=source.name if source else "",
        source=source.commit if source else None,
        merged=dict(source.lines) if source else {},
        reserve_seconds=attempt.reserve_seconds,
        lease=attempt.lease,
        leader_term=attempt.leader_term,
        # A plan that was not made on this branch rests on its premises alone.
        guesses={**guards, **await attempt.confirmation(None if attempt.may_plan_on(branch) else branch)},
        touches=touches,
        facts=facts,
    )


async def propose(engine: Engine, proposal: Proposal) -> Commit:
    """Hand a proposal to its branch's queue. Raises `Stale` if it does not land."""
    if proposal.source:
        engine.recall.share(proposal.name)
    if (commit := await engine.committer.land(proposal)) is None:
        raise Stale
    return commit


async def begin_write(attempt: Attempt, branch: str, columns: Columns, prefix: str) -> Draft:
    """The draft of an import or attach. It refuses a column whose type does not fit the branch's."""
    draft = await Draft.begin(attempt, branch)
    draft.order.kind = "write"
    types = {prefix + name: column.type for name, column in columns.items() if name != APART}
    for column in draft.target.widened({name: encode_type(type) for name, type in types.items()})[1]:
        ours, theirs = draft.target.type(column), types[column]
        raise InvalidInput(f"the column {column!r} is {ours} on {branch!r}, but {theirs} in this write")
    draft.types.update(types)
    return draft


def gain_rows(draft: Draft, schema: pa.Schema, count: int) -> None:
    for column in schema:
        if column.name != APART:
            draft.gain(column.name, column.type, count)


def arrays(table: pa.Table) -> dict[str, pa.Array]:
    return {name: values.canonical(table[name]) for name in table.column_names}
