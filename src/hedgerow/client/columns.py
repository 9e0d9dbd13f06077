"""What a caller's column may be: cells in one dimension, in an order that is the same in every process."""

import re
import sys
from array import array
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain, combinations, pairwise, product
from operator import eq
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow.errors import InvalidInput

_LISTS: tuple[type[Any], ...] = list, tuple, np.ndarray, type({}.values())
"""What Arrow makes a list of, besides a set."""
_WORD = re.compile(r"\d+|[^\W\d_]+")
_LAST_WORD = re.compile(rf"({_WORD.pattern})\Z")


def loaded(module: str, name: str) -> Any:
    """A class for `isinstance`, if its module is in use. Another thread may be in the middle of importing it."""
    return getattr(sys.modules.get(module), name, ())


def is_padded(dtype: object) -> bool:
    return isinstance(dtype, np.dtype) and dtype.kind in "SU"


def as_column(column: Any) -> Any:
    """Arrow would cut NumPy's strings at a NUL, and take one text's letters, or the addresses of Polars' objects."""
    if isinstance(column, loaded("pandas.arrays", "NumpyExtensionArray")) and column.dtype.kind in "SU":
        column = column.to_numpy()
    if is_padded(getattr(column, "dtype", None)):
        return pa.array(as_column(column.tolist()), pa.binary() if column.dtype.kind == "S" else pa.string())
    if isinstance(column, str) or _is_bytes(column):
        raise InvalidInput(f"a column must be a list, not the single value {column!r:.80}")
    if getattr(column, "ndim", 1) > 1 and (
        hasattr(column, "columns") or isinstance(column, np.ndarray | memoryview)
    ):
        raise InvalidInput(f"a column must be a list, not a {type(column).__name__} of several dimensions")
    if isinstance(column, loaded("polars", "Series")):
        require_no_objects(column)
        if isinstance(column.dtype, (loaded("polars", "List"), loaded("polars", "Array"))):
            return column.to_arrow()  # Its cells are Series, which Arrow does not know.
        if _has_nanoseconds(column):
            raise InvalidInput(
                f"the column {column.name!r} has nanoseconds, which a Series in a dict loses; pass a DataFrame"
            )
    return list(column) if isinstance(column, Iterator) else column


def require_no_objects(series: Any) -> None:
    if series.dtype.is_object():
        raise InvalidInput(f"the column {series.name!r} holds Python objects, which cannot be stored")


def _has_nanoseconds(series: Any) -> bool:
    """Whether a Series of Polars has a time that is finer than Python's."""
    if isinstance(series.dtype, loaded("polars", "Struct")):
        return any(map(_has_nanoseconds, series.struct.unnest()))
    if series.dtype.is_nested():
        return _has_nanoseconds(series.explode())
    is_fine = (
        isinstance(series.dtype, loaded("polars", "Time")) or getattr(series.dtype, "time_unit", "") == "ns"
    )
    return is_fine and bool((series.to_physical() % 1000 != 0).any())


def _is_bytes(column: Any) -> bool:
    """Whether it is a buffer with no type of its own for its items."""
    if not isinstance(column, list | np.ndarray | array):
        with suppress(TypeError), memoryview(column) as view:
            return view.format in ("B", "b", "c")
    return False


def require_one_order(columns: Mapping[str, Any], table: pa.Table) -> None:
    """Arrow pairs Series by position, and pandas by their labels. Refuses them where both can be meant, and differ."""
    series = loaded("pandas", "Series")
    labels = {name: column.index for name, column in columns.items() if isinstance(column, series)}
    own = labels.get("id")
    for name, index in list(labels.items()) if "id" in columns else ():
        if own is not None and index.names == own.names and _is_same(index, own):
            continue
        # A level that repeats is one of groups, whose names may well be ids too.
        levels = [level for level in _levels(index) if index.nlevels == 1 or level.is_unique]
        texts = [level.astype(object) for level in levels if level.dtype.kind in "OU"]
        numbers = [level.astype(str).astype(object) for level in levels if _may_be_numbered_ids(level)]
        ids = loaded("pandas", "Index")(table["id"].to_pylist() if texts or numbers else [], object)
        named = [level for level in numbers if level.name is not None]  # Others may number the rows too.
        if any(level.equals(ids) for level in texts + named):
            del labels[name]
        elif any(level.isin(ids).all() and not level.equals(ids) for level in numbers) or (
            any(level.isin(ids).any() for level in texts) and not _is_same(index, own)
        ):
            raise _two_orders(f"the index of {name!r} has ids, and is not the column 'id'")
    for (one, ours), (other, theirs) in combinations(labels.items(), 2):
        if not _has_one_order(ours, theirs):
            raise _two_orders(f"{one!r} and {other!r} have different indexes")
    is_mixed = any(index.nlevels == 1 for index in labels.values())
    grouped = {
        name: index for name, index in labels.items() if name != "id" and _may_be_regrouped(index, is_mixed)
    }
    others = [index for name, index in labels.items() if name not in grouped]
    for name, index in grouped.items() if "id" in columns else ():
        if not any(_shares_labels(index, other) for other in others) and not _spell(table["id"], index):
            raise InvalidInput(
                f"{name!r} is in the order of its groups, and nothing shows that the ids are; if they are, use"
                " .to_numpy(), and if not, put it in the ids' frame first, as groupby(...).transform(...) does"
            )


def _may_be_regrouped(index: Any, is_mixed: bool) -> bool:
    """Whether it is like that of `groupby(...).rolling(...)`: runs of named groups, and then the rows' labels.

    `concat` with keys names no level. `set_index` names all, as `on=` does, so those count only if `is_mixed`:
    a Series with one level shows that the columns are not of one frame.
    """
    if index.nlevels == 1 or index.empty:
        return False
    if not is_mixed and (index.names[-1] is not None or all(name is None for name in index.names)):
        return False
    starts = np.zeros(len(index) - 1, bool)
    for depth, codes in enumerate(index.codes[:-1], 1):
        starts |= np.diff(codes) != 0
        is_grouping = not starts.all() or (depth == 1 and index.names[0] is not None)
        groups = _unnamed(index).droplevel(list(range(depth, index.nlevels))).unique()
        if is_grouping and 1 < len(groups) == starts.sum() + 1:
            return True
    return False


def _shares_labels(ours: Any, theirs: Any) -> bool:
    pairs = product(_levels(ours), _levels(theirs))
    return any(one.is_unique and _is_same(one, other) for one, other in pairs) or _is_same(ours, theirs)


def _spell(ids: pa.ChunkedArray, index: Any) -> bool:
    """Whether the ids are the rows' labels, or each names the group that it stands beside."""
    texts = list(map(str, ids.to_pylist()))
    if any(all(map(eq, texts, map(str, level))) for level in _levels(index)):
        return True
    starts = np.flatnonzero(np.diff(index.codes[:-1], prepend=-2).any(axis=0))
    runs = zip(index[starts], pairwise([*starts, len(texts)]), strict=True)
    return all(_all_say(texts[start:end], _words(*labels[:-1])) for labels, (start, end) in runs)


def _all_say(texts: list[str], words: set[str]) -> bool:
    """Whole words that all begin with, as a group's ids mostly do, are looked at once."""
    first = min(texts)
    shared = _LAST_WORD.sub("", first[: [*map(eq, first, max(texts)), False].index(False)])
    return words <= _words(shared) or all(words <= _words(text) for text in texts)


def _words(*labels: object) -> set[str]:
    return {word.lstrip("0") for word in _WORD.findall(" ".join(map(str, labels)))}


def _may_be_numbered_ids(level: Any) -> bool:
    counts = loaded("pandas", "RangeIndex")(len(level))
    return (
        level.dtype.kind in "iu"
        and level.is_unique
        and (level.name is not None or not _is_same(level.sort_values(), counts))
    )


def _levels(index: Any) -> list[Any]:
    return [_unnamed(index).get_level_values(at).rename(name) for at, name in enumerate(index.names)]


def _unnamed(index: Any) -> Any:
    """pandas takes a level's number for a name first, and a table with no header has numbers for names."""
    return index.set_names([None] * index.nlevels)


def _is_same(index: Any, other: Any) -> bool:
    """Whatever their dtypes."""
    if other is None or (index.nlevels != other.nlevels and index.dtype != other.dtype):
        return False  # Only objects can be the tuples of several levels.
    return bool(index.equals(other) or index.astype(object).equals(other.astype(object)))


def _has_one_order(ours: Any, theirs: Any) -> bool:
    """The result of a groupby has the rows' labels as one of its levels. An index that only counts has no labels."""
    if _is_same(ours, theirs):
        return True
    if ours.nlevels == theirs.nlevels == 1 and not ours.astype(object).isin(theirs.astype(object)).any():
        return True
    counts = loaded("pandas", "RangeIndex")(len(ours))
    is_paired = _is_same(ours, counts) or _is_same(theirs, counts)
    for one, other in product(_levels(ours), _levels(theirs)):
        if one.is_unique and other.is_unique:
            if _is_same(one, other):
                is_paired = True
            elif one.astype(object).isin(other.astype(object)).all():
                return False
    return is_paired


def _two_orders(cause: str) -> InvalidInput:
    return InvalidInput(
        f"{cause}; to pair the values by position, use .to_numpy(), and by index, make one DataFrame of them"
    )


def with_sorted_sets(table: pa.Table, columns: Iterable[Any]) -> pa.Table:
    """Arrow lists a set in the order of its hashes. `columns` are what the table's first columns were made of."""
    for at, (field, column) in enumerate(zip(table.schema, columns, strict=False)):
        if (depth := _list_depth(field.type)) and _holds_objects(column) and _has_set(column, depth):
            is_pandas = isinstance(column, loaded("pandas", "Series"))
            cells = column.tolist() if isinstance(column, np.ndarray) else column
            table = table.set_column(
                at, field, pa.array(list(map(_sorted, cells)), field.type, from_pandas=is_pandas)
            )
    return table


def _list_depth(type: pa.DataType) -> int:
    """The level of its deepest list, or 0. No set can lie below that."""
    below = max((_list_depth(type.field(at).type) for at in range(type.num_fields)), default=0)
    return below + 1 if below or types.is_list(type) else 0


def _holds_objects(column: Any) -> bool:
    if hasattr(column, "dtype"):
        return str(column.dtype) == "object"
    return not any(hasattr(column, f"__arrow_{name}__") for name in ("array", "c_array", "c_stream"))


def _has_set(cells: Iterable[Any], depth: int) -> bool:
    """It looks at no member of the deepest lists, and `map` looks at those lists with no loop in Python."""
    if any(issubclass(kind, set) for kind in set(map(type, cells))):
        return True
    return depth > 1 and _has_set(list(chain.from_iterable(map(_members, cells))), depth - 1)


def _members(cell: Any) -> Iterable[Any]:
    if isinstance(cell, np.ndarray) and cell.dtype != object:
        return ()
    return cell.values() if isinstance(cell, dict) else cell if isinstance(cell, _LISTS) else ()


def _sorted(cell: Any) -> Any:
    if isinstance(cell, set):
        members = sorted(cell, key=repr)  # which also settles those that cannot be compared
        with suppress(TypeError):
            return sorted(members)
        return members
    if isinstance(cell, dict):
        return {name: _sorted(value) for name, value in cell.items()}
    return list(map(_sorted, _members(cell))) or cell
