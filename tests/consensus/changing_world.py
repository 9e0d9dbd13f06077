"""The simulator's members, whose voters follow a goal that is kept in their own journal, as the cluster's map is."""

from string import ascii_uppercase

from journal_world import EMPTY, FOREIGN, SEED, Node

from hedgerow.cluster.journal.consensus.chain import BLANK
from hedgerow.cluster.journal.consensus.voters import Goal


class Following:
    """It has empty machines beside the founders."""

    spares = 4

    def __init__(self, *args):
        self.zone_of = {}
        super().__init__(*args)
        for name in ascii_uppercase[len(self.zones) :][: self.spares]:
            self.nodes[name] = Node(name, EMPTY, [EMPTY])
            self.start(self.nodes[name])

    def want(self, names):
        def commit(member):
            if member.is_serving:
                member.commit({}, {"wanted": "".join(sorted(names)).encode()}, lambda _: None)

        for node in self.leaders():
            self._step(node, node.member, commit, node.member)

    def _tick(self, node):
        wanted, _ = node.member.table.get("wanted") or (b"", 0)
        node.member.replica.goal = Goal(frozenset(wanted.decode()), self.zone_of)
        super()._tick(node)

    def in_force(self):
        """Each set of voters that has been committed, in order."""
        changes = (batch for end, batch in sorted(self._parents.items()) if end in self._history)
        return ["".join(batch.voters) for batch in changes if batch.voters]


class BeyondThePromise(Exception):
    """A voter was removed just as others were harmed, so that those are no minority."""


class Changing(Following):
    """The goal changes at any time, also before the last is reached. Those that are removed run on."""

    def storm(self, duration):
        self._gap, self._late = max(self._gap, 150), min(self._late, 0.02)
        self._sets = {SEED: tuple(self.zones)}
        self._change()
        try:
            super().storm(duration)
        except BeyondThePromise:
            self.seen["cut short"] += 1
        self.seen["steps"] += len(self.in_force()) - 1

    def _wanted(self):
        return set(self._versions[-1][1].get("wanted", ["".join(self.zones).encode()])[0].decode())

    def _change(self):
        if self.is_calm:
            return
        self.at(self.random.randint(100, 2500), self._change)
        names = sorted({node.zone for node in self.nodes.values()})
        size = min(self.random.choice([1, 2, 3, 3, 3, 4, 5, 5, 7]), len(names))
        self.want(self.random.sample(names, size))

    def _step(self, node, member, action, *args):
        super()._step(node, member, action, *args)
        if member and node.member is member and member.replica.leadership:
            since, voters, _ = member.replica.chain._changes[-1]
            if since not in self._sets:
                self._sets[since] = voters
                if not _are_a_minority(self._bad_zones(), voters):
                    raise BeyondThePromise

    def _check_snapshot(self, committed, replica):
        super()._check_snapshot(committed, replica)
        since = max(it for it in self._sets if it <= replica.chain.base and it in self._history)
        assert replica.voters == self._sets[since], "a snapshot forgot the voters"

    def _a_minority(self):
        voters = self._sets[max(self._sets)]
        return self.random.sample(voters, self.random.randint(1, max((len(voters) - 1) // 2, 1)))

    def _may_harm(self, node):
        return True

    def _harm(self, node):
        """The bad stay a minority of every set of voters that some journal has, or may pass through."""
        kept, node.disk = node.disk, self._harmed(node)
        chains = [it.disk.load().chain for it in self.nodes.values()]
        oldest = min((it.tail for it in chains if it.tail not in (BLANK, FOREIGN.position)), default=SEED)
        first = max(since for since in self._sets if since <= oldest and since in self._history)
        bad = self._bad_zones() | {node.zone}
        if all(_are_a_minority(bad, voters) for since, voters in self._sets.items() if since >= first):
            node.is_bad = True
            self.seen["harmed after a step"] += len(self._sets) > 2
        else:
            node.disk = kept

    def _is_whole(self, since):
        wanted = self._wanted()
        return set(self.in_force()[-1]) == wanted and self._have_caught_up(wanted, since)


def _are_a_minority(names, voters):
    return 2 * len(names.intersection(voters)) < len(voters)
