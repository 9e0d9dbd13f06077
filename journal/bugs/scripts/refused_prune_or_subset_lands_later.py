"""A refused `branch prune`, or a refused pin of a subset, lands when an earlier try arrives late.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed.
`--control` uses `branch delete`, and lists the filter's values in the same order both times.
"""

import json
import socket
import subprocess
import sys
import tempfile
import threading
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(*words, check=True):
    command = [sys.executable, "-m", "hedgerow", *words]
    return subprocess.run(command, check=check, capture_output=True, text=True)


class Proxy:
    """It keeps the first request that has `word`, calls `meanwhile`, and hangs up. `deliver` sends that on."""

    def __init__(self, url, word, meanwhile=lambda: None):
        self.node, self.word, self.meanwhile = ("127.0.0.1", int(url.rpartition(":")[2])), word, meanwhile
        self.listener, self.kept = socket.create_server(("127.0.0.1", 0)), b""
        self.url = f"hedgerow://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            ends = self.listener.accept()[0], socket.create_connection(self.node)
            for pair in ends, ends[::-1]:
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self.word in data and not self.kept:
                    self.kept = data
                    self.meanwhile()
                    break
                sink.sendall(data)
            source.shutdown(socket.SHUT_RDWR)
            sink.shutdown(socket.SHUT_RDWR)

    def deliver(self):
        with socket.create_connection(self.node, 30) as late:
            late.sendall(self.kept)
            late.settimeout(3)
            with suppress(TimeoutError):
                while late.recv(1 << 16):
                    pass


def prune_is_right(store, info, folder):
    store.create_branch("main")
    store.create_branch("job", "main").import_rows({"id": ["a"]})
    store.merge("job", "main")
    proxy = Proxy(info["url"], b"DeleteBranch", lambda: store.protect("job"))
    access = "--store", proxy.url, "--token-file", f"{folder}/secrets/admin.token"
    done = run("branch", "delete" if CONTROL else "prune", "job", *access, check=False)
    store.unprotect("job")
    proxy.deliver()
    print(f"status {done.returncode}: {done.stderr.strip()}\nlater, the branches are {store.branches()}")
    return done.returncode == 4 or "job" in store.branches()


def subset_is_right(store, info):
    def pin(through, values):
        try:
            through.pin("data", "subset", "job/pin", where=f"lang in {values}")
        except hedgerow.HedgerowError as error:
            return error

    def fill(value):
        with suppress(hedgerow.NotFound):
            store.delete_branch("data", force=True)
        store.create_branch("data").import_rows({"id": ["a"], "lang": [value]})

    has_ended = threading.Event()
    proxy = Proxy(info["url"], b"CreateRef", has_ended.wait)
    fill([1])
    first = pin(hedgerow.connect(proxy.url, info["token"], 0.3), ["en", "de"])
    has_ended.set()
    second = pin(store, ["en", "de"] if CONTROL else ["de", "en"])
    assert (type(first), type(second)) == (hedgerow.Unavailable, hedgerow.InvalidInput), (first, second)
    fill("en")
    proxy.deliver()
    print(f"the resubmitted pin gave {second!r}\nlater, the pins are {store.pins()}")
    return not store.pins()


def is_right(folder):
    info = json.loads(Path(folder, "cluster.json").read_text())
    store = hedgerow.connect(info["url"], info["token"])
    return prune_is_right(store, info, folder) & subset_is_right(store, info)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as top:
            try:
                run("cluster", "up", top, "--nodes", "1")
                status = 0 if is_right(top) else 1
            finally:
                run("cluster", "down", top)
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
