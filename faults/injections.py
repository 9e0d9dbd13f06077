"""Each kind of fault, as a context that holds it on one node and then takes its cause away."""

import contextlib
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

import psutil

from faults import clocks, files, fragments, revisions
from faults.clusters import DISK_BYTES, FIRST_PORT, LAST_PORT, Cluster, IsolatedCluster
from faults.network import CLIENTS, address

Injection = Callable[..., AbstractContextManager[None]]
FLIP_EVERY_S = 0.02
SIGNAL_S = 0.01
STUTTER_RUN_S, STUTTER_PAUSE_S = 0.03, (0.05, 0.5)
LOSS_PERCENT = (5, 20, 40)
CLOCK_ERRORS_S = (5, 600, 86400)


@contextmanager
def kill(cluster: Cluster, node: int, rng: random.Random, number: int = signal.SIGKILL) -> Iterator[None]:
    cluster.stop(node, number)
    yield
    cluster.start(node)


@contextmanager
def pause(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    cluster.send(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.send(node, signal.SIGCONT)


@contextmanager
def _repeating(strike: Callable[[], None], rest_s: float) -> Iterator[None]:
    lifted = threading.Event()

    def repeat() -> None:
        while not lifted.wait(rest_s):
            strike()

    with ThreadPoolExecutor() as pool:
        striking = pool.submit(repeat)
        try:
            yield
        finally:
            lifted.set()
        striking.result()


def stutter(cluster: Cluster, node: int, rng: random.Random) -> AbstractContextManager[None]:
    """The node runs for a moment between pauses that are too short for others to give it up."""
    own = random.Random(rng.random())

    def strike() -> None:
        with pause(cluster, node, own):
            time.sleep(own.uniform(*STUTTER_PAUSE_S))

    return _repeating(strike, STUTTER_RUN_S)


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


def lossy_link(cluster: IsolatedCluster, node: int, rng: random.Random) -> AbstractContextManager[None]:
    loss = f"numgen random mod 100 < {rng.choice(LOSS_PERCENT)}"
    return cluster.network.dropping(*(f"ip {end} {address(node)} {loss}" for end in ("saddr", "daddr")))


def mute(cluster: IsolatedCluster, node: int, rng: random.Random) -> AbstractContextManager[None]:
    """The node takes connections and requests from anyone, and all of its answers are lost."""
    ports = f"{FIRST_PORT}-{LAST_PORT}"
    return cluster.network.dropping(f"ip saddr {address(node)} tcp sport {ports} tcp flags & psh == psh")


@contextmanager
def wrong_clock(cluster: IsolatedCluster, node: int, rng: random.Random) -> Iterator[None]:
    """It stays wrong, through later faults, until it is set again."""
    cluster.set_clock(node, rng.choice((-1, 1)) * rng.choice(CLOCK_ERRORS_S))
    yield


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


def overwrite(folder: Path, source: Path) -> None:
    wipe(folder)
    if source.exists():  # A node's folder may have been empty when it was saved.
        folder.parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "-a", source, folder], check=True)


def put_back(data: Path, part: str = "") -> None:
    overwrite(data / part, _saved(data) / part)


def put_back_journal(data: Path) -> None:
    put_back(data, "journal")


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

    def noted(path: Path, rng: random.Random) -> None:
        with contextlib.ExitStack() as still:
            if path.name == "log":  # A record that came meanwhile would be hit, and not noted.
                still.enter_context(pause(cluster, node, rng))
                time.sleep(SIGNAL_S)
            before = fragments.sound_names(path)
            harm(path, rng)
        for name in before - fragments.sound_names(path):
            cluster.damaged.setdefault(name, set()).add(cluster.zone(node))

    with kill(cluster, node, rng) if rng.random() < 0.4 else contextlib.nullcontext():
        files.damage(cluster.data(node) / part, noted if part == "objects" else harm, rng)
        yield


def flip_hot_keys(
    cluster: Cluster, node: int, rng: random.Random, aim: revisions.Aim
) -> AbstractContextManager[None]:
    """Keeps flipping under a running member, since a hot key's newest record is soon replaced."""
    keys = b"|".join(rng.sample(revisions.HOT_KEYS, rng.randint(1, len(revisions.HOT_KEYS))))
    flipper = revisions.Flipper(cluster.data(node), keys, aim, random.Random(rng.random()))
    return _repeating(flipper.strike, FLIP_EVERY_S)


OUTAGES: dict[str, Injection] = {
    "kill": kill,
    "stop": partial(kill, number=signal.SIGTERM),
    "pause": pause,
    "stutter": stutter,
    "kill one process": partial(one_process, number=signal.SIGKILL),
    "pause one process": partial(one_process, number=signal.SIGSTOP),
    "empty disk": partial(swap_disk, swap=wipe),
    "old disk": partial(swap_disk, swap=put_back),
    "old journal": partial(swap_disk, swap=put_back_journal),
}
DAMAGE: dict[str, Injection] = {
    **{
        f"{harm.__name__} {part}": partial(damage, part=part, harm=harm)
        for harm in (files.flip, files.truncate, files.delete)
        for part in ("objects", "index", "journal", "repair")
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
    "lossy link": lossy_link,
    "mute": mute,
    "wrong clock": wrong_clock,
}
LASTING = {*DAMAGE, "wrong clock"}
"""These outlast their episode, so they are kept to one minority for a whole run."""


def lacking_tools() -> dict[str, str]:
    """The kinds that this machine cannot make, each with the Debian package that it needs."""
    lacking = {} if shutil.which("nft") else dict.fromkeys(("lossy link", "mute"), "nftables")
    return lacking | ({} if clocks.LIBRARY else {"wrong clock": "faketime"})
