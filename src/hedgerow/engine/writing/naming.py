"""Making, listing and deleting branches and pins."""

import os
from datetime import UTC, datetime
from typing import NamedTuple

from hedgerow import limits
from hedgerow.engine import directory
from hedgerow.engine.core import Engine
from hedgerow.engine.operation import Attempt, Stale
from hedgerow.errors import AlreadyExists, NotMerged
from hedgerow.format import records
from hedgerow.format.pack import Manifest, StoredCommit
from hedgerow.format.records import Ref, decode, encode, ref_in
from hedgerow.outcomes import Outcome, RefInfo, RefKind, RefOutcome
from hedgerow.storage.refs import prefix_end
from hedgerow.tasks import map_limited

PAGE = 2000


async def create(attempt: Attempt, kind: RefKind, name: str, source: str | None, exist_ok: bool) -> Outcome:
    limits.check_new_ref_name(name)
    existing, revision = attempt.ref(name)
    if existing and exist_ok and existing.kind == kind:
        return await attempt.settle(RefOutcome(kind, name, existing.head))
    if existing:
        raise AlreadyExists(f"there is already a {existing.kind} {name!r}")
    intent, line, now = attempt.intent, f"{name}\t{os.urandom(8).hex()}", datetime.now(UTC)
    if source is None:
        root = StoredCommit(
            (), intent.op_id, intent.author, intent.message, now, 0, 0, line, 0, {}, [], Manifest()
        )
        (head,) = await attempt.engine.commits.write(attempt.fence.epoch, [root], [])
    else:
        head = await attempt.resolve(source)
    key, ref = records.REF + name, Ref(kind, head, line, now, message=intent.message, tabled=revision > 0)
    return await attempt.settle(RefOutcome(kind, name, head), {key: revision}, {key: encode(ref)})


async def delete(attempt: Attempt, name: str, force: bool) -> Outcome:
    ref, revision = attempt.branch(name)
    key, mark_key = records.REF + name, records.MERGED + ref.line
    guards = {key: revision}
    changes: dict[str, bytes | None] = {key: records.TOMBSTONE if ref.tabled else None, mark_key: None}
    if unmerged := await _unmerged(attempt.engine, ref):
        if force:
            # A merge that landed meanwhile would lose its mark, and its commits would count as dropped.
            guards[mark_key] = unmerged.mark_revision
            changes[records.DROPPED + ref.line] = encode(unmerged.beyond)
            changes[records.UNHELD + ref.line] = encode(datetime.now(UTC))
        elif (await directory.read(attempt.engine, [name])).entries[name] != attempt.entries[name]:
            raise Stale  # Another delete took the record of its merges with it.
        else:
            raise NotMerged(
                f"the branch {name!r} holds commits that were never merged; merge it, or force the delete"
            )
    return await attempt.settle(RefOutcome("delete", name, ref.head), guards, changes)


async def list_refs(engine: Engine, after: str, with_state: bool) -> list[RefInfo]:
    """The next `PAGE` refs in the order of their names. Finding which are merged takes a read for each."""

    async def describe(item: tuple[str, Ref]) -> RefInfo:
        name, ref = item
        merged = with_state and ref.kind == "branch" and await _unmerged(engine, ref) is None
        return RefInfo(name, ref.kind, ref.head, ref.updated, merged, ref.message)

    entries = await directory.Listing(engine).scan(f"{records.REF}{after}\0", prefix_end(records.REF), PAGE)
    return await map_limited(
        describe, [(k.removeprefix(records.REF), decode(e.value, type=Ref)) for k, e in entries]
    )


class _Unmerged(NamedTuple):
    beyond: int
    """The depth up to which the head's line is merged."""
    mark_revision: int
    """Guards the mark of the branch's own line. A line without commits has no mark."""


async def _unmerged(engine: Engine, ref: Ref) -> _Unmerged | None:
    """What deleting the branch would lose, if anything."""
    if engine.merged.get((ref.line, ref.head)):
        return None
    head = await engine.commits.get(ref.head)
    if head.depth == 0:
        return None
    borrowed = head.line != ref.line
    _, entries, (mark,), dropped = await directory.read(
        engine,
        [] if borrowed else [records.name_of(ref.line)],
        [records.MERGED + head.line],
        [records.DROPPED + head.line] * borrowed,
    )
    if dropped == [None]:
        return None  # It has no commit of its own, and the line that it came from was not deleted by force.
    marks = [decode(value, type=int) for value in (mark and mark.value, *dropped) if value]
    owners = (ref, *map(ref_in, entries.values()))  # It may have taken in its mark since `ref` was read.
    depth = max([0, *marks, *(owner.merged for owner in owners if owner and owner.line == head.line)])
    return _Unmerged(depth, mark.revision if mark and not borrowed else 0) if depth < head.depth else None
