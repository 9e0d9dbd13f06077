"""Copying a pin to another store, as a client of both.

The copy grows on a branch, a step at a time and in scan order. Every write can be repeated without harm, and its
message names its step, so the head of that branch says where a rerun starts.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from itertools import islice, takewhile
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.column_names import is_key_column, key_column, producer_and_key
from hedgerow.api.differences import DIFF_SCHEMA
from hedgerow.api.outcomes import RefInfo
from hedgerow.client.op_ids import signed
from hedgerow.client.reading.streams import Source
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch, Store
from hedgerow.errors import AlreadyExists, Conflict, HedgerowError, InvalidInput, NotFound
from hedgerow.service import messages
from hedgerow.util.threads import Pool

_STEP_BYTES = 32 << 20
_STEP = re.compile(r"Copied from the pin .+, step (\d+)")
_COPY_OF = re.compile(rf"Copy of commit ({limits.COMMIT_ID.pattern})\Z")
_KEPT_MESSAGE_CHARACTERS = 800


class _Write(NamedTuple):
    step: int
    """A row's position, or beyond those a diff's batch."""
    producer: str | None
    """None for rows."""
    data: pa.Table
    absent_key: str = ""
    """The key that these ids lose, if it is a detach."""


class _Base(NamedTuple):
    """A commit of the source, and the one in the target that has the same content."""

    source: Snapshot
    target: str
    removed: pa.Array
    changed: pa.Array
    """These two are the ids of its rows that the pin lacks, and has otherwise."""

    @property
    def kept(self) -> int:
        return self.source.count() - len(self.removed) - len(self.changed)


def copy(source: Store, pin: str, target: Store, name: str, progress: Callable[[int], object]) -> Snapshot:
    limits.check_new_ref_name(name)
    ours, theirs = _pins(source), _pins(target)
    if pin not in ours:
        raise NotFound(f"there is no pin {pin!r}; only a pin can be copied")
    snapshot = source.snapshot(pin)
    if target.session.call(messages.GetRef(name)):
        if name in theirs and _match(snapshot, existing := target.snapshot(name)):
            return existing
        raise AlreadyExists(f"the other store already has a {name!r}, which is not a copy of this pin")

    copied = None
    if base := _base(source, snapshot, ours.values(), theirs.values()):
        # The twin may differ in what no scan shows, such as the keys of removed rows, or a column that is null.
        branch = _branch(target, name, snapshot, base)
        with suppress(Conflict, InvalidInput):
            copied = _grow(source, pin, target, branch, base, progress)
        if not copied:
            target.delete_branch(branch.name, force=True)
    if not copied:
        branch = _branch(target, name, snapshot, None)
        if not (copied := _grow(source, pin, target, branch, None, progress)):
            raise HedgerowError(
                f"{branch.name!r} differs from the pin, so it was not pinned: delete it and rerun"
            )
    note = f"{ours[pin].message[:_KEPT_MESSAGE_CHARACTERS]}\nCopy of commit {snapshot.id}".lstrip()
    return target.pin(copied.id, name, message=note)


def _branch(target: Store, name: str, snapshot: Snapshot, base: _Base | None) -> Branch:
    tag = sha256(f"{snapshot.id} {base and base.target}".encode()).hexdigest()[:12]
    return target.create_branch(f"copy/{name}/{tag}", base and base.target, exist_ok=True)


def _grow(
    source: Store,
    pin: str,
    target: Store,
    branch: Branch,
    base: _Base | None,
    progress: Callable[[int], object],
) -> Snapshot | None:
    """Write what the branch still lacks. Returns the result if it matches the pin."""
    snapshot, head = source.snapshot(pin), next(target.log(branch.name, limit=1))
    reached = None if base and head.id == base.target else _STEP.fullmatch(head.message)
    start = int(reached[1]) if reached else base.kept if base else 0
    if base and not reached and len(gone := pa.concat_arrays([base.removed, base.changed])):
        branch.remove(gone, message=f"Not in the pin {pin} as they were")
    for step, producer, data, absent_key in _writes(source, snapshot, base, start):
        progress(min(step, snapshot.count()))
        message = f"Copied from the pin {pin}, step {step}"
        if producer is None:
            request = messages.ImportRows(branch.name, base is not None, True, **signed(None, message))
            target.session.operate(request, data)
        elif absent_key:
            branch.detach(producer, [absent_key], data["id"], message=message)
        else:
            branch.attach(producer, data, replace=base is not None, message=message)
    progress(snapshot.count())
    return copied if _match(snapshot, copied := target.snapshot(branch.name)) else None


def _pins(store: Store) -> dict[str, RefInfo]:
    return {ref.name: ref for ref in store.refs() if ref.kind == "pin"}


def _match(one: Snapshot, other: Snapshot) -> bool:
    """A digest reads an absent value as null, so the counts are compared too."""
    if (one.count(), one.keys()) != (other.count(), other.keys()):
        return False
    with Pool(2) as pool:
        return len(set(pool.map(Snapshot.digest, (one, other)))) == 1


def _base(
    source: Store, snapshot: Snapshot, ours: Iterable[RefInfo], theirs: Iterable[RefInfo]
) -> _Base | None:
    """The nearest ancestor that was copied before, either way, if the snapshot's rows start with those that it kept."""
    our_notes, their_notes = ({p.head: _COPY_OF.search(p.message) for p in pins} for pins in (ours, theirs))
    twins = {head: note[1] for head, note in our_notes.items() if note and note[1] in their_notes}
    twins |= {note[1]: head for head, note in their_notes.items() if note and note[1] in our_notes}
    if not twins:
        return None
    oldest = min(next(source.log(head, limit=1)).time for head in twins)
    for commit in takewhile(lambda each: each.time >= oldest, source.log(snapshot.id, merged=True)):
        if commit.id in twins:
            base = _Base(
                source.snapshot(commit.id), twins[commit.id], *_lost_rows(source, commit.id, snapshot.id)
            )
            kept = _hash_ids(base.source, base.source.count(), base.removed, base.changed)
            return base if kept == _hash_ids(snapshot, base.kept) else None
        if commit.is_subset:  # Built on its source, the copy would have removals of all that it leaves out.
            break
    return None


def _lost_rows(source: Store, old: str, new: str) -> list[pa.Array]:
    """The ids of the rows that were removed, and of those that changed."""
    is_lost = pc.field("producer").is_null() & (pc.field("change") != "added")
    cells = pa.Table.from_batches((batch.filter(is_lost) for batch in source.diff(old, new)), DIFF_SCHEMA)
    return [
        cells.filter(pc.field("change") == kind)["id"].combine_chunks() for kind in ("removed", "changed")
    ]


def _hash_ids(snapshot: Snapshot, count: int, *without: pa.Array) -> str:
    hasher = values.Hasher(pa.schema([("id", pa.string())]))
    for batch in Source(snapshot.session, snapshot.id, count).between(0, count, ["id"]):
        for ids in filter(len, without):
            batch = batch.filter(pc.invert(pc.is_in(batch["id"], ids)))
        hasher.update(batch)
    return hasher.hexdigest()


def _writes(source: Store, snapshot: Snapshot, base: _Base | None, start: int) -> Iterator[_Write]:
    """Empty writes come first, for the types of columns that may have no values."""
    schema = snapshot.schema
    row_columns = [name for name in schema.names if not is_key_column(name)]
    producers: dict[str, list[str]] = {}
    for column in snapshot.keys():  # noqa: SIM118
        producers.setdefault(producer_and_key(column)[0], []).append(column)
    empty = pa.Table.from_batches([], schema)
    yield _Write(start, None, empty.select(row_columns))
    for producer, columns in producers.items():
        yield _Write(start, producer, _as_keys(empty, columns))

    step = start
    for table in _tables(snapshot.scan(row_columns if base else None, start=min(start, snapshot.count()))):
        yield _Write(step, None, table.select(row_columns))
        keyed = table
        if base:  # The diff brings the other values, but not those that a row with a new payload got again.
            changed = table["id"].filter(pc.is_in(table["id"], base.changed))
            keyed = snapshot.get(changed, ["id", *snapshot.keys()]) if len(changed) else empty
        for producer, columns in producers.items() if len(keyed) else ():
            yield from (_Write(step, producer, data) for data in _present(snapshot, keyed, columns))
        step += len(table)

    if base:
        batches = enumerate(source.diff(base.source.id, snapshot.id), snapshot.count())
        for number, batch in islice(batches, step - snapshot.count(), None):
            cells = pa.table(batch.filter(pc.invert(pc.is_in(batch["id"], base.removed))))
            yield from _changed(snapshot, number, cells)


def _tables(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    held: list[pa.RecordBatch] = []
    for batch in batches:
        held.append(batch)
        if sum(each.nbytes for each in held) >= _STEP_BYTES:
            yield pa.Table.from_batches(held)
            held = []
    if held:
        yield pa.Table.from_batches(held)


def _present(snapshot: Snapshot, table: pa.Table, columns: list[str]) -> Iterator[pa.Table]:
    """The revisions in these rows, as a table for each set of keys that the same rows have."""
    groups: dict[bytes, tuple[pa.Array, list[str]]] = {}
    for column in columns:
        present = pa.repeat(True, len(table))
        if table[column].null_count and snapshot.count(column) < snapshot.count():
            producer, key = producer_and_key(column)
            absent = snapshot.missing(producer, key, table["id"].filter(table[column].is_null())).read_all()
            present = pc.invert(pc.is_in(table["id"], absent["id"])).combine_chunks()
        groups.setdefault(present.to_numpy(zero_copy_only=False).tobytes(), (present, []))[1].append(column)
    for present, group in groups.values():
        if present.true_count:
            yield _as_keys(table, group).filter(present)


def _changed(snapshot: Snapshot, step: int, cells: pa.Table) -> Iterator[_Write]:
    """The snapshot's values for these cells of a diff."""
    reader = Source(snapshot.session, snapshot.id, snapshot.count())
    by = ["producer", "key", "change"]
    grouped = cells.drop_null().group_by(by, use_threads=False).aggregate([("id", "list")])
    for group, listed in zip(grouped.select(by).to_pylist(), grouped["id_list"], strict=True):
        (producer, key, change), ids = group.values(), pa.table({"id": listed.values})
        if change == "removed":
            yield _Write(step, producer, ids, key)
            continue
        for table in reader.answers(messages.Get(snapshot.id, ["id", key_column(producer, key)]), ids):
            yield _Write(step, producer, _as_keys(table, [key_column(producer, key)]))


def _as_keys(table: pa.Table, columns: list[str]) -> pa.Table:
    return table.select(["id", *columns]).rename_columns(
        ["id", *(producer_and_key(name)[1] for name in columns)]
    )
