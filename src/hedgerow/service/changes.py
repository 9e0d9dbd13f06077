"""The requests that show what changed: between two commits, by a merge, and over the life of one sample."""

import msgspec

from hedgerow.api.differences import MergePolicy, Merging, Origin, Part
from hedgerow.api.outcomes import Failure
from hedgerow.api.request import DATA_BYTES, LISTS_BYTES, NAMES_BYTES, Cost, Request
from hedgerow.format.change import Counts


class ListParts(Request[list[Part]], frozen=True, omit_defaults=True):
    """The next page, by segment number. An empty page is the end."""

    answer = list[Part]
    cost = Cost("listing", NAMES_BYTES)
    old: str
    new: str
    after: int
    merging: Merging | None = None
    """With this, here and below, the new side is what merging `new` into `old` would give."""


class Compare(Request[None], frozen=True, omit_defaults=True):
    cost = Cost("scan", LISTS_BYTES)
    old: str
    new: str
    parts: list[Part]
    merging: Merging | None = None


class GetChanged(Request[None], frozen=True):
    """`Get` on the new side, with each payload's size and hash in its place."""

    cost = Cost("scan", DATA_BYTES)
    old: str
    new: str
    columns: list[str] | None
    """None for those of the rows."""
    merging: Merging | None = None


class Reviewed(msgspec.Struct, frozen=True):
    head: str
    source: str
    counts: Counts
    merging: Merging | None
    """None if the merge is refused even with `prefer`."""
    conflict: Failure | None


class ReviewMerge(Request[Reviewed], frozen=True):
    answer = Reviewed
    cost = Cost("question", NAMES_BYTES)
    source: str
    into: str
    policy: MergePolicy


class GetHistory(Request[list[Origin]], frozen=True):
    """The values travel beside the answer, as a column for each origin."""

    answer = list[Origin]
    cost = Cost("listing", NAMES_BYTES)
    commit: str
    id: str
