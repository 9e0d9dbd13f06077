"""The cells in which two of the source's commits differ, as tables of `DIFF_SCHEMA`."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.differences import DIFF_SCHEMA
from hedgerow.client.reading import changes
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store

Place: TypeAlias = tuple[str, str | None, str | None]

IS_ROW = pc.field("producer").is_null()
IS_ADDED, IS_CHANGED, IS_REMOVED, IS_DETACHED = (
    pc.field("change") == each for each in ("added", "changed", "removed", "detached")
)
ALL = pc.scalar(True)
PLACE = pc.binary_join_element_wise(
    pc.field("producer"), pc.field("key"), pc.field("id"), "\0", null_handling="replace"
)
"""One text for each cell. No name is empty, or holds that character."""
_HASHED_FOR_EACH = 4


@dataclass(frozen=True, eq=False)
class Among:
    """Texts that many lists are checked against. Arrow would hash them all anew for each list, however short."""

    texts: pa.Array

    def has(self, asked: pa.Array) -> pa.Array:
        if len(self.texts) <= _HASHED_FOR_EACH * len(asked):
            return pc.is_in(asked, self.texts)
        return pa.array(map(self._set.__contains__, asked.to_pylist()), pa.bool_())

    @cached_property
    def _set(self) -> frozenset[str]:
        return frozenset(self.texts.to_pylist())


@dataclass(frozen=True)
class Stage:
    """Two of the source's commits, whose difference is written."""

    source: Store
    old: str
    new: str
    among: tuple[Among, ...] = ()
    """Only the ids that are in all of these count, as when a subset follows."""
    which: pc.Expression = field(default_factory=lambda: ALL)

    def cells(self, which: pc.Expression = ALL) -> Iterator[pa.Table]:
        which &= self.which
        for batch in changes.diff(self.source.session, self.old, self.new):
            if len(cells := within(pa.table(batch).filter(which), self.among)):
                yield cells

    def detached(self) -> pa.Table:
        """The values that were detached, be they shown or hidden. Each payload's has a cell."""
        cells = changes.diff(self.source.session, self.old, self.new, detached=True).read_all()
        return within(cells.filter(self.which), self.among)


def within(cells: pa.Table, among: Iterable[Among]) -> pa.Table:
    for ids in among:
        cells = cells.filter(ids.has(cells["id"].combine_chunks())) if len(cells) else cells
    return cells


def joined(tables: Iterable[pa.Table]) -> pa.Table:
    return pa.concat_tables([DIFF_SCHEMA.empty_table(), *tables])


def own_cells(cells: pa.Table) -> pa.Table:
    """Without the values beside a row, which may only have been hidden with it."""
    return cells.filter(IS_ROW | ~pc.field("id").isin(cells.filter(IS_ROW)["id"].combine_chunks()))


def places(cells: pa.Table) -> Iterator[Place]:
    return zip(cells["id"].to_pylist(), cells["producer"].to_pylist(), cells["key"].to_pylist(), strict=True)


def labels(cells: pa.Table, *more: str) -> pa.Array:
    """Their `PLACE`, and after it these columns."""
    columns = (cells[name] for name in ("producer", "key", "id", *more))
    return pc.binary_join_element_wise(*columns, "\0", null_handling="replace").combine_chunks()


def ids_of(snapshot: Snapshot) -> pa.Array:
    return snapshot.scan(["id"]).read_all()["id"].cast(pa.large_string()).combine_chunks()
