"""Filters: read from text or from an Arrow expression, sent as data, and evaluated by Arrow."""

from typing import TYPE_CHECKING, TypeAlias

if TYPE_CHECKING:
    from pyarrow.compute import Expression

    from hedgerow.filters.filter import Filter

Where: TypeAlias = "Expression | str"


def parse(where: object) -> "Filter":
    from hedgerow.filters.filter import Filter  # Imported late, since most workers never filter.

    return Filter(where)
