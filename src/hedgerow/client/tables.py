"""The caller's data, as the tables that are sent."""

import sys
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow import values
from hedgerow.api import limits
from hedgerow.client.cells import Cells
from hedgerow.errors import InvalidInput

_NOT_ARROW = TypeError, ValueError, OverflowError, pa.ArrowException
_FEW_CHUNKS = 256
_SMALL_CHUNK_BYTES = 64 << 10
_VIEWS = types.is_string_view, types.is_binary_view, types.is_list_view, types.is_large_list_view


def as_table(data: Any) -> pa.Table:
    try:
        if isinstance(data, loaded("pandas", "DataFrame")):
            strings = {name: object for name, dtype in data.dtypes.items() if is_padded(dtype)}
            frame = data.astype(strings) if strings else data
            # By default an index that is a range is no column.
            make = partial(pa.Table.from_pandas, frame, preserve_index=bool(index_names(data)) or None)
            unnamed = frame.index.set_names([None] * frame.index.nlevels)  # A name may be a level's number.
            levels = [(name, unnamed.get_level_values(at)) for at, name in enumerate(frame.index.names)]
            data = with_kept_cells(make, [*frame.items(), *levels])
        elif isinstance(data, loaded("pandas", "Series")):
            records = {"records": data}
            data = with_kept_cells(partial(pa.table, records), records.items()).column(0)
        elif isinstance(data, loaded("polars", "DataFrame")):
            for series in data:
                require_no_objects(series)
        elif isinstance(data, dict):
            for name, column in data.items() if len(data) > 1 else ():
                if isinstance(column, Mapping | set | frozenset):
                    raise InvalidInput(f"a column must be a list, and {name!r} is a {type(column).__name__}")
            columns = {name: as_column(in_order(column)) for name, column in data.items()}
            data = with_kept_cells(partial(pa.table, columns), columns.items())
            require_one_order(columns, data)
        table = data if isinstance(data, pa.Table) else pa.table(data)
    except _NOT_ARROW as error:
        raise InvalidInput(f"the data is not Arrow data: {error}") from None
    _require_no_pandas_types(table)
    return _decoded(_joined(table))


def _require_no_pandas_types(table: pa.Table) -> None:
    """Only their storage would be kept, which lacks a period's unit and an interval's closed side."""
    if any(map(_pandas_type, table.schema.types)):
        for field in values.without_index(table).schema:
            if name := _pandas_type(field.type):
                raise InvalidInput(
                    f"the column {field.name!r:.80} has a {name}, which would read back as bare numbers;"
                    " convert it first, as with .astype(str)"
                )


def _pandas_type(type: pa.DataType) -> str:
    if isinstance(type, pa.BaseExtensionType) and type.extension_name.startswith("pandas."):
        return str(type.extension_name)
    if types.is_dictionary(type := values.storage_type(type)):
        return _pandas_type(type.value_type)
    return max((_pandas_type(type.field(at).type) for at in range(type.num_fields)), default="")


def index_names(data: Any) -> list[object]:
    """Those that the levels of a DataFrame's index have."""
    is_frame = isinstance(data, loaded("pandas", "DataFrame"))
    return [name for name in data.index.names if name is not None] if is_frame else []


def in_order(items: Any) -> Any:
    """A set's order differs between processes, and a rerun must make the same request."""
    return sorted(items, key=str) if isinstance(items, set | frozenset) else items


def id_table(ids: Any) -> pa.Table:
    if isinstance(ids, str | bytes):
        raise InvalidInput(f"ids must be a list of text, not the single value {ids!r:.80}")
    try:
        ids = as_column(ids)
        is_arrow = isinstance(ids, pa.Array | pa.ChunkedArray)
        table = with_kept_cells(lambda: pa.table({"id": ids if is_arrow else pa.array(ids)}), [("id", ids)])
    except _NOT_ARROW as error:
        raise InvalidInput(f"ids must be a list of text: {error}") from None
    return _decoded(_joined(table))


def _joined(table: pa.Table) -> pa.Table:
    """Arrow joins small chunks far faster than a store could, and each would be a message of its own."""
    for at, column in enumerate(table.columns):
        if column.num_chunks > _FEW_CHUNKS and not _travels_badly(column.type):
            with suppress(pa.ArrowException):
                column.validate()
                is_shared = types.is_dictionary(column.type)
                size_bytes = column.get_total_buffer_size() + 8 * len(column) if is_shared else column.nbytes
                if size_bytes < min(
                    column.num_chunks * _SMALL_CHUNK_BYTES, limits.MAX_WRITE_BYTES // table.num_columns
                ):
                    table = table.set_column(at, table.field(at), column.combine_chunks())
    return table


def _decoded(table: pa.Table) -> pa.Table:
    """Without the encodings that travel badly. A fault in one is refused here, since it might not arrive as one."""
    room = limits.MAX_WRITE_BYTES
    for at in [at for at, type in enumerate(table.schema.types) if _travels_badly(type)]:
        try:
            name = table.field(at).name
        except UnicodeDecodeError:
            raise InvalidInput("the name of a column is not UTF-8") from None
        try:
            (column := table.column(at)).validate()
            values.logical_type(column.type)
            for chunk in column.chunks:
                if (room := room - values.expanded_bytes(chunk, room)) < 0:
                    raise InvalidInput(
                        f"it takes the data over the limit of {limits.MAX_WRITE_BYTES:,} bytes"
                    )
            column.validate(full=True)
            table = table.set_column(at, name, values.canonical(column))
        except (InvalidInput, IndexError, UnicodeDecodeError, pa.ArrowException) as error:
            raise InvalidInput(f"the column {name!r:.80}: {error}") from None
    return table


def _travels_badly(type: pa.DataType, is_shared: bool = False) -> bool:
    """A slice of views keeps all its buffers. Arrow leaves out a dictionary that equals the last, as 0.0 does -0.0.

    It also leaves out a dictionary that is the values of another, whose indices then pass for values.
    """
    if types.is_dictionary(type := values.storage_type(type)):
        return is_shared or _travels_badly(type.value_type, is_shared=True)
    if any(test(type) for test in _VIEWS) or (is_shared and types.is_floating(type)):
        return True
    return any(_travels_badly(type.field(at).type, is_shared) for at in range(type.num_fields))


# ------------------------------------------------------------------------------------------------------------
# What a caller's column may be: cells in one dimension, in an order that is the same in every process.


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
