"""`View`: a version that is read many times. What it works out serves every commit that shares a leaf with it."""

from collections.abc import Iterable
from contextvars import ContextVar
from dataclasses import dataclass, field

import numpy as np

from hedgerow.engine.core import Engine
from hedgerow.engine.data.memo import Facts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.commit_ids import collected, is_collected
from hedgerow.errors import HedgerowError
from hedgerow.format import tree
from hedgerow.format.claims import I64
from hedgerow.format.states import CHECK_SHIFT

_OWN_BYTES = 64 << 10
_BYTES_PER_COLUMN = 200
_viewed: ContextVar[set[str]] = ContextVar("viewed")


def note_views() -> set[str]:
    """The commits that this task, and those that it starts, will view from now on."""
    viewed: set[str] = set()
    _viewed.set(viewed)
    return viewed


async def require_kept(engine: Engine, viewed: set[str]) -> None:
    """Call it after the work that viewed these commits, whether that failed or not. It raises if one was collected.

    Such a commit may still be cached, while the index has forgotten its segments. It is recorded as gone before any is
    erased, and for ever. So if it is not gone afterwards, it was whole throughout.
    """
    for commit_id in sorted(viewed):
        if not engine.pinned.get(commit_id) and await is_collected(engine, commit_id):
            raise collected(commit_id) from None


@dataclass(eq=False)
class View(Version):
    """Before a segment is first read, it checks that the log's entry is the one that the commit vouches for."""

    _engine: Engine
    _commit_id: str
    _serials: Facts = field(default_factory=lambda: Facts(np.int64))
    """By a leaf's index, the number under which the engine remembers its states."""

    @classmethod
    async def at(cls, engine: Engine, commit_id: str) -> Version:
        _viewed.get(set()).add(commit_id)
        if cached := engine.views.get(commit_id):
            return cached
        version = await engine.commits.version(commit_id)
        view = cls(version.nodes, version.manifest, version.base, version.shared, engine, commit_id)
        view._keep()
        return view

    async def states(self, numbers: I64 | Iterable[int]) -> I64:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        size_bytes = self._serials.nbytes
        keys = await self._serials.get(wanted >> tree.LEAF_BITS, self._find_serials)
        if self._serials.nbytes != size_bytes:
            self._keep()
        keys <<= tree.LEAF_BITS
        keys |= wanted & tree.LEAF_MASK

        async def find(unknown: list[int]) -> dict[int, int]:
            ordered, firsts = np.unique(keys, return_index=True)
            states = await self._checked(wanted[firsts[ordered.searchsorted(unknown)]])
            return dict(zip(unknown, states, strict=True))

        return await self._engine.states.get(keys, find)

    def _keep(self) -> None:
        size_bytes = _OWN_BYTES + len(self.shared.types) * _BYTES_PER_COLUMN + self._serials.nbytes
        self._engine.views.put(self._commit_id, self, size_bytes)

    async def _find_serials(self, indexes: list[int]) -> dict[int, int]:
        """A leaf that the commit's tail overrides is its own."""
        found = {}
        for index in indexes:
            owner = self._commit_id if index in self.tail_by_leaf else None
            pointer = await tree.leaf_pointer(self.nodes, self.base.root, index)
            found[index] = self._engine.leaves.of((index, pointer, owner))
        return found

    async def _checked(self, numbers: I64) -> list[int]:
        states: list[int] = (await Version.states(self, numbers)).tolist()
        pairs = zip(numbers.tolist(), states, strict=True)
        checks = {number: state >> CHECK_SHIFT for number, state in pairs if state >> CHECK_SHIFT}
        found = await self._engine.segments.checks(list(checks))
        for number, check in checks.items():
            if found[number] != check:
                raise HedgerowError(
                    f"the store is damaged: segment {number} of its log is not the one that the commit holds"
                )
        return states
