"""What pandas adds to a table, and is no part of its data."""

import re
from collections.abc import Iterable

import pyarrow as pa

_UNNAMED_INDEX = re.compile(r"__index_level_\d+__")


def index_columns(names: Iterable[str], metadata: dict[bytes, bytes] | None) -> list[str]:
    """Those that Arrow made of a DataFrame's index. One with a name of its own, such as `id`, is data."""
    return list(filter(_UNNAMED_INDEX.fullmatch, names)) if metadata and b"pandas" in metadata else []


def without_index(table: pa.Table) -> pa.Table:
    if not (index := index_columns(names := table.column_names, table.schema.metadata)):
        return table
    return table.select([at for at, name in enumerate(names) if name not in index])
