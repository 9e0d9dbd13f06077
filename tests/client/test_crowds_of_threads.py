"""Threads that wait for a folder must leave the interpreter to the work."""

import threading
import time
from types import SimpleNamespace

from hedgerow.folder import embedded


def test_a_crowd_of_waiting_calls_shares_its_looks(tmp_path, monkeypatch):
    looks, loop, now = [], SimpleNamespace(call_soon_threadsafe=id), time.monotonic()
    monkeypatch.setattr(embedded, "time", SimpleNamespace(**vars(time) | {"monotonic": lambda: now}))
    monkeypatch.setattr(embedded.stalls, "longest", lambda folder: looks.append(folder) or (0, ""))
    monkeypatch.setattr(threading, "active_count", lambda: 1024)
    crowd = [embedded.Watch(tmp_path, now + 60) for _ in range(1024)]
    for each in crowd:
        each.look(loop, threading.get_ident())
    assert looks == [tmp_path]
    assert sum(1 / each.pause_seconds for each in crowd) < 500
