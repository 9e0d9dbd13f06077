"""A detach lands after another branch's equal attach, on a row that was corrected. Their merge must suppress the value.

The process that detaches is paused at a random moment. Meanwhile a job attaches the value, and a read of the trunk
shows that the detach has yet to land. --control begins the detach only then. --uncorrected leaves the row as it was.
It exits with 1 if a merge is a `Conflict`, with 0 if none is, and with 2 if too few pauses fell inside a detach.
"""

import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter

import hedgerow

DETACHER = """
import sys, hedgerow
store = hedgerow.connect(sys.argv[1])
for line in sys.stdin:
    store.branch(line.strip()).detach("p", ["v"], ids=[line.strip()])
    print(flush=True)
"""


def race(store, detacher, trunk, pause_after):
    def ask():
        print(trunk, file=detacher.stdin, flush=True)

    value = {"id": [trunk], "v": [1]}
    branch = store.create_branch(trunk)
    branch.import_rows({"id": [trunk], "lang": ["en"]})
    job = store.create_branch(f"job-{trunk}", source=trunk)
    branch.attach("p", value)
    if "--uncorrected" not in sys.argv:
        branch.import_rows({"id": [trunk], "lang": ["cy"]}, replace=True)
    if "--control" not in sys.argv:
        ask()
        time.sleep(pause_after)
    detacher.send_signal(signal.SIGSTOP)
    try:
        job.attach("p", value)
        is_ordered = store.snapshot(trunk).get([trunk]).to_pylist()[0].get("p/v") == 1
    except hedgerow.Unavailable:  # It was paused inside its commit.
        is_ordered = False
    detacher.send_signal(signal.SIGCONT)
    if "--control" in sys.argv:
        ask()
    detacher.stdout.readline()
    if not is_ordered:
        return "unordered"
    try:
        return f"suppressed {store.merge(f'job-{trunk}', into=trunk).suppressed}"
    except hedgerow.Conflict as conflict:
        print(conflict)
        return "conflict"


def main(folder):
    store, outcomes, pause_after = hedgerow.connect(folder, timeout=2), Counter(), 0.005
    command = [sys.executable, "-c", DETACHER, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as detacher:
        try:
            for turn in range(150):
                outcome = race(store, detacher, f"t{turn}", pause_after * random.random())
                outcomes[outcome] += 1
                pause_after *= 0.8 if outcome == "unordered" else 1.1
                pause_after = min(pause_after, 0.2)
                if outcomes["conflict"] == 3:
                    break
        finally:
            detacher.kill()
    print(dict(outcomes))
    return 1 if outcomes["conflict"] else 0 if outcomes["suppressed 1"] >= 50 else 2


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(main(f"{temporary}/store"))
