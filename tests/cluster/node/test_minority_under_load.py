"""A largest minority is killed in the middle of imports, and stays dead. Every clip that was acknowledged is read."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest
from blake3 import blake3
from operator_rig import eventually

NODES = [int(each) for each in os.environ.get("HEDGEROW_NODES", "5").split()]


def clip(id):
    return blake3(id.encode()).digest(128_000)


@pytest.mark.parametrize("nodes", NODES)
def test_every_acknowledged_clip_outlasts_a_minority(site, nodes):
    site, draw = site(names := "abcdefghijklmno"[:nodes]), random.Random(nodes)
    acknowledged, stop = [], threading.Event()
    site.connect().create_branch("main")

    def write(clips):
        branch = site.connect().branch("main")
        for batch in count():
            ids = [f"{clips}-{batch}-{number}" for number in range(clips)]
            branch.import_rows({"id": ids, "payload": list(map(clip, ids))})
            acknowledged.extend(ids)
            if stop.wait(0.02):
                return

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write, clips) for clips in (1, 7, 32)]
        try:
            eventually(lambda: len(acknowledged) > 100)
            time.sleep(draw.random() / 4)
            site.lose("".join(draw.sample(names, nodes // 2)))
            before = len(acknowledged)
            eventually(lambda: len(acknowledged) > before + 100 or any(it.done() for it in writers))
        finally:
            stop.set()
        for writer in writers:
            writer.result()
    rows = site.connect().snapshot("main").scan(["id", "payload"]).read_all().to_pylist()
    assert sorted(row["id"] for row in rows) == sorted(acknowledged)
    assert all(row["payload"] == clip(row["id"]) for row in rows)
