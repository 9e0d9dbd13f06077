"""What a caller's column may be: cells in one dimension, in an order that is the same in every process."""

import sys
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa

from hedgerow.client.cells import Cells
from hedgerow.errors import InvalidInput


def loaded(module: str, name: str) -> Any:
    """A class for `isinstance`, if its module is in use. Another thread may be in the middle of importing it."""
    return getattr(sys.modules.get(module), name, ())


def is_padded(dtype: object) -> bool:
    return isinstance(dtype, np.dtype) and dtype.kind in "SU"


def as_column(column: Any) -> Any:
    """Arrow would cut NumPy's strings at a NUL, and take one text's letters, or the addresses of Polars' objects."""
    if isinstance(column, loaded("pandas.arrays", "NumpyExtensionArray")) and column.dtype.kind in "SU":
        column = column.to_numpy()
    if type(column) is np.ndarray and column.ndim == 2 and column.dtype.kind in "biuf" and column.shape[1]:
        return pa.FixedSizeListArray.from_arrays(pa.array(column.ravel()), column.shape[1])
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
    """Arrow pairs Series by position, and pandas by their labels. Each must have an index by which both agree."""
    series = loaded("pandas", "Series")
    for name, column in columns.items() if "id" in columns else ():
        if isinstance(column, series):
            index, ids = column.index, columns["id"]
            own = ids.index if isinstance(ids, series) else loaded("pandas", "RangeIndex")(len(table))
            is_own = index.names == own.names and index.equals(own)
            if not is_own and index.tolist() != table["id"].to_pylist():
                raise InvalidInput(
                    f"the index of {name!r} is neither the ids nor that of the ids' column; to pair the values by"
                    " position, use .to_numpy(), and by index, make one DataFrame of them"
                )


def with_kept_cells(make: Callable[[], pa.Table], columns: Iterable[tuple[object, Any]]) -> pa.Table:
    """The table that Arrow makes, whose first columns are these."""
    inferred = [_inferred(name, column) for name, column in columns]
    table = make()
    for at, cells in enumerate(inferred[: table.num_columns]):
        if cells and pa.types.is_dictionary(table.field(at).type):
            cells.kept(pa.chunked_array([table.column(at).chunk(0).dictionary]))
        elif cells:
            kept = cells.kept(table.column(at))
            table = table.set_column(at, table.field(at).with_type(kept.type), kept)
    return table


def _inferred(name: object, column: Any) -> Cells | None:
    """The cells of a column, or the categories, if Arrow may change them."""
    if isinstance(dtype := getattr(column, "dtype", None), loaded("pandas", "CategoricalDtype")):
        return _inferred(name, dtype.categories)
    pandas = (
        loaded("pandas", "Series"),
        loaded("pandas", "Index"),
        loaded("pandas.api.extensions", "ExtensionArray"),
    )
    if (is_pandas := isinstance(column, pandas)) or isinstance(column, np.ndarray):
        if isinstance(dtype, np.dtype) and dtype.kind in "mM":
            _require_same_times(name, column)
        return Cells(name, column.tolist(), is_pandas) if str(dtype) == "object" else None
    is_arrow = any(hasattr(column, f"__arrow_{protocol}__") for protocol in ("array", "c_array", "c_stream"))
    return None if is_arrow or isinstance(column, range) else Cells(name, column, False)


def _require_same_times(name: object, column: Any) -> None:
    """Arrow takes a unit such as 10 ms for 1 ms, and cuts days to 32 bits."""
    given, read = np.asarray(column), pa.array(column).to_numpy(zero_copy_only=False)
    for at in np.flatnonzero((given != read) & ~np.isnat(read))[:1]:
        raise InvalidInput(f"the column {name!r:.80} has {given[at]!r}, which reads back as {read[at]!r}")
