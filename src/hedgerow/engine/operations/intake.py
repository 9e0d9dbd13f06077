"""Checking the data of a write, and putting it in canonical form."""

from collections import Counter
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.column_names import IMPORTER, OMITTED, SUPERSEDES, key_column
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import Claims, claim_ids, run_starts


class Intake(NamedTuple):
    table: pa.Table
    """One chunk for each column, in the order of their names, with each id once."""
    claims: Claims
    repeats: int
    """How many rows were dropped as exact repeats of an earlier one."""
    digest: str
    former_digest: str
    """The digest that format 1 gave the same data, or nothing if it is the same."""
    measured: "Intake | None" = None
    """The importer's keys for the same rows."""
    omitted: pa.Table | None = None
    """For the same rows, the flags of `OMITTED`."""


def take_in_rows(secret: bytes, data: pa.Table, is_measured: bool) -> Intake:
    if is_measured and data.column_names.count(OMITTED) == 1:
        return _omitting(take_in_rows(secret, data.drop_columns(OMITTED), is_measured), data[OMITTED])
    prefix = key_column(IMPORTER, "")
    if not (own := [name for name in data.column_names if is_measured and name.startswith(prefix)]):
        return take_in(secret, data, None)
    rows, names = take_in(secret, data.drop_columns(own), None), [name.removeprefix(prefix) for name in own]
    measured = take_in(secret, data.select(["id", *own]).rename_columns(["id", *names]), IMPORTER)
    flags = [measured.table[name] for name in names if name.endswith(SUPERSEDES)]
    is_paired = 2 * len(flags) == len(names) and all(
        name.endswith(SUPERSEDES) or name + SUPERSEDES in names for name in names
    )
    if not is_paired or any(each.type != pa.bool_() or each.null_count for each in flags):
        raise InvalidInput("each measured key needs its flags")
    return rows._replace(digest=rows.digest + measured.digest, former_digest="", measured=measured)


def _omitting(rows: Intake, column: pa.ChunkedArray) -> Intake:
    flags, names = _canonical(OMITTED, column), set(rows.table.column_names) - {"id", "payload"}
    if pa.types.is_struct(flags.type) and len(flags) == len(rows.table):
        omitted = pa.table(flags.flatten(), [field.name for field in flags.type])
        are_flags = all(each.type == pa.bool_() and not each.null_count for each in omitted.columns)
        if are_flags and len(names.intersection(omitted.column_names)) == omitted.num_columns > 0:
            digest = values.table_hash({OMITTED: flags}, [flags.type])
            return rows._replace(digest=rows.digest + digest, former_digest="", omitted=omitted)
    raise InvalidInput("omitted cells need a flag for each row, and rows with distinct ids")


def take_in(secret: bytes, data: pa.Table, producer: str | None) -> Intake:
    """Check rows to import, or a producer's keys to attach."""
    names = _column_names(data, producer)
    given = {name: _canonical(name, data[name]) for name in names}
    if (kept := values.without_index(data)).num_columns < len(names):
        names = _column_names(kept, producer)
    for name in given.keys() & ({"id"} if producer else {"id", "payload"}):
        if (bare := values.bare_type(given[name].type)) != given[name].type:
            given[name] = values.canonical(given[name], bare)
    ids = given["id"] = checked_ids(given["id"])
    columns = {name: given[name] for name in names}
    if producer is None and "payload" in columns and columns["payload"].type not in (pa.binary(), pa.null()):
        raise InvalidInput(f"the column 'payload' must be binary, not {columns['payload'].type}")
    digests = _digests(columns, given)
    claims = claim_ids(secret, ids)
    table, claims = _drop_repeats(columns, claims) if claims.share_keys() else (pa.table(columns), claims)
    return Intake(table, claims, data.num_rows - table.num_rows, *digests)


def _digests(kept: dict[str, pa.Array], given: dict[str, pa.Array]) -> tuple[str, str]:
    """Format 1 hashed a DataFrame's index and the order of a struct's fields, and no extension."""
    now = [values.sorted_type(array.type) for array in kept.values()]
    former = [values.bare_type(array.type) for array in given.values()]
    return values.table_hash(kept, now), "" if former == now else values.table_hash(given, former)


def checked_ids(ids: pa.Array) -> pa.StringArray:
    if ids.type != pa.string() and len(ids) > ids.null_count:
        raise InvalidInput(f"the column 'id' must be text, not {ids.type}")
    if ids.null_count:
        raise InvalidInput(f"the id in row {pc.index(ids.is_null(), True).as_py()} is null")
    if not len(ids):
        return pa.array([], pa.string())
    shortest, longest = values.length_range(ids)
    if not shortest:
        raise InvalidInput(f"the id in row {pc.index(ids, '').as_py()} is empty")
    if longest > limits.MAX_ID_BYTES:
        row = pc.index(pc.binary_length(ids), longest).as_py()
        raise InvalidInput(f"the id in row {row} is longer than {limits.MAX_ID_BYTES} bytes")
    return ids


def _column_names(data: pa.Table, producer: str | None) -> list[str]:
    names = sorted(data.column_names)
    if "id" not in names:
        raise InvalidInput(f"the data has no column 'id', only {names!r:.200}")
    if len(set(names)) < len(names):
        raise InvalidInput(f"the data has more than one column {Counter(names).most_common(1)[0][0]!r}")
    if producer is not None:
        limits.check_plain_name("the producer", producer)
        if len(names) == 1:
            raise InvalidInput("there is no key to attach: the data has only the column 'id'")
    for name in names:
        if producer is None:
            limits.check_plain_name("the column", name)
        else:
            limits.check_name("the key", name, limits.MAX_COLUMN_NAME_BYTES)
    return names


def _canonical(name: str, column: pa.ChunkedArray) -> pa.Array:
    try:
        column.validate(full=True)
        return values.canonical(column)
    except (InvalidInput, pa.ArrowException) as error:
        raise InvalidInput(f"the column {name!r}: {error}") from None


def _drop_repeats(columns: dict[str, pa.Array], claims: Claims) -> tuple[pa.Table, Claims]:
    order = np.lexsort((claims.details, claims.keys))
    starts = np.union1d(*(run_starts(half[order].view(np.int64)) for half in (claims.keys, claims.details)))
    repeats = np.setdiff1d(np.arange(len(order)), starts)
    later, earlier = order[repeats], order[repeats - 1]
    for name, column in columns.items():
        if len(unequal := np.flatnonzero(~values.equal(column.take(earlier), column.take(later)))):
            first, second = int(earlier[unequal[0]]), int(later[unequal[0]])
            raise InvalidInput(
                f"the id {columns['id'][first].as_py()!r} is in rows {first} and {second} with different {name!r}"
            )
    kept = np.sort(order[starts])
    return pa.table(
        {name: values.canonical(column.take(kept)) for name, column in columns.items()}
    ), claims.take(kept)
