"""The requests about audio that stays where it is. Rows with links come by `uploads.ImportKeyed`."""

from typing import NamedTuple

from hedgerow.api.costs import DATA_BYTES, NAMES_BYTES, Cost
from hedgerow.api.request import Access, Position, Request


class Place(NamedTuple):
    root: str
    revision: int


class ListPlaces(Request[dict[str, Place]], frozen=True):
    answer = dict[str, Place]
    cost = Cost("ref", NAMES_BYTES)


class NamePlace(Request[None], frozen=True):
    cost = Cost("ref", NAMES_BYTES)
    name: str
    root: str
    revision: Position
    """That of the name as it is now, or 0."""

    @property
    def access(self) -> Access:
        return "admin"


class FindLinked(Request[int], frozen=True):
    """The "start" and "stop" addresses of the next rows that may have links. The answer is the next `start`."""

    answer = int
    cost = Cost("listing", NAMES_BYTES)
    commit: str
    start: Position


class ListUnread(Request[None], frozen=True):
    """The column `LINK` for those of the rows at each "address" in the data whose audio only its source has."""

    cost = Cost("lookup", DATA_BYTES)
    commit: str


class Absorb(Request[None], frozen=True):
    """Its data has each "link" and its "payload". It can be repeated."""

    cost = Cost("write", DATA_BYTES)

    @property
    def access(self) -> Access:
        return "write"
