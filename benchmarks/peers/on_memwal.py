"""Lance's MemWAL, as a ceiling: it checks no id, the last write wins, and nothing is merged into the table.

Each writer has a shard of its own, and each producer a narrow table. Lance does not sync its log on a local
disk, even with `durable_write`, so this does.
"""

import os
import uuid
from collections.abc import Iterator
from pathlib import Path

import lance
import pyarrow as pa

from benchmarks.peers.on_lance import Lance, keyed
from benchmarks.peers.peer import PRODUCERS
from hedgerow.bench.data import KEY


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class _Shard:
    def __init__(self, table: Path) -> None:
        name = str(uuid.uuid4())
        # A buffer of one byte sends each write to the log at once, and not at the next tick of a timer.
        self._writer = lance.dataset(table).mem_wal_writer(name, durable_write=True, max_wal_buffer_size=1)
        self._log = next(table.glob(f"*mem_wal/{name}")) / "wal"
        self._synced: set[str] = set()

    def put(self, table: pa.Table) -> None:
        self._writer.put(keyed(table))
        for name in set(os.listdir(self._log)) - self._synced:
            _sync(self._log / name)
            self._synced.add(name)
        _sync(self._log)


class MemWal(Lance):
    writers = (4, 16)

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "samples")
        self._shards: dict[str, _Shard] = {}

    def load(self, chunks: Iterator[pa.Table]) -> None:
        samples = lance.write_dataset(keyed(pa.concat_tables(chunks)), self.folder)
        samples.create_scalar_index("id", "BTREE", name="ids")
        values = keyed(pa.schema({"id": pa.string(), KEY: pa.float64()}).empty_table())
        for table in (samples, *(lance.write_dataset(values, self.folder.parent / p) for p in PRODUCERS)):
            table.initialize_mem_wal(maintained_indexes=[])

    def _put(self, name: str, table: pa.Table) -> None:
        if name not in self._shards:
            self._shards[name] = _Shard(self.folder.parent / name)
        self._shards[name].put(table)

    def import_rows(self, table: pa.Table) -> None:
        self._put("samples", table)

    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        self._put(producer, table)

    def _logged(self, name: str) -> int:
        """The distinct ids in the logs of all of a table's shards."""
        entries = (self.folder.parent / name).glob("*mem_wal/*/wal/*.arrow")
        batches = (batch for entry in entries for batch in pa.ipc.open_stream(pa.memory_map(str(entry))))
        return len(pa.chunked_array([batch["id"] for batch in batches], pa.string()).unique())

    def counts(self) -> tuple[int, int]:
        return self._dataset.count_rows() + self._logged("samples"), sum(map(self._logged, PRODUCERS))


PEER = MemWal
