"""The requests about audio that stays where it is. Rows with links come by `uploads.ImportKeyed`."""

from typing import NamedTuple

from hedgerow.api.request import DATA_BYTES, NAMES_BYTES, Access, Cost, Position, Request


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
    """Each "address" in the data whose row's audio only its source has, with its "unread"."""

    cost = Cost("lookup", DATA_BYTES)
    commit: str
    with_absorbed: bool = False


class ListUnreadIds(Request[None], frozen=True):
    """As `ListUnread`, for the rows that each "id" in the data has or had. With no commit, those on any branch."""

    cost = Cost("lookup", DATA_BYTES)
    commit: str


class ListAllUnread(Request[tuple[int, int]], frozen=True):
    """As `ListUnread`, for the rows of any commit in the next few segments.

    The answer is the next `after`, or 0, and how many of those segments are lost.
    """

    answer = tuple[int, int]
    cost = Cost("scan", NAMES_BYTES)
    after: Position
    with_absorbed: bool = False


class Absorb(Request[None], frozen=True):
    """Its data has each "link" and its "payload". It can be repeated."""

    takes_room = True
    cost = Cost("write", DATA_BYTES)

    @property
    def access(self) -> Access:
        return "write"


class Secure(Request[None], frozen=True):
    """Verifies what is stored for each "link" in its data. Its "is_safe" says whether the source can go."""

    cost = Cost("scan", DATA_BYTES)

    @property
    def access(self) -> Access:
        return "write"
