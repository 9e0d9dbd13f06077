"""The slowest requests when the leader, or a holder of the index, fails at two thirds of the top rate.

    python -m benchmarks.peak_faults DIR [--nodes 7] [--rate CYCLES] [CASE...]

A case is `none`, or `leader` or `holder` and then `-kill`, `-pause` or `-slow`. The whole node is struck a quarter into
the run, and stays so until its end. A slow node runs for a tenth of the time. `DIR` keeps the nodes' logs.
"""

import json
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

import click

from benchmarks.refill import bench
from faults import injections
from faults.clusters import Cluster, LoopbackCluster
from hedgerow.cluster import local

STARTING_SECONDS = 0.9
"""From the bench's word that it warms up to its first measured cycle."""
RUN_SECONDS, STOP_SECONDS = 0.005, 0.045


@contextmanager
def slow(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    def throttle() -> None:
        while not is_over.wait(RUN_SECONDS):
            with injections.pause(cluster, node, rng):
                time.sleep(STOP_SECONDS)

    with ThreadPoolExecutor(1) as pool:
        is_over = threading.Event()
        pool.submit(throttle)
        try:
            yield
        finally:
            is_over.set()


FAULTS = {"kill": injections.kill, "pause": injections.pause, "slow": slow}
CASES = ["none", *(f"{victim}-{fault}" for victim in ("leader", "holder") for fault in FAULTS)]


def victim_of(cluster: Cluster, kind: str) -> int:
    """A holder is the first of its share, which fronts ask, unless the leader is the only such."""
    while not (leader := cluster.leader()):
        time.sleep(0.1)
    map, numbers = local.current_map(cluster.folder), {cluster.name(it): it for it in cluster.nodes}
    in_order = (id for ids in zip(*(it.holders for it in map.index), strict=False) for id in ids)
    holders = [numbers[it.name] for id in in_order if (it := map.machine(id))]
    return leader if kind == "leader" else next(it for it in holders if it != leader)


def run(cluster: Cluster, case: str, seconds: float, *options: object) -> dict:
    cluster.wait_until_whole()
    kind, _, fault = case.partition("-")
    striking = FAULTS[fault](cluster, victim_of(cluster, kind), random.Random(0)) if fault else nullcontext()
    described = json.loads((cluster.folder / "cluster.json").read_text())
    load = bench(described, "--seconds", seconds, "--twist-share", 0, *options)
    time.sleep(STARTING_SECONDS + seconds / 4)
    with striking:
        time.sleep(seconds * 3 / 4 + 1)
    report = json.loads(load.communicate()[0])
    assert not report["problems"], report["problems"]
    return dict(report["figures"])


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("cases", nargs=-1, type=click.Choice(CASES))
@click.option("--nodes", default=7)
@click.option("--processes", default=4, help="Of the clients.")
@click.option("--rate", default=0.0, help="By default it first finds the top rate.")
@click.option("--seconds", default=8.0)
@click.option(
    "--rest-seconds", default=0.0, help="Before each case. A leader resigns less readily in its first minute."
)
def main(
    folder: Path,
    cases: list[str],
    nodes: int,
    processes: int,
    rate: float,
    seconds: float,
    rest_seconds: float,
) -> None:
    cluster, clients = LoopbackCluster(folder.resolve(), nodes), ("--processes", processes)
    cluster.zones = nodes
    try:
        if not rate:
            top = run(cluster, "none", seconds, "--saturate", 40 * nodes, *clients)["whole"][
                "cycles_per_second"
            ]
            print(f"the top rate is {top:.0f} cycles a second", flush=True)
            rate = top * 2 / 3
        for case in cases or CASES:
            time.sleep(rest_seconds)
            figures = run(cluster, case, seconds, "--rate", rate, "--threads", 128, *clients)
            whole = figures["whole"]
            line = f"{case:13} {whole['cycles_per_second']:4.0f} a second, gap {figures['longest_gap_ms']:5.0f} ms"
            print(
                f"{line}, cycle p50 {whole['cycle']['p50_ms']:5.0f} and p99 {whole['cycle']['p99_ms']:5.0f}",
                flush=True,
            )
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
