"""Milliseconds for each everyday write and read, small and large, through Python and the command line.

    python benchmarks/everyday.py [--nodes N]

It uses only what 0.7.0 has, so that releases can be timed in turn. Without --nodes the store is a folder.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import soundfile

import hedgerow
from hedgerow.cluster import local

times: dict[str, list[str]] = {}


def timed(name, work, *arguments, **options):
    began = time.perf_counter()
    result = work(*arguments, **options)
    times.setdefault(name, []).append(f"{1000 * (time.perf_counter() - began):.1f}")
    return result


def through_python(store: hedgerow.Store, count: int) -> None:
    ids, name = pa.array(f"{count}-{n}" for n in range(count)), f"rows{count}"
    store.create_branch(name)
    job = store.create_branch(f"job{count}", name)
    timed("write", job.import_rows, pa.table({"id": ids, "payload": [b"x" * 32] * count, "n": range(count)}))
    timed("attach", job.attach, "p", pa.table({"id": ids, "k": np.ones(count)}))
    timed("merge", store.merge, job.name, name)
    timed("scan", lambda: store.snapshot(name).scan().read_all())
    snapshot, some, trunk = store.snapshot(name), ids[::10], store.branch(name)
    timed("100 gets", lambda: [snapshot.get(ids[n : n + 1]) for n in range(100)])
    timed("replace", trunk.import_rows, pa.table({"id": some, "n": [-1] * len(some)}), replace=True)
    timed("revert", store.revert, timed("remove", trunk.remove, some).id, name)

    def fn(seconds, rows):
        time.sleep(seconds)
        return {"id": rows["id"], "y": rows["n"]}

    for ms in 0, 5:
        timed(f"enrich {ms} ms", store.enrich, name, f"e{ms}", ["y"], partial(fn, ms / 1000))


def through_commands(address: list[str], folder: Path, count: int) -> None:
    def run(*words):
        command = [sys.executable, "-m", "hedgerow", *map(str, words), *address]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    noise = np.random.default_rng(count)
    for kind in "wav", "flac", "mp3":
        (corpus := folder / f"{kind}{count}").mkdir()
        for n in range(count):
            soundfile.write(corpus / f"{n}.{kind}", noise.uniform(-0.1, 0.1, 32000), 16000)
        timed(f"import {kind}", run, "import", corpus, "--into", corpus.name)
    run("link", "add", "here", folder)
    timed(
        "import --link", run, "import", folder / f"wav{count}", "--into", name := f"linked{count}", "--link"
    )
    for step in "absorb", "absorb again":
        timed(step, run, "link", "absorb", name)
    timed("export", run, "export", name, folder / f"out{count}", "--format", "parquet")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=0)
    nodes = parser.parse_args().nodes
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        try:
            target, token, address = str(folder / "store"), None, []
            if nodes:
                cluster = local.up(folder / "cluster", nodes, cores=2)
                target, token, address = cluster["url"], cluster["token"], ["--token-file", f"{folder}/token"]
                (folder / "token").write_text(token)
            store = hedgerow.connect(target, token)
            through_python(store, 101)  # It loads the modules.
            times.clear()
            for rows, clips in (100, 10), (200_000, 2000):
                through_python(store, rows)
                through_commands(["--store", target, *address], folder, clips)
        finally:
            if nodes:
                local.down(folder / "cluster")
    print("; ".join(f"{name} {' '.join(each)}" for name, each in times.items()))


if __name__ == "__main__":
    main()
