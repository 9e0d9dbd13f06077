"""A chain: runs and tables that cover an unbroken stretch of the log, for some slots."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, TypeVar

import numpy as np

from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Matches, distinct
from hedgerow.index import _native
from hedgerow.index.feed import Checkpoints
from hedgerow.index.interface import Slots
from hedgerow.index.run import Damaged, Extent, Lanes, Run, Sought, ending, new_seed
from hedgerow.index.table import Memtable
from hedgerow.index.twins import Roster
from hedgerow.util.tasks import map_limited

T = TypeVar("T")
Piece: TypeAlias = Run | Memtable

_NO_END = 1 << 62


class Link(NamedTuple):
    piece: Piece
    floor: int
    """Neighbours may overlap. A piece is used only from this segment, which is the first that the one before lacks."""


Chain: TypeAlias = Sequence[Link]


def shortest(pieces: Iterable[Piece]) -> list[Link]:
    """A chain from the log's start, as far as these pieces reach."""
    chain, reach = list[Link](), 0
    for piece in sorted(pieces, key=lambda each: (each.first, -each.last, isinstance(each, Memtable))):
        if piece.first <= reach + 1 <= piece.last:
            chain.append(Link(piece, reach + 1))
            reach = piece.last
    return chain


def reach(chain: Chain) -> int:
    return chain[-1].piece.last if chain else 0


def holder(chain: Chain, signature: bytes) -> int:
    """The last segment with this signature whose claims the chain has, or 0."""
    for piece, floor in reversed(chain):
        if (number := piece.holder(signature)) >= floor:
            return number
    return 0


def has_holders(chain: Chain) -> bool:
    """Whether the chain has the claims on which the twins of its last piece rely.

    Its pieces may have been made by different processes, before and after a holder was collected.
    """
    return all(piece.has_claims_of(wanted) for piece, wanted in _relied_on(chain)) and not impostors(chain)


def impostors(chain: Chain) -> list[Run]:
    """The runs that have some other segment where the last piece expects a holder.

    If a run's last segments are collected, the log cannot tell it from that of a copy of the store which parted there.
    """
    last = chain[-1].piece
    earlier = ((it, wanted) for it, wanted in _relied_on(chain) if it is not last)
    return [it for it, wanted in earlier if isinstance(it, Run) and it.belies(last.roster, wanted)]


def _relied_on(chain: Chain) -> Iterator[tuple[Piece, I64]]:
    needed = chain[-1].piece.roster.needed
    for piece, floor in chain:
        if len(wanted := needed[slice(*needed.searchsorted((floor, piece.last + 1)))]):
            yield piece, wanted


class Sieve(NamedTuple):
    """A union of coverage, from one word to another."""

    native: object
    low: int
    high: int
    united: bytes
    """A byte for each source, which is set if it need be searched only for the claims that meet the union."""


class Search(NamedTuple):
    """Its answer is the query, detail and address of each match."""

    claims: Sought
    skipped: int = -1
    """The position of a source that is known to have nothing."""
    wants_numbers: bool = False
    """Then the answer is only the matches' segments, some of them repeated."""
    crowd: int = 0
    """Unless this is 0, it gives up, and answers None, at about this many matches for each cell."""
    left_out: memoryview = memoryview(b"")
    """A byte for each segment from 0, which is set if its matches are not wanted."""
    sieve: Sieve | None = None


class Sources:
    """The links of several chains, ready for probing."""

    def __init__(self, links: Iterable[tuple[Link, Slots]], growing: Memtable | None = None) -> None:
        used: dict[Link, Slots] = {}
        for link, slots in links:
            used[link] = used.get(link, 0) | slots
        self.pieces = [link.piece for link in used]
        self.runs_with_values = [it for it in self.pieces if isinstance(it, Run) and it.value_count]
        self._partial = [it for it in self.pieces if isinstance(it, Run) and it.fetch]
        self._tables = [(at, piece) for at, piece in enumerate(self.pieces) if isinstance(piece, Memtable)]
        self._native = tuple(
            (piece.native, piece.first, _NO_END if piece is growing else piece.last, slots, floor)
            + (piece.lane if isinstance(piece, Run) else ())
            for (piece, floor), slots in used.items()
        )

    async def fetch_for(self, asked: Sequence[Sought]) -> None:
        """It must come before any search for these claims, since some runs' files may have gaps."""
        if self._partial:
            fetches = [it.fetch for it in self._partial if it.fetch]
            await map_limited(lambda fetch: fetch(asked), fetches)

    def unlinked(self) -> list[Memtable]:
        return [table for _, table in self._tables if table.unlinked]

    def lacking(self) -> dict[int, bool]:
        """The segments that were lost when they came by, and whether each claims ids."""
        return {number: kind for piece in self.pieces for number, kind in piece.lacking.items()}

    def without_rivals_of(self, name: str, upto: int) -> int:
        """The position of a table that has no rival, up to this number, of the segment with this object, or -1."""
        for at, table in self._tables:
            if table.strangers.get(name, 0) > upto:
                return at
        return -1

    def search(self, searches: list[Search]) -> list[bytes | None]:
        return self.call(_native.search, searches)

    def probe(self, claims: Claims) -> bytes:
        return self.search([Search(claims)])[0] or b""

    def call(self, function: Callable[..., T], *args: Any) -> T:
        try:
            return function(self._native, *args)
        except _native.Damaged as error:
            damaged = self.pieces[int(str(error))]
            assert isinstance(damaged, Run)
            raise Damaged(damaged.path) from None


def write(
    pieces: Sequence[Piece],
    slots: Slots,
    scratch: Path,
    *,
    durable: bool,
    collected: I64 = NO_SEGMENTS,
    needed: I64 = NO_SEGMENTS,
    lane: Lanes = (),
) -> Run:
    """Join neighbours into one run of these slots, through the file `scratch` into a file beside it.

    It leaves out the `collected` segments, except the holders of its own twins and those `needed` by later ones.
    It marks the ids in the `lane` while they are at hand.
    """
    first, last = pieces[0].first, pieces[-1].last
    chain = list(map(Link, pieces, [first, *(piece.last + 1 for piece in pieces)]))
    roster = Roster.join([(piece.roster, floor) for piece, floor in chain])
    dropped = b""
    if len(collected):
        collected = np.setdiff1d(collected, np.append(roster.without(collected).needed, needed))
        roster, dropped = roster.without(collected), np.bincount(collected - first).astype(bool).tobytes()
    earlier = [(piece.holes(), floor) for piece, floor in chain]
    holes = distinct(np.concatenate([collected, *(each[each >= floor] for each, floor in earlier)]))
    checkpoints = Checkpoints.join([(piece.checkpoints, floor) for piece, floor in chain], holes)
    seed = new_seed()
    scratch.unlink(missing_ok=True)  # ext4 writes a file out at once if it was truncated.
    try:
        with scratch.open("x+b") as file:
            Sources((link, slots) for link in chain).call(
                _native.write, slots, dropped, seed, file.fileno(), durable, *lane
            )
            file.seek(0, os.SEEK_END)
            file.write(ending(checkpoints, holes, roster.shortened(needed), seed))
            file.flush()
            if durable:
                os.fsync(file.fileno())
        # Once it has its name, another process may merge it away.
        written = Run(scratch.with_name(Extent(first, last, slots).name()), scratch)
        scratch.rename(written.path)
        return written
    finally:
        scratch.unlink(missing_ok=True)


# ------------------------------------------------------------------------------------------------------------
# Crowds: claims that many segments make. A job that reruns with other cuts leaves one for each of its ids.

CROWD = 16
"""A probe is crowded if it has more matches than this for each cell."""


def search(sources: Sources, claims: Claims, left_out: I64 | None) -> Matches:
    """As `Index.crowd`, without twins. It is one native call, so it leaves the interpreter to the loop."""
    if left_out is None:
        (numbers,) = sources.search([Search(claims, wants_numbers=True)])
        return Matches.unpack(b"")._replace(unlisted=np.frombuffer(numbers or b"", np.int64))
    flags = np.zeros(left_out.max(initial=0) + 1, np.uint8)
    flags[left_out] = 1
    return Matches.unpack(sources.search([Search(claims, left_out=flags.data)])[0] or b"")
