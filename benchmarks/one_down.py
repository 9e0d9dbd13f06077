"""What `hedgerow bench` sees while one node of five is killed, paused, cut off or slowed tenfold.

    python -m benchmarks.one_down DIR kill:leader pause:follower -- --rate 33

The victim is the journal's `leader`, or a `follower`. Each fault lasts for
the middle half of a run. It uses the fault test's rig, and so needs namespaces. `DIR` keeps the nodes' logs.
"""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from faults import network
from faults.clusters import HEDGEROW, IsolatedCluster


@contextmanager
def struck(cluster: IsolatedCluster, kind: str, node: int) -> Iterator[None]:
    if kind == "kill":
        cluster.send(node, signal.SIGKILL)
        yield
        cluster.start(node)
    elif kind == "pause":
        cluster.send(node, signal.SIGSTOP)
        yield
        cluster.send(node, signal.SIGCONT)
    elif kind in ("cut", "cut-from-peers"):
        others = {*cluster.nodes, *([network.CLIENTS] if kind == "cut" else [])} - {node}
        links = [link for other in others for link in ((node, other), (other, node))]
        cluster.network.drop(links, True)
        yield
        cluster.network.drop(links, False)
    elif kind == "slow":
        (slowing := threading.Thread(target=slow, args=(cluster, node, ended := threading.Event()))).start()
        yield
        ended.set()
        slowing.join()
    else:
        assert kind == "none", kind
        yield


def slow(cluster: IsolatedCluster, node: int, ended: threading.Event) -> None:
    while not ended.wait(0.01):
        cluster.send(node, signal.SIGSTOP)
        time.sleep(0.09)
        cluster.send(node, signal.SIGCONT)


def victim(cluster: IsolatedCluster, aim: str) -> int:
    leader = cluster.leader()
    assert leader
    return leader % len(cluster.nodes) + 1 if aim == "follower" else leader


def trial(cluster: IsolatedCluster, fault: str, seconds: float, options: tuple[str, ...]) -> None:
    kind, _, aim = fault.partition(":")
    target = cluster.target
    command = [*HEDGEROW, "bench", "--store", target.url, "--json", "--seconds", str(seconds), *options]
    command += ["--base", "one-down", "--rows", "100000", "--open-branches", "0", "--check-fraction", "0.01"]
    access = {"HEDGEROW_TOKEN": target.token, "HEDGEROW_CA": target.ca_file or ""}
    bench = subprocess.Popen(
        command, env=os.environ | access, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert bench.stderr
    next(line for line in bench.stderr if "Warming up" in line)
    time.sleep(seconds / 4)
    node = victim(cluster, aim)
    with struck(cluster, kind, node):
        began = time.time()
        time.sleep(seconds / 2)
    report = json.loads(bench.communicate()[0])
    figures = report["figures"]
    slowest = max(figures["steps"][step]["max_ms"] for step in ("branch", "write", "merge_call", "delete"))
    cycle = figures["whole"]["cycle"]
    print(
        f"{fault} (node {node} at {began:.2f}): gap {figures['longest_gap_ms']:.0f} ms, slowest call {slowest:.0f},"
        f" cycle p50 {cycle['p50_ms']:.0f} and p99 {cycle['p99_ms']:.0f}, {len(report['problems'])} wrong;"
        f" each second {figures['answers_each_second']}",
        flush=True,
    )


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("folder", type=Path)
@click.argument("words", nargs=-1)
@click.option("--nodes", default=5)
@click.option("--seconds", default=12.0)
def main(folder: Path, words: tuple[str, ...], nodes: int, seconds: float) -> None:
    network.enter()
    faults = next((at for at, word in enumerate(words) if word.startswith("-")), len(words))
    cluster = IsolatedCluster(folder.resolve(), nodes)
    try:
        for fault in words[:faults]:
            cluster.wait_until_whole()
            trial(cluster, fault, seconds, words[faults:])
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
