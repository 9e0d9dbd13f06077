"""Which handler serves each request. Every module of `service.handlers` adds its own."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeAlias, TypeVar, get_type_hints

import pyarrow as pa

from hedgerow.backup import filling
from hedgerow.backup.protocol import Transfer
from hedgerow.engine.core import Engine
from hedgerow.enrich.protocol import Coordinator
from hedgerow.errors import InvalidInput
from hedgerow.format import records
from hedgerow.request import Request

Handler: TypeAlias = Callable[..., Awaitable[Any]]
H = TypeVar("H", bound=Handler)

REQUESTS: dict[str, type[Request[Any]]] = {}
_handlers: dict[type[Request[Any]], tuple[Handler, bool, bool]] = {}


def handler(function: H) -> H:
    """Register `function(engine, request)`, which takes a third argument `data` if the request has Arrow data.

    One that needs only the state of enrichment runs takes `coordinator` in place of `engine`.
    It returns the answer, a table, or a tuple of the two.
    """
    hints = get_type_hints(function)
    REQUESTS[hints["request"].__name__] = hints["request"]
    _handlers[hints["request"]] = function, "coordinator" in hints, "data" in hints
    return function


async def serve(
    engine: Engine, coordinator: Coordinator, request: Request[Any], data: pa.Table | None
) -> tuple[Any, pa.Table | None]:
    function, takes_coordinator, takes_data = _handlers[type(request)]
    if engine.role == records.RESTORING and not isinstance(request, Transfer):
        await filling.refuse(engine)
    if takes_data and data is None:
        raise InvalidInput(f"{type(request).__name__} needs Arrow data")
    subject = coordinator if takes_coordinator else engine
    result = await (function(subject, request, data) if takes_data else function(subject, request))
    if isinstance(result, pa.Table):
        return None, result
    return result if type(result) is tuple else (result, None)
