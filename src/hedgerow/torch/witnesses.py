"""Counts cannot tell a wrapper that reads ahead from one that shuffles. The batches can, if they still show their rows.

They do if the wrapper keeps `id`, or another column of whole numbers that differ from row to row.
"""

from collections import Counter, OrderedDict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import islice

import numpy as np
import torch
from xxhash import xxh3_64_intdigest

from hedgerow.torch.positions import checksum
from hedgerow.torch.tallies import MOST_SHOWN, Shown, Stream, Tally

_MOST_COLUMNS = 64
_Plain = str | bytes | int | float


def shown_by(item: object) -> tuple[str, list[object]] | None:
    """The column that may tell the rows of a dataset's item apart, and its values."""
    if not isinstance(item, dict):
        return None
    for column in ["id"] if "id" in item else item:
        if (column == "id" or not isinstance(item[column], str | list)) and (
            values := list(_values(item[column]))
        ):
            return column, values
    return None


def values_in(batch: object, column: str) -> list[object]:
    if isinstance(batch, Mapping) and column in batch:
        return list(_values(batch[column]))
    parts = batch.values() if isinstance(batch, Mapping) else batch if isinstance(batch, list | tuple) else ()
    return [value for part in parts if isinstance(part, Mapping) for value in values_in(part, column)]


def _values(cell: object) -> Iterator[object]:
    if isinstance(cell, str | int):
        yield cell
    elif isinstance(cell, list | tuple):
        for each in cell:
            yield from _values(each)
    elif isinstance(cell, torch.Tensor) and cell.dtype in (torch.int32, torch.int64):
        is_plain = cell.is_cpu and cell.layout == torch.strided and not cell.is_nested
        yield from cell.flatten().tolist() if is_plain and cell.numel() <= MOST_SHOWN else ()


def parts_of(batch: object) -> list[object]:
    """Its tensors, arrays and lists of plain values."""
    if isinstance(batch, torch.Tensor | np.ndarray | _Plain):
        return [batch]
    each = (
        list(batch.values())
        if isinstance(batch, Mapping)
        else batch
        if isinstance(batch, list | tuple)
        else []
    )
    if each is batch and all(isinstance(part, _Plain) for part in each):
        return [tuple(each)]
    return [inner for part in each for inner in parts_of(part)]


def rows_in(batch: object) -> int:
    """By its first column."""
    if isinstance(batch, Mapping | tuple):
        return rows_in(next(iter(batch.values() if isinstance(batch, Mapping) else batch), None))
    if isinstance(batch, torch.Tensor):
        return int(batch.size(0)) if batch.ndim else 1  # A nested one has no `len`.
    return len(batch) if isinstance(batch, list) or (isinstance(batch, np.ndarray) and batch.ndim) else 1


def _sizes_in(batch: object, depth: int = 3) -> set[int]:
    """The lengths of all that may be a column of it."""
    if isinstance(batch, torch.Tensor | np.ndarray | _Plain) or not depth:
        return {rows_in(batch)}
    if isinstance(batch, list | tuple):
        sizes, members = {len(batch)}, batch[:_MOST_COLUMNS]
    else:
        fields = batch if isinstance(batch, Mapping) else getattr(batch, "__dict__", {})
        sizes, members = set(), list(islice(fields.values(), _MOST_COLUMNS))
    return sizes.union(*(_sizes_in(member, depth - 1) for member in members))


def checksums(parts: list[object]) -> set[int]:
    found = set[int]()
    for number, part in enumerate(parts):
        with suppress(RuntimeError, TypeError):  # A sparse or nested tensor has no such bytes.
            if isinstance(part, torch.Tensor):
                part = part.detach().cpu().contiguous().flatten().view(torch.uint8).numpy()
            found.add(
                checksum(number, xxh3_64_intdigest(part.tobytes()) if isinstance(part, np.ndarray) else part)
            )
    return found


class Balance:
    """Whether as many rows have come out of a wrapper as went in. That needs no ids."""

    def __init__(self) -> None:
        self._given: dict[tuple[Stream, int], tuple[int, int]] = {}
        self._owed = 0
        """How many more rows all the streams have given than the batches have had."""
        self._uneven: set[Stream] = set()
        """Those of which some batch had other than the rows that were read for it."""
        self._has_split = False
        """Whether nothing was read for some batch."""
        self._has_ids = False

    def follow(self, tally: Tally, batch: object) -> None:
        items, rows = Counter[Stream](), Counter[Stream]()
        for key, given in tally.given.items():
            before, self._given[key] = self._given.get(key, (0, 0)), given
            items[key[0]] += given[0] - before[0]
            rows[key[0]] += given[1] - before[1]
        if not self._given:
            return
        sizes = _sizes_in(batch) - {1}
        if rows.total() not in sizes:
            self._uneven |= {
                each for each in rows if rows[each] > 1 and not sizes & {rows[each], items[each]}
            }
        self._has_split |= not (rows or tally.reads)
        self._has_ids = bool(values_in(batch, "id"))
        self._owed += rows.total() - rows_in(tuple(batch) if isinstance(batch, list) else batch)

    def is_clear(self, stream: Stream, lead: int) -> bool:
        """Of a wrapper that has not read ahead, any column may show that. Ids that cannot be followed are believed."""
        is_even = stream not in self._uneven or self._has_ids
        return not self._owed or (is_even and not (lead or self._has_split))


class Witness:
    """Follows the rows of a pass's only stream into its batches, and gives up at the first that it cannot place."""

    def __init__(self) -> None:
        self.stream: Stream | None = None
        self.column = ""
        self._is_lost = False
        self._unused: OrderedDict[object, tuple[int, int]] = OrderedDict()
        """The worker and the item of each row that no batch has had."""
        self._sizes: dict[tuple[int, int], int] = {}
        """The rows of each item that is still ahead."""
        self._read: dict[int, int] = {}
        self._reached: dict[int, int] = {}
        """By worker, the last item with a row in a batch."""
        self._behind = 0
        """How many rows up to there were in none: they are dropped, or held."""
        self._holds = False
        """Whether one of those has come after all."""
        self.balance = Balance()

    def follow(self, tally: Tally, batch: object) -> tuple[int, int] | None:
        """How many items a resume after this batch must skip, and may, if the rows show that."""
        was_behind = self._behind
        self._is_lost = self._is_lost or not (all(map(self._add, tally.shown)) and self._use(batch))
        if self._is_lost or not self.stream:
            self._unused.clear()
            return None
        workers = self.stream.workers
        least = max((count - 1) * workers + worker + 1 for worker, count in self._reached.items())
        if self._behind and (
            self._holds or not was_behind
        ):  # Only a later batch shows that rows were dropped.
            return least, -1
        counts = self._read if self._behind else self._reached  # A filter may have dropped those ahead too.
        return least, min(counts.get(worker, 0) * workers + worker for worker in range(workers))

    def _add(self, item: Shown) -> bool:
        self.stream, self.column = self.stream or item.stream, self.column or item.column
        place, before = (item.worker, item.number), len(self._unused)
        is_next = item.number == self._read.get(item.worker, 0) + 1
        self._read[item.worker], self._sizes[place] = item.number, len(item.values)
        self._unused.update(dict.fromkeys(item.values, place))
        return is_next and item.stream == self.stream and len(self._unused) == before + len(item.values)

    def _use(self, batch: object) -> bool:
        values, before = values_in(batch, self.column), dict(self._reached)
        for value in values:
            if value not in self._unused:
                return False
            worker, number = self._unused.pop(value)
            reached = self._reached.get(worker, 0)
            self._holds |= number <= before.get(worker, 0)
            self._behind += sum(self._sizes.pop((worker, each + 1)) for each in range(reached, number)) - 1
            self._reached[worker] = max(reached, number)
        while len(self._unused) > MOST_SHOWN:
            self._unused.popitem(last=False)
        return bool(values)
