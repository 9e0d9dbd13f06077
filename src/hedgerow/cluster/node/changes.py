"""Refuses a changed cluster file that would drop copies of objects, or the only journal.

`machines.json`, in the data folder, says which machines the node last relied on. Earlier releases kept none,
so after an upgrade only the layout under which the node was last whole is compared.
"""

import asyncio
import logging
from contextlib import suppress
from itertools import chain, combinations, islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import folder_of
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.protocol import Status, Supervisors
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.errors import InvalidInput

_POLL_SECONDS = 0.5
_NODES_A_SECOND = 10
_ATTEMPTS = 3
_MOST_GUESSES = 1 << 16
_RETIRE = (
    "Take that out and set retire = true, restart every node, and wait until it holds no objects. "
    "Then it can do without storage"
)
_MOVE = (
    "With one zone nothing copies the journal. Stop both nodes, move journal/ from the old member's data folder "
    "to the new one's, and start both with the new cluster file. Or put the old file back"
)

logger = logging.getLogger(__name__)


class _Machines(msgspec.Struct):
    holders: list[Node]
    """Those that may have copies which the others have yet to fetch."""
    members: list[Node]
    first_file: str
    """The digest of the cluster file with which this note began, and so had nothing to be compared with."""
    last_file: str = ""
    """The digest of the one that was admitted last. A node may always start with it again."""
    has_storage: bool = True
    """Whether that gave this node storage. If not, any objects here were left by an earlier release."""


class Changes:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers) -> None:
        self._cluster = cluster
        self._me = me
        self._peers = peers
        self._note = Path(me.data, "machines.json")
        self._last_layout = Path(me.data, "repair", "whole")
        self._storage = [] if cluster.s3 else [node for node in cluster.nodes if node.storage]

    async def admit(self, supervisors: Supervisors) -> bool:
        """Raise `InvalidInput` unless the node may start with this file. Returns whether it has had an earlier one."""
        members, digest = self._cluster.members(), self._cluster.digest()
        await self._check_bucket(supervisors)
        noted = self._read() if Folder(self._cluster, self._me).has_joined() else None
        if not self._me.storage and await self._holds_objects():
            if noted and noted.has_storage:
                raise InvalidInput(f"{self._me.name} has storage = false, but holds objects. {_RETIRE}")
            logger.warning(
                "%s has storage = false, and holds objects that no node can read. If `check` misses any: %s",
                *(self._me.name, _RETIRE),
            )
        before = self._renumbered(noted or _Machines(self._earlier_storage(), members, digest))
        if len(members) == 1:
            await self._check_lone_journal(before, supervisors)
        refusal = before.last_file != digest and (
            self._moved_members(before) or await self._dropped_copies(before)
        )
        if refusal and not await self._is_admitted_elsewhere(before, supervisors):
            self._write(noted or before)
            self._last_layout.unlink(missing_ok=True)  # Deleting the note must be enough.
            raise InvalidInput(
                f"{refusal}. If they are lost for good, delete {self._note} to go on without them"
            )
        staying = [node for node in self._storage if not node.retire or _is_among(node, before.holders)]
        holders = staying + _absent(before.holders, self._storage)
        self._write(_Machines(holders, members, before.first_file, digest, self._me.storage))
        return before.first_file != digest

    def was_holder(self) -> bool:
        """Whether the folder records that this node had storage under the last file, and has not retired since."""
        return (noted := self._read()) is not None and _is_among(self._me, self._renumbered(noted).holders)

    async def follow(self) -> None:
        """Strike out each machine that leaves, once the others have what it held."""
        from hedgerow.cluster.replicas import whole_nodes  # A supervisor does without NumPy and Arrow.

        staying = [node for node in self._storage if not node.retire]
        while (noted := self._read()) and (leaving := _absent(noted.holders, staying)):
            whole = await whole_nodes(self._cluster, self._peers)
            heard = [it for it in self._storage if it.name in whole]  # One may have a dead machine's name.
            needed = [
                node
                for node in leaving
                if (whole[node.name].objects if _is_among(node, heard) else len(whole) < len(self._storage))
            ]
            self._write(replace(noted, holders=staying + needed))
            await asyncio.sleep(max(_POLL_SECONDS, len(self._storage) / _NODES_A_SECOND))

    def _earlier_storage(self) -> list[Node]:
        """Those that had storage when this node was last whole. A layout is a hash, so each choice is tried.

        A node without storage cannot tell: it has not been whole since it lost that, however long ago.
        """
        nodes = self._cluster.nodes
        if self._me in self._storage and len(self._storage) < len(nodes):
            from hedgerow.cluster.replicas.placement import layout_of

            with suppress(OSError):
                layout = self._last_layout.read_text(errors="replace")
                choices = chain.from_iterable(combinations(nodes, count) for count in range(len(nodes)))
                for changed in islice(choices, _MOST_GUESSES):
                    if layout_of(had := [it for it in nodes if it.storage != (it in changed)]) == layout:
                        return had
        return self._storage

    def _renumbered(self, before: _Machines) -> _Machines:
        """A new host is a new machine, unless this disk shows that machines have merely changed their addresses."""
        if not any(
            it.name == self._me.name and it.host != self._me.host for it in before.holders + before.members
        ):
            return before
        named = {node.name: node for node in self._cluster.nodes}
        holders, members = (
            [named.get(it.name, it) for it in each] for each in (before.holders, before.members)
        )
        return replace(before, holders=holders, members=members)

    async def _holds_objects(self) -> bool:
        if not Path(self._me.data, "objects").is_dir():
            return False
        from hedgerow.cluster.replicas.disk import Disk

        objects = Disk(self._me).objects
        return await asyncio.to_thread(lambda: any(map(objects.list_binary, objects.list_epochs())))

    async def _check_bucket(self, supervisors: Supervisors) -> None:
        """A copy of the bucket has its marks, and would pass for it."""
        if ours := self._cluster.bucket():
            for status in await _statuses(supervisors, [it for it in self._cluster.nodes if it != self._me]):
                if status.bucket not in (None, ours):
                    raise InvalidInput(
                        f"{status.name} keeps the objects in {status.bucket}, but this file says {ours}. "
                        "To move them, stop every node first"
                    )

    async def _check_lone_journal(self, before: _Machines, supervisors: Supervisors) -> None:
        me, (member,) = self._me, self._cluster.members()
        has_journal = files.exists(folder_of(me))
        if has_journal and not me.refs:
            raise InvalidInput(f"{me.name} has the journal, but {member.name} is now the member. {_MOVE}")
        if me.refs and not has_journal and not _is_among(me, before.members):
            raise InvalidInput(
                f"{me.name} is now the member, but {before.members[0].name} has the journal. {_MOVE}"
            )
        others = [node for node in self._cluster.nodes if me.refs and node != me]
        for status in await _statuses(supervisors, others):
            if status.founding and status.founding.has_journal:
                raise InvalidInput(f"{me.name} is the member, but {status.name} runs with a journal. {_MOVE}")

    def _moved_members(self, before: _Machines) -> str | None:
        moved = _absent(before.members, self._cluster.members())
        if len(moved) <= max(len(before.members) // 2, 1):
            return None
        return (
            f"{_names(moved)} would stop being members at once, and they are a majority. "
            "Put the old cluster file back, and move one zone's member at a time"
        )

    async def _dropped_copies(self, before: _Machines) -> str | None:
        """Several zones may lose machines at once only if those are dead, and a minority."""
        gone, minority = _absent(before.holders, self._storage), len(self._cluster.members()) // 2
        if _absent(gone, [self._me]) != gone and not await self._holds_objects():
            gone = _absent(gone, [self._me])  # It may have been stopped before `follow` saw that.
        if len({node.zone for node in gone}) <= min(minority, 1):
            return None
        from hedgerow.cluster.replicas.messages import STATUS

        answers = await asyncio.gather(*(STATUS.each(self._peers, [node], None) for node in gone))
        running = {node: it[node.name] for node, it in zip(gone, answers, strict=True) if it}
        emptied = {node for node, status in running.items() if status.whole and not status.objects}
        gone = [node for node in gone if node not in emptied]
        if len({node.zone for node in gone}) <= (min(minority, 1) if running.keys() - emptied else minority):
            return None
        return (
            f"{_names(gone)} would leave with copies that no other machine may have. Put the old cluster file back "
            "with retire = true for them, restart every node, and remove them when they hold no objects"
        )

    async def _is_admitted_elsewhere(self, before: _Machines, supervisors: Supervisors) -> bool:
        """This node may have missed the steps between, or have an old disk."""
        known = {node.name for node in before.holders + before.members}
        statuses = await _statuses(supervisors, [node for node in self._cluster.nodes if node.name in known])
        return any(it.has_compared and it.file == self._cluster.digest() for it in statuses)

    def _read(self) -> _Machines | None:
        try:
            return msgspec.json.decode(self._note.read_bytes(), type=_Machines)
        except (OSError, ValueError):
            return None

    def _write(self, machines: _Machines) -> None:
        if machines != self._read():
            with suppress(OSError):  # A node with a full disk must still start.
                write_private(self._note, msgspec.json.encode(machines))


async def _statuses(supervisors: Supervisors, nodes: list[Node]) -> list[Status]:
    """Of those that answer. A busy one may miss the first call."""
    answers: dict[Node, Status | None] = dict.fromkeys(nodes)
    for _ in range(_ATTEMPTS):
        silent = [node for node, status in answers.items() if not status]
        answers.update(zip(silent, await supervisors.statuses(silent), strict=True))
    return [status for status in answers.values() if status]


def _is_among(node: Node, nodes: list[Node]) -> bool:
    """A machine may get another name, or another data folder."""
    return any(node.host == it.host and (node.name == it.name or node.data == it.data) for it in nodes)


def _absent(nodes: list[Node], present: list[Node]) -> list[Node]:
    return [node for node in nodes if not _is_among(node, present)]


def _names(nodes: list[Node]) -> str:
    return ", ".join(node.name for node in nodes)
