"""Every cell reads back as it was given, or is refused.

Arrow infers one type for a column of Python objects, and silently changes the cells that do not fit it. So a column
is trusted only if each of its levels has one plain class. Any other is read back, and compared cell by cell.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import date, datetime, time, timedelta, timezone
from itertools import chain, repeat
from operator import attrgetter
from types import NoneType
from typing import Any, NoReturn

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client import _classes
from hedgerow.errors import InvalidInput
from hedgerow.values.logical import MAX_DEPTH

_LISTS: tuple[type[Any], ...] = list, tuple, set, np.ndarray, type({}.values())
_NUMBERS = {np.dtype(code).type for code in "?bBhHiIlLefd"}
_PLAIN = {bool, int, float, str, bytes, date, np.str_, *_NUMBERS}
_MAY_BE_NAN = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_null
_LONGEST = timedelta(microseconds=2**63 - 1)
_REMEDY = "give its cells one class, unit and zone, and None for a missing one, or pass a typed Series or Arrow array"


class Cells:
    """A column whose type Arrow infers. Make it first, since Arrow crashes on some. To pandas, a NaN cell is null."""

    def __init__(self, name: object, cells: Iterable[Any], is_pandas: bool) -> None:
        self._name, self._cells, self._is_pandas = name, cells, is_pandas
        self._is_settled = True
        self._is_plain = self._survey(_Members([cells]), 0)

    def kept(self, made: pa.ChunkedArray) -> pa.ChunkedArray:
        """What Arrow made of them, but with each set in order. That of its hashes differs between processes."""
        cells = self._cells
        if not self._is_settled:
            cells = list(map(_settled, cells))
            made = pa.chunked_array([pa.array(cells, made.type, from_pandas=self._is_pandas)])
        if self._is_pandas and any(map(_has_inner_nulls, made.chunks)):
            # Arrow takes a NaN among a cell's numbers for a null too.
            given = zip(cells, made.is_null().to_pylist(), strict=True)
            unmark = _unmarker(made.type)
            cells = [None if is_null else unmark(cell) if unmark else cell for cell, is_null in given]
            plain = Cells(self._name, cells, is_pandas=False)
            try:
                return plain.kept(pa.chunked_array([pa.array(cells)]))
            except (pa.ArrowInvalid, pa.ArrowTypeError):
                self._refuse(f"has a NaN inside a cell, among values that are no floats: {_REMEDY}")
        if not self._is_plain:
            for cell, read in zip(cells, values.as_objects(made), strict=True):
                if not self._is_same(cell, read):
                    self._refuse(
                        f"would be {made.type!s:.200}, in which {cell!r:.100} reads back as {read!r:.100}: {_REMEDY}"
                    )
        return made

    def _survey(self, level: "_Members", depth: int, dtypes: Iterable[np.dtype[Any]] = ()) -> bool:
        """Whether this level and those below are plain. `dtypes` are those of NumPy's arrays, which stay shut."""
        if depth > MAX_DEPTH:
            self._refuse(f"is nested more than {MAX_DEPTH} levels deep")
        kinds = level.kinds()
        if self._is_pandas and float in kinds and not kinds <= {float, int, NoneType}:
            level = _Members([[cell for cell in level if type(cell) is not float or cell == cell]])
            kinds = level.kinds()
        if any(issubclass(kind, set) or (depth and self._is_pandas and _is_mark(kind)) for kind in kinds):
            self._is_settled = False
        lists = {kind for kind in kinds if issubclass(kind, _LISTS)}
        dicts = {kind for kind in kinds if issubclass(kind, dict)}
        leaves = (kinds - lists - dicts - {NoneType}) | {dtype.type for dtype in dtypes}
        if np.datetime64 in leaves and sum(issubclass(kind, np.generic) for kind in leaves) > 1:
            self._refuse(f"mixes NumPy's times with other values: {_REMEDY}")

        def only(wanted: set[type[Any]]) -> list[Any]:
            return list(level) if kinds == wanted else [cell for cell in level if type(cell) in wanted]

        is_plain = bool(lists) + bool(dicts) + bool(leaves) <= 1 and _are_plain(leaves, level)
        if lists:
            is_plain &= self._survey_lists(only(lists), lists, depth + 1)
        if dicts:
            is_plain &= self._survey_dicts(only(dicts), depth + 1)
        return is_plain

    def _survey_lists(self, rows: list[Any], kinds: set[type[Any]], depth: int) -> bool:
        dtypes = set[np.dtype[Any]]()
        if kinds == {np.ndarray} and np.dtype(object) not in (own := set(map(attrgetter("dtype"), rows))):
            rows, dtypes = [], own
        elif any(issubclass(kind, np.ndarray) for kind in kinds):
            if any(map(np.ma.is_masked, rows)):
                self._refuse(f"has a mask inside a cell: {_REMEDY}")
            dtypes = {row.dtype for row in rows if _is_typed(row)}
            rows = [row for row in rows if not _is_typed(row)]
        return self._survey(_Members(rows), depth, dtypes) and all(dtype.isnative for dtype in dtypes)

    def _survey_dicts(self, rows: list[Any], depth: int) -> bool:
        is_plain = True
        for key in set().union(*rows):
            if not isinstance(key, str):
                self._refuse(f"has a dict whose key {key!r:.80} is no text")
            is_plain &= self._survey(_Members([list(map(dict.get, rows, repeat(key)))]), depth)
        return is_plain

    def _refuse(self, fault: str) -> NoReturn:
        raise InvalidInput(f"the column {self._name!r:.80} {fault}")

    def _is_same(self, cell: Any, read: Any) -> bool:
        """Equal numbers are the same, whatever their classes. A truth value is no number, and a time has its offset."""
        if isinstance(cell, pa.Scalar):
            return isinstance(read, pa.Array) or self._is_same(cell.as_py(), read)
        if isinstance(cell, np.datetime64 | np.timedelta64):
            return _is_same_time(cell, read)
        if read is None:
            return cell is None or self._is_pandas
        if isinstance(read, dict):  # A field that one cell lacks is null there.
            is_dict = isinstance(cell, dict) and cell.keys() <= read.keys()
            return is_dict and all(map(self._is_same, map(cell.get, read), read.values()))
        if isinstance(read, list):
            return isinstance(cell, _LISTS) and len(cell) == len(read) and all(map(self._is_same, cell, read))
        if isinstance(cell, np.generic):
            cell = cell.item()  # NumPy would compare in the narrower type.
        if isinstance(cell, datetime) and isinstance(read, datetime):
            # One in a fold equals none of another zone.
            is_same_clock = cell.replace(tzinfo=None) == read.replace(tzinfo=None)
            return is_same_clock and cell.utcoffset() == read.utcoffset()
        if isinstance(cell, np.ndarray) or isinstance(cell, bool) != isinstance(read, bool):
            return False
        return bool(cell == read or (cell != cell and read != read))


class _Members:
    """Those of some lists, which can be gone through again without a copy."""

    def __init__(self, lists: Iterable[Any]) -> None:
        self._lists = lists

    def __iter__(self) -> Iterator[Any]:
        return chain.from_iterable(self._lists)

    def kinds(self) -> set[type[Any]]:
        return _classes.of_members(self._lists)


def _is_typed(cell: object) -> bool:
    return isinstance(cell, np.ndarray) and cell.dtype != object


def _are_plain(kinds: set[type[Any]], cells: Iterable[Any]) -> bool:
    if kinds in ({datetime}, {time}):
        zones = {id(cell.tzinfo): cell.tzinfo for cell in filter(None, cells)}.values()
        # A zone whose offset changes has times that its clocks skip.
        fixed = (NoneType, timezone) if kinds == {datetime} else NoneType
        return len(zones) == 1 and isinstance(next(iter(zones)), fixed)
    if kinds == {timedelta}:
        return max(map(abs, filter(None, cells)), default=_LONGEST) <= _LONGEST
    # Arrow refuses an integer that a double would round.
    return (len(kinds) <= 1 and kinds <= _PLAIN) or kinds == {int, float}


def _is_same_time(cell: Any, read: Any) -> bool:
    if read is None or np.isnat(cell):
        return read is None and bool(np.isnat(cell))
    if isinstance(read, pa.Array):
        return bool(read.to_numpy(zero_copy_only=False)[0] == cell)
    if not isinstance(read, date if isinstance(cell, np.datetime64) else timedelta) or getattr(
        read, "tzinfo", None
    ):
        return False
    return bool(getattr(read, "asm8", read) == cell)  # That of pandas' classes has their nanoseconds.


def _has_inner_nulls(array: pa.Array) -> bool:
    if pa.types.is_struct(array.type):
        members = array.drop_null().flatten()
    else:
        members = [array.flatten()] if pa.types.is_list(array.type) else []
    return any(member.null_count or _has_inner_nulls(member) for member in members)


def _unmarker(type: pa.DataType) -> Callable[[Any], Any] | None:
    """What puts None for NaN in a cell of this type. Among text, lists and the like, that is pandas' missing value."""
    if any(is_kind(type) for is_kind in _MAY_BE_NAN):
        return None
    inner = {field.name: _unmarker(field.type) for field in map(type.field, range(type.num_fields))}
    member = inner[type.value_field.name] if pa.types.is_list(type) else None

    def unmarked(cell: Any) -> Any:
        if isinstance(cell, dict):
            return {key: each(it) if (each := inner.get(key)) else it for key, it in cell.items()}
        if member and isinstance(cell, _LISTS) and not _is_typed(cell):
            return list(map(member, cell))
        return None if isinstance(cell, float) and cell != cell else cell

    return unmarked


def _settled(cell: Any) -> Any:
    """With each set in order, and None for pandas' own marks of a missing value."""
    if isinstance(cell, set):
        members = sorted(cell, key=repr)  # which also settles those that cannot be compared
        with suppress(TypeError):
            members = sorted(members)
        cell = members
    if isinstance(cell, dict):
        return {name: _settled(value) for name, value in cell.items()}
    if isinstance(cell, _LISTS) and not (_is_typed(cell) or isinstance(cell, pa.MonthDayNano)):
        return list(map(_settled, cell))
    return None if _is_mark(type(cell)) else cell


def _is_mark(kind: type[Any]) -> bool:
    return kind.__name__ in ("NAType", "NaTType")
