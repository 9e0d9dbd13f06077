"""The requests about large payloads: uploading them, linking to them, and reading them from their holders."""

import struct
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Outcome
from hedgerow.api.request import DATA_BYTES, LISTS_BYTES, NAMES_BYTES, Access, Cost, Position, Request
from hedgerow.enrich.protocol import ReadGaps
from hedgerow.format import payloads
from hedgerow.format.claims import I64
from hedgerow.format.keyed_rows import Promise
from hedgerow.service.messages import Get, ImportRows, Read, Take

# ------------------------------------------------------------------------------------------------------------
# The requests of an import whose large payloads are sent apart from its rows.

UploadId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]

lent: dict[str, Mapping[bytes, memoryview]] = {}
"""By upload, the chunks of the imports that this process is making into folders, under the keys that it worked out.

A folder's engine runs in the same process, so it takes the chunks from here, and needs no parts sent.
"""


class _ForBranch(Request[str], frozen=True):
    """The answer is the name of the caller's token."""

    answer = str
    branch: str

    @property
    def access(self) -> Access:
        return "write"

    @property
    def target(self) -> str:
        return self.branch


class HoldUpload(_ForBranch, frozen=True):
    """Begins an upload, or says that it still moves."""

    cost = Cost("heartbeat", NAMES_BYTES)
    upload: UploadId


class PutPart(_ForBranch, frozen=True):
    """Its data is one column of chunks."""

    takes_room = True
    cost = Cost("upload", LISTS_BYTES)


class Lacking(msgspec.Struct, frozen=True, array_like=True, tag="lacking"):
    keys: list[bytes]
    log_end: int


class ImportKeyed(ImportRows, frozen=True, kw_only=True):
    """An import in the form of `format.keyed_rows`. It is the same request as one with all the bytes.

    So it is if its data has the column `LINK`. A row with a link there keeps that, and its payload is not stored.
    """

    answer = Outcome | Lacking
    cost = Cost("write", DATA_BYTES)
    upload: UploadId
    promises: dict[bytes, Promise]
    sent_after: int | None = None
    """The `log_end` of the first `Lacking`. Later parts are as new as this upload, and are not read again."""
    former_digests: tuple[str, str] | None = None
    """Those that formats 2 and 1 gave its data. They can only find an outcome that is recorded already."""


# ------------------------------------------------------------------------------------------------------------
# The requests about audio that stays where it is. Rows with links come by `ImportKeyed`.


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


# ------------------------------------------------------------------------------------------------------------
# How a client reads large payloads from the nodes that hold them. See `journal/reading-from-holders.md`.
#
# A front answers a read with a *read plan* in the place of those payloads: the column `PLAN`, which has a record for
# each chunk. The client then asks each holder for its ranges, and checks every chunk.
#
# For a range whose holder is down, it asks k others for their *summands*, and takes the XOR. A summand is made from
# other clips' bytes, so it comes under pads that only the nodes can make, and that cancel in that sum alone.

PLANNABLE = Get, Read, ReadGaps, Take
"""The requests that have `takes_plan`."""
PLAN = "payload\tplan"
"""No name of a user's has a tab. The field's metadata has the `Holders`, under `HOLDERS`."""
HOLDERS = b"holders"
TERMS = struct.Struct("<24sIIQ")
"""A chunk's object, offset and size, and until when it may be read, in Unix seconds."""
_SIZE_IN_TERMS = slice(28, 32)
SEAL_BYTES = 16
GRANT_BYTES = TERMS.size + SEAL_BYTES
"""A *grant* is the terms and then their seal, which holds for one token."""
ASK = struct.Struct(f"<{GRANT_BYTES}sIIIQB")
MOST_NUMBERS = 64
"""Fragments with higher numbers give no summands."""
MOST_BYTES = 16 << 20
"""Of the ranges of one request."""


class Holders(msgspec.Struct, frozen=True):
    addresses: list[str]
    width: int
    """How many of them each chunk lists."""
    k: int
    """That of a full part."""

    def record(self) -> struct.Struct:
        """A chunk's grant, its checksum, and the index in `addresses` of the holder of each fragment."""
        return struct.Struct(f"<{GRANT_BYTES}sQ{self.width}H")


def holders_of(planned: pa.Table) -> Holders:
    return _decoded(planned.schema.field(PLAN).metadata[HOLDERS])


@lru_cache(16)
def _decoded(holders: bytes) -> Holders:
    return msgspec.msgpack.decode(holders, type=Holders)


def planned_bytes(planned: pa.Table) -> I64:
    """For each row, the bytes that its plan stands for."""
    plans, step = planned[PLAN].combine_chunks(), holders_of(planned).record().size
    bounds = payloads.offsets(plans)
    records = np.frombuffer(plans.buffers()[2], np.uint8)[bounds[0] : bounds[-1]].reshape(-1, step)
    sizes = records[:, _SIZE_IN_TERMS].copy().view("<u4")
    found: I64 = np.diff(np.append(0, sizes.cumsum(dtype=np.int64))[(bounds - bounds[0]) // step])
    return found


class Ask(NamedTuple):
    """For a range in the object of the grant's chunk. `ASK` packs it."""

    grant: bytes
    offset: int
    length: int
    piece_bytes: int
    """That by which the holder was chosen. 0 asks for the range whoever has it."""
    among: int = 0
    """If it asks for a summand, a bit for each of the k fragments that give one."""
    number: int = 0
    """Which of those."""


class Misdirected(NamedTuple):
    """An ask that was left out, since its object is cut otherwise than the client took it to be.

    With a k of 0, the holder cannot give that summand.
    """

    at: int
    size_bytes: int
    k: int


class ReadRanges(Request[list[Misdirected]], frozen=True):
    """The answer's message is followed at once by the bytes of all the other asks, in order and unchecked."""

    answer = list[Misdirected]
    cost = Cost("scan", NAMES_BYTES)
    asks: bytes

    def each(self) -> Iterator[Ask]:
        whole = memoryview(self.asks)[: len(self.asks) - len(self.asks) % ASK.size]
        return map(Ask._make, ASK.iter_unpack(whole))

    @property
    def answer_bytes(self) -> int:
        return min(sum(ask.length for ask in self.each()), MOST_BYTES)
