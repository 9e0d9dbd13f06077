"""Filters: read from text or from an Arrow expression, sent as data, and evaluated by Arrow."""

import pickle
from contextlib import suppress
from typing import TYPE_CHECKING, TypeAlias, TypeVar

from hedgerow.errors import InvalidInput

if TYPE_CHECKING:
    from pyarrow.compute import Expression

    from hedgerow.filters.filter import Filter

Where: TypeAlias = "Expression | str"
T = TypeVar("T")


def as_bytes(where: object) -> bytes | None:
    """What it says now. An expression shares the memory of the caller's arrays, which may change."""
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

    return Filter(where)
