"""Finding payloads that an earlier copy kept back, and that the repeat of a commit would send after all."""

from collections.abc import Iterator
from functools import partial
from typing import TypeAlias

import pyarrow as pa

from hedgerow.client.admin.copying.ids import known, payload_names
from hedgerow.client.admin.copying.route import Route
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store

_Payloads: TypeAlias = set[tuple[str, bytes]]
"""Ids, each with the name of a payload."""


class KeptBack(Exception):
    """It ends the copy. No other way of making that may be tried, so it is none of the errors of a write."""


def require_none_kept_back(route: Route, commit: Snapshot, ids: pa.Array, target: Store) -> None:
    """Raises if one of the commit's rows has a payload from before the twin that the pin and the target lack.

    It may read each row's history, so new writes, which are most, are spared.
    """
    if not len(ids) or commit.id == route.pin or commit.id in route.new_writes:
        return
    source = route.source
    payloads = payload_names(commit, ids) - payload_names(source.snapshot(route.pin), ids)
    if payloads:
        payloads -= payload_names(target.snapshot(route.twin), _ids(payloads))
    if not payloads:
        return
    payloads = {each for head in route.copied for each in _once_had(source, head, payloads)}
    for head in _heads(route, target):
        if not (payloads := payloads - _once_had(target, head, payloads)):
            return
    raise KeptBack(
        f"that would send a payload which the pin does not show and that store never had: the one that "
        f"{min(payloads)[0]!r:.80} has in commit {commit.id}"
    )


def _heads(route: Route, target: Store) -> Iterator[str]:
    yield route.twin
    yield from {each.head for each in target.refs() if not each.name.startswith("copy/")}


def _once_had(store: Store, head: str, payloads: _Payloads) -> _Payloads:
    """Those that a commit in its history shows."""
    ids, written = known(store.snapshot(head), _ids(payloads)).to_pylist(), dict[str, list[str]]()
    for id, history in zip(ids, prefetch(partial(store.history, head), ids), strict=True):
        for commit in {each.commit.id for each in history if not (each.producer or each.is_removal)}:
            written.setdefault(commit, []).append(id)
    names = (payload_names(store.snapshot(commit), pa.array(own)) for commit, own in written.items())
    return payloads.intersection(set[tuple[str, bytes]]().union(*names))


def _ids(payloads: _Payloads) -> pa.Array:
    return pa.array([id for id, _ in payloads], pa.string())
