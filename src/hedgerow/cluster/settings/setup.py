"""Writes the cluster file and the secrets of a new cluster."""

import json
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

from hedgerow.cluster.settings import config, secrets
from hedgerow.cluster.settings.config import Cluster
from hedgerow.errors import InvalidInput
from hedgerow.storage.syncing import make_folder, sync_folder

CLUSTER_FILE = "cluster.toml"
_LARGE_ZONE = 6
"""In a zone of this many machines, the first keeps the journal and nothing else. Every operation waits for it."""

Settings = Mapping[str, str | int | None]


def create(folder: Path, settings: Settings, nodes: Sequence[Settings], zones: int | None = None) -> Cluster:
    """With `zones`, machines that are added later go into the same ones."""
    path = folder / CLUSTER_FILE
    if path.exists():
        raise InvalidInput(f"{path} already exists")
    if zones and len(nodes) < zones:
        raise InvalidInput(f"{zones} zones need at least {zones} machines")
    tables = [table({**settings, "keep_zones": True if zones else None})]
    dealt = config.default_zones(len(nodes), zones)
    for position, (node, zone) in enumerate(zip(nodes, dealt, strict=True)):
        is_set_apart = dealt.index(zone) == position and dealt.count(zone) >= _LARGE_ZONE
        role = {"storage": False, "refs": True} if is_set_apart else {}
        tables.append("[[nodes]]\n" + table({**node, "zone": zone, **role}))
    text = "\n".join(filter(None, tables))
    cluster = config.parse(text, folder.absolute())
    make_folder(folder)
    secrets.create(cluster.secrets, [node.host for node in cluster.nodes])
    with path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    sync_folder(folder)
    return cluster


def move(folder: Path, host: str) -> Cluster:
    """Give every node of a cluster on one machine this address, and TLS."""
    path = folder / CLUSTER_FILE
    if len({node.host for node in config.load(path).nodes}) > 1:
        raise InvalidInput(f"the nodes have different hosts: change them in {path}")
    text = re.sub(r"(?m)^ *host *=.*\n?", lambda _: table({"host": host}), path.read_text())
    text = table({"tls": True}) + re.sub(r"(?m)^ *tls *=.*\n?", "", text)
    cluster = config.parse(text, folder)
    secrets.Secrets(cluster.secrets).certify([host])
    secrets.write_private(path, text.encode())
    return cluster


def serving(nodes: Sequence[config.Node]) -> Sequence[config.Node]:
    """Those that clients should call: not the ones set apart for the journal, unless there are no others."""
    return [node for node in nodes if node.storage or node.index or not node.refs] or nodes


def client_url(nodes: Sequence[config.Node]) -> str:
    return "hedgerow://" + ",".join(node.address("front") for node in serving(nodes))


def table(settings: Settings) -> str:
    return "".join(
        f"{name} = {json.dumps(value, ensure_ascii=False)}\n"
        for name, value in settings.items()
        if value is not None
    )
