"""Writes an object to its owners, and returns when what they have on disk covers it.

A put makes tries, whose fragments travel in `rounds`.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from time import monotonic

from hedgerow.api.timeouts import PUT_HEDGE_SECONDS
from hedgerow.cluster.calls.frames import waits
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.coverage import Report, coverage, covers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.messages import PUT, REPORT, SKIM, Reports, Stale
from hedgerow.cluster.replicas.placement import Load, Placement
from hedgerow.cluster.replicas.rounds import Parcel, Post, Round
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.codec import NUMBERS
from hedgerow.storage.coding.fragments import Held, key_of
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.urgency import is_urgent
from hedgerow.util.tasks import abandon, offload, spawn

RESTART_SECONDS = 1.0
"""A node that may have lost copies waits this long before it catches up, so a quicker put has ended by then."""
CONFIRM_SECONDS = 5
"""If the holders take longer to confirm a slow put, the other nodes are asked too."""


@dataclass
class _Skim:
    answer: asyncio.Task[Reports | None]
    names: list[str]
    callers: int = 0


class Writer:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self.load = Load(peers)
        self._placement = Placement.following(peers.live)
        self._holder = Holder(disk, peers.live)
        self._peers = peers
        self._inspections = Stragglers(peers)
        self._post = Post(self._holder, peers, self.load)
        self._haste = Haste()
        self._skims: dict[str, _Skim] = {}

    async def put(self, name: str, data: Bytes) -> None:
        """Store an object durably. Fragments of another layout or k do not count, so a change of either starts the put
        again."""
        self._haste.earn(len(data))
        data = bytes(data)  # Stragglers outlive the caller's buffer.
        away: set[Node] = set()
        most, may_wait, began, post = NUMBERS, not is_urgent(), monotonic(), self._post
        while True:
            placement = self._placement()
            lagging = {node.id for node in (*away, *filter(post.lags, placement.nodes))}
            k = min(_choose_k(placement, len(data), lagging), most)
            numbers = range(placement.layout.count_owners(k))
            made = await offload(len(data) - len(data) // k, fragments.encode, name, data, k, numbers)
            round = post.round_for(placement, len(data) // k)
            attempt = Try(round, self._haste, name, data, k, away)
            post.puts += 1
            try:
                try:
                    attempt.begin(made, lagging)
                    post.join(round, attempt, may_wait=may_wait)
                    await attempt.ended
                finally:
                    post.puts -= 1
                    attempt.end()
                break
            except Stale as error:
                await self._peers.live.at_least(error.since)
                if self._placement().layout.since < error.since:
                    raise
            except TooFew as error:
                if not (most := k - 1):
                    raise Unavailable(str(error)) from None
            may_wait = False
        if waiting := waits.get():
            waiting.add(
                "blobs", PUT.name, placement.by_id[next(reversed(attempt.holders))].name, monotonic() - began
            )
        assert round.left_at is not None
        if monotonic() - round.left_at >= RESTART_SECONDS:
            # A node that lost its copy before the last one was stored may have caught up without finding any.
            # The order of the answers does not tell which was last.
            await self._confirm(placement, [placement.by_id[id] for id in attempt.holders], name)

    async def _confirm(self, placement: Placement, holders: list[Node], name: str) -> None:
        """Check after a slow put that the object is still covered.

        A holder's disk may hang on reads, or it may have handed its fragment over. So any others that have it will do.
        """
        asked = spawn(self._are_enough(placement, holders, name))
        try:
            while True:
                await asyncio.wait([asked], timeout=CONFIRM_SECONDS)
                if (has_ended := asked.done()) and asked.result():
                    return
                # What is reported is durable, so those who have it are holders too, and are confirmed in turn.
                are_enough = partial(_are_covering, placement, name)
                replies = await self._inspections.each(REPORT, placement.nodes, [name], are_enough)
                others = [placement.by_id[id] for id, reply in replies.items() if reply.found[0].sound]
                with suppress(TimeoutError):
                    async with asyncio.timeout(CONFIRM_SECONDS):
                        if are_enough(replies) and await self._are_enough(placement, others, name):
                            return
                if has_ended:
                    gone = ", ".join(node.name for node in holders if node not in others) or "a node"
                    raise Unavailable(f"{gone} lost object {name} while it was being stored, or went away")
        finally:
            abandon([asked])

    async def _are_enough(self, placement: Placement, nodes: list[Node], name: str) -> bool:
        """Whether what these nodes have covers the object. The puts of a slow round ask together, or their questions
        would add to an overload."""
        skims = {node.id: self._skim_of(node) for node in nodes}
        for skim in skims.values():
            skim.names.append(name)
            skim.callers += 1
        try:
            await asyncio.wait([skim.answer for skim in skims.values()])
        finally:
            for skim in skims.values():
                skim.callers -= 1
                if not skim.callers:
                    skim.answer.cancel()
        replies = ((id, skim, skim.answer.result()) for id, skim in skims.items())
        reports = {id: reply.report(skim.names.index(name)) for id, skim, reply in replies if reply}
        return _is_covered(placement, name, reports)

    def _skim_of(self, node: Node) -> _Skim:
        """The next question to this node, which has yet to be sent and can take more names."""

        async def ask() -> Reports | None:
            del self._skims[node.id]
            if node == self._peers.live.me:
                return await self._holder.report(skim.names, verifies=False)
            return (await SKIM.each(self._peers, [node], skim.names)).get(node.id)

        if node.id not in self._skims or not self._skims[node.id].callers:
            self._skims[node.id] = _Skim(spawn(ask()), [])
        skim = self._skims[node.id]
        return skim


def _choose_k(placement: Placement, size_bytes: int, lagging: set[str]) -> int:
    if (k := placement.usual_k(size_bytes)) == 1 or not lagging:
        return k
    well = sum(not all(it.id in lagging for it in team) for team in placement.zones.values())
    return max(min(k, well - placement.layout.f), 1)


def _are_covering(placement: Placement, name: str, replies: Mapping[str, Reports]) -> bool:
    return _is_covered(placement, name, {id: reply.report(0) for id, reply in replies.items()})


def _is_covered(placement: Placement, name: str, reports: Mapping[str, Report]) -> bool:
    return coverage(placement.map, epoch_of(name), reports).state == "covered"


# ------------------------------------------------------------------------------------------------------------
# One try at a put, at one k: whom it sends fragments to, when it turns to spares, and when it is covered.

STAND_IN_TRIES = 2
LEAST_PATIENCE_SECONDS, MOST_PATIENCE_SECONDS = PUT_HEDGE_SECONDS
"""After the second, or after the usual patience if that is longer, a spare is sent a copy whatever the budget."""
PATIENCE_RATIO = 5
"""A spare is sent a copy when an owner takes this many times as long as is usual."""
HASTY_SHARE = 0.02
HASTY_BURST_BYTES = 2 << 20
LEAST_HASTY_BYTES = 16 << 10
"""Puts that turn to a spare early are at most `HASTY_SHARE` of the bytes. To drop a spare's fragment again, a keeper
reads the whole object, and has every owner read its own back, which costs several times as much as the put did."""


class TooFew(Unavailable):
    """Too few zones took fragments of this k, or did so in time."""


@dataclass(slots=True)
class Haste:
    credit_bytes: float = HASTY_BURST_BYTES
    """How many more may go to spares before `MOST_PATIENCE_SECONDS`."""

    def earn(self, size_bytes: int) -> None:
        earned = HASTY_SHARE * max(size_bytes, LEAST_HASTY_BYTES)
        self.credit_bytes = min(self.credit_bytes + earned, HASTY_BURST_BYTES)


@cache
def _fragments_of(k: int) -> list[tuple[Held, str]]:
    """For each number, what is held, and how its key ends."""
    return [(Held(k, number), key_of("", Held(k, number))) for number in range(NUMBERS)]


class Try:
    """One try at a put. It tries one machine of a zone at a time, and adds those that let it down to `away`."""

    def __init__(self, round: Round, haste: Haste, name: str, data: bytes, k: int, away: set[Node]) -> None:
        self.holders: dict[str, Held] = {}
        """What each node has stored, by id, in the order of their answers."""
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._round = round
        self._haste = haste
        self._placement = placement = round.placement
        self._name = name
        self._data = data
        self._k = k
        self._away = away
        self._needed = k + placement.layout.f
        self._fragments = _fragments_of(k)
        self._row = placement.row(name)
        self._numbers = {node.zone: number for number, node in enumerate(self._row)}
        self._made: list[list[Bytes]] = []
        """The owners' fragments."""
        self._running: dict[Parcel, Node] = {}
        self._standing_in: dict[Parcel, tuple[list[Node], int]] = {}
        """For a call to a stand-in: who comes next if it fails, and how many tries are left."""
        self._slow: set[Node] = set()
        """The nodes that are too slow to count on, while there are others to try."""
        self._untried: list[Node] = []
        self._failed: list[Node] = []
        self._errors: list[str] = []
        self._timer: asyncio.TimerHandle | None = None

    def begin(self, made: list[list[Bytes]], lagging: set[str]) -> None:
        """Add the owners' fragments to the round, but for those who are `lagging`, by id."""
        self._made = made
        for node in self._row[: len(made)]:
            if node.id in lagging:
                self._untried.append(node)
            else:
                self._start(node)
        if self._has_choices():
            outlook, size_bytes = self._round.post.load.outlook(), len(made[0][-1])
            self._untried += self._row[len(made) :]
            if slow := outlook.slower_than(self._patience(size_bytes), size_bytes):
                self._doubt([node for node in self._running.values() if node.id in slow])
            self._untried.sort(key=lambda node: (node.id in lagging, outlook.delays[node.id]))
        self._top_up()

    def watch(self, parcel_bytes: int) -> None:
        if not self.ended.done():
            seconds = self._patience(parcel_bytes) if self._has_choices() else MOST_PATIENCE_SECONDS
            self._wait(seconds, is_hasty=seconds < MOST_PATIENCE_SECONDS)

    def note(self, parcel: Parcel) -> None:
        node = self._running.pop(parcel, None)
        if node is None or self.ended.done():
            return
        error, (held, ending) = parcel.error, self._fragment(node)
        if parcel.unsound and (key := self._name + ending) in parcel.unsound:
            error = error or Unavailable(f"the bytes that reached {parcel.node.name} are not those of {key}")
        if error is None:
            self.holders[parcel.node.id] = held
            if len(self.holders) >= self._needed and covers(
                self._placement.map, self._placement.zone_of, self.holders
            ):
                self.ended.set_result(None)
        elif isinstance(error, Unavailable) and not isinstance(error, Stale):
            self._away.add(parcel.node)
            rest, tries_left = self._standing_in.pop(parcel, ([], 0))
            # One that declines costs no wait, and is not counted.
            if rest and (tries_left := tries_left - (not isinstance(error, Declined))):
                return self._stand_in(node, rest, tries_left)
            self._errors.append(str(error))
            self._away.add(node)
            if node in self._row:
                self._failed.append(node)
            self._top_up()
        else:
            self.ended.set_exception(Stale(error.since) if isinstance(error, Stale) else error)

    def end(self) -> None:
        """Stop waiting for the calls that are still under way."""
        self.ended.cancel()
        if self._timer:
            self._timer.cancel()
        for parcel in self._running:
            self._round.post.leave(parcel)
        self._running.clear()

    def _has_choices(self) -> bool:
        return len(self._row) > len(self._made) or self._k > 1

    def _patience(self, size_bytes: int) -> float:
        usual = self._round.post.load.outlook().usual_seconds(size_bytes)
        return max(LEAST_PATIENCE_SECONDS, PATIENCE_RATIO * usual)

    def _lags(self, node: Node) -> bool:
        return node in self._away or self._round.post.lags(node)

    def _fragment(self, node: Node) -> tuple[Held, str]:
        return self._fragments[self._numbers[node.zone]]

    def _send(self, node: Node) -> Parcel:
        (k, number), ending = self._fragment(node)
        [parts] = self._made[number : number + 1] or fragments.encode(self._name, self._data, k, [number])
        return self._round.add(self, node, self._name + ending, parts)

    def _start(self, node: Node) -> None:
        self._running[self._send(node)] = node

    def _stand_in(self, first: Node, nodes: list[Node], tries_left: int) -> None:
        """Whichever of them is being tried counts as the `first` of its zone."""
        self._running[parcel := self._send(nodes[0])] = first
        self._standing_in[parcel] = nodes[1:], tries_left

    def _wait(self, seconds: float, is_hasty: bool) -> None:
        self._timer = asyncio.get_running_loop().call_later(seconds, self._lose_patience, seconds, is_hasty)

    def _lose_patience(self, seconds: float, is_hasty: bool) -> None:
        if self.ended.done():
            return
        if is_hasty:
            self._doubt(list(self._running.values()))
            self._wait(MOST_PATIENCE_SECONDS - seconds, is_hasty=False)
        else:
            self._slow.update(self._running.values())
            self._wait_for_spares(max(seconds, MOST_PATIENCE_SECONDS))
        self._top_up()

    def _wait_for_spares(self, seconds: float) -> None:
        """Give the spares the usual patience. If they do not end the put, and the slow owners are still silent, try a
        lower k."""
        slow = set(self._running)

        def decide() -> None:
            if not (self.ended.done() or (slow <= self._running.keys() and self._lower_k())):
                self._wait_for_any(len(self.holders), seconds)

        if self._k == 1:
            return self._wait_for_any(len(self.holders), seconds)
        self._timer = asyncio.get_running_loop().call_later(self._patience(self._round.parcel_bytes), decide)

    def _lower_k(self) -> bool:
        """End this try, for one without those that have yet to answer, if enough have answered for that."""
        if are_enough := len(self.holders) > self._placement.layout.f:
            self._away.update(self._running.values())
            self.ended.set_exception(TooFew(f"too few zones took object {self._name} in time"))
        return are_enough

    def _wait_for_any(self, count: int, seconds: float) -> None:
        """If nobody else answers for so long, start again without them, if enough have answered for a lower k.

        If not, turn to the zones that failed or lagged, as soon as they are well: a hung disk may never answer.
        """

        def decide() -> None:
            if self.ended.done() or (len(self.holders) == count and self._lower_k()):
                return
            self._wait_for_any(len(self.holders), seconds)
            if len(self.holders) == count:
                self._forgive()
                self._top_up()

        self._timer = asyncio.get_running_loop().call_later(seconds, decide)

    def _forgive(self) -> None:
        holders = map(self._placement.by_id.__getitem__, self.holders)
        taken = {node.zone for node in (*holders, *self._running.values())}
        self._away.clear()
        self._failed.clear()
        self._slow.update(self._running.values())
        self._untried = sorted((node for node in self._row if node.zone not in taken), key=self._lags)

    def _doubt(self, nodes: list[Node]) -> None:
        """Count these nodes as slow, if the spares could end the put without them and the budget allows it."""
        nodes = [node for node in nodes if node not in self._slow]
        others = len(self._placement.layout.machines) - len({*nodes, *self._slow, *self._away})
        if nodes and others >= self._needed and self._haste.credit_bytes > 0:
            self._haste.credit_bytes -= max(len(self._data), LEAST_HASTY_BYTES)
            self._slow.update(nodes)

    def _top_up(self) -> None:
        """Start calls until enough are running: first to the row, and then to other machines of its zones.

        A node that lags is tried only in place of one that failed, and not of one that is slow.
        """
        running, needed = self._running, self._needed - len(self.holders)
        if len(running) >= needed and not self._slow:
            return

        def is_wanted(node: Node) -> bool:
            return len(running) < needed or (
                len(set(running.values()) - self._slow) < needed and not self._lags(node)
            )

        while self._untried and is_wanted(self._untried[0]):
            self._start(self._untried.pop(0))
        for vacant in (self._failed, self._untried) if self._slow or len(running) < needed else ():
            for node in list(vacant):
                if any(map(is_wanted, stand_ins := self._placement.stand_ins(self._name, node))):
                    vacant.remove(node)
                    self._stand_in(stand_ins[0], sorted(stand_ins, key=self._lags), STAND_IN_TRIES)
        if len(running) < needed:
            reasons = "; ".join(self._errors)
            self.ended.set_exception(TooFew(f"too few zones took object {self._name}: {reasons}"))
