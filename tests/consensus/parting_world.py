"""The simulator's members with the cluster's map, `Membership` and `StaleDiskCheck`, where a second history may start.

The first history to be committed is the true one. Only its leaders are held to their answers, and given new machines.
"""

from string import ascii_uppercase
from types import SimpleNamespace

from journal_world import EMPTY, FOREIGN, TICK, Node, World
from msgspec.structs import replace

from hedgerow.cluster.journal.consensus.chain import BLANK
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.membership import Membership, StaleDiskCheck
from hedgerow.cluster.map.record import Machine, Map
from hedgerow.storage.refs import MAP

FILE = SimpleNamespace(secrets="/nonexistent", nodes=[])


class Parting(World):
    may_go_back = True

    def __init__(self, seed, size, is_calm=False):
        founders = tuple(ascii_uppercase[:size])
        self._first_map = Map(1, tuple(map(machine, founders)), False, founders, (), (), origin="ours")
        self.lives, self._parts = {}, {}
        super().__init__(seed, size, is_calm)

    def start(self, node):
        if not node.member:
            super().start(node)
            live = self.lives.setdefault(node.name, SimpleNamespace(map=self._first_map))
            self._parts[node] = StaleDiskCheck(FILE, node.member, live), Membership(node.member, live)

    def _tick(self, node):
        for part in self._parts[node]:
            part.tick()
        if row := node.member.table.get(MAP):
            self._offer(node.name, Map.decode(row[0]))
        if self.random.random() < 0.2:
            known = self.lives[node.name].map
            other = self.random.choice(known.machines).id
            if self._cut.get((node.name, other), [0])[0] <= self.now:
                self._offer(other, known, is_told=True)
        super()._tick(node)

    def _offer(self, name, map, is_told=False):
        live = self.lives[name]
        is_news = map.voters_term > live.map.voters_term or not is_told
        if self.nodes[name].member and is_news and map.follows(live.map):
            live.map = map

    def want(self, names):
        """Add machines, and retire the others."""

        def commit(member):
            if member.is_serving:
                old = Map.decode(stored) if (stored := member.decided(MAP)) else self._first_map
                every = sorted({*names, *(it.id for it in old.machines)})
                machines = tuple(machine(it, "active" if it in names else "retiring") for it in every)
                new = replace(old, version=old.version + 1, machines=machines)
                member.commit({}, {MAP: new.encode()}, lambda _: None)

        for name in names:
            if name not in self.nodes:
                self.nodes[name] = Node(name, EMPTY, [EMPTY])
                self.start(self.nodes[name])
        for node in self.true_leaders():
            self._step(node, node.member, commit, node.member)

    def reach(self, names):
        end = self.now + 20_000
        while not (self.voters() == names and self._have_caught_up(names, 0)):
            self.want(names)
            self.run(500)
            assert self.now < end
        self.run(500)

    def voters(self):
        changes = (it for end, it in self._parents.items() if it.voters and end in self._history)
        return "".join(last.voters) if (last := max(changes, key=lambda it: it.end, default=None)) else ""

    def true_leaders(self):
        return [node for node in self.leaders() if node.member.applied in self._history]

    def put_back(self, node, disk):
        """The whole machine, with the map that it had."""
        self.crash(node)
        member = Member(node.name, (), 0, disk.load())
        stored = member.map_at(member.applied)
        node.disk, self.lives[node.name].map = disk, Map.decode(stored) if stored else self._first_map

    def part(self, names, length):
        pairs = [(a, b) for a in self.nodes for b in self.nodes if (a in names) != (b in names)]
        self._cut |= dict.fromkeys(pairs, (self.now + length, False))

    def _deliver(self, sender, receiver, message):
        """A cut also loses what is on its way. Or some late message would nearly always warn the founders."""
        until, is_kept = self._cut.get((sender, receiver), (0, True))
        if until <= self.now or is_kept:
            super()._deliver(sender, receiver, message)

    def _is_whole(self, since):
        voters = self.voters()
        return self._have_caught_up(voters, since) and all(self._is_true(self.nodes[it]) for it in voters)

    def _is_true(self, node):
        return node.member.replica.chain.committed in self._history

    def _note_commits(self, node):
        self._parents.update((batch.end, batch) for batch in node.member.replica._batches)
        position = committed = node.member.replica.chain.committed
        while position not in self._history and position in self._parents:
            position = self._parents[position].after
        if position in (committed, self._last):
            return super()._note_commits(node)
        self.seen["stale starts"], node.checked = 1, committed

    def _check_voter(self, node):
        """A member is bad until it votes in the true history."""
        node.is_bad = node.member.replica.chain.tail.term != node.checked.term or not self._is_true(node)
        if not node.is_bad:
            super()._check_voter(node)

    def _has_won(self, vote):
        """A promise to a stale leader binds nobody."""
        return (vote.term, vote.candidate_life) in self._opened

    def commit(self, node):
        if self._is_true(node):
            super().commit(node)
        elif node.member.is_serving:
            node.member.commit({}, {"stale": b"%d" % self.now}, lambda _: None)

    def read(self, node):
        if self._is_true(node):
            super().read(node)


class PastVoters(Parting):
    """The founders have become a minority, and are put back whole, again and again. Nothing else is harmed."""

    def storm(self, duration):
        self.is_calm = True
        self._call()
        self.run(1500)
        self._old = {name: [self.nodes[name].disk] for name in self.zones}
        self.reach(ascii_uppercase[: 2 * len(self.zones) + 1])
        self._gap, self._late, self.is_calm = max(self._gap, 150), min(self._late, 0.02), False
        self._relapse()
        super().storm(duration)

    def _relapse(self):
        if self.is_calm:
            return
        length = self.random.choice([0, 2000, 6000])
        self.at(length + self.random.randint(1000, 6000), self._relapse)
        self.part(self.zones, length)
        for name, disks in self._old.items():
            self.put_back(node := self.nodes[name], self.random.choice(disks))
            self.at(TICK, self.start, node)
            # The next time, it may go on from there, until its terms pass those of the others.
            self.at(max(length - TICK, 0), lambda node=node: self._old[node.name].append(node.disk))

    def _may_harm(self, node):
        return node.name in self.zones

    def _check_snapshot(self, committed, replica):
        super()._check_snapshot(committed, replica)
        assert replica._fate == "replaced" or committed not in self._history, "a true journal was set aside"


class AnyDisks(PastVoters):
    """Any number of disks are harmed. All that must then hold is that no member drops what it has committed."""

    def _may_harm(self, node):
        return True

    def _harm(self, node):
        while (disk := self._harmed(node)).position == FOREIGN.position:
            pass
        self.put_back(node, disk)

    def _note_commits(self, node):
        if node.member.replica.chain.committed != BLANK:
            super()._note_commits(node)
        self.seen["rivals"] |= bool(node.member.replica.ancestry.rivals)

    def _is_true(self, node):
        return False

    _check_snapshot = World._check_snapshot

    def _settle(self):
        self.run(5000)
        return True


class OldMajority(AnyDisks):
    """Most voters go back to when the rest were away, and then change the voters. The rest are never harmed."""

    intact = ()

    def storm(self, duration):
        self.is_calm = True
        self._call()
        self.run(1500)
        self.reach("".join(self.zones))
        self.intact = self.random.sample(list(self.nodes.values()), len(self.zones) // 2)
        self.bury(self.intact)
        old = {node: node.disk for node in self.nodes.values() if node not in self.intact}
        for node in self.intact:
            self.start(node)
        self.run(3000)
        for node in self.intact:
            self.crash(node)
        for node, disk in old.items():
            self.put_back(node, disk)
            node.backups = [disk]
            self.at(TICK, self.start, node)
        self.run(3000)
        self._change()
        self.run(self.random.choice([0, 100, 3000]))
        for node in self.intact:
            self.start(node)
        self._gap, self._late, self.is_calm = max(self._gap, 150), min(self._late, 0.02), False
        World.storm(self, duration)

    def _change(self):
        self.at(self.random.randint(1000, 5000), self._change)
        self.want(self.random.sample("ABCDEFG", self.random.choice([3, 5, 7])))

    def true_leaders(self):
        return self.leaders()

    def _may_harm(self, node):
        return node not in self.intact

    def _check_snapshot(self, committed, replica):
        super()._check_snapshot(committed, replica)
        is_intact = self.nodes[replica.me] in self.intact
        assert replica._fate == "replaced" or not is_intact, "an intact journal was set aside"


def machine(name, state="active"):
    return Machine(name, name, name, 7400, name, state=state)
