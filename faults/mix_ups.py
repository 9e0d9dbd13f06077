"""Faults that give nodes what is not theirs: another store's objects, index, journal or disk, or no refs at all."""

import random
import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from faults.clusters import Cluster, LoopbackCluster, Stalled
from faults.injections import Injection, kill, overwrite, wipe

_BESIDE_THE_REFS = ("objects", "index", "repair")
_WRITE_A_STORE = """
import pathlib, sys, time, hedgerow
store = hedgerow.connect(sys.argv[1])
store.create_branch("main").import_rows({"id": [str(row) for row in range(1_100_000)]})
store.snapshot("main").get(["0"])
while not list(pathlib.Path(sys.argv[1]).glob("index/*/*.run*")):
    time.sleep(0.05)
"""
_WRITE_A_ROW = """
import sys, hedgerow
hedgerow.connect(sys.argv[1]).create_branch("main").import_rows({"id": ["stranger"]})
"""
_writing = threading.Lock()


def stranger(cluster: Cluster) -> Path:
    """Another store's folder, which is large enough to have files of its index."""
    with _writing:
        if not (folder := cluster.folder / "stranger").exists():
            subprocess.run([sys.executable, "-c", _WRITE_A_STORE, folder], check=True, timeout=120)
    return folder


def strange_node(cluster: Cluster) -> Path:
    """The disk of another cluster's node."""
    with _writing:
        if not (folder := cluster.folder / "strangers").exists():
            with closing(LoopbackCluster(folder, 3)) as other:
                write = [sys.executable, "-c", _WRITE_A_ROW, other.target.url]
                subprocess.run(
                    write, env={"HEDGEROW_TOKEN": other.target.token or ""}, check=True, timeout=120
                )
                (folder / "kept").symlink_to(other.data(1))
    return (folder / "kept").resolve()


def _files(folder: Path) -> dict[Path, int]:
    return {path.relative_to(folder): path.stat().st_size for path in folder.rglob("*") if path.is_file()}


@contextmanager
def other_objects(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    """The node runs on another store's disk, which it must leave as it was."""
    theirs, disk = stranger(cluster) / "objects", cluster.data(node) / "objects"
    with kill(cluster, node, rng):
        disk.mkdir(parents=True, exist_ok=True)
        own = disk.rename(cluster.data(node).with_name(f"objects-of-{node}"))
        shutil.copytree(theirs, disk)
        with suppress(Stalled):  # It should refuse.
            cluster.start(node)
        yield
        cluster.stop(node)
        is_untouched = _files(disk) == _files(theirs)
        shutil.rmtree(disk)
        own.rename(disk)
    if not is_untouched:
        raise Stalled(f"node {node} changed the objects of another store")


@contextmanager
def other_index(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    """The node finds another store's files in the folder of its own index."""
    [theirs] = stranger(cluster).glob("index/*")
    with kill(cluster, node, rng):
        for folder in list(cluster.data(node).glob("index/*")):
            shutil.rmtree(folder)
            shutil.copytree(theirs, folder)
    yield


@contextmanager
def other_journal(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    """The node finds another cluster's journal in place of its own, and must mend that by itself."""
    theirs = strange_node(cluster) / "journal"
    with kill(cluster, node, rng):
        overwrite(cluster.data(node) / "journal", theirs)
        yield


@contextmanager
def other_disk(cluster: Cluster, node: int, rng: random.Random) -> Iterator[None]:
    theirs, data = strange_node(cluster), cluster.data(node)
    with kill(cluster, node, rng):
        data.mkdir(exist_ok=True)
        own = data.rename(data.with_name(f"disk-of-{node}"))
        overwrite(data, theirs)
        with suppress(Stalled):  # It should refuse.
            cluster.start(node)
        yield
        cluster.stop(node)
        wipe(data)
        own.rename(data)


@contextmanager
def no_refs(cluster: Cluster) -> Iterator[None]:
    """The stopped nodes run with empty refs beside their objects, and leave to found a cluster. Then they stop."""

    def refs(node: int) -> list[Path]:
        return [part for part in cluster.data(node).iterdir() if part.name not in _BESIDE_THE_REFS]

    aside = {node: cluster.data(node).with_name(f"refs-of-{node}") for node in cluster.nodes}
    for node, folder in aside.items():
        folder.mkdir()
        for part in refs(node):
            part.rename(folder / part.name)
        (cluster.secrets(node) / "new-cluster").touch()
        (cluster.secrets(node) / "founded").unlink(missing_ok=True)
    with suppress(Stalled):  # They should refuse.
        cluster.start_all()
    yield
    cluster.close()
    for node, folder in aside.items():
        (cluster.secrets(node) / "new-cluster").unlink(missing_ok=True)
        for part in refs(node):
            shutil.rmtree(part) if part.is_dir() else part.unlink()
        for part in list(folder.iterdir()):
            part.rename(cluster.data(node) / part.name)
        folder.rmdir()


MIX_UPS: dict[str, Injection] = {
    "another store's objects": other_objects,
    "another store's index": other_index,
    "another cluster's journal": other_journal,
    "another cluster's disk": other_disk,
}
