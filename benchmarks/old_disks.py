"""How long a restarted node takes to be whole, by the age of the disks. Only the storage of three nodes runs.

    python benchmarks/old_disks.py FOLDER OBJECTS EPOCHS

It fills the folder if that is new, and can be run again on it by another release.
"""

import asyncio
import multiprocessing
import os
import shutil
import sys
import time
from pathlib import Path

import psutil
import uvloop

from hedgerow.cluster import local
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.replicas import blob_handlers, keep
from hedgerow.cluster.settings import config, setup
from hedgerow.storage.object_logs import records
from hedgerow.storage.objects import epoch_prefix, hash_of, object_name

NAMES = "node1", "node2", "node3"


def fill(folder: Path, objects: int, epochs: int) -> None:
    folder.mkdir()
    listed = zip(NAMES, setup.reserve(folder, 3), strict=True)
    setup.create(
        folder, {}, [{"name": it, "host": "127.0.0.1", "port": port, "data": it} for it, port in listed]
    )
    for epoch in range(1, epochs + 1):
        contents = (os.urandom(16) for _ in range(objects // epochs))
        parts = (records.frame(epoch, hash_of(object_name(epoch, data)), data) for data in contents)
        (place := folder / "node1/objects" / epoch_prefix(epoch)).mkdir(parents=True)
        (place / "log").write_bytes(b"".join(map(b"".join, parts)))
    for name in NAMES[1:]:
        shutil.copytree(folder / "node1", folder / name)


def run(folder: Path, name: str, role: str) -> None:
    async def work() -> None:
        cluster = config.load(folder / setup.CLUSTER_FILE)
        me = cluster.node(name)
        if role == "keeper":
            await keep(Peers(cluster, me))
        await serve(cluster, me, "blobs", blob_handlers(Peers(cluster, me)))
        await asyncio.Event().wait()

    uvloop.run(work())


def main(folder: Path) -> None:
    running: dict[tuple[str, str], multiprocessing.Process] = {}

    def restart(what: str, names: tuple[str, ...]) -> None:
        keys = [(name, role) for name in names for role in ("blobs", "keeper")]
        for key in keys:
            if old := running.get(key):
                old.kill()
                old.join()
        began = time.monotonic()
        for key in keys:
            running[key] = multiprocessing.Process(target=run, args=(folder, *key), daemon=True)
            running[key].start()
        while local.await_whole(folder):
            pass
        keeper = psutil.Process(running[keys[-1]].pid)
        memory, cpu = keeper.memory_info(), sum(keeper.cpu_times()[:2])
        print(
            f"{what}: whole after {time.monotonic() - began:.1f} s; its keeper has used {cpu:.2f} s of CPU,",
            f"and has {memory.rss - memory.shared >> 20} MB",
            flush=True,
        )
        time.sleep(5)

    restart("first start", NAMES)
    for _ in range(3):
        restart("one node", NAMES[2:])
    restart("all nodes", NAMES)


if __name__ == "__main__":
    if not (folder := Path(sys.argv[1]).absolute()).exists():
        fill(folder, *map(int, sys.argv[2:]))
    main(folder)
