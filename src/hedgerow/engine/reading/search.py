"""Finding a commit along first parents without walking them: by its time, or by what it did to a sample."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.landing.batch import CLOCKS_AGREE
from hedgerow.engine.landing.reservation import RESERVED, Notice, outlast_notice
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.engine.operations.intake import checked_ids
from hedgerow.engine.reading import cell_names, provenance
from hedgerow.engine.reading.ancestry import Test, earliest, held_changes
from hedgerow.errors import InvalidInput, NotFound, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.format.claims import I64, POSITION_BITS, claim_ids, distinct
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import decode, encode, ref_in
from hedgerow.storage.objects import Lost


async def commit_as_of(engine: Engine, head: Pointer, time: datetime) -> Pointer | None:
    """The head as it was at this time, by the stamps. It is refused where the writers' own clocks say otherwise."""
    commits = engine.commits
    if (await commits.get(head)).time <= time:
        return head
    following = await earliest(commits, head, _test(commits, lambda commit: commit.time > time))
    late, now = await commits.get(following), await engine.now()
    stamped = next(iter(late.parents), None)
    since = (await commits.get(stamped)).time if stamped else None
    if time in (since, late.after):
        return stamped
    if found := await _dated_before(commits, head, time):
        made = await commits.get(found)
        reading = made.own_time or made.clock
        but = f"its writer's clock read {reading}"
        if reading and reading > time and made.set_back:
            but = f"it follows one whose writer's clock read {made.set_back.earliest_time}"
        raise _disagreement(time, found, made.time, but, stamped)
    known_until = late.after if late.after and late.after > time else late.time
    if min(known_until, late.own_time or known_until) - now > CLOCKS_AGREE:
        raise _disagreement(time, following, late.time, f"the store's clock reads {now}", stamped)
    return stamped


async def _dated_before(commits: Commits, head: Pointer, time: datetime) -> Pointer | None:
    """A commit that is stamped after this time, though its writer's clock, or that of one in its run, was not."""
    newest = await _newest(commits, head, lambda commit: commit.clock is not None and commit.clock > time)
    if newest and (clock := (await commits.get(newest)).clock):
        found = await earliest(commits, newest, _test(commits, lambda commit: commit.clock == clock))
        if (await commits.get(found)).time > time:
            return found
    at: Pointer | None = head
    while at and (run := (await commits.get(at)).set_back) and run.last_stamp > time:
        if run.earliest_time <= time:
            return await _newest(commits, at, lambda commit: commit.time > run.last_stamp)
        at = await _newest(commits, at, lambda commit: commit.time >= run.first_stamp)
    return None


def _disagreement(
    time: datetime, commit: Pointer, stamp: datetime, but: str, stamped: Pointer | None
) -> InvalidInput:
    """A fast clock before a commit looks the same as a slow one for it."""
    return InvalidInput(
        f"the clocks disagreed about {time}: the commit {commit} is stamped {stamp}, but {but}. "
        f"Give the id of the commit that you mean. By the stamps it is {stamped or 'none'}"
    )


async def _newest(commits: Commits, head: Pointer, is_late: Callable[[StoredCommit], bool]) -> Pointer | None:
    """The newest of the head and its first parents that is not late."""
    if not is_late(await commits.get(head)):
        return head
    return next(
        iter((await commits.get(await earliest(commits, head, _test(commits, is_late)))).parents), None
    )


def _test(commits: Commits, passes: Callable[[StoredCommit], bool]) -> Test:
    async def test(commit_id: Pointer) -> bool:
        return passes(await commits.get(commit_id))

    return test


async def commits_of_sample(engine: Engine, head: Pointer, sample_id: str, merged: bool) -> list[Commit]:
    """Those that wrote, removed or merged in its row or a value of it, newest first."""
    version = await engine.commits.version(head)
    claims = claim_ids(engine.store.secret, ids := checked_ids(pa.array([sample_id])))
    addresses = await provenance.candidates(engine, head, version, claims)
    if not (await version.holds(addresses)).any():
        raise NotFound(f"there has never been a sample {sample_id!r:.200} here, or a subset left it out")
    found = {
        commit.id: commit
        async for commit, held, before in held_changes(engine.commits, head, addresses)
        if not commit.is_subset or (before.any() and not held.any())
        if not (
            len(commit.parents) > 1
            and before.any()
            and await _leaves_as_it_was(engine, commit, ids, addresses[held != before])
        )
    }
    if merged:
        written = await provenance.known_writers(engine, head, addresses)
        found |= {commit.id: commit for commit, _ in written.values()}
    return sorted(found.values(), key=lambda commit: commit.stamp, reverse=True)


async def _leaves_as_it_was(engine: Engine, merge: Commit, ids: pa.Array, turned: I64) -> bool:
    """Which of two equal writes a merge keeps can depend on unrelated branches, so only the contents tell."""
    segments = await engine.log.get(distinct(turned >> POSITION_BITS).tolist())
    touched = {(each.producer, key) for each in segments.values() if each.producer for key in each.keys}

    async def contents(commit_id: Pointer) -> tuple[pa.Table, pa.Table]:
        version = await engine.commits.version(commit_id)
        values = await cell_names.all_values(engine, version, ids, touched)
        row = await cell_names.shown(engine, version, ids, "", "", with_payloads=False)
        return row, values.sort_by([("column", "ascending"), ("payload", "ascending")])

    with suppress(Lost):
        after = await contents(merge.id)
        return len(after[0]) > 0 and after == await contents(merge.parents[0])
    return False


# ------------------------------------------------------------------------------------------------------------
# Sealing a branch's past, so that an answer about a time never changes.
#
# A commit is stamped before it lands, and its writer may pause in between for any time. So a reader who finds no commit
# as late as the time in question notes that time in the ref. That fails every swap which is under way, and all later
# commits are stamped after it, whatever their writer's clock. A reader who cannot do that gets no answer.

_NOW = datetime.max.replace(tzinfo=UTC)
_SOON = timedelta(seconds=30)
"""A client whose clock is ahead by less tries again until its time has come."""


async def sealed_head(engine: Engine, name: str, time: datetime, callers_now: datetime | None) -> Pointer:
    """The head, once all that may yet land on it must be later than `time`.

    The last time of all means now, by both the store's clock and the caller's.
    """
    limits.check_ref_name(name)
    now, outlasted = await engine.now(), None
    time = max(now, callers_now or now) if time == _NOW else time
    while True:
        fence, entries, (posted,), _ = await directory.read(engine, [name], [RESERVED + name])
        if (ref := ref_in(entry := entries[name])) is None:
            return await resolve_commit(engine, name)
        assert entry
        if ref.kind != "branch" or (ref.sealed and ref.sealed >= time):
            return ref.head
        if (await engine.commits.get(ref.head)).time >= time:
            return ref.head
        if time - now > CLOCKS_AGREE:
            refusal = InvalidInput if time - now > _SOON else Unavailable
            remedy = ", and this host's is ahead. Set it, or give an earlier `until`" if callers_now else ""
            raise refusal(f"{time} has yet to come: the store's clock reads {now}{remedy}")
        if time > now:  # It may have passed by the caller's clock.
            await asyncio.sleep((time - now).total_seconds())
            now = time
            continue
        if posted and posted != outlasted:  # Or readers would keep a writer from ever landing.
            await outlast_notice(engine.refs, decode(posted.value, type=Notice), lambda: True)
            outlasted = posted
            continue
        key, sealed = records.REF + name, replace(ref, sealed=time, leaving=False)
        guards = {key: entry.revision, RESERVED + name: posted.revision if posted else 0, **fence.guard()}
        try:
            if engine.role:
                raise Unauthorized("this is a backup, or is being restored from one")
            if await engine.refs.commit(guards, {key: encode(sealed), RESERVED + name: None}):
                return ref.head
        except (Unauthorized, Unavailable) as error:
            if type(error) in (Unauthorized, Unavailable):
                error.args = (
                    f"an answer about {name!r} at {time} takes a write, but {error}. "
                    f"In place of the branch, name the commit {ref.head}, which is its head",
                )
            raise
