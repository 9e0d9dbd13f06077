"""Checking the cluster file of a release before 0.7.0. The first map is made from it, so it must still say
where that release put the objects.
"""

import os
from pathlib import Path

import msgspec
from xxhash import xxh3_64_hexdigest

from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import InvalidInput

_WHOLE = "repair/whole"
"""Only releases before 0.7.0 wrote it, with no sync. One that a power cut has wiped says nothing of the nodes."""
_NOTE = "machines.json"
NOTES = _NOTE, "newcomer"
"""What 0.6.0 kept about changes of machines."""


class _Note(msgspec.Struct):
    has_storage: bool = True


def require_unchanged(cluster: Cluster, me: Node) -> None:
    """Raise unless the file has the storage nodes with which this one was last whole."""
    whole = Path(me.data, _WHOLE)
    if not whole.exists() or not (me.storage or _had_storage(cluster, me)):
        return
    placed = sorted((it.zone, it.name, it.retire) for it in cluster.nodes if it.storage)
    if whole.read_text(errors="replace").strip("\0") not in ("", xxh3_64_hexdigest(repr(placed).encode())):
        raise InvalidInput(
            f"{me.name} was last whole with other storage nodes than the cluster file has. Put that file back, "
            f"and change the machines after the upgrade. If this disk is only old, delete {whole}"
        )


def keeps_zones(cluster: Cluster, me: Node) -> bool:
    """False if they may have been an earlier release's defaults, however the map calls them."""
    return cluster.asks_for_its_zones or not os.path.exists(Path(me.data, _WHOLE))


def _had_storage(cluster: Cluster, me: Node) -> bool:
    """Releases before 0.6.0 kept no note, and left objects behind. Those matter where no other zone has copies."""
    try:
        return msgspec.json.decode(Path(me.data, _NOTE).read_bytes(), type=_Note).has_storage
    except (OSError, ValueError):
        return len(cluster.zones()) == 1
