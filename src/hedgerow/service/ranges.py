"""How a client reads large payloads from the nodes that hold them. See `journal/reading-from-holders.md`.

A front answers a read with a *read plan* in the place of those payloads: the column `PLAN`, which has a record for each
chunk. The client then asks each holder for its ranges, and checks every chunk.

For a range whose holder is down, it asks k others for their *summands*, and takes the XOR. A summand is made from other
clips' bytes, so it comes under pads that only the nodes can make, and that cancel in that sum alone.
"""

import struct
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.api.request import NAMES_BYTES, Cost, Request
from hedgerow.enrich.protocol import ReadGaps
from hedgerow.format import payloads
from hedgerow.format.claims import I64
from hedgerow.service.messages import Get, Read, Take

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
