"""Making, protecting, restricting, listing and deleting branches and pins."""

import asyncio
import os
from datetime import datetime

from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.api.access import FRESH_SECONDS
from hedgerow.api.outcomes import Outcome, RefInfo, RefKind, RefOutcome
from hedgerow.engine.branching import subsets
from hedgerow.engine.core import Engine
from hedgerow.engine.history import merged
from hedgerow.engine.landing import reservation
from hedgerow.engine.operations import directory, pooling
from hedgerow.engine.operations.directory import is_id_of
from hedgerow.engine.operations.operation import Attempt, Stale
from hedgerow.errors import AlreadyExists, InvalidInput, NotFound, NotMerged, Unavailable
from hedgerow.format import records
from hedgerow.format.claims import Claims
from hedgerow.format.pack import Manifest, StoredCommit
from hedgerow.format.records import Ref, decode, encode
from hedgerow.format.restrictions import KEY, Restrictions, covering, marked_line
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import Refs, prefix_end
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# Making, protecting, listing and deleting branches and pins.

PAGE = 2000
_HIDDEN = records.REF + limits.ABSORBED


async def create(
    attempt: Attempt,
    kind: RefKind,
    name: str,
    source: str | None,
    exist_ok: bool,
    where: bytes | Claims = b"",
    where_text: str = "",
) -> Outcome:
    existing, revision = attempt.ref(name)
    if existing and exist_ok and existing.kind == kind:
        return await attempt.settle(RefOutcome(kind, name, existing.head))
    if name != limits.ABSORBED:
        limits.check_new_ref_name(name)
    if existing:
        raise AlreadyExists(f"there is already a {existing.kind} {name!r}")
    prefix, is_still_so = await for_new_ref(attempt, name)
    attempt = replace(attempt, intent=attempt.intent.under(prefix)) if prefix else attempt
    intent, now = attempt.intent, await attempt.engine.now()
    line = marked_line(f"{name}\t{os.urandom(8).hex()}", prefix)
    if source is None:
        root = StoredCommit(
            parents=(),
            op_id=intent.op_id,
            author=intent.author,
            message=intent.message,
            time=now,
            added=0,
            unchanged=0,
            line=line,
            depth=0,
            forks={},
            segments=[],
            manifest=Manifest(is_counted=True),
            token=intent.permit.token,
        )
        (head,) = await attempt.engine.commits.write(attempt.fence.epoch, [root], [])
    elif where:
        head = await subsets.make(attempt, source, where, where_text, line, now)
    else:
        head = await attempt.resolve(source)
    parent = None if source is None else attempt.ref(source)[0]
    origins = merged.origins_after(parent) if parent else ()
    key = records.REF + name
    ref = Ref(kind, head, line, now, message=intent.message, tabled=revision > 0, origins=origins)
    return await attempt.settle(
        RefOutcome(kind, name, head), {key: revision, **is_still_so}, {key: encode(ref)}
    )


async def delete(
    attempt: Attempt, name: str, force: bool, head: str | None, updated: datetime | None = None
) -> Outcome:
    ref, revision = attempt.branch(name)
    if head is not None and not await is_id_of(attempt.engine, head, ref.head):
        raise NotFound(f"there is no branch {name!r} at {head!r:.80}: it is at {ref.head}")
    if updated not in (None, ref.updated):
        raise NotFound(f"the branch {name!r} has been changed or made again since it was listed")
    is_merged, guards, changes = await merged.ending(attempt, ref, force)
    if not (is_merged or force):
        if (await directory.read(attempt.engine, [name])).entries[name] != attempt.entries[name]:
            await _ask_for_turn(attempt, name)
            raise Stale  # Another delete may have taken the record of its merges with it.
        raise NotMerged(
            f"the branch {name!r} holds commits that were never merged, or only into its own forks or into "
            "branches that were deleted by force; merge it, or force the delete"
        )
    key = records.REF + name
    changes[key] = records.TOMBSTONE if ref.tabled else None
    if limits.BARE_EPOCH.fullmatch(name):  # An earlier release made it. It must not turn into a commit's id.
        changes[records.DROPPED + name] = b""
    return await _swap(attempt, RefOutcome("delete", name, ref.head), guards | {key: revision}, changes)


async def protect(attempt: Attempt, name: str, is_protected: bool) -> Outcome:
    """The flag is in the ref, which every operation reads and every change swaps, so it costs them nothing."""
    ref, revision = attempt.branch(name)
    key = records.REF + name
    changed = replace(ref, protected=is_protected, message=attempt.intent.message, leaving=False)
    return await _swap(attempt, RefOutcome("branch", name, ref.head), {key: revision}, {key: encode(changed)})


async def _swap(
    attempt: Attempt, outcome: RefOutcome, guards: dict[str, int], changes: dict[str, bytes | None]
) -> Outcome:
    """Swap a ref outside its queue. After two failures, a notice has the queue wait for the next try."""
    if attempt.earlier > 1:
        changes[reservation.RESERVED + outcome.name] = None
    try:
        return await attempt.settle(outcome, guards, changes)
    except Stale:
        await _ask_for_turn(attempt, outcome.name)
        raise


async def _ask_for_turn(attempt: Attempt, name: str) -> None:
    if seconds := attempt.reserve_seconds:
        notice = reservation.Notice(attempt.intent.op_id, attempt.lease, seconds)
        await attempt.engine.errands.post(attempt.engine.refs, name, notice)


async def list_refs(engine: Engine, after: str, with_state: bool) -> list[RefInfo]:
    """The next `PAGE` refs in the order of their names. Finding which are merged takes a read for each."""
    engine = pooling.pooled(engine)

    async def describe(item: tuple[str, Ref]) -> RefInfo:
        name, ref = item
        can_merge = ref.kind == "branch" and not ref.line.startswith(limits.ABSORBED)
        try:
            is_merged = with_state and can_merge and await merged.is_merged(engine, ref)
        except Lost as error:
            raise type(error)(f"cannot tell whether the branch {name!r} is merged: {error}") from None
        is_untouched = is_merged and merged.is_untouched(ref, await engine.commits.get(ref.head))
        return RefInfo(
            name, ref.kind, ref.head, ref.updated, is_merged, ref.message, is_untouched, ref.protected
        )

    entries = await directory.Listing(engine).scan(
        f"{records.REF}{after}\0", prefix_end(records.REF), PAGE + 1
    )
    return await map_limited(
        describe,
        [(k.removeprefix(records.REF), decode(e.value, type=Ref)) for k, e in entries if k != _HIDDEN][:PAGE],
        pooling.AT_ONCE,
    )


# ------------------------------------------------------------------------------------------------------------
# Restricting a prefix of refs, and marking the refs that are made under it.

_MOST_PREFIXES = 1000
_MARGIN_SECONDS = 0.5


async def read(refs: Refs) -> tuple[Restrictions, int]:
    (entry,) = await refs.get(KEY)
    return (decode(entry.value, type=Restrictions), entry.revision) if entry else (Restrictions(), 0)


async def for_new_ref(attempt: Attempt, name: str) -> tuple[str, dict[str, int]]:
    """The prefix that covers the name, if any, and the guard under which that is so."""
    recall = attempt.engine.recall
    if attempt.is_retry or name.startswith(recall.restrictions[0].pending):
        recall.restrictions = await read(attempt.engine.refs)
    rules, revision = recall.restrictions
    if prefix := covering(rules.pending, name):
        raise InvalidInput(f"`hedgerow restrict` of {prefix!r} has not ended: wait for it, or run it again")
    return covering(rules.prefixes, name), {KEY: revision}


async def restrict(engine: Engine, prefix: str) -> None:
    """It can be repeated. While the prefix is pending no ref is made there, and every front comes to know of it."""
    check_prefix(prefix)
    if prefix in (await read(engine.refs))[0].prefixes:
        return
    taken = await _first_ref(engine, prefix)
    if not taken and await _move(engine.refs, prefix, "pending"):
        taken = await _first_ref(engine, prefix)
        if not taken:
            await asyncio.sleep(FRESH_SECONDS + _MARGIN_SECONDS)
            await _move(engine.refs, prefix, "prefixes")
    if taken and await _move(engine.refs, prefix, ""):
        raise InvalidInput(
            f"the ref {taken!r} already has the prefix {prefix!r}: restrict one that is unused"
        )


def check_prefix(prefix: str) -> None:
    limits.check_name("the prefix", prefix)
    if "*" in prefix:
        raise InvalidInput(
            f"a prefix is no pattern, so it has no '*': write {prefix.partition('*')[0] or 'ldc/'!r}"
        )


async def _first_ref(engine: Engine, prefix: str) -> str:
    found = await directory.Listing(engine).scan(start := records.REF + prefix, prefix_end(start), 1)
    return found[0][0].removeprefix(records.REF) if found else ""


async def _move(refs: Refs, prefix: str, to: str) -> bool:
    """Put the prefix in that list, or in none. False if another call has restricted it already."""
    while True:
        rules, revision = await read(refs)
        if prefix in rules.prefixes:
            return False
        if to == "prefixes" and prefix not in rules.pending:
            raise Unavailable(f"another call has given up restricting {prefix!r}")
        new = replace(rules, pending=tuple(each for each in rules.pending if each != prefix))
        if to:
            _require_room(new, prefix)
            new = replace(new, **{to: (*getattr(new, to), prefix)})
        if new == rules or await refs.commit({KEY: revision}, {KEY: encode(new)}):
            return True


def _require_room(rules: Restrictions, prefix: str) -> None:
    for other in (others := rules.prefixes + rules.pending):
        if other.startswith(prefix) or prefix.startswith(other):
            raise InvalidInput(f"the prefix {prefix!r} overlaps {other!r}, which is restricted")
    if len(others) >= _MOST_PREFIXES:
        raise InvalidInput(f"a store may have {_MOST_PREFIXES:,} restricted prefixes")
