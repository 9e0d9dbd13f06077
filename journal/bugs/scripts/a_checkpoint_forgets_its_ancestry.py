"""One machine grows to three. One is emptied and healed. After a restart of all, the store waits for an operator.

--control: none is emptied, so none has a checkpoint from after the growth.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
PORT = random.randrange(28000, 29000, 8)
root = Path(tempfile.mkdtemp())
running = {}


def cluster(verb, *words):
    command = ["hedgerow", "cluster", verb, root / "etc", *words]
    subprocess.run(command, check=True, capture_output=True, timeout=180)


def start(*hosts):
    for host in hosts:
        if not (etc := root / host / "etc").exists():
            shutil.copytree(root / "etc", etc)
        command = ["hedgerow", "node", etc / "cluster.toml", host]
        quiet = subprocess.DEVNULL
        running[host] = subprocess.Popen(command, stdout=quiet, stderr=quiet, start_new_session=True)


def kill(*hosts):
    for host in hosts:
        os.killpg(running[host].pid, signal.SIGKILL)
    for host in hosts:
        running.pop(host).wait()
    time.sleep(0.5)


def connect(host):
    token = (root / "etc/secrets/admin.token").read_text().strip()
    return hedgerow.connect(f"hedgerow://{host}:{PORT}", token=token, timeout=35)


def story():
    cluster("init", HOSTS[0], "--data", "../data", "--cores", "1", "--port", str(PORT))
    start(HOSTS[0])
    (root / "etc/secrets/new-cluster").unlink()
    connect(HOSTS[0]).create_branch("main")
    cluster("add", *HOSTS[1:], "--no-wait")
    start(*HOSTS[1:])
    cluster("add", *HOSTS[1:])
    kill(HOSTS[2])
    if "--control" not in sys.argv:
        shutil.rmtree(root / HOSTS[2] / "data")
    start(HOSTS[2])
    connect(HOSTS[2]).create_branch("healed")
    time.sleep(5)
    assert all(node["refs_serving"] for node in connect(HOSTS[0]).status()["nodes"])
    kill(*HOSTS)
    start(*HOSTS)
    try:
        connect(HOSTS[0]).create_branch("after")
    except hedgerow.Unavailable as error:
        print("the store does not start:", error)
        return 1
    return 0


try:
    code = story()
except Exception:
    traceback.print_exc()
    code = 2
finally:
    kill(*running)
    shutil.rmtree(root)
sys.exit(code)
