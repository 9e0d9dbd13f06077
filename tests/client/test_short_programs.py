"""A folder that only short programs use is collected too."""

import subprocess
import sys

PROGRAM = """
import asyncio, contextlib, sys, threading, time
time.time = lambda now=time.time: now() + int(sys.argv[2]) * 86400
import hedgerow
from hedgerow.folder import opening
from hedgerow.collect.routine import Collector

async def only_at_exit(*given, round=Collector.round):
    while threading.main_thread().is_alive():
        await asyncio.sleep(0.01)
    await round(*given)

Collector.round, opening.EXIT_SECONDS = only_at_exit, 300
store = hedgerow.connect(sys.argv[1])
"""
REFUSED = """
with contextlib.suppress(hedgerow.Conflict):
    store.branch("main").import_rows({"id": ["a"], "x": [2]})
"""


def test_a_program_finishes_an_overdue_round_as_it_exits(tmp_path):
    def run(day, code):
        subprocess.run([sys.executable, "-c", PROGRAM + code, tmp_path, str(day)], check=True)
        return set(tmp_path.glob("objects/0*/*"))

    before = run(0, "store.create_branch('main').import_rows({'id': ['a'], 'x': [1]})")
    (orphan,) = run(0, REFUSED) - before
    for day in 1, 10, 20:
        left = run(day, f"store.pin('main', 'day{day}')")
    assert orphan not in left
