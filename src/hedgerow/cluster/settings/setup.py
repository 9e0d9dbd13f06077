"""Writing a cluster file: for a new cluster, with its secrets and free ports, and again when its nodes change."""

import fcntl
import ipaddress
import json
import os
import random
import re
import socket
import tempfile
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from hedgerow.cluster.settings import config, secrets
from hedgerow.cluster.settings.config import Cluster
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.errors import InvalidInput
from hedgerow.storage.syncing import make_folder, sync_folder

# ------------------------------------------------------------------------------------------------------------
# Writes the cluster file and the secrets of a new cluster.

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


# ------------------------------------------------------------------------------------------------------------
# Keeps the nodes of an operator's cluster file those of the map.

_HEAD = r"(?:[ \t]*#.*\n)*[ \t]*\["
"""A table begins with the comments right above it."""
_NODE = re.compile(rf"(?m)^{_HEAD}\[\s*nodes\s*\]\].*\n(?:(?!{_HEAD}).*\n)*")
_INHERITED = "data", "cores", "index"


def rewrite(path: Path, wanted: Mapping[str, Settings]) -> None:
    """`wanted` are by id. An entry that stays is left as it is, and a successor inherits its own settings."""
    ids = [node.id for node in config.load(path).nodes]
    if set(ids) == wanted.keys():
        return
    old = tomllib.loads(text := path.read_text())
    by_name = {entry.get("name", entry["host"]): entry for entry in old["nodes"]}
    added = [_entry(new, by_name.get(new["name"], {})) for id, new in wanted.items() if id not in ids]
    kept = [entry for id, entry in zip(ids, old["nodes"], strict=True) if id in wanted]
    new: dict[str, Any] = old | {"founded": True, "nodes": kept + added}
    stays = (id in wanted for id in ids)
    text = _NODE.sub(lambda entry: entry[0] * next(stays), text + "\n")
    text = "founded = true\n" * ("founded" not in old) + text.rstrip() + "\n" + _tables(added)
    if not _means(text, new):  # As with nodes in an inline array. Only the comments are lost.
        plain = {key: it for key, it in new.items() if not isinstance(it, dict | list)}
        others = (f"\n[{key}]\n{table(it)}" for key, it in new.items() if isinstance(it, dict))
        text = table(plain) + "".join(others) + _tables(new["nodes"])
    config.parse(text, path.parent)
    write_private(path, text.encode())


def _entry(new: Settings, forerunner: Settings) -> dict[str, Any]:
    return {**new, **{key: it for key, it in forerunner.items() if key in _INHERITED}}


def _tables(nodes: list[dict[str, Any]]) -> str:
    return "".join(f"\n[[nodes]]\n{table(node)}" for node in nodes)


def _means(text: str, settings: Mapping[str, Any]) -> bool:
    try:
        return tomllib.loads(text) == settings
    except tomllib.TOMLDecodeError:
        return False


# ------------------------------------------------------------------------------------------------------------
# Picks ports for nodes on this machine, which must still be free when a stopped node starts again.

_LOWEST = 10_000
_BLOCK = 8
"""A node takes six ports, and the eighth while it reads the refs of 0.3.0."""


def reserve(owner: Path, count: int) -> list[int]:
    """The first port of each of `count` blocks. Other callers avoid them for as long as `owner` exists."""
    claims = Path(tempfile.gettempdir(), f"hedgerow-ports-{os.getuid()}")
    claims.mkdir(mode=0o700, exist_ok=True)
    # The kernel gives these to outgoing connections at any moment.
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    size = _BLOCK
    blocks = [first for first in range(_LOWEST, 65536 - size, size) if first + size <= low or first > high]
    random.SystemRandom().shuffle(blocks)
    chosen: list[int] = []
    with locked(claims):
        for first in sorted(blocks, key=lambda first: (claims / str(first)).exists()):
            if all(map(_is_free, range(first, first + size))):
                (claims / str(first)).unlink(missing_ok=True)
                (claims / str(first)).symlink_to(owner)
                chosen.append(first)
                if len(chosen) == count:
                    return chosen
    raise InvalidInput(f"there are not {count * size} free ports outside the ephemeral range {low}-{high}")


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # a forked child may share the descriptor
        os.close(descriptor)


def require_own_host(host: str) -> None:
    """The nodes call each other at it, and clients check it against the certificate."""
    try:
        family, *_, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe:
            probe.bind(address)
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"{host!r:.100} is not a name or an address of this machine: {error}") from None
    if ipaddress.ip_address(address[0]).is_unspecified:
        raise InvalidInput(f"give the name or the address at which clients reach this machine, not {host}")


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
