"""A seeded simulator of the journal's members: their real code, on a false network, disks and clock.

It checks, as it goes, that members commit one history, that every answer is linearizable, and, once the faults end,
that all recover by themselves with everything that was acknowledged.
"""

import heapq
import random
from collections import Counter
from dataclasses import dataclass, field
from itertools import count
from string import ascii_lowercase, ascii_uppercase

import msgspec

from hedgerow.cluster.journal.consensus.chain import BLANK, NO_ANCESTRY, Batch, Chain, Position
from hedgerow.cluster.journal.consensus.member import FAILED, Member, Saved
from hedgerow.cluster.journal.consensus.messages import AWAY, Ack, Snapshot, Standing, Vote
from hedgerow.cluster.journal.consensus.witness import Witness

TICK = 100
"""Time is in milliseconds."""
KEYS = "abc"
FAULTS = ["restart", "harm", "harm", "pause", "isolate", "cut", "cut", "disk", "suspect", "blackout"]
SEED = Position(0, 7, b"seed")


def seed_rows(store="ours"):
    return {"store": (msgspec.msgpack.encode([2, store]), 7)}


@dataclass(frozen=True)
class Disk:
    standing: Standing
    position: Position
    rows: dict
    batches: tuple = ()
    committed: Position = BLANK
    voters: tuple = ()
    ancestry: tuple = NO_ANCESTRY

    def load(self):
        chain = Chain(self.position, self.voters, self.ancestry)
        for batch in self.batches:
            chain.add(batch)
        chain.commit(self.committed)
        return Saved(self.standing, dict(self.rows), chain)

    def with_snapshot(self, write):
        snapshot = write.snapshot
        return (
            Disk(
                self.standing,
                snapshot.position,
                snapshot.state,
                voters=snapshot.voters,
                ancestry=snapshot.ancestry,
            )
            if snapshot
            else self
        )

    def after(self, write):
        disk = self.with_snapshot(write)
        return Disk(
            write.standing,
            disk.position,
            disk.rows,
            (*disk.batches, *write.batches),
            write.committed,
            disk.voters,
            disk.ancestry,
        )


EMPTY = Disk(Standing(), BLANK, {})
FOUNDED = Disk(Standing(0, True, "ours"), SEED, seed_rows())
FOREIGN = Disk(Standing(90, True, "theirs"), Position(90, 900, b"theirs"), seed_rows("theirs"))


@dataclass(eq=False)
class Node:
    name: str
    """Its zone's, followed by anything that tells it from another machine of that zone."""
    disk: Disk = FOUNDED
    backups: list = field(default_factory=lambda: [FOUNDED])
    member: Member | None = None
    witness: Witness | None = None
    writes: list = field(default_factory=list)
    is_bad: bool = False
    handicap: int = 0
    paused_until: int = 0
    slow_disk_until: int = 0
    checked: Position = BLANK
    high_water: Position = BLANK
    acked: list = field(default_factory=list)
    promised: list = field(default_factory=list)
    """With `acked`, what it has said in all its lives."""

    @property
    def zone(self):
        return self.name[0]


class World:
    may_go_back = False

    def __init__(self, seed, size, is_calm=False):
        self.random = random.Random(seed)
        self.now = 0
        self.nodes = {name: Node(name) for name in (ascii_uppercase + ascii_lowercase)[:size]}
        self.zones = list(self.nodes)
        self.is_calm = is_calm
        self.seen = Counter()
        self._events = []
        self._numbers = count(1)
        self._cut = {}
        """For a pair of members, until when its messages are held, and whether they are then delivered."""
        self._late = self.random.choice([0, 0.02, 0.2])
        self._gap = self.random.choice([30, 150, 400, 800])
        self._faults = [kind for kind in FAULTS if self.random.random() < 0.6] or FAULTS
        self._won, self._opened = set(), set()
        self._parents = {}
        self._history = {SEED: seed_rows()}
        """The map at each committed position."""
        self._last = SEED
        self._versions = [(SEED.revision, seed_rows())]
        """The map after each committed transaction."""
        self._acknowledged = SEED.revision
        for node in self.nodes.values():
            self.start(node)

    def at(self, delay, action, *args):
        heapq.heappush(self._events, (self.now + delay, next(self._numbers), action, args))

    def run(self, duration):
        end = self.now + duration
        while self._events and self._events[0][0] <= end:
            self.now, _, action, args = heapq.heappop(self._events)
            action(*args)
        self.now = end

    def storm(self, duration):
        self._fault()
        self._call()
        self.run(duration)
        self.is_calm = True
        self._cut.clear()
        assert self._settle(), "the members did not recover by themselves"
        assert self.may_go_back or not self.seen["losses"], "a loss was reported that never happened"

    def _settle(self):
        before = self._acknowledged
        for _ in range(30):
            self.run(500)
            if self._acknowledged > before and self._is_whole(before):
                return True
        return False

    def _is_whole(self, since):
        return self._have_caught_up(self.zones, since)

    def _have_caught_up(self, zones, since):
        members = [node.member for node in self.nodes.values() if node.zone in zones]
        return all(m and m.replica.is_voter and m.applied.revision > since for m in members)

    def leaders(self):
        return [node for node in self.nodes.values() if node.member and node.member.is_serving]

    # Members

    def start(self, node):
        if not node.member:
            node.member = Member(node.zone, self.zones, next(self._numbers), self._load(node), node.witness)
            node.checked = node.member.applied
            node.member.replica.high_water = node.high_water
            self.at(self.random.randrange(TICK), self._step, node, node.member, self._tick, node)

    def _load(self, node):
        return node.disk.load()

    def crash(self, node):
        if node.writes and self.random.random() < 0.5:
            done = self.random.randrange(len(node.writes) + 1)
            for write in node.writes[:done]:
                node.disk = node.disk.after(write)
            for write in node.writes[done : done + 1]:
                node.disk = node.disk.with_snapshot(write)
        node.member, node.writes = None, []
        node.witness = node.witness if self._supervisor_lives() else None

    def bury(self, nodes):
        """They end, and the leader hears so. Returns once it has committed that they are away."""

        def knows(replica):
            is_settled = replica.chain.committed.term == replica.standing.promise
            return is_settled and all(replica.known_seat(it.zone).life == AWAY for it in nodes)

        for node in nodes:
            self.crash(node)
        end = self.now + 10_000
        while not any(knows(it.member.replica) for it in self.leaders()):
            for sitting in filter(None, (it.member.replica.leadership for it in self.leaders())):
                for zone in sitting.silences().keys() & {it.zone for it in nodes}:
                    sitting.give_up(zone)
            self.run(10)
            assert self.now < end, "the dead kept their seats"

    def _supervisor_lives(self):
        return False

    def _step(self, node, member, action, *args):
        """Do something in one life of a member, and take its turn."""
        if not member or node.member is not member:
            return
        if node.paused_until > self.now:
            wait = node.paused_until - self.now + self.random.randrange(3)
            return self.at(wait, self._step, node, member, action, *args)
        chain, store = member.replica.chain, member.replica.standing.store
        committed = chain.committed
        action(*args)
        if member.replica.chain is chain:
            assert committed in chain or committed < chain.base, "a member dropped a committed batch"
        elif member.replica.standing.store == store:
            self._check_snapshot(chain.committed, member.replica)
        self.seen["losses"] |= member.replica.has_found_a_loss
        if self.random.random() < 0.2:  # Several inputs may share a turn.
            return self.at(1, self._step, node, member, lambda: None)
        self._note_commits(node)
        letters, write = member.turn()
        for receiver, message in letters:
            if isinstance(message, Snapshot):
                assert message.position == member.applied
                message = msgspec.structs.replace(message, state=member.table.rows())
            self._send(node, receiver, message)
        if write:
            self._parents.update((batch.end, batch) for batch in write.batches)
            node.writes.append(write)
            if len(node.writes) == 1:
                self._begin_sync(node)
        if member.replica.is_voter:
            node.is_bad = False
            self._check_voter(node)
        if member.replica.leadership:
            self._won.add((member.replica.leadership.term, member.replica._life))

    def _check_snapshot(self, committed, replica):
        """It holds under any faults at all."""
        self.seen[replica._fate] += 1
        position = replica.chain.base
        while position > committed and position in self._parents:
            position = self._parents[position].after
        is_kept = position == committed or committed.term <= 0 or replica._fate != "replaced"
        assert is_kept, "a member dropped a committed batch"

    def _has_won(self, vote):
        return (vote.term, vote.candidate_life) in self._won

    def _check_voter(self, node):
        """A voter knows all that it has ever said, as far as that has counted."""
        replica = node.member.replica
        assert node.member.table.rows() == self._history[node.member.applied], "a member's map is wrong"
        for position in node.acked[-30:]:
            assert position not in self._history or position <= replica.chain.tail, "a voter forgot a batch"
        for vote in node.promised[-10:]:
            is_won = self._has_won(vote)
            assert not is_won or vote.term <= replica.standing.promise, "a voter forgot a promise"

    def _tick(self, node):
        # With less than no handicap, a member jumps the queue.
        node.member.replica.handicap = node.handicap if self.is_calm else self.random.choice([0, 0, 3, -99])
        node.member.tick()
        if self.random.random() < 0.1:
            chain = node.member.replica.chain
            if chain.committed == node.member.applied == node.checked:
                chain.trim(self.random.choice([0, 2000]))
        self.at(TICK, self._step, node, node.member, self._tick, node)

    def _begin_sync(self, node):
        delay = max(node.slow_disk_until - self.now, 0) + self.random.randint(1, 8)
        self.at(delay, self._step, node, node.member, self._synced, node, len(node.writes))

    def _synced(self, node, count_):
        done, node.writes = node.writes[:count_], node.writes[count_:]
        if node.writes:
            self._begin_sync(node)
        for write in done:
            node.disk = disk = node.disk.after(write)
            if write.batches or write.snapshot:
                node.high_water = disk.batches[-1].end if disk.batches else disk.position
            self.seen["snapshots"] += bool(write.snapshot)
        if self.random.random() < 0.1:
            node.backups.append(node.disk)
        letters = [letter for write in done for letter in write.letters]
        for receiver, message in letters:
            if receiver == node.zone:
                node.member.receive(receiver, message)
        node.witness = node.member.replica.testify(letters)
        for receiver, message in letters:
            if receiver != node.zone:
                self._send(node, receiver, message)

    def _delay(self):
        is_late = not self.is_calm and self.random.random() < self._late
        return self.random.randint(1, self.random.choice([200, 3000]) if is_late else 5)

    def _reached(self, node, zone):
        """The machine that a message for this zone reaches."""
        return zone

    def _send(self, node, zone, message):
        receiver = self._reached(node, zone)
        if isinstance(message, Ack) and message.stored and message.is_voter:
            node.acked.append(message.stored)
        if isinstance(message, Vote):
            node.promised.append(message)
        until, is_kept = self._cut.get((node.name, receiver), (0, True))
        copies = 1 if self.is_calm else self.random.choices([0, 1, 2], [self._late / 2, 1, self._late])[0]
        for _ in range(copies if until <= self.now or is_kept else 0):
            self.at(max(until - self.now, 0) + self._delay(), self._deliver, node.name, receiver, message)
        if not self.is_calm and (self.random.random() < 0.02 or isinstance(message, Snapshot)):  # An echo.
            self.at(self.random.randint(1, 5000), self._deliver, node.name, receiver, message)

    def _deliver(self, sender, receiver, message):
        node = self.nodes[receiver]
        if node.member:
            self._step(node, node.member, node.member.receive, sender[0], message)

    # Faults

    def _fault(self):
        if self.is_calm:
            return
        self.at(self.random.randint(1, 2 * self._gap), self._fault)
        choose, nodes = self.random.choice, list(self.nodes.values())
        node, length = choose(self.leaders() + nodes), self.random.randint(1, choose([20, 700, 2500]))
        match choose(self._faults):
            case "restart":
                self._restart(node, length // 4)
            case "harm" if self._may_harm(node):
                self._restart(node, length // 4)
                self._harm(node)
            case "pause":
                node.paused_until = self.now + length
            case "isolate":
                side = {node.name, *(n.name for n in self.random.sample(nodes, len(nodes) // 4))}
                cut = self.now + length, choose([True, False])
                self._cut |= {
                    (a, b): cut for a in self.nodes for b in self.nodes if (a in side) != (b in side)
                }
            case "cut":
                self._cut[node.name, choose(nodes).name] = self.now + length, choose([True, False])
            case "disk":
                node.slow_disk_until = self.now + length
            case "suspect":
                for each in nodes:
                    if each.member:
                        each.member.replica.lose_leader()
            case "blackout" if self.random.random() < 0.2:
                for each in nodes:
                    self._restart(each, self.random.randint(1, 50))

    def _may_harm(self, node):
        return len(self._bad_zones() | {node.zone}) <= len(self.zones) // 2

    def _harm(self, node):
        node.disk, node.is_bad = self._harmed(node), True

    def _bad_zones(self):
        return {node.zone for node in self.nodes.values() if node.is_bad}

    def _restart(self, node, after):
        self.crash(node)
        self.at(after, self.start, node)

    def _harmed(self, node):
        kind = self.random.choice(["old", "old", "empty", "damaged", "foreign"])
        self.seen[kind] += 1
        if kind == "damaged":
            disk = node.disk
            standing = Standing(self.random.randint(0, disk.standing.promise), False, disk.standing.store)
            kept = disk.batches[: self.random.randint(0, len(disk.batches))]
            return Disk(standing, disk.position, disk.rows, kept, voters=disk.voters, ancestry=disk.ancestry)
        return {"old": self.random.choice(node.backups), "empty": EMPTY, "foreign": FOREIGN}[kind]

    # Callers, and what they may see

    def _call(self):
        self.at(self.random.randint(1, 60), self._call)
        for node in self.leaders():
            self._step(node, node.member, self.random.choice([self.commit, self.commit, self.read]), node)

    def commit(self, node):
        if not node.member.is_serving:
            return
        key, guarded, floor = self.random.choice(KEYS), self.random.choice(KEYS), self._acknowledged
        value = self.random.choice([None, b"%d" % next(self._numbers), b"%d" % next(self._numbers)])
        guard = self.random.choice(self._versions[-2:])[1].get(guarded, (None, 0))[1]

        def holds(rows):
            return rows.get(guarded, (None, 0))[1] == guard

        def answer(revision):
            if revision is None:
                assert not all(map(holds, self._since(floor))), "a guard that held was said to fail"
            elif revision is not FAILED:
                assert floor < revision <= self._last.revision, "a write was acknowledged out of order"
                before, after, *_ = self._since(revision - 1)
                assert holds(before), "a guard that failed was said to hold"
                assert after.get(key) == (value and (value, revision)), "an acknowledged write is lost"
                self._acknowledged = max(self._acknowledged, revision)
                self.seen["writes"] += 1

        node.member.commit({guarded: guard}, {key: value}, answer)

    def read(self, node):
        floor = self._acknowledged

        def answer(found):
            if found is not FAILED:
                revision, rows = found
                assert rows in self._since(floor), "a read was stale"
                self._acknowledged = max(self._acknowledged, revision)
                self.seen["reads"] += 1

        if (member := node.member).is_serving:
            member.read(lambda table: (member.applied.revision, dict(table.scan("", "~", 99))), answer)

    def _since(self, revision):
        return [rows for _, rows in self._versions[revision - SEED.revision :]]

    def _note_commits(self, node):
        position = node.checked = node.member.replica.chain.committed
        if position in (BLANK, FOREIGN.position):
            assert not node.member.replica.is_voter, "a member votes without our journal"
            return
        self._parents.update((batch.end, batch) for batch in node.member.replica._batches)
        new: list[Batch] = []
        while position not in self._history:
            assert position in self._parents, "another store's journal was taken"
            new.append(self._parents[position])
            position = new[-1].after
        assert not new or position == self._last, "two histories were committed"
        for batch in reversed(new):
            self.seen["terms"] += not batch.body
            self._opened.add((batch.end.term, batch.life))
            for changes in msgspec.msgpack.decode(batch.body) if batch.body else []:
                revision, rows = self._versions[-1]
                rows = {**rows, **{key: (value, revision + 1) for key, value in changes.items()}}
                self._versions.append((revision + 1, {key: row for key, row in rows.items() if row[0]}))
            self._history[batch.end], self._last = self._versions[-1][1], batch.end
