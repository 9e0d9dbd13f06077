"""Which machine holds which slots, and what is sent to it."""

import struct
from typing import NamedTuple

import numpy as np

from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.format.claims import Claims, Matches
from hedgerow.index.slots import Slots, deal

REQUEST = struct.Struct("<QI?3x32s")
"""How far the shard must have read, the slots that it is thought to hold, `Claims.exact`, and the incarnation."""
_COUNTS = struct.Struct("<II")


class Share(NamedTuple):
    node: Node
    slots: Slots


def shares(cluster: Cluster, zone: str) -> list[Share]:
    holders = [node for node in cluster.nodes if node.index and node.zone == zone]
    return list(map(Share, holders, deal(len(holders))))


def encode_matches(found: Matches, exact: bool) -> bytes:
    """The details of exact matches are those of their queries."""
    parts = (
        found.twins,
        found.addresses,
        found.details[: 0 if exact else None],
        found.queries.astype(np.int32),
    )
    return b"".join([_COUNTS.pack(found.twins.shape[1], len(found.queries)), *(it.tobytes() for it in parts)])


def decode_matches(data: bytes, asked: Claims) -> Matches:
    twins, count = _COUNTS.unpack_from(data)
    words = np.frombuffer(data, np.int64, (len(data) - _COUNTS.size - 4 * count) // 8, _COUNTS.size)
    queries = np.frombuffer(data, np.int32, count, len(data) - 4 * count).astype(np.int64)
    details = asked.details[queries] if asked.exact else words[2 * twins + count :].view(np.uint64)
    return Matches(queries, details, words[2 * twins :][:count], words[: 2 * twins].reshape(2, twins))
