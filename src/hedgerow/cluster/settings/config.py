"""The cluster file: the machines that found a cluster, and each node's own settings.

Once the cluster has a map, the file's other nodes are only seeds. Their zones and roles are the map's.
"""

import hashlib
import ipaddress
import os
import re
from collections import Counter
from collections.abc import Sized
from pathlib import Path
from typing import Annotated, Literal, TypeAlias, get_args
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import force_setattr, replace

from hedgerow.api.hosts import DEFAULT_PORT, is_loopback
from hedgerow.errors import InvalidInput
from hedgerow.storage.syncing import anchor
from hedgerow.util import memory
from hedgerow.util.memory_files import memory_file

Role: TypeAlias = Literal["front", "blobs", "index", "home", "supervisor", "journal"]
"""What listens on each of a node's ports. They are consecutive, in this order."""

ROLES: tuple[Role, ...] = get_args(Role)
_LEAST_COPIES = 3
_MOST_UNSTATED_ZONES = 5
"""Clusters whose files say nothing of zones have served with no more than this, and must keep them."""
_DEAD_MINUTES = 30
_MEMORY_GB_PER_CORE = 3
DEFAULT_DATA = "/var/lib/hedgerow"


class Node(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    host: str
    zone: str
    data: str
    """The folder with all of the node's state."""
    ports: dict[str, int]
    """By role. The notes that nodes wrote up to 0.6.0 name two more."""
    cores: int
    """How many cores the node may use. It sets the number of processes and the memory budget."""
    storage: bool = True
    """Whether it holds objects."""
    refs: bool = True
    """Whether it votes in the journal."""
    retire: bool = False
    """Whether it hands all that it has to other machines."""
    index: bool = False
    """From the map: whether it holds a share of the index. From a cluster file: whether it is preferred for one.

    It is off there, since storage nodes are then chosen. Turn it on to give the index machines of its own. See
    `journal/index-shares.md`.
    """
    id: str = ""
    """Its machine's in the map. A founder's is its name. Nodes with one id are equal, whichever map they came from."""

    def __post_init__(self) -> None:
        if not self.id:
            force_setattr(self, "id", self.name)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Node) and self.id == other.id

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self.id)

    @property
    def serial(self) -> str:
        """What follows the name in the id of a machine that was added."""
        return self.id.partition("+")[2]

    def address(self, role: Role) -> str:
        """`host:port`, as it is written in a URL."""
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{host}:{self.ports[role]}"

    def listen_host(self) -> str:
        """Every interface, unless the node is on loopback. For a name it is empty, which means IPv4 and IPv6."""
        if is_loopback(self.host):
            return self.host
        try:
            return "::" if ipaddress.ip_address(self.host).version == 6 else "0.0.0.0"
        except ValueError:
            return ""


class ExistingEtcd(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Where a cluster of 0.3.0 kept its refs, if not on its nodes. Only their migration calls it."""

    endpoints: Annotated[list[Annotated[str, msgspec.Meta(pattern="^https?://")]], msgspec.Meta(min_length=1)]
    ca: str | None = None
    certificate: str | None = None
    key: str | None = None


class S3(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A bucket that holds the objects, in place of the nodes' disks."""

    endpoint: Annotated[str, msgspec.Meta(pattern="^https?://[^/]")]
    bucket: Annotated[str, msgspec.Meta(min_length=1)]
    prefix: str = "hedgerow"
    region: str = "us-east-1"
    credentials: str = "s3.toml"
    """The file of keys. This path and `ca` start from the secrets folder."""
    ca: str | None = None
    proxy: Annotated[str, msgspec.Meta(pattern="^https?://[^/]")] | None = None

    def __post_init__(self) -> None:
        parts = (
            self.prefix.removeprefix("/").removesuffix("/").split("/") if self.prefix not in ("", "/") else []
        )
        if {"", ".", ".."}.intersection(parts) or re.search(r"[\0-\x1f\x7f]", self.prefix):
            raise ValueError(f"the prefix {self.prefix!r} has a control character, or an empty, . or .. part")


class Cluster(msgspec.Struct, frozen=True):
    nodes: list[Node]
    secrets: str
    """The folder of keys, certificates and tokens."""
    tls: bool
    """False only when every node is on loopback. Supervisors use mutual TLS either way."""
    memory_gb_per_core: float = _MEMORY_GB_PER_CORE
    states_memory: bool = True
    """Whether the file gives that figure. Otherwise a node lowers it to what its machine has."""
    etcd: ExistingEtcd | None = None
    s3: S3 | None = None
    must_state_zones: bool = False
    """Whether the file says nothing of zones, and gets too few for a new cluster to outlast any minority."""
    zones_are_declared: bool = False
    """Whether its zones say which machines fail together, and were not merely dealt by default."""
    asks_for_its_zones: bool = False
    """Whether a setting says that, whatever the zones' names are."""
    founded: bool = False
    """Whether a command has changed its machines. Its nodes then have no zones or roles, and make no first map."""
    dead_after_minutes: float = _DEAD_MINUTES
    unlisted: Node | None = None
    """The settings of a machine that has no entry."""

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise InvalidInput(f"no node is named {name!r}; there are {', '.join(n.name for n in self.nodes)}")

    def zones(self) -> dict[str, list[Node]]:
        """The storage nodes of each zone, in the order of the file."""
        zones: dict[str, list[Node]] = {}
        for node in self.nodes:
            if node.storage:
                zones.setdefault(node.zone, []).append(node)
        return zones

    def members(self) -> list[Node]:
        """The nodes that keep the journal: one in each zone."""
        return [node for node in self.nodes if node.refs]

    def digest(self) -> str:
        """Equal on two nodes if their files name the same machines, in the same roles."""
        roles = sorted((n.name, n.zone, n.storage, n.refs, n.retire, n.index) for n in self.nodes)
        return hashlib.sha256(msgspec.json.encode(roles)).hexdigest()[:16]

    def endpoint(self) -> str | None:
        return self.s3.endpoint if self.s3 else None

    def bucket(self) -> str | None:
        """With the prefix."""
        return f"{self.s3.bucket}/{self.s3.prefix.strip('/')}" if self.s3 else None


_NAME = "[A-Za-z0-9][A-Za-z0-9_.-]*"
_IPV6 = "[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*"
_Name = Annotated[str, msgspec.Meta(pattern=f"^{_NAME}$", max_length=253)]
_Host = Annotated[str, msgspec.Meta(pattern=f"^([A-Za-z0-9_.-]+|{_IPV6})$")]
_NodeName = Annotated[str, msgspec.Meta(pattern=f"^({_NAME}|{_IPV6})$", max_length=253)]
"""An added machine is named by its host."""
_Port = Annotated[int, msgspec.Meta(ge=1, le=65536 - len(ROLES))]
_Cores = Annotated[int, msgspec.Meta(ge=1)]


class _NodeEntry(msgspec.Struct, forbid_unknown_fields=True):
    host: _Host
    name: _NodeName | None = None
    zone: _Name | None = None
    data: str | None = None
    port: _Port | None = None
    cores: _Cores | None = None
    storage: bool = True
    refs: bool | None = None
    retire: bool = False
    index: bool = False
    serial: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{8}$")] | None = None


class _File(msgspec.Struct, forbid_unknown_fields=True):
    nodes: Annotated[list[_NodeEntry], msgspec.Meta(min_length=1)]
    zones: Annotated[int, msgspec.Meta(ge=1)] | None = None
    keep_zones: bool | None = None
    founded: bool = False
    dead_after_minutes: Annotated[float, msgspec.Meta(gt=0)] = _DEAD_MINUTES
    data: str = DEFAULT_DATA
    port: _Port = DEFAULT_PORT
    cores: _Cores | None = None
    memory_gb_per_core: Annotated[float, msgspec.Meta(gt=0)] | None = None
    secrets: str = "secrets"
    tls: bool | None = None
    etcd: ExistingEtcd | None = None
    s3: S3 | None = None


def load(path: Path | str) -> Cluster:
    path = Path(path).absolute()
    try:
        return parse(path.read_text(), path.parent)
    except OSError as error:
        raise InvalidInput(f"cannot read the cluster file {path}: {error.strerror}") from None
    except (InvalidInput, UnicodeDecodeError) as error:
        raise InvalidInput(f"{path}: {error}") from None


def parse(text: str, folder: Path) -> Cluster:
    """Check a cluster file and fill in its defaults. Relative paths start from `folder`."""
    try:
        file = msgspec.toml.decode(text, type=_File)
    except msgspec.DecodeError as error:
        raise InvalidInput(str(error)) from None
    nodes = [_seed(file, entry, folder) for entry in file.nodes]
    _check_distinct(nodes)
    if not file.founded:
        nodes = _founders(file, nodes)
    remote = not all(is_loopback(node.host) for node in nodes)
    if remote and file.tls is False:
        raise InvalidInput("tls = false is allowed only when every node is on loopback")
    if remote:
        _check_endpoints(file)
    etcd = file.etcd
    if etcd:
        paths = (path and str(folder / path) for path in (etcd.ca, etcd.certificate, etcd.key))
        etcd = ExistingEtcd(etcd.endpoints, *paths)
    return Cluster(
        nodes=nodes,
        secrets=str(folder / file.secrets),
        tls=remote or bool(file.tls),
        memory_gb_per_core=file.memory_gb_per_core or _MEMORY_GB_PER_CORE,
        states_memory=bool(file.memory_gb_per_core),
        etcd=etcd,
        s3=file.s3,
        must_state_zones=not (file.zones or any(entry.zone for entry in file.nodes if entry.storage))
        and _most_zones(sum(node.storage for node in nodes)) > _MOST_UNSTATED_ZONES,
        zones_are_declared=_declares_zones(file, [node.zone for node in nodes if node.storage]),
        asks_for_its_zones=bool(file.zones) if file.keep_zones is None else file.keep_zones,
        founded=file.founded,
        dead_after_minutes=file.dead_after_minutes,
        unlisted=_seed(file, _NodeEntry("localhost"), folder),
    )


def _seed(file: _File, entry: _NodeEntry, folder: Path) -> Node:
    name = entry.name or entry.host
    return Node(
        name=name,
        host=entry.host,
        zone=entry.zone or "",
        data=str(folder / (entry.data or file.data)),
        ports=ports_from(entry.port or file.port),
        cores=entry.cores or file.cores or available_cores(),
        storage=entry.storage,
        refs=False,
        index=entry.index,
        id=f"{name}+{entry.serial}" if entry.serial else name,
    )


def _founders(file: _File, seeds: list[Node]) -> list[Node]:
    zones = _zones(file)
    members = _members(file, zones)
    nodes = [
        replace(seed, zone=zones[at], refs=at in members, retire=file.nodes[at].retire)
        for at, seed in enumerate(seeds)
    ]
    if emptied := set(zones) - {node.zone for node in nodes if node.storage and not node.retire}:
        raise InvalidInput(f"all of {min(emptied)} has retire = true: use `hedgerow cluster retire` instead")
    return nodes


def ports_from(first: int) -> dict[str, int]:
    return {role: first + offset for offset, role in enumerate(ROLES)}


def _declares_zones(file: _File, zones: list[str]) -> bool:
    """`cluster init` writes the default zones out, and a large cluster must give their number: neither declares any."""
    if file.keep_zones is not None:
        return file.keep_zones
    is_number_chosen = file.zones and file.zones <= _MOST_UNSTATED_ZONES
    if is_number_chosen or any(entry.refs and not entry.storage for entry in file.nodes):
        return True
    is_stated = file.zones or any(entry.zone for entry in file.nodes if entry.storage)
    return bool(is_stated) and zones != default_zones(len(zones)) and not are_former_defaults(zones)


def are_former_defaults(zones: list[str]) -> bool:
    """Releases up to 0.5.0 dealt five zones at the most."""
    return zones == default_zones(len(zones), _MOST_UNSTATED_ZONES) != default_zones(len(zones))


def require_name(name: str) -> None:
    _require(name, _Name, "a name of letters, digits, dots, dashes and underscores")


def require_host(cluster: Cluster, host: str) -> None:
    """Refuse one that could not be a node of this cluster."""
    _require(host, _NodeName, "a host name or an address. A port is given in the cluster file")
    if not is_loopback(host) and any(is_loopback(node.host) for node in cluster.nodes):
        raise InvalidInput(
            f"{host} could not reach nodes that are on loopback. Use `cluster up --host` first"
        )


def _require(text: str, kind: object, meaning: str) -> None:
    try:
        msgspec.convert(text, kind)
    except msgspec.ValidationError:
        raise InvalidInput(f"{text!r:.100} is not {meaning}") from None


def _check_endpoints(file: _File) -> None:
    """Refuse an endpoint that would take traffic off a machine without TLS."""
    routes = [(url, url) for url in file.etcd.endpoints] if file.etcd else []
    if file.s3:
        routes += [(file.s3.endpoint, hop) for hop in (file.s3.endpoint, file.s3.proxy) if hop]
    for url, hop in routes:
        try:
            host = urlsplit(hop).hostname
        except ValueError as error:
            raise InvalidInput(f"{hop} is not a URL: {error}") from None
        if url.startswith("http://") and not is_loopback(host or ""):
            raise InvalidInput(f"{url} is not TLS: use https://, or a tunnel that listens on loopback")


def majority(voters: Sized) -> int:
    return len(voters) // 2 + 1


def copies_in(zones: Sized) -> int:
    """From five zones they are a bare majority, so a put waits for all of them. See journal/three-copies.md."""
    return min(len(zones), max(majority(zones), _LEAST_COPIES))


def available_cores() -> int:
    """The least of this process's affinity, and the quotas of its container."""
    return min([len(os.sched_getaffinity(0)), *memory.core_limits()])


def within_memory(cluster: Cluster, me: Node) -> Cluster:
    """For a node on its own machine, or in its container, which nodes at the same address share."""
    if cluster.states_memory:
        return cluster

    def is_beside(node: Node) -> bool:
        return node.name != me.name and (
            node.host == me.host or (is_loopback(node.host) and is_loopback(me.host))
        )

    cores = me.cores + sum(node.cores for node in cluster.nodes if is_beside(node))
    return replace(cluster, memory_gb_per_core=min(_MEMORY_GB_PER_CORE, memory.total_bytes() / 1e9 / cores))


def default_zones(machines: int, zones: int | None = None) -> list[str]:
    """Deal machines into zones in turn, so that adding one at the end moves no other."""
    count = zones or _most_zones(machines)
    return [f"zone{position % count + 1}" for position in range(machines)]


def _most_zones(machines: int) -> int:
    """With so many, any minority of the machines is in a minority of the zones."""
    return machines if machines % 2 else machines - 1


def _zones(file: _File) -> list[str]:
    storage = [entry for entry in file.nodes if entry.storage]
    if not storage:
        raise InvalidInput("there must be at least one storage node")
    names = [entry.zone for entry in storage if entry.zone]
    if not names:
        names = default_zones(
            len(storage), file.zones or min(_most_zones(len(storage)), _MOST_UNSTATED_ZONES)
        )
    elif len(names) < len(storage):
        lacking = next(entry for entry in storage if not entry.zone)
        raise InvalidInput(f"{lacking.name or lacking.host} needs a zone, since other storage nodes have one")
    count = len(set(names))
    if not count % 2:
        raise InvalidInput(f"the storage nodes are in {count} zones, and must be in an odd number")
    if file.zones not in (None, count):
        raise InvalidInput(f"zones = {file.zones}, but the storage nodes are in {count}")
    dealt = iter(names)
    zones = [next(dealt) if entry.storage else entry.zone or names[0] for entry in file.nodes]
    if unknown := set(zones) - set(names):
        raise InvalidInput(f"zone {min(unknown)} has no storage node")
    return zones


def _members(file: _File, zones: list[str]) -> set[int]:
    """The positions of the nodes that keep the journal: in each zone the one marked, or else the first."""
    members = set()
    for zone in dict.fromkeys(zones):
        entries = {position: entry for position, entry in enumerate(file.nodes) if zones[position] == zone}
        marked = [position for position, entry in entries.items() if entry.refs]
        willing = [position for position, entry in entries.items() if entry.refs is None and entry.storage]
        if file.etcd:  # There, `refs = false` on every node was a way of saying that none runs etcd.
            willing += [position for position, entry in entries.items() if entry.storage]
        chosen = marked or willing[:1]
        if len(chosen) != 1:
            raise InvalidInput(f"zone {zone} needs exactly one node with refs = true, and has {len(chosen)}")
        members.add(chosen[0])
    return members


def _check_distinct(nodes: list[Node]) -> None:
    claims = Counter(
        claim
        for node in nodes
        for claim in (
            f"the name {node.name}",
            f"the folder {node.data} on {node.host}",
            *(f"port {port} on {node.host} (a node takes {len(ROLES)})" for port in node.ports.values()),
        )
    )
    for claim, count in claims.items():
        if count > 1:
            raise InvalidInput(f"{count} nodes have {claim}")


# ------------------------------------------------------------------------------------------------------------
# Gives a node's processes the cluster file as its supervisor read it, whatever has been edited since.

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
