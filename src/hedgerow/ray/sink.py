"""Attaching a Ray `Dataset`. A task may run again and compute other values, so the first ones stay."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import ray.data
from ray.data.block import BlockAccessor
from ray.data.extensions import ArrowTensorType, ArrowTensorTypeV2, ArrowVariableShapedTensorType
from ray.exceptions import RayTaskError

from hedgerow.api import limits
from hedgerow.api.outcomes import Commit
from hedgerow.client.store import Branch
from hedgerow.errors import Conflict, HedgerowError, InvalidInput

_WRITE_BYTES = 16 << 20
_WRITE_ROWS = 1 << 16
_RAYS_TENSORS = ArrowTensorType, ArrowTensorTypeV2, ArrowVariableShapedTensorType


class Attached(NamedTuple):
    """A commit's counts of values, summed over the last run of each task."""

    added: int = 0
    unchanged: int = 0
    suppressed: int = 0


def attach(dataset: ray.data.Dataset, branch: Branch, producer: str, **options: Any) -> Attached:
    """Attach each column but `id`, in many commits. `options` go to `Dataset.write_datasink`.

    A value that differs from one that the branch had before this call is a `Conflict`.
    """
    if not isinstance(dataset, ray.data.Dataset) or not isinstance(branch, Branch):
        raise InvalidInput("attach takes a Ray dataset, a branch such as store.branch('job'), and a producer")
    limits.check_plain_name("the producer", producer)
    sink = Hedgerow(branch, producer)
    try:
        dataset.write_datasink(sink, **options)
    except RayTaskError as error:
        if isinstance(error.cause, HedgerowError):
            raise error.cause from None
        raise
    return sink.attached


class Hedgerow(ray.data.Datasink):  # type: ignore[misc]
    def __init__(self, branch: Branch, producer: str) -> None:
        self._branch, self._producer = branch, producer
        self._before = branch.store.snapshot(branch.name)
        self.attached = Attached()

    def write(self, blocks: Iterable[Any], _: object) -> Attached:
        tables = (BlockAccessor.for_block(block).to_arrow() for block in blocks)
        return _sum(self._attach(part) for table in tables for part in _parts(_with_lists(table)))

    def on_write_complete(self, result: Any) -> None:
        self.attached = _sum(result.write_returns)

    def _attach(self, table: pa.Table) -> Commit:
        try:
            return self._branch.attach(self._producer, table)
        except Conflict:
            self._require_same_as_before(table)
            return self._branch.attach(self._producer, table, keep_existing=True)

    def _require_same_as_before(self, table: pa.Table) -> None:
        """Attaching just the cells that had a value raises their `Conflict`, or changes nothing."""
        known = self._before.scan(["id"], where=pc.field("id").isin(table["id"])).read_all()["id"]
        table = table.filter(pc.is_in(table["id"], known))
        for key in set(table.column_names) - {"id"}:
            missing = self._before.missing(self._producer, key, known).read_all()["id"]
            if len(had := table.select(["id", key]).filter(pc.invert(pc.is_in(table["id"], missing)))):
                self._branch.attach(self._producer, had)


def _with_lists(table: pa.Table) -> pa.Table:
    """Ray makes a tensor type of its own of a NumPy array. Vectors become the lists that `attach` makes of one."""
    for at, field in enumerate(table.schema):
        if isinstance(field.type, (*_RAYS_TENSORS, pa.FixedShapeTensorType)):
            table = table.set_column(at, field.name, _as_lists(field.name, table.column(at).combine_chunks()))
    return table


def _as_lists(name: str, tensors: pa.ExtensionArray) -> pa.Array:
    if isinstance(tensors.type, ArrowVariableShapedTensorType):
        raise InvalidInput(f"the column {name!r} has arrays of several shapes: give them as lists")
    items, shape = tensors.storage.flatten(), tuple(tensors.type.shape)
    if tensors.null_count or getattr(tensors.type, "permutation", None):
        raise InvalidInput(f"the column {name!r} has null or transposed tensors: give them as lists")
    for size in reversed(shape):
        items = pa.FixedSizeListArray.from_arrays(items, size)
    return items


def _parts(table: pa.Table) -> Iterator[pa.Table]:
    rows = min(max(len(table) * _WRITE_BYTES // max(table.nbytes, 1), 1), _WRITE_ROWS)
    return (table.slice(start, rows) for start in range(0, len(table), rows))


def _sum(counts: Iterable[Commit | Attached]) -> Attached:
    return Attached(*map(sum, zip(*((it.added, it.unchanged, it.suppressed) for it in counts), strict=True)))
