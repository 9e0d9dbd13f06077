"""How the client's objects are pickled: by their public names, and with nothing that they have cached.

A checkpoint outlives a release. What `multiprocessing` sends to a child does not, so it keeps the caches.
"""

from multiprocessing.reduction import ForkingPickler
from typing import Any

from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch, Store
from hedgerow.enrich.protocol import RunInfo
from hedgerow.errors import InvalidInput
from hedgerow.util.names import public


def _lasting(state: dict[str, Any]) -> dict[str, Any]:
    return {"session": state["session"], "id": state["id"]}


def too_old(name: str) -> InvalidInput:
    return InvalidInput(
        f"this {name} was pickled by 0.5.0 or earlier, in a form that is no longer read: load the pickle with 0.8.0,"
        " save it without its snapshots and datasets, and make each again from its pin. Batches need order=1 to go on"
        " with a run of 0.4.0, and order=2 with one of 0.5.0"
    )


def _restore(snapshot: Snapshot, state: dict[str, Any]) -> None:
    if state.keys() != _lasting(state).keys():
        raise too_old("Snapshot")
    vars(snapshot).update(state)


def _for_a_child(snapshot: Snapshot) -> tuple[Any, ...]:
    return _with_caches, (dict(vars(snapshot)),)


def _with_caches(state: dict[str, Any]) -> Snapshot:
    snapshot = Snapshot(**_lasting(state))
    vars(snapshot).update(state)
    return snapshot


for _exported in Branch, RunInfo, Snapshot, Store:
    public()(_exported)

Snapshot.__getstate__ = lambda self: _lasting(vars(self))  # type: ignore[method-assign]
Snapshot.__setstate__ = _restore  # type: ignore[attr-defined]
ForkingPickler.register(Snapshot, _for_a_child)
