"""Freezes an etcd member at the moment that it has received the leader's database, before it can use it.

A leader sends its database, with any damage, to a member that is far behind, and etcd has no setting against
that. The receiver renames the finished file. dnotify makes the kernel stop the process inside that rename,
however slow the supervisor is, and inotify tells the supervisor which file it was.
"""

import asyncio
import contextlib
import fcntl
import logging
import os
import signal
from collections.abc import Callable
from pathlib import Path

from hedgerow.cluster.supervisor import libc

_IN_MOVED_TO = 0x80
_RECEIVED = b".snap.db\0"

log = logging.getLogger(__name__)


class Tripwire:
    def __init__(self, snapshots: Path, pid: int, on_copy: Callable[[], bool]) -> None:
        """The process is killed unless `on_copy` returns true."""
        self._pid = pid
        self._on_copy = on_copy
        with contextlib.ExitStack() as stack:
            self._events = libc.call("inotify_init1", os.O_NONBLOCK | os.O_CLOEXEC)
            stack.callback(os.close, self._events)
            libc.call("inotify_add_watch", self._events, bytes(snapshots), _IN_MOVED_TO)
            loop = asyncio.get_running_loop()
            loop.add_reader(self._events, self._tripped)
            stack.callback(loop.remove_reader, self._events)
            folder = os.open(snapshots, os.O_RDONLY)
            stack.callback(os.close, folder)
            fcntl.fcntl(folder, fcntl.F_SETOWN, pid)
            fcntl.fcntl(folder, fcntl.F_SETSIG, signal.SIGSTOP)
            try:
                fcntl.fcntl(folder, fcntl.F_NOTIFY, fcntl.DN_RENAME | fcntl.DN_MULTISHOT)
            except OSError as error:
                log.warning("this kernel has no dnotify, so etcd is stopped a moment late: %s", error)
            self.close = stack.pop_all().close

    def _tripped(self) -> None:
        harmless = False
        try:  # defragmenting renames a file too
            harmless = _RECEIVED not in os.read(self._events, 1 << 16) or self._on_copy()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid, signal.SIGCONT if harmless else signal.SIGKILL)
