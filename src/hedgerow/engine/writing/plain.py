"""The plain path: a fork's first write, if it is one segment, brings no new type and has no rivals.

That is nearly every write, and it leaves nothing to rule on. So it needs no draft, and no queue, since nobody else is
likely to be changing the branch. This path never refuses. At any other case it *hands over* to `writes`, with the
segment that it has staged. tests/simulation/test_plain_path.py holds the two paths to the same records.
"""

import time
from typing import NamedTuple

from hedgerow.api.outcomes import Commit
from hedgerow.engine.drafting import staging
from hedgerow.engine.drafting.draft import holding, proposal_of
from hedgerow.engine.drafting.staging import LandingOrder, Staged
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing import batch
from hedgerow.engine.landing.reservation import RESERVED
from hedgerow.engine.operations.operation import Attempt
from hedgerow.format import records
from hedgerow.format.change import Change, Counts, Plan, Premises, attaches_of
from hedgerow.format.claims import Claims
from hedgerow.format.pack import StoredCommit
from hedgerow.format.payloads import APART
from hedgerow.format.segment import cut, encode_type
from hedgerow.format.states import SEEN
from hedgerow.values import Columns


class FirstWrite(NamedTuple):
    attempt: Attempt
    branch: str
    parent: StoredCommit
    target: Version
    order: LandingOrder
    columns: list[str]
    """The write's columns, as the schema names them."""

    async def stage(self, producer: str | None, columns: Columns, claims: Claims) -> Staged:
        attempt, last = self.attempt, self.target.manifest.last
        return await staging.stage(
            attempt, attempt.fence, self.order, last, producer, columns, columns, claims
        )

    async def land(self, staged: Staged, repeats: int) -> Commit | None:
        """The commit, or None if nothing was published. `repeats` are the rows that the intake dropped."""
        if len(staged.rivals):
            return None
        (number, segment, _), attempt, engine = staged, self.attempt, self.attempt.engine
        counts = dict.fromkeys(self.columns, segment.size)
        cells_a_row = len(counts) if segment.producer else 1
        counts.pop("id", None)
        if segment.producer:
            counts[attaches_of(segment.producer)] = 1
        change = Change({number: SEEN | holding(segment, segment.size)}, counts, bool(segment.producer))
        # The head is older than the segment's number, and so has no state for it.
        premises, added = Premises({number: 0}, self.target.manifest.removals), segment.size * cells_a_row
        plan, written = Plan(change, premises, Counts(added, repeats * cells_a_row)), {number: segment}
        about = written, Counts(added), None, "", self.order.guards(written)
        proposal = await proposal_of(attempt, self.branch, attempt.fence, plan, None, *about)
        built = await batch.of_one(
            engine.commits, proposal, self.parent, self.target.after(change, {number: 0})
        )
        guards, changes = await batch.stage(engine.commits, engine.refs, built, True)
        if time.monotonic() - built.stamped_at > batch.MOST_LATE_SECONDS:
            return None
        key = records.REF + self.branch
        guards[key], guards[RESERVED + self.branch] = proposal.revision, 0
        if not (revision := await engine.refs.commit(guards, changes)):
            return None
        engine.recall.wrote(self.branch, changes[key], revision)
        engine.commits.packs.landed(*built.pack)
        return built.commits[id(proposal)]


async def begin(
    attempt: Attempt, branch: str, columns: Columns, prefix: str, most_bytes: int
) -> FirstWrite | None:
    """Begin on the plain path, or return None if the write is already known not to fit it. The schema's name for each
    column is `prefix` and its own."""
    (ref, _), engine = attempt.ref(branch), attempt.engine
    if not ref or ref.kind != "branch" or ref.shared or ref.protected or attempt.is_retry:
        return None
    if columns.nbytes > most_bytes or APART in columns or len(cut(columns)) != 1:
        return None
    if engine.errands.mandate or (parent := await engine.commits.get(ref.head)).line == ref.line:
        return None
    target, names = await engine.commits.version(ref.head), list(map(prefix.__add__, columns))
    if not target.has_types(names, [encode_type(column.type) for column in columns.values()]):
        return None
    # The commit's tail might have to go into the tree.
    if target.tail_size() + len(names) >= batch.PRIVATE_TAIL:
        return None
    return FirstWrite(attempt, branch, parent, target, LandingOrder(attempt, "write"), names)
