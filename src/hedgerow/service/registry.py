"""Which handler serves each request. Every module of `service.handlers` adds its own."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeAlias, TypeVar, get_type_hints

import pyarrow as pa

from hedgerow.api.access import Caller
from hedgerow.api.request import Request
from hedgerow.backup import restoring
from hedgerow.backup.protocol import Transfer
from hedgerow.collect.keys import Overtaken
from hedgerow.engine.core import Engine
from hedgerow.engine.reading import views
from hedgerow.enrich.protocol import Coordinator
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import records
from hedgerow.service import old_requests
from hedgerow.service.screening import screen
from hedgerow.values import Data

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
        viewed = views.note_views()
        try:
            result = await function(*map(offered.__getitem__, wanted))
        except Exception:
            await views.require_kept(engine, viewed)
            raise
        if viewed:
            await views.require_kept(engine, viewed)
    except Overtaken as error:  # The caller may try again.
        raise Unavailable(str(error)) from None
    if isinstance(result, pa.Table):
        return None, result
    return result if type(result) is tuple else (result, None)
