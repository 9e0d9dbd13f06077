"""Runs a member of the journal: gives it its ticks and its messages, and sends what it says."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from msgspec import msgpack

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import rereading
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.leadership import Leadership
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import AWAY, Append, Letter, Message, Snapshot
from hedgerow.cluster.journal.consensus.replica import TICK_SECONDS, UNFIT_TICKS
from hedgerow.cluster.journal.departures import has_ended
from hedgerow.cluster.journal.disk import Disk
from hedgerow.cluster.journal.holds import Holds
from hedgerow.cluster.journal.machines import Machines
from hedgerow.cluster.journal.protocol import (
    GREETING,
    LETTER,
    STATUS,
    Greeting,
    State,
    Status,
    folder_of,
)
from hedgerow.cluster.journal.starvation import LEAST_SHARE, should_resign
from hedgerow.cluster.journal.transfers import Transfers
from hedgerow.cluster.journal.witness_file import WitnessFile
from hedgerow.cluster.settings.config import Cluster, Node, Role, majority
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Life
from hedgerow.util.tasks import spawn

KEPT_BYTES = 32 << 20
"""Of committed batches, in memory. A member that is further behind gets a snapshot."""
_SECOND_TICKS = 10
_CALM_SECONDS = 5.0
"""A leader does not resign for starvation sooner than this after an election."""

_LETTER = msgpack.Decoder(tuple[str, str, Message])
"""It starts with the sender's zone and address."""

logger = logging.getLogger(__name__)


class Runner:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, joining: Callable[[], None]) -> None:
        self._zone = me.zone
        self._me = me
        self._bucket = cluster.bucket()
        self._address = me.address("journal")
        self._nodes = Machines(cluster.members(), lambda node: peers.is_suspect(node, "journal"))
        self._rivals: dict[str, Node | None] = {}
        """For each other zone, the machine that its member takes in this one's place."""
        self._peers = peers
        self._files, saved, self._is_unreadable = rereading.load(folder_of(me))
        self._witness = WitnessFile()
        self._life = Life(
            secrets.randbits(62) + 1, saved.standing.is_sound and saved.chain.tail[:2] == (0, 0)
        )
        self.member = Member(me.zone, list(self._nodes), self._life.id, saved, self._witness.read())
        if self._files.damage:
            logger.warning("this journal counts for nothing until it has caught up: %s", self._files.damage)
        self.transfers = Transfers(me.zone, peers, self._receive)
        self.serving = asyncio.Event()
        """Set while the member leads and takes calls."""
        self.is_fit: Callable[[], bool] = lambda: True
        """Whether the node can run the queues that go with a leader. If not, it leads only to end a cold start."""
        self._disk = Disk(self._files, self.member, self._on_synced, joining)
        self._loop = asyncio.get_running_loop()
        self._is_awake = False
        self._said: tuple[object, ...] = ()
        self._seconds_waited = 0
        self._holds = Holds()
        self._elected = self._loop.time()
        peers.on_suspicion.append(self._suspect)

    async def run(self) -> None:
        """Raises if a write fails, or if files that could not be read can be now."""
        reread = [rereading.watch(folder_of(self._me), self._files)] if self._is_unreadable else []
        await asyncio.gather(self._disk.failure, self._tick_forever(), self._watch_starvation(), *reread)

    def wake(self) -> None:
        """Take a turn once all that has arrived has been passed in."""
        if not self._is_awake:
            self._is_awake = True
            self._loop.call_soon(self._turn)

    def on_letter(self, body: bytes) -> None:
        sender, address, message = _LETTER.decode(body)
        is_intact = not isinstance(message, Append) or all(batch.is_intact() for batch in message.batches)
        if self._nodes.stands_for(sender, address) and is_intact:
            self._receive(sender, message)

    def on_greeting(self, greeting: Greeting) -> Node | None:
        zone = greeting.sender.zone
        if zone not in self._nodes or zone == self._zone:
            return None
        return self._nodes.greeted(greeting, self.member.replica.known_seat(zone).term)

    def leader(self) -> Node | None:
        """The one that this member follows, at the address from which it last greeted."""
        return self._nodes.get(self.member.replica.leader or "")

    def allow(self, order: Order) -> None:
        self.member.replica.allow(order)
        self.wake()

    def status(self) -> Status:
        member, replica = self.member, self.member.replica
        log_end = member.table.get(records.LOG_END)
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
            is_displaced=self._rival() is not None,
            life=self._life,
            bucket=self._bucket,
            away=[zone for zone, seat in replica.standing.seats.items() if seat.life == AWAY],
        )

    def _state(self) -> State:
        replica = self.member.replica
        if self.member.is_serving:
            return "leading"
        if replica.election or not replica.leader:
            return "waiting"
        return "following" if replica.is_voter and not replica.reign else "catching up"

    def _rival(self) -> Node | None:
        rivals = (self._rivals.get(node.zone) for node in self._others())
        return next(filter(None, rivals), None) if self._state() == "waiting" else None

    def _waiting_for(self) -> str | None:
        if rival := self._rival():
            return (
                f"{self._zone} to have one member: {rival.name}, on {rival.host}, has that place. "
                "Stop whichever of the two is not to be the member"
            )
        election = self.member.replica.election
        return election.waiting_for() if election and self._state() == "waiting" else None

    def _suspect(self, node: Node, role: Role) -> None:
        if role == "journal" and node.zone == self.member.replica.leader != self._zone:
            self.member.replica.lose_leader()
            self.wake()

    def _receive(self, sender: str, message: Message) -> None:
        self.member.receive(sender, message)
        self.wake()

    def _on_synced(self, letters: list[Letter]) -> None:
        for zone, message in letters:
            if zone == self._zone:
                self.member.receive(zone, message)
        self._witness.keep(self.member.replica.testify(letters))
        for zone, message in letters:
            if zone != self._zone:
                self._send(zone, message)
        self._turn()

    def _turn(self) -> None:
        self._is_awake = False
        letters, write = self.member.turn()
        for zone, message in letters:
            self._send(zone, message)
        if write:
            self._disk.write(write)
        if self.member.is_serving:
            self.serving.set()
        else:
            self._elected = self._loop.time()
            self.serving.clear()

    def _send(self, zone: str, message: Message) -> None:
        node = self._nodes[zone]
        if not isinstance(message, Snapshot):
            self._peers.tell(node, "journal", LETTER, msgpack.encode((self._zone, self._address, message)))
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
                if leader and leader.zone != self._zone and self._peers.is_suspect(leader, "journal"):
                    replica.lose_leader()
                replica.handicap = self._handicap()
                self.member.tick()
                self._turn()
                self._look_for_the_silent()
                self._disk.tick()
                if not self.transfers.receivers:  # Their receivers need all that follows.
                    replica.chain.trim(KEPT_BYTES)
                self._log_changes()
                await asyncio.sleep(TICK_SECONDS)

    def _look_for_the_silent(self) -> None:
        """At each tick of the first second, and then once a second."""

        async def look(leadership: Leadership, zone: str, ticks: int) -> None:
            if await has_ended(self._nodes[zone], ticks * TICK_SECONDS):
                leadership.give_up(zone)

        if leadership := self.member.replica.leadership:
            for zone, ticks in leadership.silences().items():
                if ticks > 1 and (ticks < _SECOND_TICKS or not ticks % _SECOND_TICKS):
                    spawn(look(leadership, zone, ticks))

    def _every_second(self) -> None:
        for node in self._others():
            spawn(self._greet(node))
        if self.member.is_serving and len(self._nodes) > 1 and not self.is_fit():
            self.member.replica.resign()
        reason = self._waiting_for()
        self._seconds_waited = self._seconds_waited + 1 if reason else 0
        if self._seconds_waited % 60 == 3:
            logger.warning("waiting for %s", reason)

    def _others(self) -> list[Node]:
        """The other members that answer."""
        others = (node for zone, node in self._nodes.items() if zone != self._zone)
        return [node for node in others if not self._peers.is_suspect(node, "journal")]

    async def _watch_starvation(self) -> NoReturn:
        while True:
            await self.serving.wait()
            await asyncio.sleep(2 * TICK_SECONDS)
            share = self._holds.starvation.share
            if share > LEAST_SHARE and self._loop.time() - self._elected > _CALM_SECONDS:
                others = await STATUS.each(self._peers, self._others(), None)
                if should_resign(share, others.values(), majority(self._nodes)) and self.member.is_serving:
                    logger.warning("this machine loses %.0f%% of its time, so it resigns", 100 * share)
                    self.member.replica.resign()
                    self.wake()

    async def _greet(self, node: Node) -> None:
        """Letters get no answers, so they would neither keep a connection ready nor show that it is dead."""
        greeting = Greeting(self._me, self.member.replica.known_seat(self._zone).term)
        with suppress(Unavailable):
            self._rivals[node.zone] = await GREETING.call(self._peers, node, greeting)

    def _log_changes(self) -> None:
        replica = self.member.replica
        if (now := (self._state(), replica.standing.promise, replica.leader)) != self._said:
            self._said = now
            logger.info("the journal is %s, in term %d, under %s", *now)
