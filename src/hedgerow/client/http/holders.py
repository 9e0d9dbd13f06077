"""Carries out a read plan: asks all the holders of its chunks at once, and checks each chunk.

A range whose holder is down is summed from k others' summands. Failing that it goes to one of them, which decodes it.
Whatever else goes wrong is left to a front.
"""

import asyncio
import os
import random
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from math import inf
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow.client.http.connection import parse_address
from hedgerow.client.http.nodes import Node, Nodes
from hedgerow.client.http.range_connection import Late, RangeConnection
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import payloads
from hedgerow.service.audio import ASK, MOST_NUMBERS, PLAN, TERMS, Holders, holders_of
from hedgerow.storage.coding.pieces import FULL_BYTES, Cut

_REQUEST_BYTES = 4 << 20
"""A holder's ranges are divided evenly into requests of about this much, or less."""
_REQUEST_ASKS = 4096
_CONNECTIONS = 2
"""To each holder. It works on one request while the answer to the other is read."""
_ROUNDS = 4
_LATE_FACTOR = 4
_USUAL_WEIGHT = 0.1
_LEAVING_SECONDS = 10.0
"""No two holders are left for lateness within this time: that is more likely an overload, which decoding adds to."""
_TIDY_SECONDS = 5.0
_CUTS_KNOWN = 50_000


class _Wanted(NamedTuple):
    """A range of a chunk's object."""

    name: bytes
    grant: bytes
    row: Sequence[int]
    offset: int
    room: memoryview


class _Ask(NamedTuple):
    wanted: _Wanted
    packed: bytes
    room: memoryview | None
    """That of the range, or None for a summand after the first."""


class _Line:
    """The connections to one holder."""

    def __init__(self) -> None:
        self.turns = asyncio.Semaphore(_CONNECTIONS)
        self.idle: list[RangeConnection] = []


class PlanReader:
    """All the threads and tokens of a process share it. Only the loop's thread touches the connections."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._lines: defaultdict[Node, _Line] = defaultdict(_Line)
        self._rooms = Rooms()
        self._is_tidying = False
        self._usual_seconds = inf
        """For a request."""
        self._answered_at = self._left_at = -inf
        self._cuts: dict[bytes, Cut] = {}
        """Of the objects that proved not to be cut as a full part is."""

    def filled(self, table: pa.Table, token: str, deadline: float) -> pa.Table | None:
        """The table with its payloads and no plan, or None if a front must read it."""
        holders = holders_of(table)
        unpack, chunks, ends = holders.record().iter_unpack, [], [size_bytes := 0]
        for plan in (plans := table[PLAN].combine_chunks()).drop_null().to_pylist():
            for grant, checksum, *row in unpack(plan):
                name, offset, size, _ = TERMS.unpack_from(grant)
                chunks.append((name, grant, row, offset, size_bytes, size_bytes + size, checksum))
                size_bytes += size
            ends.append(size_bytes)
        inline = table["payload"].combine_chunks()
        if size_bytes + inline.nbytes > payloads.MOST_COLUMN_BYTES:
            return None
        room = self._rooms.take(size_bytes)
        wanted = [_Wanted(*chunk[:4], room[chunk[4] : chunk[5]]) for chunk in chunks]
        if not self._fill(wanted, holders, token, deadline):
            return None
        if any(xxh3_64_intdigest(it.room) != chunk[6] for it, chunk in zip(wanted, chunks, strict=True)):
            return None
        column = payloads.joined(inline, plans, ends, pa.py_buffer(room))
        at = table.schema.get_field_index("payload")
        return table.set_column(at, table.field(at), column).drop_columns(PLAN)

    def _fill(self, wanted: list[_Wanted], holders: Holders, token: str, deadline: float) -> bool:
        try:
            work = asyncio.run_coroutine_threadsafe(self._rounds(wanted, holders, token, deadline), _loop())
        except RuntimeError:  # No thread can be started, as when the interpreter is ending.
            return False
        try:
            return work.result()
        finally:
            work.cancel()

    async def _rounds(self, wanted: list[_Wanted], holders: Holders, token: str, deadline: float) -> bool:
        if not self._is_tidying:
            self._is_tidying = True
            self._tidy()
        known = [self._nodes.all.get(parse_address(it)) for it in holders.addresses]
        refused: set[Node] = set()
        unsummed: set[bytes] = set()
        """The objects of which a holder could not give its summand."""
        for turn in range(_ROUNDS):
            usable = [it if it and not it.is_down and it not in refused else None for it in known]
            if not (shares := self._divide(wanted, usable, holders.k, turn == _ROUNDS - 1, unsummed)):
                return False
            added = self._give_rooms(shares)
            lefts = await asyncio.gather(
                *(
                    self._ask(node, asks, token, deadline, refused, unsummed)
                    for node, asks in _requests(shares)
                )
            )
            if None in lefts:
                return False
            left = {id(each): each for some in lefts for each in some or ()}
            for each, room in added:
                if id(each) not in left:
                    np.bitwise_xor(total := np.asarray(each.room), room, out=total)
            if not (wanted := list(left.values())):
                return True
        return False

    def _give_rooms(self, shares: dict[Node, list[_Ask]]) -> list[tuple[_Wanted, memoryview]]:
        """Returns those that it gave, which are to be added to their ranges."""
        roomless = [(asks, at) for asks in shares.values() for at, ask in enumerate(asks) if ask.room is None]
        spare, given = self._rooms.take(sum(len(asks[at].wanted.room) for asks, at in roomless)), []
        for asks, at in roomless:
            wanted, packed, _ = asks[at]
            room, spare = spare[: len(wanted.room)], spare[len(wanted.room) :]
            asks[at] = _Ask(wanted, packed, room)
            given.append((wanted, room))
        return given

    def _tidy(self) -> None:
        self._rooms.drop_unused()
        asyncio.get_running_loop().call_later(_TIDY_SECONDS, self._tidy)

    def _divide(
        self,
        wanted: list[_Wanted],
        usable: list[Node | None],
        k: int,
        is_last: bool,
        unsummed: Container[bytes] = (),
    ) -> dict[Node, list[_Ask]] | None:
        """Each holder's ranges, or None if no holder of some object can be reached."""
        shares: dict[Node, list[_Ask]] = defaultdict(list)
        usual, luck = Cut(FULL_BYTES, k), random.getrandbits(16)
        usual_piece = usual.piece_bytes
        for name, grant, row, offset, room in wanted:
            cut = self._cuts.get(name, usual)
            piece = usual_piece if cut is usual else cut.piece_bytes
            while room:
                number, start = divmod(offset, piece) if cut.k > 1 else (0, 0)
                size = piece - start if cut.k > 1 else len(room)
                part, room = room[:size], room[size:]
                each = _Wanted(name, grant, row, offset, part)
                terms = grant, offset, len(part), 0 if is_last or cut.k == 1 else piece
                offset += len(part)
                if not (node := usable[row[number]] if number < min(cut.k, len(row)) > 1 else None):
                    may_sum = terms[-1] and number < cut.k and name not in unsummed
                    if may_sum and (summands := _summands(each, terms, usable, cut.k, luck)):
                        for giver, ask in summands:
                            shares[giver].append(ask)
                        continue
                    # Each has a fragment to decode from. The first three have any whole copy.
                    others = [it for at in row[: 3 if cut.k == 1 else None] if (it := usable[at])]
                    if not (others := others or [it for at in row if (it := usable[at])]):
                        return None
                    node = others[luck % len(others)]
                shares[node].append(_Ask(each, ASK.pack(*terms, 0, 0), part))
        return shares

    async def _ask(
        self,
        node: Node,
        asks: list[_Ask],
        token: str,
        deadline: float,
        refused: set[Node],
        unsummed: set[bytes],
    ) -> list[_Wanted] | None:
        """Returns what must be asked again, or None if only a front can help."""
        line, wanted = self._lines[node], [ask.wanted for ask in asks]
        async with line.turns:
            if node.is_down:
                return wanted
            line.idle = [it for it in line.idle if it.is_open]
            connection = line.idle.pop() if line.idle else RangeConnection(node)
            packed = b"".join([ask.packed for ask in asks])
            rooms, began = (
                [cast(memoryview, it.room) for it in asks],
                (clock := asyncio.get_running_loop().time)(),
            )
            try:
                misdirected = await connection.read(
                    token, packed, rooms, deadline, partial(self._is_late, node, began)
                )
            except Late:
                self._left_at = clock()
                self._nodes.doubt(node)
                return wanted
            except OSError as error:
                self._nodes.note_failure(node, error)
                return wanted
            except Unavailable:
                refused.add(node)
                return wanted
            except HedgerowError:
                return None
            line.idle.append(connection)
        self._answered_at = clock()
        seconds, usual = self._answered_at - began, self._usual_seconds
        self._usual_seconds = seconds if usual == inf else usual + _USUAL_WEIGHT * (seconds - usual)
        if len(self._cuts) > _CUTS_KNOWN:
            self._cuts.clear()
        self._cuts.update((wanted[at].name, Cut(size_bytes, k)) for at, size_bytes, k in misdirected if k)
        unsummed.update(wanted[at].name for at, _, k in misdirected if not k)
        return [wanted[each.at] for each in misdirected]

    def _is_late(self, node: Node, began: float, silent_seconds: float) -> bool:
        """Whether to ask the others for a silent holder's ranges, long before it would count as failed."""
        return node.is_down or (
            silent_seconds > _LATE_FACTOR * self._usual_seconds
            and not node.has_spoken_within(silent_seconds / 2)
            and self._answered_at > began > self._left_at + _LEAVING_SECONDS
            and not node.is_crowded
        )


def _summands(
    wanted: _Wanted, terms: tuple[bytes, int, int, int], usable: list[Node | None], k: int, luck: int
) -> list[tuple[Node, _Ask]]:
    """An ask for each of k living holders, or none if fewer live. `terms` are the first four of each."""
    living = [(number, node) for number, at in enumerate(wanted.row[:MOST_NUMBERS]) if (node := usable[at])]
    if len(living) < k:
        return []
    chosen = (2 * living)[luck % len(living) :][:k]
    among = sum(1 << number for number, _ in chosen)
    return [
        (node, _Ask(wanted, ASK.pack(*terms, among, number), None if at else wanted.room))
        for at, (number, node) in enumerate(chosen)
    ]


def _requests(shares: dict[Node, list[_Ask]]) -> Iterator[tuple[Node, list[_Ask]]]:
    for node, asks in shares.items():
        first = size_bytes = 0
        total_bytes = sum(len(ask.wanted.room) for ask in asks)
        even_bytes = total_bytes / -(-total_bytes // _REQUEST_BYTES)
        for at, ask in enumerate(asks, 1):
            size_bytes += len(ask.wanted.room)
            if size_bytes >= even_bytes or at - first == _REQUEST_ASKS or at == len(asks):
                yield node, asks[first:at]
                first, size_bytes = at, 0


@cache
def reader_of(nodes: Nodes) -> PlanReader:
    return PlanReader(nodes)


_loops: dict[int, asyncio.AbstractEventLoop] = {}


def _loop() -> asyncio.AbstractEventLoop:
    """That of this process. A forked child keeps its parent's unused, since closing it would disturb the parent."""
    if not (loop := _loops.get(pid := os.getpid())):
        if (loop := _loops.setdefault(pid, new := asyncio.SelectorEventLoop())) is not new:
            new.close()
            return loop
        try:
            threading.Thread(target=loop.run_forever, name="hedgerow-holders", daemon=True).start()
        except RuntimeError:
            _loops.pop(pid).close()
            raise
    return loop


# ------------------------------------------------------------------------------------------------------------
# Reusable buffers for clips. Each is used again once its reader has let go of it.
#
# Arrow's pool gives large blocks back to the kernel within milliseconds, and clearing fresh pages was a fifth of a
# reader's CPU. See `journal/reading-from-holders.md`.

_MOST_KEPT = 8
_KEPT_SIZES = range(1 << 20, 48 << 20)


class Rooms:
    """Any thread may use it. It has no lock, since a room may come back during any allocation."""

    def __init__(self) -> None:
        self._free: deque[pa.Buffer] = deque(maxlen=_MOST_KEPT)

    def take(self, size_bytes: int) -> memoryview:
        """It is not cleared."""
        if size_bytes not in _KEPT_SIZES:
            return memoryview(pa.allocate_buffer(size_bytes)).cast("B")
        block = self._fitting(size_bytes) or pa.allocate_buffer(size_bytes * 5 // 4)
        room = np.frombuffer(block, np.uint8, size_bytes)
        weakref.finalize(room, self._free.append, block).atexit = False
        return room.data

    def drop_unused(self) -> None:
        self._free.clear()

    def _fitting(self, size_bytes: int) -> pa.Buffer | None:
        with suppress(IndexError):  # Another thread took the last.
            for _ in range(len(self._free)):
                if size_bytes <= (block := self._free.pop()).size <= 2 * size_bytes:
                    return block
                self._free.appendleft(block)
        return None
