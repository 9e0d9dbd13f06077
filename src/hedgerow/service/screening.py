"""Keeping a request from the refs and commits that its caller may not read."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import msgspec

from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.api.request import Request
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.commit_ids import resolve_commit
from hedgerow.errors import Unavailable
from hedgerow.format import restrictions
from hedgerow.service.messages import Operation

NAMING = frozenset(
    {
        "branch",
        "commit",
        "detached_since",
        "frontier",
        "into",
        "new",
        "old",
        "ref",
        "source",
        "sources",
        "trunk",
    }
)
"""The fields that name refs or commits, at any depth of a request. A test holds every other field of text to a list."""


async def screen(engine: Engine, caller: Caller, request: Request[Any]) -> None:
    """An operation needs none of this: `Caller.admit` rules on its target, and its sources must lie under that."""
    if not isinstance(request, Operation):
        for name in dict.fromkeys(_named(request, False)):
            caller.require_readable(await _restriction(engine, caller, name))


def _named(value: object, is_naming: bool) -> Iterator[str]:
    if isinstance(value, str):
        if is_naming:
            yield value
    elif fields := getattr(
        value, "__struct_fields__" if isinstance(value, msgspec.Struct) else "_fields", ()
    ):
        for field in fields:
            yield from _named(getattr(value, field), field in NAMING)
    elif isinstance(value, list | tuple) and (is_naming or (value and isinstance(value[0], msgspec.Struct))):
        for each in value:
            yield from _named(each, is_naming)


async def _restriction(engine: Engine, caller: Caller, name: str) -> str:
    if limits.COMMIT_ID.fullmatch(name):
        with suppress(Unavailable):  # Only `resolve_commit` can tell whether there is such a commit.
            return restrictions.of_line((await engine.commits.get(name)).line)
    elif not limits.SHORT_COMMIT_ID.fullmatch(name) or await directory.get(engine, name):
        return restrictions.covering(caller.barred, name)
    return restrictions.of_line((await engine.commits.get(await resolve_commit(engine, name))).line)
