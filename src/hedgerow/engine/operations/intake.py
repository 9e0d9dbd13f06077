"""Checking the data of a write, and putting it in canonical form."""

from collections import Counter
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.limits import IMPORTER, OMITTED, SUPERSEDES, key_column
from hedgerow.errors import InvalidInput
from hedgerow.format import payloads
from hedgerow.format.claims import Claims, claim_ids, claim_texts, run_starts
from hedgerow.values import Columns, Flat, Light, Sent

_TEXT, _BYTES, _NULL = pa.string(), pa.binary(), pa.null()


class Intake(NamedTuple):
    columns: Columns
    """In the order of their names, with each id once."""
    claims: Claims
    repeats: int
    """How many rows were dropped as exact repeats of an earlier one."""
    digest: str
    former_digest: str
    """The digest that format 1 gave the same data, or nothing if it is the same."""
    has_large_payloads: bool
    measured: "Intake | None" = None
    """The importer's keys for the same rows."""
    omitted: pa.Table | None = None
    """For the same rows, the flags of `OMITTED`."""

    @property
    def table(self) -> pa.Table:
        """With one chunk for each column. An ordinary write does without."""
        return self.columns.table

    def with_table(self, table: pa.Table) -> "Intake":
        return self._replace(columns=Columns.of(table))


def take_in_rows(secret: bytes, data: values.Data, is_measured: bool) -> Intake:
    return _take_in_measured(secret, values.as_table(data)) if is_measured else take_in(secret, data, None)


def _take_in_measured(secret: bytes, data: pa.Table) -> Intake:
    if data.column_names.count(OMITTED) == 1:
        return _omitting(_take_in_measured(secret, data.drop_columns(OMITTED)), data[OMITTED])
    prefix = key_column(IMPORTER, "")
    if not (own := [name for name in data.column_names if name.startswith(prefix)]):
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
    flags, names = values.as_array(_canonical(OMITTED, column)), rows.columns.keys() - {"id", "payload"}
    if pa.types.is_struct(flags.type) and len(flags) == rows.columns.rows:
        omitted = pa.table(flags.flatten(), [field.name for field in flags.type])
        are_flags = all(each.type == pa.bool_() and not each.null_count for each in omitted.columns)
        if are_flags and len(names.intersection(omitted.column_names)) == omitted.num_columns > 0:
            digest = values.table_hash({OMITTED: flags}, [flags.type])
            return rows._replace(digest=rows.digest + digest, former_digest="", omitted=omitted)
    raise InvalidInput("omitted cells need a flag for each row, and rows with distinct ids")


def take_in(secret: bytes, data: values.Data, producer: str | None) -> Intake:
    """Check rows to import, or a producer's keys to attach."""
    sent = data if isinstance(data, Sent) else Sent([], data)
    all_names, all_columns = sent.named()
    names, unchecked = _column_names(producer, *all_names), dict(zip(all_names, all_columns, strict=True))
    given = {name: _canonical(name, unchecked[name]) for name in names}
    if index := values.index_columns(names, sent.metadata):
        names = _column_names(producer, *[name for name in names if name not in index])
    for name in given.keys() & ({"id"} if producer else {"id", "payload"}):
        if (
            not isinstance(array := given[name], Flat)
            and (bare := values.bare_type(array.type)) != array.type
        ):
            given[name] = values.canonical(array, bare)
    ids = given["id"] = checked_ids(given["id"])
    kept = {name: given[name] for name in names} if index else given
    has_large = producer is None and "payload" in kept and _has_large_payloads(kept["payload"])
    digests = _digests(kept, given)
    claims = claim_texts(secret, ids.offsets, ids.data) if isinstance(ids, Flat) else claim_ids(secret, ids)
    columns = Columns([(name, unchecked[name] if isinstance(it, Flat) else it) for name, it in kept.items()])
    if claims.share_keys():
        columns, claims = _drop_repeats(columns, claims)
    return Intake(columns, claims, len(ids) - columns.rows, *digests, has_large)


def _has_large_payloads(column: pa.Array | Flat) -> bool:
    if column.type not in (_BYTES, _NULL):
        raise InvalidInput(f"the column 'payload' must be binary, not {column.type}")
    return len(column) > column.null_count and values.length_range(column)[1] >= payloads.LARGE_BYTES


def _digests(kept: dict[str, pa.Array | Flat], given: dict[str, pa.Array | Flat]) -> tuple[str, str]:
    """Format 1 hashed a DataFrame's index and the order of a struct's fields, and no extension."""
    if kept is given and set(map(type, kept.values())) == {Flat}:
        return values.table_hash(kept, [array.type for array in kept.values()]), ""
    now = [values.sorted_type(array.type) for array in kept.values()]
    former = [values.bare_type(array.type) for array in given.values()]
    return values.table_hash(kept, now), "" if former == now else values.table_hash(given, former)


def checked_ids(ids: pa.Array | Flat) -> pa.StringArray:
    """It gives a `Flat` back as it is."""
    if ids.type != _TEXT and len(ids) > ids.null_count:
        raise InvalidInput(f"the column 'id' must be text, not {ids.type}")
    if ids.null_count:
        raise InvalidInput(f"the id in row {pc.index(pc.is_null(ids), True).as_py()} is null")
    if not len(ids):
        return pa.array([], pa.string())
    shortest, longest = values.length_range(ids)
    if not shortest:
        raise InvalidInput(f"the id in row {pc.index(values.as_array(ids), '').as_py()} is empty")
    if longest > limits.MAX_ID_BYTES:
        row = pc.index(pc.binary_length(values.as_array(ids)), longest).as_py()
        raise InvalidInput(f"the id in row {row} is longer than {limits.MAX_ID_BYTES} bytes")
    return ids


@lru_cache(32)
def _column_names(producer: str | None, *given: str) -> tuple[str, ...]:
    names = sorted(given)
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
    return tuple(names)


def _canonical(name: str, column: pa.ChunkedArray | Light) -> pa.Array | Flat:
    try:
        if isinstance(column, Light):
            return column.expand()
        column.validate(full=True)
        return values.canonical(column)
    except (InvalidInput, pa.ArrowException, ValueError) as error:
        raise InvalidInput(f"the column {name!r}: {error}") from None


def _drop_repeats(columns: Columns, claims: Claims) -> tuple[Columns, Claims]:
    order = np.lexsort((claims.details, claims.keys))
    starts = np.union1d(*(run_starts(half[order].view(np.int64)) for half in (claims.keys, claims.details)))
    repeats = np.setdiff1d(np.arange(len(order)), starts)
    later, earlier = order[repeats], order[repeats - 1]
    arrays = {name: values.as_array(column) for name, column in columns.items()}
    for name, column in arrays.items():
        if len(unequal := np.flatnonzero(~values.equal(column.take(earlier), column.take(later)))):
            first, second = int(earlier[unequal[0]]), int(later[unequal[0]])
            raise InvalidInput(
                f"the id {arrays['id'][first].as_py()!r} is in rows {first} and {second} with different {name!r}"
            )
    kept = np.sort(order[starts])
    return columns.take(kept), claims.take(kept)
