"""Some columns of some rows: finding where they are stored, sizing them, and reading them."""

from collections.abc import Mapping
from functools import partial
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import is_key_column, key_column, producer_and_key
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet, Runs, ranges
from hedgerow.engine.data.segments import Types
from hedgerow.engine.graph.version import Version
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct
from hedgerow.format.payloads import APART, LINK, UNREAD
from hedgerow.format.states import is_unrivalled
from hedgerow.util.tasks import map_eagerly, pace

_MAX_READ_BYTES = 9 << 28
"""Room for the largest value that can be written, and its neighbours."""
_PROBE_CLAIMS = 1 << 14
_NARROW_BYTES = 256
"""A segment with fewer bytes for each position is not worth opening to learn how its columns share them."""


class Keys(NamedTuple):
    """Keys of a producer that are stored together."""

    producer: str
    types: Types
    runs: Runs


def select(version: Version, columns: list[str]) -> pa.Schema:
    if len(set(columns)) < len(columns):
        raise InvalidInput(f"columns must be distinct names, not {columns!r:.200}")
    types = [pa.string() if name == "id" else version.type(name) for name in columns]
    for name, type in zip(columns, types, strict=True):
        if type is None:
            raise NotFound(f"there is no column {name!r}")
    if (size := values.nested_bytes(types)) > _MAX_READ_BYTES:
        raise InvalidInput(
            f"one read may have {_MAX_READ_BYTES:,} bytes, and each row of these types takes {size:,}: "
            "ask for fewer columns"
        )
    return pa.schema(zip(columns, types, strict=True))


def row_types(schema: pa.Schema) -> Types:
    return {
        name: type for name, type in zip(schema.names, schema.types, strict=True) if not is_key_column(name)
    }


def by_producer(schema: pa.Schema) -> dict[str, dict[str, pa.DataType]]:
    producers: dict[str, dict[str, pa.DataType]] = {}
    for name, type in zip(schema.names, schema.types, strict=True):
        if is_key_column(name):
            producer, key = producer_and_key(name)
            producers.setdefault(producer, {})[key] = type
    return producers


async def find_keys(engine: Engine, version: Version, schema: pa.Schema, rows: RowSet) -> list[Keys]:
    producers = by_producer(schema)

    async def find(names: list[str]) -> list[Keys]:
        matched = await lookup.probe_each(engine, version, [rows.claims(producer) for producer in names])
        return [
            Keys(producer, {key: producers[producer][key] for key in keys}, runs)
            for producer, matches in zip(names, matched, strict=True)
            for keys, runs in await lookup.find_runs(
                engine, version, producer, list(producers[producer]), rows, matches
            )
        ]

    names, step = list(producers), _PROBE_CLAIMS // (len(rows.words) + 1) + 1
    groups = [names[start : start + step] for start in range(0, len(names), step)]
    return [keys for found in await map_eagerly(find, groups, 4) for keys in found]


async def read_keys(
    engine: Engine, found: list[Keys], rows: RowSet, bundled: bool, order: I64 | None = None
) -> dict[str, pa.Array]:
    """Read by "producer/key", for the rows in turn or at the indexes `order`.

    Bundles pay only where a read takes many neighbouring rows in turn.
    """

    async def read(keys: Keys) -> dict[str, pa.Array]:
        producer, types, runs = keys
        if order is not None:
            columns = await engine.segments.take(runs.expanded(len(rows))[order], types)
        elif bundled:
            columns = await engine.bundles.gather(producer, rows, runs.resolved(len(rows)), types)
        else:
            columns = await engine.segments.gather(runs.resolved(len(rows)), len(rows), types)
        return {key_column(producer, key): column for key, column in columns.items()}

    return {name: column for each in await map_eagerly(read, found, 8) for name, column in each.items()}


def fixed_bytes(schema: pa.Schema) -> int:
    """The bytes that every row takes, whatever its values."""
    return sum(map(values.fixed_bytes, schema.types))


def varying(schema: pa.Schema) -> pa.Schema:
    """The columns whose values differ in size."""
    return pa.schema([field for field in schema if values.varies(field.type)])


async def varying_bytes(engine: Engine, addresses: I64, types: Types, closely: bool = True) -> I64:
    """About how many bytes the varying ones of these columns have at each address."""
    means = await mean_bytes(engine, addresses >> POSITION_BITS, types, closely)
    names = [name for name, type in types.items() if values.varies(type)]
    return await engine.segments.measure(addresses, names, means) if names else means


async def mean_bytes(engine: Engine, numbers: I64, types: Types, closely: bool = True) -> I64:
    """The same, on average over each of these segments. It says nothing about some of a segment's rows."""
    names = [name for name, type in types.items() if values.varies(type)]
    if not names:
        return np.zeros(len(numbers), np.int64)
    widths = await engine.segments.widths.get(numbers)
    if closely and len(wide := np.flatnonzero(widths > _NARROW_BYTES)):
        opened = distinct(numbers[wide])
        segments = await engine.segments.entries(opened.tolist())

        wanted = [segments[number] for number in opened.tolist()]
        measured = [
            sum(header.columns[name].data_bytes for name in names if name in header.columns) // segment.size
            for segment, header in zip(wanted, await engine.segments.headers(wanted), strict=True)
        ]
        widths[wide] = np.array(measured)[opened.searchsorted(numbers[wide])]
    return widths


async def key_bytes(engine: Engine, found: list[Keys], count: int, closely: bool = True) -> I64:
    """About how many bytes the varying keys of each of `count` rows have."""
    sizes = np.zeros(count, np.int64)
    for _, types, runs in found:
        if any(map(values.varies, types.values())):
            stored = runs.expanded(count)
            present = np.flatnonzero(stored != 0)
            sizes[present] += await varying_bytes(engine, stored[present], types, closely)
    return sizes


async def check_size(engine: Engine, schema: pa.Schema, keys: list[Keys], starts: I64, counts: I64) -> None:
    """Refuse to read far too much at once: these columns, of so many rows from each of these addresses."""
    rows = int(counts.sum())
    for closely in (False, True):
        if closely:
            size = int((await varying_bytes(engine, ranges(starts, counts), row_types(schema))).sum())
        else:
            size = int(await mean_bytes(engine, starts >> POSITION_BITS, row_types(schema), False) @ counts)
        size += fixed_bytes(schema) * rows
        if any(values.varies(type) for each in keys for type in each.types.values()):
            size += int((await key_bytes(engine, keys, rows, closely)).sum())
        if rows <= 1 or size <= _MAX_READ_BYTES:
            return
    raise InvalidInput(f"one read may have {_MAX_READ_BYTES:,} bytes, not about {size:,}: ask for fewer rows")


def as_table(columns: dict[str, pa.Array], schema: pa.Schema) -> pa.Table:
    if LINK in columns:
        schema = schema.append(pa.field(LINK, UNREAD))
    if APART in columns:
        schema = schema.append(pa.field(APART, pa.binary()))
    return pa.Table.from_arrays([columns[name] for name in schema.names], schema=schema)


# ------------------------------------------------------------------------------------------------------------
# Reading densely scattered keys straight from their bundles, so that a scan asks the index only about the
# other rows.
#
# A segment that is held whole and is not contested has no rival in the commit, so each of its values stands. Merges and
# subsets rest on that too. Keys whose values vary in size are left out, since a read finds those to size itself.

_LEAST_ROWS = 1 << 14
_SAMPLED_WORDS = 4
_LEAST_SEGMENTS = 32
"""A producer is densely scattered if the sampled rows have values in so many."""
_PRODUCERS_AT_ONCE = 4


async def divide(
    engine: Engine, version: Version, schema: pa.Schema, rows: RowSet
) -> tuple[dict[str, Types], pa.Schema]:
    """The keys to `read`, by producer, and the other columns. Only speed depends on which are which."""
    producers = by_producer(schema)
    fixed = [name for name, types in producers.items() if not any(map(values.varies, types.values()))]
    if len(rows) < _LEAST_ROWS or not fixed:
        return {}, schema
    some = slice(None, None, -(-len(rows.words) // _SAMPLED_WORDS))
    sample = RowSet(rows.words[some].copy(), rows.masks[some].copy())
    matched = await lookup.probe_each(engine, version, list(map(sample.claims, fixed)))
    dense: dict[str, Types] = {
        name: producers[name]
        for name, matches in zip(fixed, matched, strict=True)
        if len(matches.queries) >= _LEAST_SEGMENTS
        and np.count_nonzero(await _stand(version, matches.segments())) >= _LEAST_SEGMENTS
    }
    taken = {key_column(producer, key) for producer, types in dense.items() for key in types}
    return dense, pa.schema([field for field in schema if field.name not in taken]) if dense else schema


async def read(
    engine: Engine, version: Version, dense: Mapping[str, Types], rows: RowSet
) -> dict[str, pa.Array]:
    async def of(producer: str) -> dict[str, pa.Array]:
        names = {key: key_column(producer, key) for key in dense[producer]}

        schema = pa.schema([(names[key], type) for key, type in dense[producer].items()])
        find = partial(find_keys, engine, version, schema)
        await pace.give_way()
        found = await engine.bundles.standing(producer, rows, dense[producer], partial(_stand, version), find)
        return {name: found[key] for key, name in names.items()}

    found = await map_eagerly(of, list(dense), _PRODUCERS_AT_ONCE)
    return {name: column for each in found for name, column in each.items()}


async def _stand(version: Version, numbers: I64) -> Mask:
    """Whether all the values of each segment stand. If many numbers lie close together, each is looked up once."""
    if len(numbers) and (span := numbers.max() + 1 - (low := numbers.min())) < len(numbers):
        table, places = np.zeros(span, bool), numbers - low
        table[places] = True
        table[table] = await _stand(version, np.flatnonzero(table) + low)
        return cast(Mask, table.take(places))
    found = is_unrivalled(await Version.states(version, numbers))
    await version.states(
        numbers[found]
    )  # A view checks these against the log. The others may have been collected.
    return found
