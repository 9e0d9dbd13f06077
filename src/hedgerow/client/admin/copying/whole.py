"""A first copy: the whole pin, in steps. Each write's message names its step, so the head says where to resume."""

import re
from collections.abc import Callable, Iterator
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.column_names import producer_and_key
from hedgerow.client.admin.copying.pasts import commit_at
from hedgerow.client.admin.copying.writing import Writer, by_owner, in_steps, measures, row_columns
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch


def write(pin: Snapshot, branch: Branch, message: str, progress: Callable[[int], object]) -> Snapshot:
    def writer(step: int) -> Writer:
        return Writer(pin, branch, f"{message}, step {step}", partial(progress, step), overwrites=False)

    found = re.search(r", step (\d+)\Z", commit_at(branch.store, branch.name).message)
    step = int(found[1]) if found else 0
    writer(step).declare_columns()
    for table in in_steps(pin.scan(start=step)):
        writer(step).put(table.select(row_columns(pin) + measures(pin)))
        for columns in by_owner(pin.keys()):
            for present in _present(pin, table, columns):
                writer(step).attach(present)
        step += len(table)
    return writer(step).head()


def _present(pin: Snapshot, table: pa.Table, columns: list[str]) -> Iterator[pa.Table]:
    """The values in these rows, as a table for each set of keys that the same rows have. A null may be a value."""
    groups: dict[bytes, tuple[pa.Array, list[str]]] = {}
    for column in columns:
        present = pa.repeat(True, len(table))
        if table[column].null_count and pin.count(column) < pin.count():
            nulls = table["id"].filter(table[column].is_null())
            absent = pin.missing(*producer_and_key(column), nulls).read_all()
            present = pc.invert(pc.is_in(table["id"], absent["id"])).combine_chunks()
        groups.setdefault(present.to_numpy(zero_copy_only=False).tobytes(), (present, []))[1].append(column)
    for present, group in groups.values():
        if present.true_count:
            yield table.select(["id", *group]).filter(present)
