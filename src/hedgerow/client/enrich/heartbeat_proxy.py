"""A child process that repeats the workers' heartbeats while their own process is alive but silent.

Native code in `fn` can hold the interpreter's lock for a whole batch, and then no thread can send one. The
child runs this file as a script, and loads hedgerow only when it first has to speak.
"""

import os
import pickle
import select
import subprocess
import sys
import threading
from contextlib import suppress
from multiprocessing.reduction import ForkingPickler
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from hedgerow.client.session import Session
    from hedgerow.enrich.protocol import Sync

_SILENCE_SECONDS = 3.0
_REPEAT_SECONDS = 1.5
_LENGTH_BYTES = 4


class _Parent:
    """The workers of one process share a child."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.workers: set[str] = set()
        self.child: subprocess.Popen[bytes] | None = None

    def tell(self, worker: str, heartbeat: bytes | None) -> None:
        with suppress(OSError):  # Without the child, the worker's own heartbeats still go out.
            self.child = self.child or subprocess.Popen(
                [sys.executable, "-P", __file__, str(os.getpid())],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                env={**os.environ, "PYTHONPATH": os.pathsep.join(map(str, sys.path))},
                start_new_session=True,
            )
            assert self.child.stdin
            message = pickle.dumps((worker, heartbeat))
            self.child.stdin.write(len(message).to_bytes(_LENGTH_BYTES) + message)
            self.child.stdin.flush()


_parents: dict[int, _Parent] = {}


def announce(session: "Session", heartbeat: "Sync", only_again: bool = False) -> None:
    parent = _parents.setdefault(os.getpid(), _Parent())
    with parent.lock:
        if not only_again or heartbeat.worker in parent.workers:
            parent.workers.add(heartbeat.worker)
            parent.tell(heartbeat.worker, bytes(ForkingPickler.dumps((session, heartbeat))))


def withdraw(worker: str) -> None:
    parent = _parents[os.getpid()]
    with parent.lock:
        parent.workers.remove(worker)
        if parent.workers:
            parent.tell(worker, None)
        elif parent.child:
            with suppress(OSError), parent.child:
                parent.child.kill()
            parent.child = None


def _stand_in(parent: int) -> None:
    heartbeats: dict[str, bytes | None] = {}
    timeout = _SILENCE_SECONDS
    while os.getppid() == parent:
        if select.select([sys.stdin], [], [], timeout)[0]:
            worker, heartbeats[worker] = pickle.loads(_read(int.from_bytes(_read(_LENGTH_BYTES))))
            timeout = _SILENCE_SECONDS
        else:
            _speak(parent, list(filter(None, heartbeats.values())))
            timeout = _REPEAT_SECONDS


def _read(size: int) -> bytes:
    """A pipe gives a long message in pieces, and a buffer would hide the next one from `select`."""
    data = b""
    while len(data) < size:
        if not (piece := os.read(sys.stdin.fileno(), size - len(data))):
            raise EOFError
        data += piece
    return data


def _speak(parent: int, heartbeats: list[bytes]) -> None:
    from dataclasses import replace

    import psutil

    from hedgerow.errors import HedgerowError

    with suppress(HedgerowError, psutil.Error):
        for session, message in map(pickle.loads, heartbeats):
            if psutil.Process(parent).status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
                replace(session, token=None, timeout=_REPEAT_SECONDS).call(message)


if __name__ == "__main__":
    with suppress(EOFError):
        _stand_in(int(sys.argv[1]))
