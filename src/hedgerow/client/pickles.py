"""How the client's objects are pickled: by their public names, and with nothing that they have cached.

A checkpoint outlives a release. What `multiprocessing` sends to a child does not, so it keeps the caches.
"""

from multiprocessing.reduction import ForkingPickler
from typing import Any

from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch, Store
from hedgerow.enrich.protocol import RunInfo
from hedgerow.util.names import public


def _lasting(state: dict[str, Any]) -> dict[str, Any]:
    return {"session": state["session"], "id": state["id"]}


def _for_a_child(snapshot: Snapshot) -> tuple[Any, ...]:
    return _with_caches, (dict(vars(snapshot)),)


def _with_caches(state: dict[str, Any]) -> Snapshot:
    snapshot = Snapshot(**_lasting(state))
    vars(snapshot).update(state)
    return snapshot


for _exported in Branch, RunInfo, Snapshot, Store:
    public()(_exported)

Snapshot.__getstate__ = lambda self: _lasting(vars(self))  # type: ignore[method-assign]
# A pickle of 0.4.0 holds that release's caches.
Snapshot.__setstate__ = lambda self, state: vars(self).update(_lasting(state))  # type: ignore[attr-defined]
ForkingPickler.register(Snapshot, _for_a_child)
