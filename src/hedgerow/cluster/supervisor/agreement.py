"""Finds damaged etcd databases, which have no checksums, by comparing members with each other.

Damage strikes each member differently, so two equal members are both sound, unless one is a copy of the other.
No copy reaches the workers' port before it has been compared with sound members.
"""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Mapping, Sequence
from secrets import token_bytes
from time import monotonic

from hedgerow.cluster.config import Node
from hedgerow.cluster.supervisor.etcd import COMPACTION_S, ClientPort, Connections, Hash
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY
from hedgerow.storage.etcd_channel import messages

_APPLY_S = 4.0
_POLL_S = 0.01
_IN_TURN_S = COMPACTION_S / 2
"""If hashing in turn takes less, and a compaction gets in the way, the next try ends before the next compaction."""

log = logging.getLogger(__name__)


class Comparer:
    def __init__(self, etcds: Connections, owner: str, on_trial: Collection[Node] = ()) -> None:
        """Comparisons that may run at once need different owners."""
        self._etcds = etcds
        self._key = f"compared/{owner}"
        self._on_trial = on_trial

    async def alike(self, nodes: Sequence[Node], urgent: bool = True) -> list[set[Node]]:
        """Group the members whose contents are equal just after one write, largest group first.

        The first must be a voter. Members that do not answer are left out. It is empty if the write failed,
        or a compaction got in the way. Only an `urgent` comparison may stall several members at once.
        """
        revisions = await self._mark(nodes)
        began = monotonic()
        hashes = await self._hash_in_turn(revisions)
        if urgent and len(hashes) < len(revisions) and monotonic() - began > _IN_TURN_S:
            # In turn they may never fit between two compactions. At once they do, but all stall together.
            revisions = await self._mark(nodes)
            answers = await asyncio.gather(*(self._etcds.hash(*member) for member in revisions.items()))
            hashes = {node: answer for node, answer in zip(revisions, answers, strict=True) if answer}
            if not _are_comparable(revisions, hashes):
                return []
        groups: dict[tuple[int, int], set[Node]] = {}
        for node, answer in hashes.items():
            groups.setdefault((revisions[node], answer.hash), set()).add(node)
        return sorted(groups.values(), key=len, reverse=True)

    async def witnesses(self, groups: Sequence[set[Node]], complete: bool) -> set[Node]:
        """The sound group, or an empty one if none can be told. No member may be a copy of another.

        `complete` says that no more members are to be had. Then a single one is believed, if all the others
        are known to be bad.
        """
        groups = sorted(groups, key=len, reverse=True)
        tied = [group for group in groups if len(group) == len(groups[0])]
        if len(tied) == 1 and (len(tied[0]) > 1 or complete):
            return tied[0]
        if not complete:
            return set()
        samples = [next(iter(group)) for group in tied]
        damaged = [await self._etcds.proves_damaged(node, self._port(node)) for node in samples]
        intact = [group for group, is_damaged in zip(tied, damaged, strict=True) if not is_damaged]
        return intact[0] if len(intact) == 1 else set()

    async def lead_from(self, witnesses: set[Node], others: set[Node]) -> None:
        """Take the lead from any of `others`, since members that are far behind copy the leader's database."""
        for node in others - witnesses:
            gateway = self._etcds.to(node, self._port(node)).gateway
            status = await gateway.status()
            if status and status.leader == status.header.member_id:
                heir = next(iter(witnesses))
                log.warning("the leader's copy of the refs is damaged: %s takes over", heir.name)
                if target := await self._etcds.to(heir, self._port(heir)).gateway.status():
                    request = messages.MoveLeaderRequest(targetID=target.header.member_id)
                    await gateway.call(request, repeatable=False)

    async def ask_all(self, via: Node) -> None:
        """Have every serving member compare itself soon, so that a damaged one is replaced."""
        await self._etcds.to(via, self._port(via)).commit({}, {COMPARE_KEY: b""})

    async def _mark(self, nodes: Sequence[Node]) -> dict[Node, int]:
        """Make one write, and find the revision that it has on each member that answers."""
        token = token_bytes(16)
        try:
            await self._etcds.to(nodes[0], self._port(nodes[0])).commit({}, {self._key: token})
        except Unavailable:
            return {}
        revisions = await asyncio.gather(*(self._revision_of(token, node) for node in nodes))
        return {node: revision for node, revision in zip(nodes, revisions, strict=True) if revision}

    async def _hash_in_turn(self, revisions: Mapping[Node, int]) -> dict[Node, Hash]:
        """A member stalls as it hashes. There are no hashes if a compaction came between two."""
        hashes: dict[Node, Hash] = {}
        for node, revision in revisions.items():
            if answer := await self._etcds.hash(node, revision):
                hashes[node] = answer
                if not _are_comparable(revisions, hashes):
                    return {}
        return hashes

    async def _revision_of(self, token: bytes, node: Node) -> int | None:
        """A member that has gone its own way may count revisions differently."""
        deadline = monotonic() + _APPLY_S
        with contextlib.suppress(Unavailable):
            while monotonic() < deadline:
                stamp = await self._etcds.peek(node, self._key, self._port(node))
                if stamp.value.startswith(token):
                    return stamp.mod_revision
                await asyncio.sleep(_POLL_S)
        return None

    def _port(self, node: Node) -> ClientPort:
        return "journal" if node in self._on_trial else "etcd"


def _are_comparable(revisions: Mapping[Node, int], hashes: Mapping[Node, Hash]) -> bool:
    """Whether the members that were hashed at one revision had compacted equally far."""
    spans = {(revisions[node], answer.compact_revision) for node, answer in hashes.items()}
    return len(spans) == len({revision for revision, _ in spans})


def describe(groups: Sequence[set[Node]]) -> str:
    return " against ".join(", ".join(sorted(node.name for node in group)) for group in groups)
