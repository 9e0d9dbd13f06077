"""Runs a member of the journal: gives it its ticks and its messages, and sends what it says."""

import asyncio
import logging
import os
import secrets
from collections.abc import Callable, Iterable
from functools import wraps
from typing import NoReturn, ParamSpec

from hedgerow.api.timeouts import HEARTBEAT_SECONDS
from hedgerow.cluster.calls.connectivity import ALIVE
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import disk, messaging
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.leadership import Leadership
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import AWAY, Append, Letter, Message, Snapshot
from hedgerow.cluster.journal.consensus.replica import UNFIT_TICKS
from hedgerow.cluster.journal.disk import Disk, HighWater
from hedgerow.cluster.journal.membership import Membership, StaleDiskCheck
from hedgerow.cluster.journal.messaging import Addresses, Transfers, has_ended
from hedgerow.cluster.journal.protocol import LETTER, STATUS, State, Status, folder_of
from hedgerow.cluster.journal.rounds import Beat
from hedgerow.cluster.journal.stalls import LEAST_SHARE, Holds, calm_seconds, should_resign
from hedgerow.cluster.journal.witness_file import WitnessFile
from hedgerow.cluster.settings.config import Cluster, Node, Role, majority
from hedgerow.format import records
from hedgerow.storage.refs import Life
from hedgerow.storage.syncing import require_anchor
from hedgerow.util.tasks import spawn

KEPT_BYTES = 32 << 20
"""How much of the committed batches a member keeps in memory. A follower that is further behind gets a snapshot."""
_SECOND_TICKS = 10
_GREETED = 4
"""How many of the other followers a follower calls each second."""

logger = logging.getLogger(__name__)

P = ParamSpec("P")


def _fatal(step: Callable[P, None]) -> Callable[P, None]:
    """End the process if this step raises. The member may be half way through a change, and only its files are known to
    be right."""

    @wraps(step)
    def guarded(*args: P.args, **kwargs: P.kwargs) -> None:
        try:
            step(*args, **kwargs)
        except Exception:
            logger.exception("the journal's member has failed, so its process starts again")
            os._exit(1)

    return guarded


class Runner:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, joining: Callable[[], None]) -> None:
        self._me = me
        self._bucket = cluster.bucket()
        self._addresses = Addresses(peers)
        self._peers = peers
        self._files, saved, self._is_unreadable = disk.load(folder_of(me))
        self._witness = WitnessFile()
        self._life = Life(
            secrets.randbits(62) + 1, saved.standing.is_sound and saved.chain.tail[:2] == (0, 0)
        )
        self.member = Member(me.id, peers.live.map.voters, self._life.id, saved, self._witness.read())
        high_water = HighWater(me.data, saved.chain.tail)
        self.member.replica.high_water = high_water.read(saved.standing.store)
        self._stale_disk_check = StaleDiskCheck(cluster, self.member, peers.live)
        self.membership = Membership(self.member, peers.live)
        if self._files.damage:
            logger.warning("this journal counts for nothing until it has caught up: %s", self._files.damage)
        self.transfers = Transfers(me.id, peers, self._receive)
        self.serving = asyncio.Event()
        """Set while the member leads and takes calls."""
        self.is_fit: Callable[[], bool] = lambda: True
        """Whether the node can run the queues that go with a leader. If not, it leads only to end a cold start."""
        self._disk = Disk(self._files, self.member, self._on_synced, joining, high_water.keep)
        self._loop = asyncio.get_running_loop()
        self._is_awake = False
        self._said: tuple[object, ...] = ()
        self._seconds_waited = 0
        self._holds = Holds()
        self._elected = self._loop.time()
        self.beat, self.member.rests = Beat(), self._rest
        self._encoded: tuple[Message | None, bytes] = None, b""
        """The last message, with its encoding. Most followers get the same."""
        self._greeted: dict[str, float] = {}
        """When each other member was last called."""
        peers.on_suspicion.append(self._suspect)

    async def run(self) -> None:
        """Raises if a write fails, or if files that could not be read can be now."""
        reread = [disk.watch(folder_of(self._me), self._files)] if self._is_unreadable else []
        jobs = self._tick_forever(), self._watch_starvation(), self._stale_disk_check.keep_note(), *reread
        await asyncio.gather(self._disk.failure, *jobs)

    def wake(self) -> None:
        """Take a turn once all that has arrived has been passed in."""
        if not self._is_awake:
            self._is_awake = True
            self._loop.call_soon(self._turn)

    def on_letter(self, body: bytes) -> None:
        sender, message = messaging.decode(body)
        is_intact = not isinstance(message, Append) or all(batch.is_intact() for batch in message.batches)
        if is_intact and self._addresses.meet(sender):
            self._receive(sender.id, message)

    def leader(self) -> Node | None:
        """The leader that this member follows."""
        return self._addresses.get(self.member.replica.leader or "")

    def allow(self, order: Order) -> None:
        self.member.replica.allow(order)
        self.wake()

    def status(self) -> Status:
        member, replica = self.member, self.member.replica
        log_end = member.table.get(records.LOG_END)
        is_settled = replica.chain.committed.term == replica.standing.promise
        return Status(
            state=self._state(),
            is_voter=replica.is_voter,
            leader=replica.leader if self._state() != "waiting" else None,
            term=replica.standing.promise,
            revision=member.applied.revision,
            keys=len(member.table),
            disk_bytes=self._files.checkpoint_bytes + self._files.batch_bytes,
            store=replica.standing.store,
            waiting_for=self._waiting_for(),
            held_seconds=self._holds.longest_seconds,
            starved_share=self._holds.starvation.share,
            segments=records.decode(log_end[0], type=int) if log_end else 0,
            life=self._life,
            bucket=self._bucket,
            away=[id for id in replica.voters if is_settled and replica.known_seat(id).life == AWAY],
            voters=replica.voters,
        )

    def _state(self) -> State:
        replica = self.member.replica
        if self.member.is_serving:
            return "leading"
        if replica.election or not replica.leader:
            return "waiting"
        return "following" if replica.is_voter and not replica.leader_term else "catching up"

    def _waiting_for(self) -> str | None:
        election = self.member.replica.election
        if not election or self._state() != "waiting":
            return None
        if rivals := ", ".join(sorted(self.member.replica.ancestry.rivals)):
            return (
                f"an operator, since its journal and that of {rivals} each have commits that the other lacks"
            )
        return (election.could_win() and self._stale_disk_check.waiting_for()) or election.waiting_for()

    @_fatal
    def _suspect(self, node: Node, role: Role) -> None:
        if role == "journal" and node.id == self.member.replica.leader != self._me.id:
            self.member.replica.lose_leader()
            self.wake()

    @_fatal
    def _receive(self, sender: str, message: Message) -> None:
        self.member.receive(sender, message)
        self.wake()

    @_fatal
    def _on_synced(self, letters: list[Letter]) -> None:
        require_anchor(may_be_renamed=True)
        for id, message in letters:
            if id == self._me.id:
                self.member.receive(id, message)
        self._witness.keep(self.member.replica.testify(letters))
        for id, message in letters:
            if id != self._me.id:
                self._send(id, message)
        self._turn()

    @_fatal
    def _turn(self) -> None:
        self._is_awake = False
        letters, write = self.member.turn()
        for id, message in letters:
            self._send(id, message)
        if write:
            self._disk.write(write)
        if self.member.is_serving:
            self.serving.set()
        else:
            self._elected = self._loop.time()
            self.serving.clear()

    def _rest(self, waiting: int) -> bool:
        if seconds := self.beat.rest_seconds(waiting, len(self.member.replica.voters) - 1):
            self._loop.call_later(seconds, self._end_rest)
        return bool(seconds)

    def _end_rest(self) -> None:
        self.member.is_resting = False
        self.wake()

    def _send(self, id: str, message: Message) -> None:
        if not (node := self._addresses.get(id)):
            return
        if not isinstance(message, Snapshot):
            if message is not self._encoded[0]:
                self._encoded = message, messaging.encode(self._addresses.mine, message)
            self._peers.tell(node, "journal", LETTER, self._encoded[1])
        elif node not in self.transfers.receivers:
            assert message.position == self.member.applied
            self.transfers.send(node, message, self.member.table)

    def _handicap(self) -> int:
        if not self.is_fit():
            return UNFIT_TICKS
        share = self._holds.starvation.share
        return int(share * UNFIT_TICKS / 2) if share > LEAST_SHARE else 0

    async def _tick_forever(self) -> NoReturn:
        replica = self.member.replica
        while True:
            self._every_second()
            for _ in range(_SECOND_TICKS):
                leader = self.leader()
                if leader and leader != self._me and self._peers.is_suspect(leader, "journal"):
                    replica.lose_leader()
                replica.handicap = self._handicap()
                self._stale_disk_check.tick()
                self.membership.tick()
                self.member.tick()
                self._turn()
                self._look_for_the_silent()
                self._disk.tick()
                if not self.transfers.receivers:  # Their receivers need all that follows.
                    replica.chain.trim(KEPT_BYTES)
                self._log_changes()
                await asyncio.sleep(HEARTBEAT_SECONDS)

    def _look_for_the_silent(self) -> None:
        """Test whether silent members have ended: at each tick of their first second of silence, and then once a
        second."""

        async def look(leadership: Leadership, node: Node, ticks: int) -> None:
            if await has_ended(node, ticks * HEARTBEAT_SECONDS):
                leadership.give_up(node.id)

        if leadership := self.member.replica.leadership:
            for id, ticks in leadership.silences().items():
                is_due = ticks > 1 and (ticks < _SECOND_TICKS or not ticks % _SECOND_TICKS)
                if is_due and (node := self._addresses.get(id)):
                    spawn(look(leadership, node, ticks))

    def _every_second(self) -> None:
        replica = self.member.replica
        self._greet()
        if self.member.is_serving and len(replica.voters) > 1 and not self.is_fit():
            replica.resign()
        reason = self._waiting_for()
        self._seconds_waited = self._seconds_waited + 1 if reason else 0
        if self._seconds_waited % 60 == 3:
            logger.warning("waiting for %s", reason)

    def _greet(self) -> None:
        """Call the other members, to keep the connections ready and to find dead ones. Messages get no answers, so they
        do neither.

        Connections between followers are needed only for an election, so those are called in turns.
        """
        replica, now = self.member.replica, self._loop.time()
        nodes = self._answering({*replica.voters, *replica.goal.wanted})
        greeted = {node.id: self._greeted.get(node.id, 0) for node in nodes}
        if self._state() == "following":
            due = {replica.leader, *sorted(greeted, key=greeted.__getitem__)[:_GREETED]}
            nodes = [node for node in nodes if node.id in due or not greeted[node.id]]
        self._greeted = greeted | {node.id: now for node in nodes}
        spawn(ALIVE.each(self._peers, nodes, None))

    def _answering(self, ids: Iterable[str]) -> list[Node]:
        others = (self._addresses.get(id) for id in ids if id != self._me.id)
        return [node for node in others if node and not self._peers.is_suspect(node, "journal")]

    async def _watch_starvation(self) -> NoReturn:
        while True:
            await self.serving.wait()
            await asyncio.sleep(2 * HEARTBEAT_SECONDS)
            share = self._holds.starvation.share
            if share > LEAST_SHARE and self._loop.time() - self._elected > calm_seconds(share):
                voters = self.member.replica.voters
                others = await STATUS.each(self._peers, self._answering(voters), None)
                if should_resign(share, others.values(), majority(voters)) and self.member.is_serving:
                    logger.warning("this machine loses %.0f%% of its time, so it resigns", 100 * share)
                    self.member.replica.resign()
                    self.wake()

    def _log_changes(self) -> None:
        replica = self.member.replica
        if (now := (self._state(), replica.standing.promise, replica.leader)) != self._said:
            self._said = now
            logger.info("the journal is %s, in term %d, under %s", *now)
