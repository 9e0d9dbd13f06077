"""A subset's tree. It is stored as it grows, in packs that have no commit, so that it takes little memory."""

import numpy as np
from msgspec.structs import replace

from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.operations.preparing import store_nodes
from hedgerow.format import tree
from hedgerow.format.claims import I64
from hedgerow.format.pack import Manifest, Node, Pointer
from hedgerow.format.states import CONTESTED, SHADOWS

_STATE_BYTES = 32


class GrowingTree:
    def __init__(self, attempt: Attempt, epoch: int, pack_bytes: int) -> None:
        self._attempt, self._epoch, self._pack_bytes = attempt, epoch, pack_bytes
        self._root: Pointer | None = None
        self._leaves: dict[int, tree.OpenLeaf] = {}
        self._states: dict[int, int] = {}
        self._masks: dict[int, bytes] = {}
        self._size_bytes = 0
        self.packs: list[str] = []

    async def begin_leaf(self, numbers: I64, states: I64) -> None:
        """Leave these out. A segment that was seen got no shadow from its rivals, so each counts as contested."""
        left_out = np.zeros_like(tree.EMPTY_LEAF.states)
        left_out[numbers & tree.LEAF_MASK] = states & SHADOWS | CONTESTED
        await self._make_room(len(left_out))
        self._leaves[int(numbers[0]) >> tree.LEAF_BITS] = tree.EMPTY_LEAF._replace(states=left_out)

    async def put(self, number: int, state: int, mask: bytes = b"") -> None:
        await self._make_room(_STATE_BYTES + len(mask))
        self._states[number] = state
        if mask:
            self._masks[number] = mask

    def version(self, source: Version, manifest: Manifest) -> Version:
        """The source with this tree and manifest. What is not stored yet is left for `flushed`."""
        manifest, base = (
            replace(manifest, states=self._states, masks=self._masks),
            replace(source.base, root=self._root),
        )
        return Version(source.nodes, manifest, base, source.shared, drafted=self._leaves)

    async def _make_room(self, size_bytes: int) -> None:
        if self._size_bytes >= self._pack_bytes:
            engine, nodes = self._attempt.engine, list[Node]()
            pending = self._states, self._masks, nodes, self._leaves
            root, _ = await tree.rewrite(engine.commits, self._root, *pending)
            self.packs.append(name := await store_nodes(engine, self._attempt.fence, self._epoch, nodes))
            self._root, self._leaves, self._states, self._masks, self._size_bytes = name + root, {}, {}, {}, 0
        self._size_bytes += size_bytes
