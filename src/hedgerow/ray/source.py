"""A snapshot as a Ray `Dataset`: each task scans one shard."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import pyarrow as pa
import ray.data
from ray.data.block import BlockMetadata

from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput
from hedgerow.filters import Where, frozen

_SAMPLED_ROWS = 64


def read(
    snapshot: Snapshot, columns: Sequence[str] | None = None, where: "Where | None" = None, **options: Any
) -> ray.data.Dataset:
    """Only these columns of the rows that pass are read. `options` go to `ray.data.read_datasource`."""
    if not isinstance(snapshot, Snapshot):
        raise InvalidInput(f"read takes a snapshot, such as store.snapshot('main'), not {snapshot!r:.80}")
    return ray.data.read_datasource(Hedgerow(snapshot, columns, frozen(where)), **options)


class Hedgerow(ray.data.Datasource):  # type: ignore[misc]
    def __init__(self, snapshot: Snapshot, columns: Sequence[str] | None, where: "Where | None") -> None:
        super().__init__()
        sample = snapshot.head(_SAMPLED_ROWS, columns, where=where)
        self._schema, self._row_bytes = sample.schema, sample.nbytes // max(len(sample), 1)
        self._rows = snapshot.count(where=where)
        self._scan = partial(_scan, snapshot, sample.column_names, where)

    def estimate_inmemory_data_size(self) -> int:
        return int(self._rows * self._row_bytes)

    def get_read_tasks(
        self, parallelism: int, per_task_row_limit: int | None = None, data_context: object = None
    ) -> list[ray.data.ReadTask]:
        shards = max(min(parallelism, self._rows), 1)

        def task(shard: int) -> ray.data.ReadTask:
            rows = self._rows * (shard + 1) // shards - self._rows * shard // shards
            size = BlockMetadata(num_rows=rows, size_bytes=rows * self._row_bytes, exec_stats=None)
            return ray.data.ReadTask(
                partial(self._scan, (shard, shards)), size, self._schema, per_task_row_limit
            )

        return list(map(task, range(shards)))


def _scan(
    snapshot: Snapshot, columns: list[str], where: "Where | None", shard: tuple[int, int]
) -> Iterator[pa.Table]:
    return map(pa.table, snapshot.scan(columns, shard, where=where))
