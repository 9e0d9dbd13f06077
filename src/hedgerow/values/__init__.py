"""What an Arrow value is, apart from how it is laid out: its type, equality, hash, size and text.

Nothing here does I/O. Arrays must be valid: check those from outside with `validate(full=True)` first.
"""

from hedgerow.values.assembly import Page, allocate, as_page, assemble
from hedgerow.values.columns import Columns, Data, Placed, Sent, as_table
from hedgerow.values.compare import differ, equal
from hedgerow.values.conversion import converted
from hedgerow.values.decimals import as_decimal
from hedgerow.values.expansion import (
    expanded_bytes,
    fixed_bytes,
    is_flat,
    nested_bytes,
    padding_bytes,
    varies,
)
from hedgerow.values.hashing import (
    Hasher,
    content_names,
    former_names,
    loose_type_name,
    table_hash,
    type_marks,
    type_name,
    value_names,
    with_marks,
)
from hedgerow.values.layout import canonical, row_bytes, without_extensions
from hedgerow.values.light import (
    COUNTING_BYTES,
    LIGHT_TYPES,
    MOST_LIGHT_BYTES,
    PAGE_BYTES,
    Column,
    Flat,
    Light,
    Paged,
    as_array,
    counting,
    counting_pages,
    length_range,
    light_pages,
    read_light_page,
)
from hedgerow.values.logical import bare_type, logical_type, reads_otherwise, sorted_type, storage_type, unify
from hedgerow.values.objects import as_objects, as_rows
from hedgerow.values.pandas_index import index_columns, without_index
from hedgerow.values.sparse import restore, thin
from hedgerow.values.text import as_text

__all__ = [
    "COUNTING_BYTES",
    "LIGHT_TYPES",
    "MOST_LIGHT_BYTES",
    "PAGE_BYTES",
    "Column",
    "Columns",
    "Data",
    "Flat",
    "Hasher",
    "Light",
    "Page",
    "Paged",
    "Placed",
    "Sent",
    "allocate",
    "as_array",
    "as_decimal",
    "as_objects",
    "as_page",
    "as_rows",
    "as_table",
    "as_text",
    "assemble",
    "bare_type",
    "canonical",
    "content_names",
    "converted",
    "counting",
    "counting_pages",
    "differ",
    "equal",
    "expanded_bytes",
    "fixed_bytes",
    "former_names",
    "index_columns",
    "is_flat",
    "length_range",
    "light_pages",
    "logical_type",
    "loose_type_name",
    "nested_bytes",
    "padding_bytes",
    "read_light_page",
    "reads_otherwise",
    "restore",
    "row_bytes",
    "sorted_type",
    "storage_type",
    "table_hash",
    "thin",
    "type_marks",
    "type_name",
    "unify",
    "value_names",
    "varies",
    "with_marks",
    "without_extensions",
    "without_index",
]
