"""A batch of proposals, as one pack of commits and the transaction that publishes it."""

import time
from collections.abc import Collection, Iterable, Mapping
from datetime import UTC, datetime, timedelta
from itertools import repeat
from operator import eq

import msgspec

from hedgerow.api.outcomes import Commit
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.graph import fact_sets
from hedgerow.engine.graph.commits import Commits, NewPack, describe_all
from hedgerow.engine.landing.rebasing import rebase
from hedgerow.format import pack, records
from hedgerow.format.change import Counts, Detached, Plan
from hedgerow.format.pack import Lineage, Manifest, Node, Pointer, SetBack, StoredCommit
from hedgerow.format.records import Holders, MergeRecord, OpRecord, Ref, decode, encode
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import LEADER_TERM, Entry, Refs, leader_term_guard

MAX_FORKS = 8
SHARED_TAIL = 32
PRIVATE_TAIL = 96
"""A longer tail goes into the tree. A private branch inherits a tail from its trunk, and seldom pays for it."""
TICK = timedelta(microseconds=1)
"""A commit is stamped later than its parents whatever the clocks say, so that stamps order a log."""
CLOCKS_AGREE = timedelta(seconds=2)
"""The fronts of a healthy cluster differ by less."""
MOST_LATE_SECONDS = 2.0
"""A proposal that has waited longer is stamped anew, so that its time is near to when it landed."""
_NO_WAIT = timedelta()


class Proposal(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A planned commit. It can land on any head that admits its plan."""

    name: str
    ref: Ref
    revision: int
    """The branch as the planner read it."""
    fence: Fence
    op_id: str
    request: bytes
    author: str
    message: str
    time: datetime
    """The earliest that its commit may have. Only a wait in the queue, or a seal, makes it later."""
    plan: Plan
    segments: dict[int, bytes]
    """The seals of the segments that it wrote, by number."""
    replay: Counts | None = None
    """The counts of a merge of this commit alone, if the plan is to be kept for that."""
    token: str = ""
    source_name: str = ""
    source: Pointer | None = None
    merged: dict[str, int] = {}
    """The lines, and the depths in them, that this merge takes in."""
    reserve_seconds: float = 0
    """If it proves stale, how long to hold back proposals that would make it stale again."""
    lease: str = ""
    """The key that its operation renews for as long as it runs."""
    leader_term: int = 0
    """The leader's term in which its planner read the refs, as in `Attempt`."""
    guesses: dict[str, int] = {}
    """`Attempt.confirmation`: keys, with the revisions that they must have."""
    clock: datetime | None = None
    """What its planner's clock read, if `time` may have been raised to follow its source's."""
    detached: Detached | None = None
    reverted: str = ""
    touches: tuple[str, ...] = ()
    """Keys that get a new revision as it lands."""
    restores_bases: bool = False
    """Whether it reverts to computed values. Only the reverted commit may have what they were computed from."""
    rests_on_history: bool = False
    """Whether it is right only on the head that its planner read. Even a merge that changes no cell adds a route."""
    facts: tuple[str, ...] = ()
    """The facts that its commit's lineage must have, besides those of its first parent."""

    def kept_packs(self) -> list[str]:
        """The packs that the collector must keep for this commit. Later merges are judged by the merge or revert that
        it reverts, which no branch need have."""
        is_needed = self.plan.change.notes or self.restores_bases
        return [pack.split(self.reverted)[0]] if self.reverted and is_needed else []

    @property
    def has_guessed(self) -> bool:
        return any(map(str.startswith, self.guesses, repeat(records.REF)))


class Batch(msgspec.Struct, frozen=True):
    moved: Ref
    """The branch after it."""
    pack: NewPack
    proposals: list[Proposal]
    commits: dict[int, Commit]
    """Each proposal's commit, by the proposal's `id`."""
    first_depth: int
    ancestors: set[str]
    """The lines that the branch descends from."""
    stamped_at: float
    """When its commits were stamped, by the monotonic clock."""


def clock_after(parent: StoredCommit, own_time: datetime | None) -> datetime | None:
    """The `clock` of a child with this `own_time`."""
    return max(own_time, parent.clock or own_time) if own_time else parent.clock


def set_back_after(parent: StoredCommit, stamp: datetime, own_time: datetime | None) -> SetBack | None:
    """The `set_back` of a child with these times."""
    run = parent.set_back
    if not (own_time and parent.clock and own_time <= parent.clock):
        return run
    if run and own_time <= run.last_stamp:
        return SetBack(min(own_time, run.earliest_time), run.first_stamp, stamp)
    return SetBack(own_time, stamp, stamp)


def last_detach(commit_id: Pointer, commit: StoredCommit, line: str) -> Pointer | None:
    """The latest detach that was made on a line, up to this commit."""
    if commit.line != line:
        return None
    return commit_id if commit.detached else commit.last_detach


async def build(
    commits: Commits, ref: Ref, revision: int, proposals: list[Proposal], came: Mapping[int, float]
) -> Batch | None:
    """The batch of those proposals that are right on this head, if any are. Nothing is stored yet.

    By the `id` of each proposal, `came` has the monotonic time at which it came.
    """
    now = time.monotonic()
    waited = {key: timedelta(seconds=now - at) for key, at in came.items() if now - at > MOST_LATE_SECONDS}
    accepted, chain, nodes = await _chain(commits, ref, _agreeing(proposals, revision), waited)
    return _packed(commits, ref, revision, accepted, chain, nodes, now) if accepted else None


async def of_one(commits: Commits, proposal: Proposal, parent: StoredCommit, manifest: Manifest) -> Batch:
    """`build`, for a proposal that was just planned on `parent`, and that gives this manifest with a short tail."""
    ref, now = proposal.ref, time.monotonic()
    nodes: list[Node] = []
    lineage = await fact_sets.of_child(commits, parent, proposal.facts, nodes)
    commit = _commit(proposal, ref, ref.head, parent, _forks(ref, parent), manifest, lineage, _NO_WAIT)
    return _packed(commits, ref, proposal.revision, [proposal], [commit], nodes, now)


def _packed(
    commits: Commits,
    ref: Ref,
    revision: int,
    accepted: list[Proposal],
    chain: list[StoredCommit],
    nodes: list[Node],
    stamped_at: float,
) -> Batch:
    epoch, shared = epoch_of(ref.head), ref.shared
    for p in accepted:
        epoch = max(epoch, p.fence.epoch, epoch_of(other) if (other := p.source or p.reverted) else 0)
        shared = shared or bool(p.source) or p.revision != revision
    new = commits.prepare(epoch, chain, nodes)
    described = describe_all(new.name, chain)
    last, first = described[-1], chain[0]
    moved = msgspec.structs.replace(
        ref, head=last.id, updated=last.time, shared=shared, message="", leaving=False
    )
    by_proposal = dict(zip(map(id, accepted), described, strict=True))
    return Batch(moved, new, accepted, by_proposal, first.depth, {*ref.origins, *first.forks}, stamped_at)


async def stage(
    commits: Commits, refs: Refs, batch: Batch, is_first_try: bool
) -> tuple[dict[str, int], dict[str, bytes | None]]:
    """The changes that publish the pack, and their guards, all but that of the ref."""
    proposals = batch.proposals
    guards: dict[str, int] = {}
    changes: dict[str, bytes | None] = {}
    if merges := [(p.merged, depth) for depth, p in enumerate(proposals, batch.first_depth) if p.merged]:
        are_new = is_first_try and all(proposal.has_guessed for proposal in proposals)
        guards, merged = await stage_merge_records(refs, batch.moved.line, batch.ancestors, merges, are_new)
        changes |= merged
    changes |= await commits.packs.stage(batch.pack.name, batch.pack.data)
    fence, leader_term = proposals[0].fence, 0
    for p in proposals:
        record = OpRecord(p.request, batch.commits[id(p)], list(p.segments))
        is_free, recorded = records.recording(p.op_id, record, p.guesses)
        guards |= is_free
        changes |= recorded
        if p.touches:
            changes |= dict.fromkeys(p.touches, b"")
        fence = min(fence, p.fence)
        if p.leader_term:
            leader_term = min(leader_term or p.leader_term, p.leader_term)
    guards |= fence.guard() | leader_term_guard(leader_term)
    changes[records.REF + proposals[0].name] = encode(batch.moved)
    return guards, changes


def _agreeing(proposals: list[Proposal], revision: int) -> list[Proposal]:
    """Those whose guesses one transaction can check. One that has guessed the branch itself must come first."""
    own = records.REF + proposals[0].name
    guessed = {own: revision}
    agreeing: list[Proposal] = []
    for p in proposals:
        if all(map(eq, map(guessed.setdefault, p.guesses, p.guesses.values()), p.guesses.values())):
            agreeing.append(p)
            guessed[own] = -1
    return agreeing


def _times(
    p: Proposal, late: timedelta, ref: Ref, parent: StoredCommit, has_seen_parent: bool
) -> tuple[datetime, datetime | None]:
    """The stamp of a proposal's commit, and its `own_time`. `late` is its wait, if that was too long."""
    clock = (p.clock or p.time) + late
    after_seal = max(clock, ref.sealed + TICK) if ref.sealed else clock
    stamp = max(p.time, after_seal, parent.time + TICK)
    if stamp - clock <= CLOCKS_AGREE:
        return stamp, None
    # What came after its planner read the clock may be later by a right clock too, if the planner was paused.
    seen = max(p.time, p.ref.sealed or p.time, parent.time if has_seen_parent else p.ref.updated)
    latest = clock if seen - clock > CLOCKS_AGREE else max(clock, datetime.fromtimestamp(time.time(), UTC))
    if stamp - latest <= CLOCKS_AGREE:
        return stamp, None
    return stamp, after_seal if after_seal - clock <= CLOCKS_AGREE else clock


async def _chain(
    commits: Commits, ref: Ref, proposals: list[Proposal], waited: Mapping[int, timedelta]
) -> tuple[list[Proposal], list[StoredCommit], list[Node]]:
    """Chain a commit for each proposal that is right on top of those before it."""
    parent_id, parent = ref.head, await commits.get(ref.head)
    version = await commits.version(ref.head)
    forks = _forks(ref, parent)
    accepted: dict[str, Proposal] = {}
    chain: list[StoredCommit] = []
    nodes: list[Node] = []
    has_new_root = False
    for p in proposals:
        if p.ref.line != ref.line or p.op_id in accepted or not await version.admits(p.plan):
            continue
        if p.rests_on_history and parent_id != p.ref.head:
            continue
        if ref.protected and not p.ref.protected:
            continue  # Its permit has yet to rule on that.
        if prepared := p.plan.change.prepared:
            if not (rebased := await rebase(commits, version, prepared)):
                continue
            version, has_new_root = rebased, True
        accepted[p.op_id] = p
        version = await version.apply(p.plan.change)
        lineage, late = await fact_sets.of_child(commits, parent, p.facts, nodes), waited.get(id(p), _NO_WAIT)
        parent = _commit(p, ref, parent_id, parent, forks, version.manifest, lineage, late)
        parent_id = pack.pointer("", len(chain))
        chain.append(parent)
        if has_new_root:
            break  # Only a flush can record that. The queue ends a batch with such a proposal.
    if has_new_root or (chain and version.tail_size() > (SHARED_TAIL if ref.shared else PRIVATE_TAIL)):
        chain[-1] = msgspec.structs.replace(parent, manifest=await version.flushed(parent.depth, nodes))
    return list(accepted.values()), chain, nodes


def _forks(ref: Ref, head: StoredCommit) -> dict[str, int]:
    """Those of the branch's next commits."""
    if head.line == ref.line:
        return head.forks
    return dict([*head.forks.items(), (head.line, head.depth)][-MAX_FORKS:])


def _commit(
    p: Proposal,
    ref: Ref,
    parent_id: Pointer,
    parent: StoredCommit,
    forks: dict[str, int],
    manifest: Manifest,
    lineage: Lineage,
    late: timedelta,
) -> StoredCommit:
    counts, prepared = p.plan.counts, p.plan.change.prepared
    taken = {
        line: max(parent.taken.get(line, 0), p.merged.get(line, 0))
        for line in (*parent.taken, *p.merged)
        if line in forks or line in ref.origins
    }
    stamp, own_time = _times(p, late, ref, parent, parent_id == p.ref.head)
    return StoredCommit(
        parents=(parent_id, p.source) if p.source else (parent_id,),
        op_id=p.op_id,
        author=p.author,
        message=p.message,
        time=stamp,
        added=counts.added,
        unchanged=counts.unchanged,
        line=ref.line,
        depth=parent.depth + 1,
        forks=forks,
        segments=list(p.segments),
        manifest=manifest,
        seals=list(p.segments.values()),
        plan=Plan(p.plan.change, p.plan.premises, p.replay) if p.replay and parent.line != ref.line else None,
        removed=counts.removed,
        suppressed=counts.suppressed,
        source=p.source_name,
        token=p.token,
        packs=[*(prepared.packs if prepared else ()), *p.kept_packs()],
        taken=taken,
        clock=clock_after(parent, own_time),
        detached=p.detached,
        reverted=p.reverted,
        after=ref.sealed if own_time or (ref.sealed and ref.sealed > parent.time) else None,
        own_time=own_time,
        set_back=set_back_after(parent, stamp, own_time),
        last_detach=last_detach(parent_id, parent, ref.line),
        lineage=lineage,
    )


# ------------------------------------------------------------------------------------------------------------
# Merge records: which other lines have merged a line, and how far. `writing.merged` decides what they prove.

MAX_HOLDERS = 64
MAX_RECORDED_FORKS = 8
"""A line's own forks have places apart. Any number of them may merge it, and none of them makes it merged."""
UNKNOWN = ""
"""The holder in a record of format 1, which gave only a depth."""


def stored_holders(entry: Entry | None) -> Holders:
    return joined(decode(entry.value, type=MergeRecord)) if entry else {}


def joined(*merged: MergeRecord) -> Holders:
    """Each holder's deepest merge, for the few that reach deepest, and of those the latest.

    Forgetting one can only refuse a delete, until it merges the line again.
    """
    holders: Holders = {}
    for record in merged:
        entries: Holders = {UNKNOWN: (record, 0)} if isinstance(record, int) else record
        deeper = {line: merge for line, merge in entries.items() if merge[0] > holders.get(line, (0,))[0]}
        holders = {**deeper, **holders, **deeper}
    ranked = sorted(holders.items(), key=lambda item: -item[1][0])
    others, forks = ([item for item in ranked if len(item[1]) == length] for length in (2, 3))
    return dict(others[:MAX_HOLDERS] + forks[:MAX_RECORDED_FORKS])


async def stage_merge_records(
    refs: Refs,
    holder: str,
    ancestors: Collection[str],
    merges: Iterable[tuple[dict[str, int], int]],
    are_new: bool,
) -> tuple[dict[str, int], dict[str, bytes]]:
    """The guards and changes that record merges into `holder`, which is a fork of the lines `ancestors`.

    Each merge gives the depths that it takes in, and its own. With `are_new` it guesses that no line was merged
    before, and the guards fail if one was.
    """
    new: dict[str, list[Holders]] = {}
    for taken, at in merges:
        for line, depth in taken.items():
            merge = (depth, at, 1) if line in ancestors else (depth, at)
            new.setdefault(records.MERGED + line, []).append({holder: merge})
    guards, changes = {}, {}
    # A stale read fails its guard, or shows a merge that was recorded.
    entries = await refs.get(*new, LEADER_TERM) if new and not are_new else [None] * len(new)
    for key, entry in zip(new, entries, strict=False):
        first, *later = new[key]
        if not (entry or later) and first[holder][0]:  # A line's first merge, as most are.
            guards[key], changes[key] = 0, encode(first)
        elif (after := joined(before := stored_holders(entry), first, *later)) != before:
            guards[key], changes[key] = entry.revision if entry else 0, encode(after)
    return guards, changes
