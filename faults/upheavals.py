"""Changes a cluster's machines with faults in the middle, and takes from it all that its promise allows.

During a change, as many may fail as the smaller of the two clusters survives. A dead machine and its successor count
as one. No damage outlasts its episode, so each may take a whole minority, and any minority.
"""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import hedgerow
from faults import fragments, injections, mix_ups, provenance
from faults.census import Census
from faults.clusters import HEDGEROW, RECOVERY_LIMIT_S, IsolatedCluster, Stalled
from faults.loads import Loads
from faults.nemesis import RESTART, Episode, Fault, Nemesis
from faults.network import address

CHANGES = ADD, RETIRE, REPLACE = "add", "retire", "replace"
LOSS_IN_MOVE, LOSS_IN_REPAIR, LOSS_IN_COLLECTION = (
    f"lose a minority in a {work}" for work in ("move", "repair", "collection")
)
SPOIL = "spoil a minority's fragments"
KINDS = (ADD, RETIRE, REPLACE, LOSS_IN_MOVE, LOSS_IN_REPAIR, LOSS_IN_COLLECTION, SPOIL)
REBUILD = "rebuild for the dead"
"""It must be asked for, since its setting would change every other kind."""
SOON_DEAD = "dead_after_minutes = 0.25\n"
CALM = "change with no fault"
ANY_HARM = "any harm"
"""It adds lasting damage and mix-ups to a change. This and `CALM` are asked for, so seeds keep their draws."""
EVERY_KIND = (*KINDS, REBUILD, CALM)
LEAST_NODES = 3
SPOILT_OBJECTS = 150
LIKELIER = ("kill", "pause", "cut from peers", "empty disk", "old disk")

Trouble = Callable[[Episode, list[int]], None]


class Upheavals(Nemesis):
    _cluster: IsolatedCluster

    def __init__(self, cluster: IsolatedCluster, loads: Loads, only: tuple[str, ...] = ()) -> None:
        super().__init__(cluster, loads.plan, loads.merges_go_on)
        self._read_back = loads.read_back
        passing = [kind for kind in self._injections if kind not in {*injections.LASTING, *mix_ups.MIX_UPS}]
        asked = [
            kind for kind in (self._injections if ANY_HARM in only else only) if kind in self._injections
        ]
        self._kinds = asked or [*passing, *2 * LIKELIER]
        self._restart_odds = 1.0 if RESTART in only else 0.2
        self._upheavals = [kind for kind in only if kind in EVERY_KIND] or KINDS

    def _strike(self, episode: Episode) -> None:
        self._deck = self._deck or self._rng.sample(self._upheavals, len(self._upheavals))
        kind = self._deck.pop()
        resizes = {ADD: self._add} if self._vacant_hosts() else {}
        resizes |= {RETIRE: self._retire} if len(self._cluster.nodes) > self._least_nodes() else {}
        resizes = resizes or {REPLACE: self._replace}
        possible = self._rng.choice(list(resizes))
        episode.name = possible if kind in (ADD, RETIRE) and kind not in resizes else kind
        strikes: dict[str, Callable[[Episode], None]] = {
            ADD: partial(self._add, trouble=self._harass),
            RETIRE: partial(self._retire, trouble=self._harass),
            REPLACE: partial(self._replace, trouble=self._harass),
            LOSS_IN_MOVE: partial(resizes[possible], trouble=self._lose_in_move),
            LOSS_IN_REPAIR: self._lose_in_repair,
            LOSS_IN_COLLECTION: self._lose_in_collection,
            SPOIL: self._spoil,
            REBUILD: self._rebuild,
            CALM: partial(resizes[possible], trouble=lambda *_: None),
        }
        strikes[episode.name](episode)
        self._end_lasting_harm(episode)

    def _end_lasting_harm(self, episode: Episode) -> None:
        """The change has ended in spite of it. Those machines now get the right time, and new disks."""
        cluster = self._cluster
        lasting = [it for it in episode.faults if it.kind in injections.LASTING and it.node in cluster.nodes]
        for node in {it.node for it in episode.faults if it.kind == "wrong clock"}:
            cluster.set_clock(node, 0)
        if lasting:
            cluster.wait_until_whole()
            self._lose(episode, sorted({it.node for it in lasting}), "any")

    def _least_nodes(self) -> int:
        return self._cluster.zones if self._cluster.declared else LEAST_NODES

    def _vacant_hosts(self) -> list[int]:
        """`add` names a machine after its host, and a successor elsewhere may still have that name."""
        names = set(map(self._cluster.name, self._cluster.nodes))
        return [place for place in self._cluster.vacant() if address(place) not in names]

    def _some(self, nodes: Sequence[int], most: int) -> list[int]:
        return self._rng.sample(nodes, self._rng.choice((most, self._rng.randint(1, most))))

    def _minority_with(self, failed: Sequence[int] = ()) -> list[int]:
        """These come first, and then the rest of a largest minority of the zones."""
        cluster = self._cluster
        zones = list(dict.fromkeys(map(cluster.zone, failed)))
        others = sorted(set(map(cluster.zone, cluster.nodes)).difference(zones))
        zones += self._rng.sample(others, max(cluster.minority - len(zones), 0))
        rest = [node for node in cluster.nodes if node not in failed]
        return [*failed, *(node for zone in zones for node in rest if cluster.zone(node) == zone)]

    def _dispensable(self) -> list[int]:
        """Up to a minority, which leaves three machines, and one in each declared zone."""
        cluster = self._cluster
        shuffled = self._rng.sample(cluster.nodes, len(cluster.nodes)) if cluster.declared else []
        kept = {cluster.zone(node): node for node in shuffled}.values()
        most = min(len(cluster.nodes) - self._least_nodes(), cluster.minority)
        return self._some([node for node in cluster.nodes if node not in kept], most) if most else []

    def _add(self, episode: Episode, trouble: Trouble) -> None:
        new = self._some(vacant := self._vacant_hosts(), len(vacant))
        command = [ADD, *map(address, new)]
        if self._cluster.declared:
            self._cluster.declared |= dict.fromkeys(new, zone := self._rng.randint(1, self._cluster.zones))
            command += ["--zone", f"zone{zone}"]
        with self._changing(episode, ADD, new):
            self._command(command, "--no-wait")
            for node in new:
                self._cluster.install(node, address(node))
            trouble(episode, self._minority_with())
            self._command(command)

    def _retire(self, episode: Episode, trouble: Trouble) -> None:
        cluster, rng = self._cluster, self._rng
        leaving = self._dispensable()
        if not cluster.declared:
            if rng.random() < 0.5 and (leader := cluster.leader()) and leader not in leaving:
                leaving[0] = leader
            cluster.zones -= len(leaving)
        dead = leaving[: cluster.minority - 1] if rng.random() < 0.3 else []
        with self._changing(episode, RETIRE, leaving):
            self._destroy(episode, dead)
            self._command(command := [RETIRE, *map(cluster.name, leaving), "--yes"], "--no-wait")
            trouble(episode, self._minority_with(dead)[len(dead) :])
            self._command(command)
            self._await("the retired nodes did not exit", lambda: not any(map(cluster.processes, leaving)))
            cluster.nodes = [node for node in cluster.nodes if node not in leaving]

    def _replace(self, episode: Episode, trouble: Trouble) -> None:
        cluster, commands, heirs = self._cluster, [], []
        dead = self._some(cluster.nodes, cluster.minority)
        with self._changing(episode, REPLACE, dead):
            self._destroy(episode, dead)
            for node in dead:
                name = cluster.name(node)
                heirs.append(self._rng.choice([node, *(it for it in cluster.vacant() if it not in dead)][:2]))
                if cluster.declared:
                    cluster.declared[heirs[-1]] = cluster.zone(node)
                commands.append([REPLACE, name, "--host", address(heirs[-1])])
                self._command(commands[-1], "--no-wait")
                cluster.nodes.remove(node)
                cluster.install(heirs[-1], name)
            trouble(episode, self._minority_with(heirs))
            self._await("the move did not end", lambda: cluster.target.status().get("move") == "")

    @contextlib.contextmanager
    def _changing(self, episode: Episode, kind: str, nodes: list[int]) -> Iterator[None]:
        cluster, before = self._cluster, self._restarts()
        episode.faults += (changes := [Fault(kind, node, start=time.monotonic()) for node in nodes])
        yield
        for change in changes:
            change.lifted = time.monotonic()
        cluster.zones = len(set(map(cluster.zone, cluster.nodes)))
        struck, after = {fault.node for fault in episode.faults}, self._restarts()
        for node in cluster.nodes:
            if node in nodes or node not in before:
                injections.save_disk(cluster.data(node))
            elif (
                not struck & {0, node}
                and before[node] is not None
                and after[node] not in (None, before[node])
            ):
                raise Stalled(f"node {node} restarted {after[node]} during '{kind}'")

    def _restarts(self) -> dict[int, object]:
        found = {report["name"]: report["restarts"] for report in self._cluster.target.status()["nodes"]}
        return {node: found.get(self._cluster.name(node)) for node in self._cluster.nodes}

    def _command(self, words: list[str], *options: str) -> None:
        """No fault is held meanwhile, so it may not fail."""
        command = [*HEDGEROW, "cluster", words[0], str(self._cluster.folder), *words[1:], *options]
        with open(path := self._cluster.folder / "commands.txt", "a") as log:
            print(f"{time.time():.1f}", *words, *options, file=log, flush=True)
            try:
                subprocess.run(command, stdout=log, stderr=log, timeout=RECOVERY_LIMIT_S, check=True)
            except subprocess.SubprocessError as error:
                raise Stalled(f"{error} {path.read_text()[-300:]} {self._cluster.target.status()}") from None

    def _await(self, failure: str, is_done: Callable[[], object]) -> None:
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while not is_done():
            if time.monotonic() > deadline:
                raise Stalled(f"{failure} within {RECOVERY_LIMIT_S} s: {self._cluster.target.status()}")
            time.sleep(0.1)

    def _await_move(self) -> str:
        """Returns the aim of the faults that follow: a move may end before it is seen."""
        said = ""

        def has_begun() -> bool:
            nonlocal said
            said = self._cluster.target.status().get("move", "unknown")
            return not said or "Moving" in said

        self._await("the move did not begin", has_begun)
        time.sleep(self._rng.uniform(0, 1))
        return "move" if said else "any"

    def _harass(self, episode: Episode, victims: list[int]) -> None:
        aim = self._await_move() if self._rng.random() < 0.7 else "any"
        if self._rng.random() < self._restart_odds and all(
            fault.kind != "lost disk" for fault in episode.faults
        ):
            self._restart_all(episode, RESTART)  # A cold start would rightly wait for a dead member.
        self._fragile = victims
        series = [self._draw(node, 4) for node in victims]
        for first, *_ in series:
            first.aim = aim
        self._batter(episode, series)
        self._await("no merge landed", self._merges_go_on)

    def _destroy(self, episode: Episode, nodes: list[int], aim: str = "any") -> None:
        episode.faults += [Fault("lost disk", node, aim, time.monotonic()) for node in nodes]
        for node in nodes:
            self._cluster.send(node, signal.SIGKILL)
        for node in nodes:
            self._cluster.stop(node)
            injections.wipe(self._cluster.data(node))

    def _lose(self, episode: Episode, victims: list[int], aim: str) -> None:
        """They stay away until the rest have landed a merge, and given back all the audio."""
        self._destroy(episode, victims, aim)
        goes_on = self._merges_go_on()
        if goes_on:
            self._read_back()
        for node in victims:
            self._cluster.start(node)
        if not goes_on:
            raise Stalled(f"no merge landed without {victims}")

    def _lose_in_move(self, episode: Episode, victims: list[int]) -> None:
        self._lose(episode, victims, self._await_move())

    def _lose_in_repair(self, episode: Episode) -> None:
        """The node that is being refilled counts as failed, so it is one of them."""
        cluster, victims = self._cluster, self._minority_with()
        self._destroy(episode, victims[:1])
        cluster.start(victims[0])
        self._await("no refill began", lambda: any(fragments.on_disk(cluster.data(victims[0]))))
        time.sleep(self._rng.uniform(0, 1))
        self._lose(episode, victims, "repair")

    def _lose_in_collection(self, episode: Episode) -> None:
        pool = ThreadPoolExecutor()
        collection = pool.submit(self._cluster.target.connect().gc)
        pool.shutdown(wait=False)
        time.sleep(self._rng.uniform(0, 3))
        self._lose(episode, self._minority_with(), "any" if collection.done() else "collection")

    def _rebuild(self, episode: Episode) -> None:
        """With no operator, the living must come to survive as many failures as all did."""
        cluster, dead = self._cluster, self._dispensable()

        def has_settled(with_dead: int) -> bool:
            status = cluster.target.status()
            states = [report["membership"] for report in status["nodes"]]
            return status.get("move") == "" and states.count("dead") == with_dead

        self._destroy(episode, dead)
        self._await("the dead were not made good", lambda: has_settled(len(dead)))
        living = [(cluster.zone(node), cluster.data(node)) for node in cluster.nodes if node not in dead]
        short = Census(living).at_risk(cluster.minority)
        whose = provenance.ask(cluster.folder, short)
        # A put that was half way then may be published by now, so the disks are read again.
        if short := {
            name
            for name in short & Census(living).at_risk(cluster.minority)
            if whose[name].startswith((provenance.CONFIRMED, provenance.UNKNOWN))
        }:
            raise Stalled(f"the rebuild for {dead} left {len(short)} objects short, such as {min(short)}")
        for node in dead:
            cluster.start(node)
        self._await("the dead were not taken back", lambda: has_settled(0))

    def _spoil(self, episode: Episode) -> None:
        """Each of some objects is left with the least that decodes. `check` must then have it mended."""
        cluster, rng = self._cluster, self._rng
        episode.faults.append(Fault(SPOIL, 0, start=time.monotonic()))
        census = Census(cluster.disks())
        safe = sorted(census.readable - census.at_risk(), key=lambda it: census.held[it][0][1].object_bytes)
        for name in sorted({*safe[-SPOILT_OBJECTS:], *rng.choices(safe, k=SPOILT_OBJECTS)}):
            self.spoilt.add(name)
            held = [fragment for _, fragment in census.held[name]]
            for fragment in rng.sample(held, cluster.minority):
                fragments.spoil(fragment, rng.choice(held), rng)
        self._read_back()

        def is_mended() -> bool:
            with contextlib.suppress(hedgerow.Unavailable):
                return not cluster.target.connect().check().damaged
            return False

        self._await("the fragments were not mended", is_mended)
