"""A front's two parts in a client's reads from holders: it makes read plans, and serves the ranges that they grant.

A holder checks the token of each request as any front does, so revoking one needs no seal to expire.
"""

import asyncio
import hmac
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hedgerow.api.timeouts import HUNG_READ_SECONDS
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.placement import slot_of, usual_k
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable
from hedgerow.format import payloads
from hedgerow.format.payloads import APART
from hedgerow.service import wire
from hedgerow.service.audio import (
    HOLDERS,
    MOST_BYTES,
    MOST_NUMBERS,
    PLAN,
    SEAL_BYTES,
    TERMS,
    Ask,
    Holders,
    Misdirected,
    ReadRanges,
)
from hedgerow.storage.coding import codec
from hedgerow.storage.coding.fragments import Held
from hedgerow.storage.coding.pieces import FULL_BYTES
from hedgerow.storage.gathering import get_many
from hedgerow.storage.object_logs.held import Bodies, Body, Range
from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.util.tasks import Cache

GRANT_SECONDS = 120
"""By each node's own clock. If they differ by more, clients read through a front, which costs only time."""
_BODIES_KNOWN = 50_000
_NONCE = bytes(12)


class _Summand(NamedTuple):
    """The same columns of k fragments give a range of the `wanted` piece. This is what one of them adds."""

    name: str
    numbers: tuple[int, ...]
    wanted: int
    number: int
    start: int
    """The first column."""
    room: memoryview


class Seals:
    def __init__(self, secret: str) -> None:
        self._secret = secret
        self._key = lru_cache(256)(self._derive)
        self._pad_key = blake3(secret.encode(), derive_key_context="hedgerow summands' pads").digest()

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

    def padded(self, summand: _Summand, data: Bytes) -> Bytes:
        """Each of the k shares a pad with the one before it and the one after. No other sum has those pads."""
        name, numbers, wanted, number, start, _ = summand
        for pad in range(max((at := numbers.index(number)) - 1, 0), min(at + 1, len(numbers) - 1)):
            use = msgspec.msgpack.encode((name, numbers, wanted, start, len(data), pad))
            # Without its tag, GCM is an XOR with the key's stream, and OpenSSL's is quicker than its CTR.
            cipher = AESGCM(blake3(use, key=self._pad_key).digest())
            data = memoryview(cipher.encrypt(_NONCE, data, None))[: len(data)]
        return data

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
        asks = [(opened(token, it.grant, it.offset, it.length, now), it) for it in request.each()]
        if (size_bytes := sum(ask.length for _, ask in asks)) > MOST_BYTES:
            raise InvalidInput(f"the ranges of a request may have {MOST_BYTES:,} bytes, not {size_bytes:,}")
        bodies = await self._located({name for name, _ in asks})
        room, end = np.empty(size_bytes, np.uint8).data, 0  # Arrow's pool would fault it in each time.
        misdirected, own, own_names, others = [], [], [], []
        summands: dict[int, _Summand] = {}
        """By their indexes in `own`."""
        for at, (name, ask) in enumerate(asks):
            body, offset, to = bodies.get(name), ask.offset, room[end : end + ask.length]
            if body and not ask.among and body.start <= offset <= body.stop - ask.length:
                own.append(Range(body, offset, to))
                own_names.append(name)
            elif body and ask.piece_bytes not in (0, body.cut.piece_bytes):
                misdirected.append(Misdirected(at, *body.cut))
                continue
            elif not ask.among:
                others.append((name, offset, to))
            elif body and (summand := _summand(name, ask, body, to)):
                summands[len(own)] = summand
                own.append(_columns(body, summand))
                own_names.append(name)
            else:
                misdirected.append(Misdirected(at, 0, 0))
                continue
            end += ask.length
        for at in (unread := await self._read(own)):
            self._bodies().discard(own_names[at])
            others.append((own_names[at], own[at].offset, own[at].room))
        if summands.keys() & unread:
            raise Unavailable(f"{self._live.me.name} cannot read a fragment that it had")
        for summand in summands.values():
            _, numbers, wanted, number, _, to = summand
            to[:] = self._seals.padded(summand, codec.term(numbers, wanted, number, to))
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


def _summand(name: str, ask: Ask, body: Body, room: memoryview) -> _Summand | None:
    """None unless this body is the fragment that is asked for, and the k summands would give just the range."""
    cut, numbers = body.cut, _numbers(ask.among)
    if cut.k == 1 or cut.k != len(numbers) or ask.piece_bytes != (piece := cut.piece_bytes):
        return None
    wanted, start = divmod(ask.offset, piece)
    is_own = ask.number == body.start // piece and ask.number in numbers
    is_one_piece = wanted < cut.k and wanted not in numbers and start + ask.length <= piece
    return _Summand(name, numbers, wanted, ask.number, start, room) if is_own and is_one_piece else None


@lru_cache(1024)
def _numbers(among: int) -> tuple[int, ...]:
    return tuple(number for number in range(MOST_NUMBERS) if among >> number & 1)


def _columns(body: Body, summand: _Summand) -> Range:
    """What to read into the summand's room. The code takes a short piece to end in zeros, which this puts there."""
    room, stored = summand.room, max(body.cut.body_bytes(summand.number) - summand.start, 0)
    room[stored:] = bytes(len(room[stored:]))
    return Range(body, body.start + summand.start, room[:stored])


def _is_left_to_the_client(_: Bytes) -> bool:
    """A range may be a part of a chunk, and so have no checksum."""
    return True
