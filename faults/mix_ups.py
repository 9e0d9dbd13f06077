"""Faults that give nodes what is not theirs: another store's objects or index, or no refs at all."""

import random
import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from faults.clusters import Cluster, Stalled
from faults.injections import Injection, kill

_BESIDE_THE_REFS = ("objects", "index", "repair")
_WRITE_A_STORE = """
import pathlib, sys, time, hedgerow
store = hedgerow.connect(sys.argv[1])
store.create_branch("main").import_rows({"id": [str(row) for row in range(1_100_000)]})
store.snapshot("main").get(["0"])
while not list(pathlib.Path(sys.argv[1]).glob("index/*/*.run*")):
    time.sleep(0.05)
"""
_writing = threading.Lock()


def stranger(cluster: Cluster) -> Path:
    """Another store's folder, which is large enough to have files of its index."""
    with _writing:
        if not (folder := cluster.folder / "stranger").exists():
            subprocess.run([sys.executable, "-c", _WRITE_A_STORE, folder], check=True, timeout=120)
    return folder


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
}
