"""What an operator asks about the copies."""

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.messages import STATUS, NodeStatus


async def storage_status(peers: Peers) -> dict[str, NodeStatus | None]:
    """By id, the status of each storage node, or None if it cannot be reached."""
    nodes = [peers.live.node(id) for id in peers.live.map.zones()]
    replies = await STATUS.each(peers, nodes, None)
    return {node.id: replies.get(node.id) for node in nodes}


async def whole_nodes(peers: Peers) -> dict[str, NodeStatus]:
    return {id: it for id, it in (await storage_status(peers)).items() if it and it.whole}
