"""Gives a node's processes the cluster file as its supervisor read it, whatever has been edited since."""

import os
from pathlib import Path

import msgspec

from hedgerow.cluster.settings.config import Cluster, Node, load
from hedgerow.storage.syncing import anchor
from hedgerow.util.memory_files import memory_file

_VARIABLE = "HEDGEROW_CLUSTER"
_ANCHOR = "HEDGEROW_DATA_FOLDER"


def cluster_environment(cluster: Cluster, me: Node) -> dict[str, str]:
    path = Path(f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-cluster', 0)}")
    path.write_bytes(msgspec.json.encode((cluster, me)))
    return {_VARIABLE: str(path)}


def anchor_environment(link: str, place: str) -> dict[str, str]:
    """So that a process can tell if the data folder has been moved, even before its own start."""
    return {_ANCHOR: f"{link} {place}"}


def passed_cluster(cluster_file: str, name: str) -> tuple[Cluster, Node]:
    """And the node itself. A process with no supervisor reads the file."""
    if passed := os.environ.get(_ANCHOR):
        anchor(*passed.split(" ", 1))
    if path := os.environ.get(_VARIABLE):
        return msgspec.json.decode(Path(path).read_bytes(), type=tuple[Cluster, Node])
    return (cluster := load(cluster_file)), cluster.node(name)
