"""How long merges stop when the journal's leader fails, on a cluster in which every node is a member.

    python -m benchmarks.leader_faults DIR --nodes 5 --trials 3

The load is 20 small cycles a second. Besides the leader's faults, a follower `flaps` and `restarts`, which should
change nothing. It uses the fault test's rig, and so needs namespaces. `DIR` keeps the nodes' logs.
"""

import itertools
import random
import statistics
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from faults import injections, network
from faults.clusters import Cluster, IsolatedCluster

WORKERS, RATE, ROWS = 16, 20, 100
HOLD_S = 3.2
KINDS = injections.OUTAGES | injections.NEED_ISOLATION


@contextmanager
def flap(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    for _ in range(4):
        with KINDS[rng.choice(("cut from peers", "cut inbound", "cut outbound"))](cluster, node, rng):
            time.sleep(rng.uniform(0.5, 1))
        time.sleep(rng.uniform(0.1, 0.4))
    yield


OF_LEADER = {name: KINDS[name] for name in ("kill", "pause", "cut from peers", "cut inbound", "cut outbound")}
OF_FOLLOWER = {"flaps": flap, "restarts": KINDS["kill"]}


def work(cluster: Cluster, worker: int, merged_at: list[float]) -> None:
    store = cluster.target.connect()
    for cycle in itertools.count():
        branch = store.create_branch(f"w{worker}-{cycle}", "main")
        branch.import_rows({"id": [f"{branch.name}-{row}" for row in range(ROWS)]})
        assert store.merge(branch.name, "main").added == ROWS
        merged_at.append(time.monotonic())
        time.sleep(random.uniform(0, 2 * WORKERS / RATE))


def trial(cluster: Cluster, kind: str, rng: random.Random, merged_at: list[float]) -> tuple[float, bool]:
    """The longest gap between merges until all is whole again, and whether another node leads then."""
    while not (leader := cluster.leader()):
        time.sleep(0.1)
    victim = leader if kind in OF_LEADER else leader % len(cluster.nodes) + 1
    first = len(merged_at) - 1
    with (OF_LEADER | OF_FOLLOWER)[kind](cluster, victim, rng):
        time.sleep(HOLD_S * (kind != "flaps"))
    cluster.wait_until_whole()
    times = sorted([*merged_at[first:], time.monotonic()])
    return max(later - earlier for earlier, later in itertools.pairwise(times)), cluster.leader() != leader


@click.command()
@click.argument("folder", type=Path)
@click.option("--nodes", default=5)
@click.option("--trials", default=3)
def main(folder: Path, nodes: int, trials: int) -> None:
    network.enter()
    cluster, rng, merged_at = IsolatedCluster(folder.resolve(), nodes, nodes), random.Random(0), list[float]()
    try:
        cluster.wait_until_whole()
        cluster.target.connect().create_branch("main")
        workers = [
            threading.Thread(target=work, args=(cluster, it, merged_at), daemon=True) for it in range(WORKERS)
        ]
        for worker in workers:
            worker.start()
        time.sleep(6)
        for kind in OF_LEADER | OF_FOLLOWER:
            gaps, changes = zip(*(trial(cluster, kind, rng, merged_at) for _ in range(trials)), strict=True)
            shown = f"median {statistics.median(gaps):.2f} s, worst {max(gaps):.2f}"
            print(f"{kind:15} {shown}; {sum(changes)} of {trials} changed the leader", flush=True)
        assert all(worker.is_alive() for worker in workers), "a cycle failed"
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
