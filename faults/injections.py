"""Each kind of fault, as a context that holds it on one node and then takes its cause away."""

import contextlib
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

import psutil

from faults import files, revisions
from faults.clusters import DISK_BYTES, Cluster, IsolatedCluster
from faults.network import CLIENTS

Injection = Callable[..., AbstractContextManager[None]]
FLIP_EVERY_S = 0.02


@contextmanager
def kill(cluster: Cluster, node: int, rng: random.Random, number: int = signal.SIGKILL) -> Iterator[None]:
    cluster.stop(node, number)
    yield
    cluster.start(node)


@contextmanager
def pause(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    cluster.send(node, signal.SIGSTOP)
    yield
    cluster.send(node, signal.SIGCONT)


@contextmanager
def one_process(cluster: Cluster, node: int, rng: random.Random, number: int) -> Iterator[None]:
    children = [process for process in cluster.processes(node) if process.pid != cluster.group(node)]
    victims = rng.sample(children, min(1, len(children)))
    for sent in (number, signal.SIGCONT):
        for victim in victims:
            with contextlib.suppress(psutil.NoSuchProcess):
                victim.send_signal(sent)
        if sent == number:
            yield


@contextmanager
def cut(cluster: IsolatedCluster, node: int, rng: random.Random, way: str) -> Iterator[None]:
    peers = [other for other in cluster.nodes if other != node]
    others = {"all": [CLIENTS, *peers], "one": [rng.choice(peers)]}.get(way, peers)
    links = [(node, other) for other in others if way != "in"] + [
        (other, node) for other in others if way != "out"
    ]
    if way == "replies":
        links = [(node, CLIENTS)]
    cluster.network.drop(links, True)
    yield
    cluster.network.drop(links, False)


@contextmanager
def full_disk(cluster: IsolatedCluster, node: int, rng: random.Random) -> Iterator[None]:
    disk = cluster.data(node).parent
    while not cluster.resize_disk(node, shutil.disk_usage(disk).used + (1 << 20)):
        pass
    with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    yield
    cluster.resize_disk(node, DISK_BYTES)
    (disk / "filler").unlink(missing_ok=True)


def _saved(data: Path) -> Path:
    return data.with_name(data.name + ".old")


def save_disk(data: Path) -> None:
    """Copies a running node's folder, for `put_back` to use later. A link would follow a file that grows."""
    shutil.rmtree(_saved(data), ignore_errors=True)
    subprocess.run(["cp", "-a", data, _saved(data)], capture_output=True)


def wipe(data: Path) -> None:
    shutil.rmtree(data, ignore_errors=True)


def put_back(data: Path) -> None:
    wipe(data)
    subprocess.run(["cp", "-a", _saved(data), data], check=True)


@contextmanager
def swap_disk(
    cluster: Cluster, node: int, rng: random.Random, swap: Callable[[Path], None]
) -> Iterator[None]:
    with kill(cluster, node, rng):
        swap(cluster.data(node))
        yield


@contextmanager
def damage(cluster: Cluster, node: int, rng: random.Random, part: str, harm: files.Harm) -> Iterator[None]:
    """Harms files under a running node, or under a stopped one."""
    with kill(cluster, node, rng) if rng.random() < 0.4 else contextlib.nullcontext():
        files.damage(cluster.data(node) / part, harm, rng)
        yield


@contextmanager
def flip_hot_keys(cluster: Cluster, node: int, rng: random.Random, aim: revisions.Aim) -> Iterator[None]:
    """Keeps flipping under a running member, since a hot key's newest record is soon replaced."""
    keys = b"|".join(rng.sample(revisions.HOT_KEYS, rng.randint(1, len(revisions.HOT_KEYS))))
    flipper = revisions.Flipper(cluster.data(node), keys, aim, random.Random(rng.random()))
    lifted = threading.Event()

    def keep_flipping() -> None:
        while not lifted.wait(FLIP_EVERY_S):
            flipper.strike()

    with ThreadPoolExecutor() as pool:
        flipping = pool.submit(keep_flipping)
        try:
            yield
        finally:
            lifted.set()
        flipping.result()


OUTAGES: dict[str, Injection] = {
    "kill": kill,
    "stop": partial(kill, number=signal.SIGTERM),
    "pause": pause,
    "kill one process": partial(one_process, number=signal.SIGKILL),
    "pause one process": partial(one_process, number=signal.SIGSTOP),
    "empty disk": partial(swap_disk, swap=wipe),
    "old disk": partial(swap_disk, swap=put_back),
}
DAMAGE: dict[str, Injection] = {
    **{
        f"{harm.__name__} {part}": partial(damage, part=part, harm=harm)
        for harm in (files.flip, files.truncate, files.delete)
        for part in ("objects", "index", "journal", "arbiter", "repair")
    },
    "flip hot value": partial(flip_hot_keys, aim=revisions.value),
    "flip hot revision": partial(flip_hot_keys, aim=revisions.revision),
}
NEED_ISOLATION: dict[str, Injection] = {
    "cut from all": partial(cut, way="all"),
    "cut from peers": partial(cut, way="peers"),
    "cut inbound": partial(cut, way="in"),
    "cut outbound": partial(cut, way="out"),
    "cut one link": partial(cut, way="one"),
    "lost replies": partial(cut, way="replies"),
    "full disk": full_disk,
}
