"""What pandas adds to a table, and is no part of its data."""

import re

import pyarrow as pa

_UNNAMED_INDEX = re.compile(r"__index_level_\d+__")


def without_index(table: pa.Table) -> pa.Table:
    """Drop the columns that Arrow made of a DataFrame's index. One with a name of its own, such as `id`, is data."""
    if b"pandas" not in (table.schema.metadata or {}):
        return table
    return table.select(
        [at for at, name in enumerate(table.column_names) if not _UNNAMED_INDEX.fullmatch(name)]
    )
