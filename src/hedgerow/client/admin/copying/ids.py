"""Sets of ids, and asking a commit about them. They are looked up, so the cost is theirs and not the commit's."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3
from msgspec.structs import replace

from hedgerow.api.limits import producer_and_key
from hedgerow.api.request import Request
from hedgerow.client.reading.streams import Source, prefetch
from hedgerow.client.snapshot import Snapshot
from hedgerow.service import questions
from hedgerow.service.messages import Take

_PART_IDS = 1 << 15
_IDS_WITH_ALL_KEYS = 1 << 11


@dataclass(frozen=True, eq=False)
class Ids:
    """Distinct ids. Python's sets would take several times the memory."""

    array: pa.Array

    @classmethod
    def of(cls, tables: Iterable[pa.Table | pa.RecordBatch]) -> "Ids":
        chunks = [chunk for each in tables for chunk in pa.table(each)["id"].cast(pa.large_string()).chunks]
        return cls(pa.chunked_array(chunks, pa.large_string()).unique())

    def __len__(self) -> int:
        return len(self.array)

    def __or__(self, other: "Ids") -> "Ids":
        return Ids(pa.concat_arrays([self.array, (other - self).array])) if other else self

    def __and__(self, other: "Ids") -> "Ids":
        return Ids(self.array.filter(pc.is_in(self.array, other.array))) if self and other else NONE

    def __sub__(self, other: "Ids") -> "Ids":
        return (
            Ids(self.array.filter(pc.invert(pc.is_in(self.array, other.array)))) if self and other else self
        )

    def digest(self) -> str:
        return blake3(b"".join(map(pa.Buffer.to_pybytes, self.array.sort().buffers()[1:]))).hexdigest()

    def parts(self, size: int = 0) -> Iterator[pa.Table]:
        """Each fits any request."""
        for start in range(0, len(self), size := size or _PART_IDS):
            yield pa.table({"id": self.array[start : start + size].cast(pa.string())})


NONE = Ids.of([])


def read(snapshot: Snapshot, ids: Ids, columns: list[str]) -> Iterator[pa.Table]:
    """Those of these rows that it shows, in its order."""
    located = [each["position"].to_numpy() for each in _answers(snapshot, questions.Locate(snapshot.id), ids)]
    if len(positions := np.sort(np.concatenate([np.zeros(0, np.int64), *located]))):
        source = Source(snapshot.session, snapshot.id, snapshot.count())
        yield from source.answers(Take(snapshot.id, columns), pa.table({"position": positions}))


def shown(snapshot: Snapshot, ids: Ids) -> Ids:
    return Ids.of(read(snapshot, ids, ["id"]))


def known(snapshot: Snapshot, ids: Ids) -> Ids:
    """Those that it shows or has removed."""
    return shown(snapshot, ids) | Ids.of(_answers(snapshot, questions.FindRemoved(snapshot.id), ids))


def removed(snapshot: Snapshot, or_revised: bool = False) -> Ids:
    """All that it has removed, be it by `remove` or by a revert."""
    return _paged(snapshot, questions.PageRemoved(snapshot.id, or_revised=or_revised))


def detached_since(snapshot: Snapshot, other: Snapshot) -> Ids:
    """Those that may have a detach which another commit of its store lacks."""
    return _paged(snapshot, questions.PageDetached(snapshot.id, other.id))


def detaches(snapshot: Snapshot, ids: Ids) -> pa.Table:
    """For values that are gone: the "id", "payload" and "column", with each removal's name as the "content"."""
    request = questions.NameDetaches(snapshot.id)
    return pa.concat_tables(prefetch(partial(snapshot.session.fetch, request), ids.parts(_IDS_WITH_ALL_KEYS)))


def withdrawn(snapshot: Snapshot, ids: Ids, or_restored: bool = False) -> Ids:
    return Ids.of(_answers(snapshot, questions.FindWithdrawn(snapshot.id, or_restored), ids))


def withdrawals(snapshot: Snapshot, ids: Ids) -> pa.Table:
    """The "id" and "name" of each one that nobody has reverted."""
    return pa.concat_tables(_answers(snapshot, questions.NameWithdrawals(snapshot.id), ids))


def revised(snapshot: Snapshot, ids: Ids, column: str = "") -> Ids:
    """Those whose rows, or values of a key, were ever removed or replaced."""
    return Ids.of(_answers(snapshot, questions.FindRevised(snapshot.id, *_owner(column)), ids))


def kept_out(keeper: Snapshot, pin: Snapshot, ids: Ids, column: str = "") -> Ids:
    """Those whose row in the pin, or whose value of a key, is kept out by a removal in another commit."""
    request = questions.FindKeptOut(keeper.id, *_owner(column))
    doubtful = revised(keeper, ids, column)
    named = filter(len, _answers(pin, questions.NameShown(pin.id, *_owner(column), True), doubtful))
    return Ids.of(keeper.session.fetch(request, each) for each in named)


def values_kept_out(keeper: Snapshot, pin: Snapshot, ids: Ids) -> Iterator[tuple[str, pa.Table]]:
    """The same for all the values of these ids, hidden ones too: a column, and each one's "id" and "payload".

    A value counts too if it was replaced, and what replaced it was detached.
    """
    for part in ids.parts(_IDS_WITH_ALL_KEYS):
        named = pin.session.fetch(questions.NameValues(pin.id), part)
        for column in named["column"].unique().to_pylist():
            asked = named.filter(pc.field("column") == column).drop_columns("column")
            yield column, keeper.session.fetch(questions.FindKeptOut(keeper.id, *_owner(column), True), asked)


def payloads_of(snapshot: Snapshot, ids: Ids) -> Iterator[pa.Table]:
    """The "id" of each row that it shows, and the name of its "payload"."""
    request = questions.NameShown(snapshot.id, with_payloads=True)
    return (snapshot.session.fetch(request, part) for part in ids.parts(_IDS_WITH_ALL_KEYS))


def compare(old: Snapshot, new: Snapshot, ids: Ids, column: str = "") -> tuple[Ids, Ids]:
    """Across stores: the rows, or values of a key, that only `new` has as they are; and those that it lacks.

    The first may include ids that neither shows.
    """

    def named(snapshot: Snapshot, part: pa.Table) -> pa.Table:
        return snapshot.session.fetch(questions.NameShown(snapshot.id, *_owner(column)), part)

    def sides(part: pa.Table) -> tuple[pa.Table, pa.Table]:
        before = named(old, part) if old.count(column or None) else None
        if not before:  # As for most of what a copy sends.
            return part if new.count(column or None) == new.count() else named(new, part), part[:0]
        after = named(new, part)
        written = after.join(before, ["id", "content"], join_type="left anti", use_threads=False)
        return written, before.filter(pc.invert(pc.is_in(before["id"], after["id"])))

    found = list(prefetch(sides, ids.parts()))
    return Ids.of(each[0] for each in found), Ids.of(each[1] for each in found)


def with_one_payload(one: Snapshot, other: Snapshot, ids: Ids) -> Ids:
    """Across stores: the rows that both show with the same payload, or with none."""

    def same(part: pa.Table) -> pa.Table:
        named = (
            each.session.fetch(questions.NameShown(each.id, with_payloads=True), part)
            for each in (one, other)
        )
        a, b = (pa.table({"id": it["id"], "payload": it["payload"].fill_null(b"")}) for it in named)
        return a.join(b, ["id", "payload"], join_type="left semi", use_threads=False)

    return Ids.of(prefetch(same, ids.parts()))


def _paged(snapshot: Snapshot, request: questions.PageRemoved | questions.PageDetached) -> Ids:
    pages, after = [], 0
    while page := snapshot.session.fetch(replace(request, after=after)):
        pages.append(page)
        after = page["segment"][0].as_py()
    return Ids.of(pages)


def _owner(column: str) -> tuple[str, str]:
    return producer_and_key(column) if column else ("", "")


def _answers(snapshot: Snapshot, request: Request[Any], ids: Ids) -> Iterator[pa.Table]:
    return prefetch(partial(snapshot.session.fetch, request), ids.parts())
