"""Filters: read from text or from an Arrow expression, sent as data, and evaluated by Arrow.

A filter that names up to 131,072 ids reads no other row. Arrow's `~isin(...)` keeps nulls.

The two zeros are equal. NaN equals only NaN, so it passes `!= 1` and fails both `< 1` and `> 1`. That holds
between two columns too. DuckDB and Polars put it above every number.

After a column's first filter, `==`, `<`, `>` and `in` on it skip the writes in which no row can pass, so
import a speaker's clips together. Keys are not skipped.

Any other Arrow expression works in a scan, where each process evaluates it, but not in a subset. One that
could take many seconds or much memory on one row is refused.
"""

import pickle
from contextlib import suppress
from typing import TYPE_CHECKING, TypeAlias, TypeVar

from hedgerow.errors import InvalidInput
from hedgerow.util.threads import on_a_large_stack

if TYPE_CHECKING:
    from pyarrow.compute import Expression

    from hedgerow.filters.filter import Filter

Where: TypeAlias = "Expression | str"
T = TypeVar("T")

_SHALLOW_BYTES = 1 << 16
"""An expression with a shorter pickle is too shallow to overflow a stack."""


def as_bytes(where: object) -> bytes | None:
    """What it says now. An expression shares the memory of the caller's arrays, which may change."""
    if not type(where).__module__.startswith(
        "pyarrow."
    ):  # Another thread could wait for an import of this one's.
        return _pickled(where)
    # Arrow recurses even to pickle one, and nothing else shows how deep it is.
    said = on_a_large_stack(lambda: _pickled(where))
    if said and len(said) > _SHALLOW_BYTES:
        from hedgerow.filters.filter import Filter

        on_a_large_stack(lambda: Filter(where))
    return said


def _pickled(where: object) -> bytes | None:
    with suppress(Exception):  # `parse` refuses whatever cannot be pickled.
        return pickle.dumps(where)
    return None


def frozen(where: T) -> T:
    """A copy to keep. Arrow pickles a dictionary that is the values of another as its indices."""
    copy: T = pickle.loads(said) if (said := as_bytes(where)) else where
    equals = getattr(copy, "equals", None)
    if equals and not equals(where) and "dictionary" in (text := str(where)) and str(copy) != text:
        raise InvalidInput("where cannot hold a dictionary of a dictionary: decode it first")
    return copy


def parse(where: object) -> "Filter":
    from hedgerow.filters.filter import Filter  # Imported late, since most workers never filter.

    as_bytes(where)  # It refuses one that is too deep.
    return Filter(where)
