"""One job of a history. Every call has a fixed op id, so a job that was cut short is simply run again."""

from functools import partial

import numpy as np
import pyarrow as pa

from hedgerow import Branch, Commit, Store
from hedgerow.bench.ageing.history import Course, History
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.data import KEY
from hedgerow.bench.plan import with_changes

_STRAY_KEY = "stray"


class Job:
    def __init__(self, store: Store, history: History, number: int) -> None:
        self._store = store
        self._trunk = history.trunk
        self._name = f"{history.trunk}-job-{number}"
        self._course = history.course(number)
        self._producer, numbers = history.work(number)
        self._rows = self._table = history.corpus.rows(numbers)
        if self._producer:
            self._table = pa.table({"id": self._rows["id"], KEY: self._producer.values(numbers)})

    def run(self) -> None:
        if self._course in (Course.ABANDONED, Course.DISCARDED, Course.REVERTED):
            self._go_wrong(self._branch(f"{self._name}-wrong"))
        branch = self._branch(self._name)
        if self._producer and self._course == Course.DETACHED:
            self._write(branch, self._table.rename_columns(["id", _STRAY_KEY]), "stray")
            detach = partial(branch.detach, self._producer.name, [_STRAY_KEY], self._rows["id"].to_pylist())
            self._expect_removed(persist(partial(detach, op_id=f"{self._name}/detach")))
        written = self._write(branch, self._table)
        if self._producer:
            self._read_inputs(written.parents[0])
        self._merge(branch, written)

    def _go_wrong(self, branch: Branch) -> None:
        wrong = with_changes(
            self._table, KEY if self._producer else "duration", np.ones(len(self._rows), bool)
        )
        written, store, op_id = self._write(branch, wrong), self._store, f"{branch.name}/undo"
        if self._course == Course.DISCARDED:
            persist(partial(store.delete_branch, branch.name, force=True, op_id=op_id))
        elif self._course == Course.REVERTED:
            merged = self._merge(branch, written)
            self._expect_removed(persist(partial(store.revert, merged.id, self._trunk, op_id)))

    def _branch(self, name: str) -> Branch:
        return persist(partial(self._store.create_branch, name, self._trunk, op_id=f"{name}/branch"))

    def _read_inputs(self, commit_id: str) -> None:
        """At the commit that the branch had, since the branch itself may be gone when the job is run again."""
        ids = self._rows["id"].to_pylist()
        found = persist(lambda: self._store.snapshot(commit_id).get(ids, self._rows.column_names))
        if not found.cast(self._rows.schema).equals(self._rows):
            raise WrongAnswer(f"{self._name}: commit {commit_id} gave other rows than were imported")

    def _write(self, branch: Branch, table: pa.Table, step: str = "write") -> Commit:
        write = partial(branch.attach, self._producer.name) if self._producer else partial(branch.import_rows)
        return self._counted(persist(partial(write, table, op_id=f"{branch.name}/{step}")))

    def _merge(self, branch: Branch, written: Commit) -> Commit:
        name, store = branch.name, self._store
        merged = self._counted(persist(partial(store.merge, name, into=self._trunk, op_id=f"{name}/merge")))
        expect(f"{name}: the merge's parents after the first", list(merged.parents[1:]), [written.id])
        persist(partial(store.delete_branch, name, op_id=f"{name}/delete"))
        return merged

    def _counted(self, commit: Commit) -> Commit:
        expect(f"{commit.op_id}: added and unchanged", (commit.added, commit.unchanged), (len(self._rows), 0))
        return commit

    def _expect_removed(self, commit: Commit) -> None:
        expect(f"{commit.op_id}: removed", commit.removed, len(self._rows))
