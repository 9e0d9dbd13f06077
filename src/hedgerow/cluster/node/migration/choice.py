"""Chooses among the members' copies of 0.3.0's refs.

Every acknowledged write is in the logs of a majority of the zones. So if the old, empty and damaged folders are a
minority, the best log holds them all. Where the copies show that they are not a minority, nothing is chosen.

etcd's database has no checksums, and a damaged member may have judged a guard otherwise than the rest. Two members are
not damaged alike, so one that differs from two that agree counts as damaged.
"""

import ssl
from collections import defaultdict

import xxhash

from hedgerow.cluster.config import Node
from hedgerow.cluster.etcd.client import Client
from hedgerow.cluster.node.migration import dump
from hedgerow.cluster.node.migration.dump import Dump
from hedgerow.cluster.node.protocol import OldCopy, Waiting
from hedgerow.errors import Unavailable

_COMPACTED = "required revision has been compacted"


async def read_best(copies: dict[Node, OldCopy], quorum: int, salvage: bool, tls: ssl.SSLContext) -> Dump:
    """With `salvage`, it takes the best that there is where it would otherwise raise `Waiting`."""
    served = {node: copy.revision for node, copy in copies.items() if copy.revision}
    ranked = sorted(served, key=lambda node: copies[node].position or (0, 0), reverse=True)
    sound = [node for node in ranked if not copies[node].flaw]
    async with Client(tls, dump.TIMEOUT_S) as client:
        outvoted, disputed = await _compare(client, {node: copies[node] for node in sound})
        best = next((node for node in sound if node not in outvoted), None)
        if salvage:
            best = best or next(iter(ranked), None)
        elif best in disputed:
            names = " and ".join(sorted(node.name for node in disputed))
            raise Waiting(f"a way to tell which copy of 0.3.0's refs is damaged: those on {names} differ")
        if best is None or not (salvage or _has_every_write(copies[best], list(copies.values()), quorum)):
            flaws = [
                f"{node.name}: {copy.flaw or ('it differs from two others' if node in outvoted else 'intact')}"
                for node, copy in copies.items()
            ]
            raise Waiting(
                f"{quorum} nodes with an intact and current copy of 0.3.0's refs ({'; '.join(flaws)}); "
                "put the original disks back"
            )
        return await dump.read(client, _url(best), served[best])


def _has_every_write(best: OldCopy, copies: list[OldCopy], quorum: int) -> bool:
    """Whether its log is as good as those of a majority. A log counts even if the database beside it is lost."""
    assert best.position
    ahead = [copy for copy in copies if copy.position and copy.position > best.position]
    intact = sum(copy.position is not None for copy in copies)
    return intact - len(ahead) >= quorum and all(copy.committed <= best.position[1] for copy in ahead)


async def _compare(client: Client, copies: dict[Node, OldCopy]) -> tuple[set[Node], set[Node]]:
    """Those that two others contradict, and those that contradict each other with no third to settle it.

    `copies` has the best first. Each is compared at its last revision with all those that reached it.
    """
    outvoted: set[Node] = set()
    disputes: list[set[Node]] = []
    for revision in sorted({copy.revision or 0 for copy in copies.values()}, reverse=True):
        reached = [node for node, copy in copies.items() if (copy.revision or 0) >= revision]
        for groups in await _group(client, reached, revision) if len(reached) > 1 else ():
            agreed = [group for group in groups if sum(copies[node].is_original for node in group) > 1]
            if len(agreed) == 1:
                outvoted |= set[Node]().union(*groups) - agreed[0]
                if next((node for node in copies if node not in outvoted), None) in agreed[0]:
                    return outvoted, _unsettled(disputes, outvoted)
            elif len(groups) > 1:
                disputes.append(set[Node]().union(*groups))
    return outvoted, _unsettled(disputes, outvoted)


def _unsettled(disputes: list[set[Node]], outvoted: set[Node]) -> set[Node]:
    return set[Node]().union(*(nodes - outvoted for nodes in disputes if len(nodes - outvoted) > 1))


async def _group(client: Client, nodes: list[Node], revision: int) -> list[list[set[Node]]]:
    """For each history, the groups that have equal keys. A deposed leader's last entries are a history of their own."""
    histories: dict[tuple[bytes, ...], dict[bytes, set[Node]]] = defaultdict(lambda: defaultdict(set))
    for node in nodes:
        try:
            verdicts = [await client.range(_url(node), key=key, revision=revision) for key in dump.VERDICTS]
            digest = xxhash.xxh3_128()
            async for pair in dump.pairs(client, _url(node), revision):
                digest.update(
                    b"%d %d %d %b%b"
                    % (pair.mod_revision, len(pair.key), len(pair.value), pair.key, pair.value)
                )
        except Unavailable as error:
            if _COMPACTED not in str(error):
                raise
        else:
            nonces = tuple(pair.value[:-1] for found in verdicts for pair in found.kvs)
            histories[nonces][digest.digest()].add(node)
    return [list(groups.values()) for groups in histories.values()]


def _url(node: Node) -> str:
    return f"https://{node.address('etcd')}"
