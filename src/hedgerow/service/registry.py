"""Which handler serves each request, and the check that its caller may read what it names."""

from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Any, TypeAlias, TypeVar, get_type_hints

import msgspec
import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.api.request import Request
from hedgerow.backup import restoring
from hedgerow.backup.protocol import Transfer
from hedgerow.collect.keys import Overtaken
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.engine.reading import scan_order
from hedgerow.enrich.protocol import Coordinator
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import records, restrictions
from hedgerow.service import old_requests
from hedgerow.service.messages import Operation
from hedgerow.values import Data

# ------------------------------------------------------------------------------------------------------------
# Which handler serves each request. Every module of `service.handlers` adds its own.

Handler: TypeAlias = Callable[..., Awaitable[Any]]
H = TypeVar("H", bound=Handler)

REQUESTS: dict[str, type[Request[Any]]] = {kind.__name__: kind for kind in old_requests.KINDS}
_handlers: dict[type[Request[Any]], tuple[Handler, tuple[int, ...]]] = {}
"""Each with the places of its parameters among those `_OFFERED`."""
_OFFERED = "engine", "coordinator", "caller", "permit", "request", "data"
_DATA = _OFFERED.index("data")


def handler(function: H) -> H:
    """Register a function of a `request`, and of any of `engine`, `coordinator`, `caller`, `permit` and `data`.

    It returns the answer, a table, or a tuple of the two.
    """
    hints = get_type_hints(function)
    if "cost" not in vars(hints["request"]):
        raise TypeError(f"{hints['request'].__name__} must declare its class and the bound on its cost")
    REQUESTS[hints["request"].__name__] = hints["request"]
    _handlers[hints["request"]] = function, tuple(_OFFERED.index(it) for it in hints if it != "return")
    return function


async def serve(
    engine: Engine, coordinator: Coordinator, caller: Caller, request: Request[Any], data: Data | None
) -> tuple[Any, pa.Table | None]:
    """Every request comes this way, on a cluster and in a folder, so none escapes the rules of access."""
    permit = caller.admit(request)
    if engine.role == records.RESTORING and not isinstance(request, Transfer):
        await restoring.refuse(engine)
    if caller.barred:
        await screen(engine, caller, request)
    if type(request) not in _handlers:
        request = old_requests.converted(request, data)
    function, wanted = _handlers[type(request)]
    if data is None and _DATA in wanted:
        raise InvalidInput(f"{type(request).__name__} needs Arrow data")
    offered = engine, coordinator, caller, permit, request, data
    try:
        viewed = scan_order.note_views()
        try:
            result = await function(*map(offered.__getitem__, wanted))
        except Exception:
            await scan_order.require_kept(engine, viewed)
            raise
        if viewed:
            await scan_order.require_kept(engine, viewed)
    except Overtaken as error:  # The caller may try again.
        raise Unavailable(str(error)) from None
    if isinstance(result, pa.Table):
        return None, result
    return result if type(result) is tuple else (result, None)


# ------------------------------------------------------------------------------------------------------------
# Keeping a request from the refs and commits that its caller may not read.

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
