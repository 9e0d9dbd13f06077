"""Restricting a prefix of refs, and marking the refs that are made under it."""

import asyncio

from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.api.access import FRESH_SECONDS
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.operation import Attempt
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import records
from hedgerow.format.records import decode, encode
from hedgerow.format.restrictions import KEY, Restrictions, covering
from hedgerow.storage.refs import Refs, prefix_end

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
