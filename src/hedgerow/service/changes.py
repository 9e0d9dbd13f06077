"""The requests that show what changed: between two commits, and over the life of one sample."""

from hedgerow.api.costs import LISTS_BYTES, NAMES_BYTES, Cost
from hedgerow.api.differences import Origin, Part
from hedgerow.api.request import Request


class ListParts(Request[list[Part]], frozen=True):
    """The next page, by segment number. An empty page is the end."""

    answer = list[Part]
    cost = Cost("listing", NAMES_BYTES)
    old: str
    new: str
    after: int


class Compare(Request[None], frozen=True):
    cost = Cost("scan", LISTS_BYTES)
    old: str
    new: str
    parts: list[Part]


class GetHistory(Request[list[Origin]], frozen=True):
    """The values travel beside the answer, as a column for each origin."""

    answer = list[Origin]
    cost = Cost("listing", NAMES_BYTES)
    commit: str
    id: str
