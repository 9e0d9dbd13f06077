"""A front's two parts in a client's reads from holders: it makes read plans, and serves the ranges that they grant.

A holder checks the token of each request as any front does, so revoking one needs no seal to expire.
"""

import asyncio
import hmac
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow.api.timeouts import HUNG_READ_SECONDS
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.placement import slot_of, usual_k
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable
from hedgerow.format import payloads
from hedgerow.format.payloads import APART
from hedgerow.service import wire
from hedgerow.service.ranges import (
    HOLDERS,
    MOST_BYTES,
    PLAN,
    SEAL_BYTES,
    TERMS,
    Holders,
    Misdirected,
    ReadRanges,
)
from hedgerow.storage.coding.keys import Held
from hedgerow.storage.coding.pieces import FULL_BYTES
from hedgerow.storage.gathering import get_many
from hedgerow.storage.object_logs.bodies import Bodies, Body, Range
from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.util.tasks import Cache

GRANT_SECONDS = 120
"""By each node's own clock. If they differ by more, clients read through a front, which costs only time."""
_BODIES_KNOWN = 50_000


class Seals:
    def __init__(self, secret: str) -> None:
        self._secret = secret
        self._key = lru_cache(256)(self._derive)

    def grant(self, token: str, name: bytes, offset: int, size: int, until: int) -> bytes:
        terms = TERMS.pack(name, offset, size, until)
        return terms + blake3(terms, key=self._key(token)).digest(SEAL_BYTES)

    def opened(self, token: str, grant: bytes, offset: int, length: int, now: float) -> str:
        """The name of the object, if the grant covers this range of it."""
        name, start, size, until = TERMS.unpack_from(grant)
        if not hmac.compare_digest(grant, self.grant(token, name, start, size, until)):
            raise Unauthorized("a range's seal is not one of this cluster for this token")
        if not start <= offset < offset + length <= start + size:
            raise Unauthorized("a range lies outside the chunk that was sealed")
        if now > until:
            raise Unauthorized("a range's seal has expired")
        return str(name.hex())

    def _derive(self, token: str) -> bytes:
        return blake3(f"{self._secret}\t{token}".encode(), derive_key_context="hedgerow read plans").digest()


class Planner:
    def __init__(self, live: LiveMap, seals: Seals) -> None:
        self._live = live
        self._seals = seals
        self._described = live.derived(self._describe)

    def planned(self, token: str, table: pa.Table) -> pa.Table:
        """The table with the column `PLAN` in the place of `APART`."""
        field, holders, rows = self._described()
        pack, grant, until = holders.record().pack, self._seals.grant, int(time.time()) + GRANT_SECONDS

        def plan(apart: bytes) -> bytes:
            return b"".join(
                [
                    pack(grant(token, name, offset, size, until), checksum, *rows[slot_of(name.hex())])
                    for _, name, offset, size, checksum in payloads.places(apart)
                ]
            )

        plans = pa.array([each and plan(each) for each in table[APART].to_pylist()], pa.binary())
        return table.set_column(table.schema.get_field_index(APART), field, plans)

    def _describe(self, map: Map) -> tuple[pa.Field, Holders, list[list[int]]]:
        layout = map.layout
        addresses = [self._live.node(id).address("front") for id in layout.machines]
        k = usual_k(layout, FULL_BYTES)
        holders = Holders(addresses, width := layout.count_owners(k), k)
        indexes = {id: at for at, id in enumerate(layout.machines)}
        rows = [[indexes[id] for id in row[:width]] for row in layout.rows()]
        return pa.field(PLAN, pa.binary(), metadata={HOLDERS: msgspec.msgpack.encode(holders)}), holders, rows


class RangeServer:
    """Any node serves any range. One that its disk lacks is read, or decoded, from the other nodes."""

    def __init__(self, live: LiveMap, seals: Seals) -> None:
        self._live = live
        self._seals = seals
        self._disk = Bodies(Path(live.me.data, "objects"))
        self._bodies = live.derived(lambda _: Cache[Body](_BODIES_KNOWN))
        """For one map, since a move may give this disk another fragment of an object."""

    async def serve(self, objects: Objects, token: str, request: ReadRanges) -> list[Bytes]:
        now, opened = time.time(), self._seals.opened
        asks = [
            (opened(token, grant, offset, length, now), offset, length, piece_bytes)
            for grant, offset, length, piece_bytes in request.each()
        ]
        if (size_bytes := sum(ask[2] for ask in asks)) > MOST_BYTES:
            raise InvalidInput(f"the ranges of a request may have {MOST_BYTES:,} bytes, not {size_bytes:,}")
        bodies = await self._located({ask[0] for ask in asks})
        room, end = np.empty(size_bytes, np.uint8).data, 0  # Arrow's pool would fault it in each time.
        misdirected, own, own_names, others = [], [], [], []
        for at, (name, offset, length, piece_bytes) in enumerate(asks):
            body = bodies.get(name)
            if body and body.start <= offset <= body.stop - length:
                own.append(Range(body, offset, room[end : end + length]))
                own_names.append(name)
            elif body and piece_bytes not in (0, body.cut.piece_bytes):
                misdirected.append(Misdirected(at, *body.cut))
                continue
            else:
                others.append((name, offset, room[end : end + length]))
            end += length
        for at in await self._read(own):
            self._bodies().discard(own_names[at])
            others.append((own_names[at], own[at].offset, own[at].room))
        if others:
            spans = [
                (name, Span(offset, len(to), _is_left_to_the_client, FULL_BYTES))
                for name, offset, to in others
            ]
            for (_, _, to), data in zip(others, await get_many(objects, spans), strict=True):
                to[:] = memoryview(data).cast("B")
        return [wire.encode(misdirected, None), room[:end]]

    def _has_a_disk(self) -> bool:
        return self._live.me.storage and self._disk.longest_read_seconds() < HUNG_READ_SECONDS

    async def _located(self, names: set[str]) -> dict[str, Body]:
        known = self._bodies()
        bodies = {name: body for name in names if (body := known.get(name))}
        if len(bodies) < len(names) and self._has_a_disk():
            with suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(HUNG_READ_SECONDS):
                    found = await self._disk.locate({it: self._likely(it) for it in names - bodies.keys()})
                for name, body in found.items():
                    known.put(name, body, 1)
                bodies |= found
        return bodies

    def _likely(self, name: str) -> list[Held]:
        layout, me = self._live.map.layout, self._live.me.id
        row = layout.row(slot_of(name))
        return [Held(k, row.index(me) if me in row else 0) for k in range(layout.k, 0, -1)]

    async def _read(self, ranges: list[Range]) -> list[int]:
        """Returns the indexes of those that this disk did not give."""
        if (left := self._disk.fill_at_hand(ranges)) and self._has_a_disk():
            with suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(HUNG_READ_SECONDS):
                    return [left[at] for at in await self._disk.fill([ranges[at] for at in left])]
        return left


def _is_left_to_the_client(_: Bytes) -> bool:
    """A range may be a part of a chunk, and so have no checksum."""
    return True
