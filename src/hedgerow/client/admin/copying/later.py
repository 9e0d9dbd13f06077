"""A later copy: the earlier pins that both stores have are merged, and the pin's content is written over them.

The diffs say where to look. What is sent is what still differs there, so a rerun goes on from where the last one got.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.admin.copying import withdrawals
from hedgerow.client.admin.copying.changes import Base
from hedgerow.client.admin.copying.ids import (
    NONE,
    Ids,
    compare,
    kept_out,
    known,
    read,
    removed,
    shown,
    values_kept_out,
    with_one_payload,
    withdrawn,
)
from hedgerow.client.admin.copying.writing import (
    Scratch,
    Writer,
    by_owner,
    in_steps,
    measures,
    odd_columns,
    row_columns,
)
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import Conflict


class LaterCopy:
    def __init__(
        self,
        pin: Snapshot,
        bases: list[Base],
        scratch: Scratch,
        message: str,
        progress: Callable[[int], object],
    ) -> None:
        self._pin, self._bases, self._scratch, self._done = pin, bases, scratch, 0
        branch = scratch.branch(" and ".join(base.twin.id for base in bases))
        self._work = Writer(pin, branch, message, lambda: progress(self._done))
        self._lost = _union(base.changes.lost - base.dropped for base in bases)
        self._removed = removed(pin)
        self._withdrawn = withdrawn(
            pin, self._removed & (self._lost | _union(base.removed for base in bases))
        )

    def write(self) -> Snapshot:
        for base in self._bases:
            self._join(self._scratch.without(base.twin.id, base.dropped))
        for base in self._bases:
            self._repeat(base.twin, "", base.replaced.get("", NONE))
        self._take_back(_union(base.changes.changed for base in self._bases))
        self._take_away(self._work)
        self._undo_again()
        rows = _union(base.changes.written | base.dropped for base in self._bases)
        self._write_rows(rows, self._work)
        for base in self._bases:
            for column in filter(None, base.replaced):
                self._repeat(base.twin, column, with_one_payload(base.twin, self._pin, base.replaced[column]))
        self._work.free_keys()
        self._work.free_row_columns()
        self._put_in_order()
        self._write_values(rows)
        self._work.declare_columns()
        return self._work.head()

    def _join(self, start: str) -> None:
        """Either side may be preferred, since the pin is written over both."""
        try:
            return self._work.merge(start, "into")
        except Conflict:  # Their types clash, or a row has a payload on one side only.
            side = replace(self._work, branch=self._scratch.branch(f"{start} in the pin's types"))
        side.merge(start, "into")
        for each in self._work, side:
            self._take_away(each)
            each.free_key_types()
        while True:
            try:
                return self._work.merge(side.branch.name, "into")
            except Conflict as conflict:
                ids = Ids.of([conflict.cells.filter(pc.field("id").is_valid())])
                ids = shown(self._pin, ids)
                if not self._write_rows(ids, self._work) | self._write_rows(ids, side):
                    raise

    def _repeat(self, twin: Snapshot, column: str, ids: Ids) -> None:
        """Writes rows or values of dropped samples as that store has them, so that the pin's can take their place.

        A type that clashes here will clash in a merge too, so none of them can stay unnoticed.
        """
        if not ids:
            return
        head = self._work.head()
        due = compare(head, self._pin, ids, column)[0] | compare(twin, self._pin, ids, column)[1]
        for (
            base
        ) in self._bases:  # What the head has as the pin does may come from there, not from an earlier run.
            due |= (kept := shown(base.twin, ids - base.dropped)) - compare(
                base.twin, self._pin, kept, column
            )[0]
        ids = due - kept_out(head, twin, due, column)
        for table in in_steps(read(twin, ids, ["id", column] if column else row_columns(twin))):
            with suppress(Conflict):
                (self._work.attach if column else self._work.put)(table)

    def _take_back(self, changed: Ids) -> None:
        """What the sender undid arrives as undone, and not as merely replaced, or hidden with its row."""
        head = self._work.head()
        undone = list(values_kept_out(self._pin, head, changed | self._lost | removed(head, or_revised=True)))
        old = self._undone_before(Ids.of(named for _, named in undone))
        for column, named in undone:
            if old:
                named = named.filter(
                    pa.array([each not in old for each in _cells([(column, named)])], pa.bool_())
                )
            self._work.detach_named(column, named)
        self._work.remove(kept_out(self._pin, head, changed), withdraws=False)
        freed = _union(base.freed for base in self._bases)
        unseen = _union((base.removed & freed) - base.freed for base in self._bases)
        self._work.remove(withdrawn(head, known(head, freed - unseen)), withdraws=False)

    def _undone_before(self, ids: Ids) -> set[tuple[object, ...]]:
        """The values that a twin hides, though the same pin here had undone them. That store may have restored them."""

        def kept_out_by(keeper: Snapshot, base: Base) -> set[tuple[object, ...]]:
            return set(_cells(values_kept_out(keeper, base.twin, ids)))

        old = [kept_out_by(base.ours, base) for base in self._bases]
        found = {cell for each in old for cell in each}
        for base, each in zip(self._bases, old, strict=True) if found else ():
            found -= kept_out_by(self._pin, base) - each
        return found

    def _take_away(self, writer: Writer) -> None:
        """A row that only a revert took is not withdrawn, so that the corrected job can import it again."""
        head = writer.head()
        lost = shown(head, self._lost)
        reverted = (lost & self._removed) - self._withdrawn
        again = self._withdrawn & removed(head)
        writer.remove((lost - reverted) | (again - withdrawn(head, again)), withdraws=True)
        writer.remove(reverted, withdraws=False)
        writer.free_row_columns()

    def _undo_again(self) -> None:
        pin, bases, head = self._pin, self._bases, self._work.head()
        ids = self._withdrawn & _union(base.removed for base in bases)
        self._work.remove(withdrawals.of_withdrawals(pin, bases, head, ids), withdraws=True)
        for column, named in withdrawals.of_detaches(pin, bases, head):
            self._work.detach_named(column, named)

    def _write_rows(self, ids: Ids, writer: Writer) -> bool:
        """Returns whether any differed."""
        pin, columns = self._pin, row_columns(self._pin)
        if any(set(odd_columns(base.twin, pin)).intersection(columns) for base in self._bases):
            ids = Ids.of(pin.scan(["id"]))  # Freeing that column has emptied it in rows that are in no diff.
        differing, _ = compare(head := writer.head(), pin, ids)
        columns += [name for name in measures(pin) if name not in odd_columns(head, pin)]
        self._done = max(pin.count() - len(differing), 0)
        for rows in in_steps(read(pin, differing, columns)):
            try:
                writer.put(rows)
            except (
                Conflict
            ) as clash:  # A returning row has hidden values, in a type that their key no longer has.
                had = known(writer.head(), Ids.of([rows]))
                for cell in clash.cells.to_pylist():
                    writer.detach_hidden(cell["producer"], cell["key"], had)
                writer.put(rows)
            self._done += len(rows)
        return bool(differing)

    def _put_in_order(self) -> None:
        """From the first row that is out of place, all are stored again. That changes no cell."""
        start = _in_order(self._pin, self._work.head())
        for rows in in_steps(self._pin.scan(row_columns(self._pin), start=start)):
            self._work.put(rows)

    def _write_values(self, rows: Ids) -> None:
        """Those in the diffs, and all of these rows'. Then all of any key that was freed."""
        pin, bases = self._pin, self._bases
        counts = pin.keys()
        self._set({c: rows | _union(base.changes.values.get(c, NONE) for base in bases) for c in counts})
        head = self._work.head()
        if freed := [column for column, count in counts.items() if head.count(column) != count]:
            self._set(dict.fromkeys(freed, Ids.of(pin.scan(["id"]))))

    def _set(self, asked: dict[str, Ids]) -> None:
        """Keys that the same rows need are written together."""
        head, groups = self._work.head(), dict[str, tuple[Ids, list[str]]]()
        for column, ids in asked.items():
            differing, lacking = compare(head, self._pin, ids, column)
            undone = kept_out(self._pin, head, differing, column) if head.count(column) else NONE
            if lacking or undone:
                self._work.detach_shown(column, lacking | undone)
            groups.setdefault(differing.digest(), (differing, []))[1].append(column)
        for ids, group in groups.values():
            for columns in by_owner(group):
                for table in in_steps(read(self._pin, ids, ["id", *columns])):
                    self._work.attach(table)


def _cells(values: Iterable[tuple[str, pa.Table]]) -> list[tuple[object, ...]]:
    return [(column, *row.values()) for column, named in values for row in named.to_pylist()]


def _union(sets: Iterable[Ids]) -> Ids:
    return reduce(Ids.__or__, sets, NONE)


def _in_order(pin: Snapshot, other: Snapshot) -> int:
    """How many of the pin's first rows another commit has in that order, whatever lies between them."""
    count, batches, held = 0, iter(other.scan(["id"])), pa.array([], pa.string())
    for batch in pin.scan(["id"]):
        wanted = batch["id"]
        while len(wanted):
            if not len(held):
                if (following := next(batches, None)) is None:
                    return count
                held = following["id"]
            places = pc.index_in(wanted, held).fill_null(-1).to_numpy()
            found = int(np.argmin(np.append(np.diff(places, prepend=-1) > 0, False)))
            count, wanted = count + found, wanted[found:]
            held = held[:0] if len(wanted) else held[places[-1] + 1 :]
    return count
