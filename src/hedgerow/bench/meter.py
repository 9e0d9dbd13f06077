"""A driver's own costs, taken from the operating system and not from the client's word."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator

from hedgerow.bench.records import Usage
from hedgerow.util.tcp import TcpMeter


class Meter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._generator_seconds = 0.0
        self._tcp = TcpMeter()

    @contextlib.contextmanager
    def generating(self) -> Iterator[None]:
        """Counts the CPU time of the block as the generator's."""
        before = time.thread_time()
        yield
        with self._lock:
            self._generator_seconds += time.thread_time() - before

    def read(self) -> Usage:
        """Totals so far. Read often: a closed connection counts only up to its last reading."""
        sent = self._tcp.read([os.getpid()])
        return Usage(time.process_time(), self._generator_seconds, sent.bytes, sent.packets)
