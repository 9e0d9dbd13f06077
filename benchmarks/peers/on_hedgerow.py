"""Hedgerow on three local nodes with default settings, running whole cycles."""

import contextlib
import json
import secrets
from collections.abc import Callable, Iterator

import pyarrow as pa

import hedgerow
from benchmarks.peers.peer import PRODUCERS, Peer
from hedgerow.cluster import local

NODES = 3


class Hedgerow(Peer):
    writers = (16, 48)

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        local.up(self.folder, NODES)
        try:
            yield
        finally:
            local.down(self.folder)

    def _connect(self) -> hedgerow.Store:
        cluster = json.loads((self.folder / "cluster.json").read_text())
        return hedgerow.connect(cluster["url"], cluster["token"])

    def open(self) -> None:
        self._store = self._connect()
        self._trunk = self._store.create_branch("main", exist_ok=True)
        self._snapshot = self._store.snapshot("main")

    def load(self, chunks: Iterator[pa.Table]) -> None:
        self.open()
        for chunk in chunks:
            self._trunk.import_rows(chunk)

    def _cycle(self, write: Callable[[hedgerow.Branch], object]) -> None:
        name = f"job-{secrets.token_hex(8)}"
        write(self._store.create_branch(name, source="main"))
        self._store.merge(name, into="main")
        self._store.delete_branch(name)

    def import_rows(self, table: pa.Table) -> None:
        self._cycle(lambda branch: branch.import_rows(table))

    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        self._cycle(lambda branch: branch.attach(f"{producer}-v{version}", table))

    def counts(self) -> tuple[int, int]:
        values = sum(self._snapshot.count(f"{producer}-v0/score") for producer in PRODUCERS)
        return self._snapshot.count(), values

    def scan(self) -> Iterator[int]:
        return map(len, self._snapshot.scan())

    def get(self, ids: list[str]) -> int:
        return len(self._snapshot.get(ids))


PEER = Hedgerow
