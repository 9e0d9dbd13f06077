"""Reading the content of a commit."""

from collections.abc import Container, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import MAX_READ_ROWS
from hedgerow.engine.cells import index_check, lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet, Runs, ranges
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links import absorbed
from hedgerow.engine.operations.intake import checked_ids
from hedgerow.engine.reading import selection
from hedgerow.engine.reading.scan_order import addresses_at, leaves
from hedgerow.engine.reading.selection import select
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import masks, tree
from hedgerow.format.claims import I64, POSITION_BITS, claim_ids, distinct
from hedgerow.format.states import MASKED, ROWS
from hedgerow.util.tasks import offload

_PIECES_A_PAGE = 2048
_WIDE_PAGE_BYTES = 4 << 30
_PIECE_BYTES = 40 << 20
"""This is above a segment's usual size, so that a piece is divided only for its keys or for absent columns."""
_TINY_ROWS = 128
_TINY_BYTES = 8 << 10
_MANY_PIECES = 64
_MOST_JOINED = 64
_ANSWER_BYTES = 128 << 20
_SAMPLE_STEP = 1024
"""`visibly_lacking` tests one row in so many, which is the default size of a batch of `enrich`."""


class Piece(NamedTuple):
    """Consecutive rows of one segment, counted among those that the commit holds.

    Segment 0 stands for many tiny ones, and its rows are counted in scan order.
    """

    segment: int
    start: int
    stop: int
    size_bytes: int = 0


async def pieces(
    engine: Engine, version: Version, start: int, stop: int, columns: list[str] | None = None
) -> list[Piece]:
    """The first pieces of the rows from `start` to `stop`, counted in scan order.

    They are sized by the row columns, or else sized and divided by these `columns`. Where they are divided
    depends on the commit and the columns alone.
    """
    numbers, starts, stops, counts = await _segments(version, start, stop)
    if not len(numbers):
        return []
    widths = await engine.segments.widths.get(numbers)
    if columns is None:
        return _pieces(numbers, starts, stops, widths * (stops - starts))
    schema = select(version, columns)
    varying = selection.varying(schema)
    row_types = selection.row_types(varying)
    has_keys = len(row_types) < len(varying)
    # A page is short where sizing it takes work, so that a scan starts at once.
    enough = np.cumsum(counts).searchsorted(MAX_READ_ROWS // 2) if has_keys else len(numbers)
    page = slice(min(enough, np.cumsum(widths * counts).searchsorted(_WIDE_PAGE_BYTES)) + 1)
    numbers, starts, stops, counts = numbers[page], starts[page], stops[page], counts[page]
    widths = await selection.mean_bytes(engine, numbers, row_types, "payload" not in row_types)
    widths += selection.fixed_bytes(schema)
    # A segment's mean is right for all of its rows, but a mask may keep only the largest.
    is_skewed = (await version.states(numbers) & MASKED != 0) & bool(row_types)
    is_skewed[is_skewed] = await engine.segments.uneven.get(numbers[is_skewed])
    if not has_keys and not is_skewed.any() and (widths * counts).max() <= _PIECE_BYTES:
        return _joined(start, numbers, starts, stops, widths * (stops - starts))
    if not has_keys:
        page = slice(np.cumsum(counts).searchsorted(MAX_READ_ROWS // 2) + 1)
        numbers, starts, stops, counts, widths = (a[page] for a in (numbers, starts, stops, counts, widths))
    rows = RowSet.spanning(*await _addresses(version, numbers, np.zeros_like(counts), counts))
    found = await selection.find_keys(engine, version, varying, rows)
    sizes = np.repeat(widths, counts)
    if len(skewed := np.flatnonzero(np.repeat(is_skewed[: len(counts)], counts))):
        sizes[skewed] = await selection.varying_bytes(engine, rows.addresses[skewed], row_types)
        sizes[skewed] += selection.fixed_bytes(schema)
    sizes += await selection.key_bytes(engine, found, len(rows))
    ends = np.concatenate([[0], np.cumsum(sizes)])
    firsts = np.cumsum(counts) - counts
    if (ends[firsts + counts] - ends[firsts]).max() <= _PIECE_BYTES:
        return _joined(start, numbers, starts, stops, ends[firsts + stops] - ends[firsts + starts])
    return [
        piece
        for whole, first, count in zip(_pieces(numbers, starts, stops, counts), firsts, counts, strict=True)
        for piece in _divided(whole, ends[first : first + count + 1])
    ]


async def read(
    engine: Engine, version: Version, wanted: Sequence[Piece], columns: list[str], as_places: bool = False
) -> pa.Table:
    """These ascending pieces as one batch, in canonical form. `absorbed.gather` explains `as_places`."""
    schema = select(version, columns)
    starts, stops = await ranges_of(version, wanted)
    counts, row_types = stops - starts, selection.row_types(schema)
    rows = RowSet.spanning(starts, stops) if len(row_types) < len(schema) else None
    dense, others = ({}, schema) if rows is None else await selection.divide(engine, version, schema, rows)
    keys = [] if rows is None else await selection.find_keys(engine, version, others, rows)
    await selection.check_size(engine, schema, keys, starts, counts)
    ends = counts.cumsum()
    found = await absorbed.gather(
        engine, Runs(ends - counts, starts, counts), int(ends[-1]), row_types, as_places
    )
    if rows is not None:
        found |= await selection.read_keys(engine, keys, rows, bundled=True)
        found |= await selection.read(engine, version, dense, rows)
    return selection.as_table(found, schema)


async def get(
    engine: Engine, version: Version, ids: pa.ChunkedArray, columns: list[str], as_places: bool = False
) -> pa.Table:
    """The rows of these ids: all of them, or as many of the first as make a large answer."""
    schema = select(version, columns)
    checked = checked_ids(values.canonical(ids))
    addresses, back = _sorted(await locate(engine, version, checked))
    stored = schema if "id" in columns else schema.append(pa.field("id", pa.string()))
    count, found = await _answer(engine, version, addresses, back, stored, False, _ANSWER_BYTES, as_places)
    if not found["id"].equals(checked.slice(0, count)):
        numbers = distinct(addresses >> POSITION_BITS).tolist()
        await index_check.mend(engine, engine.index.copies(), await engine.segments.entries(numbers))
        raise Unavailable("the index led to the row of another id")
    return selection.as_table(found, schema)


async def take(engine: Engine, version: Version, addresses: I64, schema: pa.Schema) -> dict[str, pa.Array]:
    """These columns of the rows at ascending, distinct addresses, however large they are."""
    rows = RowSet.of(addresses)
    keys = await selection.find_keys(engine, version, schema, rows)
    found = await engine.segments.take(addresses, selection.row_types(schema))
    return found | await selection.read_keys(engine, keys, rows, bundled=True)


async def at_positions(
    engine: Engine,
    version: Version,
    positions: I64,
    columns: list[str],
    as_places: bool = False,
    is_ahead: bool = False,
) -> pa.Table:
    """The rows at these positions of the scan order: all of them, or as many of the first as make a large answer."""
    schema = select(version, columns)
    if (
        not 0 < len(positions) <= MAX_READ_ROWS
        or not 0 <= positions.min() <= positions.max() < version.manifest.rows
    ):
        raise InvalidInput(f"a read takes 1 to {MAX_READ_ROWS:,} positions below {version.manifest.rows:,}")
    positions, back = _sorted(positions)
    addresses = await addresses_at(version, positions)
    unsized = {"payload"} if as_places and is_ahead and await _have_parts(engine, addresses) else set()
    _, found = await _answer(
        engine, version, addresses, back, schema, back is None, _PIECE_BYTES, as_places, unsized
    )
    return selection.as_table(found, schema)


async def missing_among(
    engine: Engine, version: Version, producer: str, key: str, ids: pa.ChunkedArray
) -> pa.Table:
    checked = checked_ids(values.canonical(ids))
    addresses, back = np.unique(await locate(engine, version, checked), return_inverse=True)
    stored = (await lookup.find_values(engine, version, producer, [key], addresses))[key]
    return pa.table({"id": checked.filter(stored[back] == 0)})


async def lacking(engine: Engine, version: Version, producer: str, key: str, wanted: Sequence[Piece]) -> I64:
    """The addresses of the rows of these pieces that have no revision of a key."""
    starts, stops = await ranges_of(version, wanted)
    rows = RowSet.spanning(starts, stops)
    ((_, runs),) = await lookup.find_runs(engine, version, producer, [key], rows)
    gaps = runs.uncovered(len(rows))
    ends = np.cumsum(stops - starts)
    addresses: I64 = gaps + np.repeat(stops - ends, np.diff(gaps.searchsorted(ends), prepend=0))
    return addresses


async def visibly_lacking(
    engine: Engine, version: Version, producer: str, key: str, wanted: Sequence[Piece]
) -> list[Piece]:
    """The pieces in which the first row, the last, or one of a few between has no revision of a key."""
    starts, stops = await ranges_of(version, wanted)
    counts = (stops - starts - 1) // _SAMPLE_STEP + 1
    steps = ranges(np.zeros_like(counts), counts) * _SAMPLE_STEP
    sample = distinct(np.concatenate([np.repeat(starts, counts) + steps, stops - 1]))
    stored = (await lookup.find_values(engine, version, producer, [key], sample))[key]
    gaps = sample[stored == 0]
    within = starts.searchsorted(gaps, "right") - 1
    places = (np.cumsum(stops - starts) - stops)[within] + gaps
    ends = np.cumsum([piece.stop - piece.start for piece in wanted])
    return [wanted[at] for at in distinct(ends.searchsorted(places, "right")).tolist()]


async def missing_in(
    engine: Engine, version: Version, producer: str, key: str, wanted: Sequence[Piece]
) -> pa.Table:
    addresses = await lacking(engine, version, producer, key, wanted)
    return pa.table(await engine.segments.take(addresses, {"id": pa.string()}))


async def _segments(version: Version, start: int, stop: int) -> I64:
    """The first segments that hold these rows of the scan order: their numbers, the start and stop within each, and how
    many rows each has."""
    found = [np.zeros((4, 0), np.int64)]
    listed = 0
    async for index, held in leaves(version, lambda each: each.rows.start < stop and start < each.rows.stop):
        rows = await version.leaf(index) & ROWS
        firsts = np.cumsum(rows) - rows + held.start
        starts, stops = np.clip(start - firsts, 0, rows), np.clip(stop - firsts, 0, rows)
        at = np.flatnonzero(starts < stops)
        found.append(np.stack([at + (index << tree.LEAF_BITS), starts[at], stops[at], rows[at]]))
        if (listed := listed + len(at)) >= _PIECES_A_PAGE:
            break
    return np.concatenate(found, axis=1)[:, :_PIECES_A_PAGE]


def _pieces(*columns: I64) -> list[Piece]:
    return list(map(Piece, *(column.tolist() for column in columns)))


def _joined(start: int, numbers: I64, starts: I64, stops: I64, sizes: I64) -> list[Piece]:
    """The pieces from row `start` on, with one for each long stretch of tiny ones."""
    counts = stops - starts
    is_tiny = (counts <= _TINY_ROWS) & (sizes <= _TINY_BYTES)
    edges = np.flatnonzero(np.diff(is_tiny, prepend=False, append=False)).reshape(-1, 2)
    table, is_kept = np.stack([numbers, starts, stops, sizes]), np.ones(len(numbers), bool)
    for first, last in edges[edges[:, 1] - edges[:, 0] >= _MANY_PIECES].tolist():
        table[:, first] = (
            0,
            start + counts[:first].sum(),
            start + counts[:last].sum(),
            sizes[first:last].sum(),
        )
        is_kept[first + 1 : last] = False
    return _pieces(*table[:, is_kept])


def _divided(piece: Piece, ends: I64) -> list[Piece]:
    """Divide a piece, given a running total of bytes before each row of its segment and after the last."""
    cuts = [piece.start, piece.stop]
    if ends[-1] - ends[0] > _PIECE_BYTES:
        inner = np.flatnonzero(np.diff((ends[:-1] - ends[0]) // _PIECE_BYTES)) + 1
        cuts[1:1] = inner[(piece.start < inner) & (inner < piece.stop)].tolist()
    return [Piece(piece.segment, a, b, int(ends[b] - ends[a])) for a, b in pairwise(cuts)]


def _sorted(numbers: I64) -> tuple[I64, I64 | None]:
    """The distinct numbers in order, and the place of each given one among them. The places are None if the numbers
    were in order already."""
    if len(numbers) == 1 or (numbers[1:] > numbers[:-1]).all():
        return numbers, None
    return np.unique(numbers, return_inverse=True)


async def _answer(
    engine: Engine,
    version: Version,
    addresses: I64,
    back: I64 | None,
    schema: pa.Schema,
    bundled: bool,
    most_bytes: int,
    as_places: bool,
    unsized: Container[str] = (),
) -> tuple[int, dict[str, pa.Array]]:
    """Read `addresses[back]` as far as one answer goes. Returns how many rows that is, and their columns."""
    row_types = selection.row_types(schema)
    rows = RowSet.of(addresses) if len(row_types) < len(schema) else None
    keys = [] if rows is None else await selection.find_keys(engine, version, schema, rows)
    count = len(addresses if back is None else back)

    async def first(fewer: int) -> tuple[int, dict[str, pa.Array]]:
        wanted = addresses[:fewer] if back is None else addresses[back[:fewer]]
        return await _answer(
            engine, version, *_sorted(wanted), schema, bundled, most_bytes, as_places, unsized
        )

    sized = {name: type for name, type in row_types.items() if name not in unsized}
    for closely in (False, True) if count > 1 else ():
        sizes = await selection.varying_bytes(engine, addresses, sized, closely)
        sizes += await selection.key_bytes(engine, keys, len(sizes), closely) + selection.fixed_bytes(schema)
        fit = int(np.cumsum(sizes if back is None else sizes[back]).searchsorted(most_bytes)) + 1
        if fit >= count:
            break
        if closely:
            return await first(fit)
    try:
        found = await absorbed.take(
            engine, addresses if back is None else addresses[back], row_types, as_places
        )
        if rows is not None:
            found |= await selection.read_keys(engine, keys, rows, bundled, back)
    except InvalidInput:  # Too large for one array: the sizes of values that share a page are only estimates.
        if count == 1:
            raise
        return await first(count // 2)
    return count, found


async def _have_parts(engine: Engine, addresses: I64) -> bool:
    """Whether every large payload of these rows lies in parts. Old segments keep theirs inline."""
    segments = await engine.segments.entries(distinct(addresses >> POSITION_BITS).tolist())
    return all(each.has_apart and not each.has_links for each in segments.values())


async def locate(engine: Engine, version: Version, ids: pa.Array) -> I64:
    claims = await offload(ids.nbytes * 4, claim_ids, engine.store.secret, ids)
    return await lookup.require_rows(engine, version, ids, claims)


async def ranges_of(version: Version, wanted: Sequence[Piece]) -> tuple[I64, I64]:
    """The ranges of addresses that the pieces cover: where they start, and where they stop."""
    refusal = f"a read takes ascending pieces of the commit, of at most {MAX_READ_ROWS:,} rows in all"
    last, rows = version.manifest.last, version.manifest.rows
    if (
        not wanted
        or not all(0 <= n <= last and 0 <= a < b <= (ROWS if n else rows) for n, a, b, _ in wanted)
        or sum(not piece.segment for piece in wanted) > _MOST_JOINED
        or sum(b - a for _, a, b, _ in wanted) > MAX_READ_ROWS
    ):
        raise InvalidInput(refusal)
    listed: list[I64] = []
    for is_joined, group in groupby(wanted, lambda piece: not piece.segment):
        if is_joined:
            listed += [await _parted(version, *piece[1:3]) for piece in group]
        else:
            listed.append(np.array([piece[:3] for piece in group]).T)
    numbers, starts, stops = np.concatenate(listed, axis=1)
    too_long = (stops > await version.states(numbers) & ROWS).any()
    bases = numbers << POSITION_BITS
    if too_long or ((bases + starts)[1:] < (bases + stops)[:-1]).any():
        raise InvalidInput(refusal)
    return await _addresses(version, numbers, starts, stops)


async def _parted(version: Version, start: int, stop: int) -> I64:
    """The numbers, starts and stops of the pieces that one of segment 0 stands for."""
    found = (await _segments(version, start, stop))[:3]
    if (found[2] - found[1]).sum() < stop - start:
        raise InvalidInput(f"a piece may stand for at most {_PIECES_A_PAGE:,} segments")
    return found


async def _addresses(version: Version, numbers: I64, starts: I64, stops: I64) -> tuple[I64, I64]:
    """`ranges_of`, for pieces that are known to be sound."""
    is_masked = await version.states(numbers) & MASKED != 0
    bases = numbers << POSITION_BITS
    if not is_masked.any():
        return bases + starts, bases + stops
    cuts = [(bases + starts)[~is_masked], (bases + stops)[~is_masked]]
    for at in np.flatnonzero(is_masked).tolist():
        cuts.append(masks.between(await version.cuts(int(numbers[at])), starts[at], stops[at]) + bases[at])
    ordered = np.sort(np.concatenate(cuts), kind="stable")
    return ordered[::2].copy(), ordered[1::2].copy()
