"""Cuts short the flood that meets a member when it wakes from a pause.

It answers the thousands of heartbeats that waited in its sockets, one for each read that the leader served. For each
answer the leader queues the same megabyte of its log again, and nothing newer gets through until gigabytes have
passed. The leader drops that queue with the connection, so we close the connection, and etcd makes a new one.
"""

import asyncio
import errno
import logging
import os
import socket
import struct
from collections.abc import Collection
from contextlib import ExitStack, suppress

import psutil

from hedgerow.cluster.supervisor import libc
from hedgerow.storage.etcd import MAX_REQUEST_BYTES, EtcdRefs

_POLL_S = 0.1
_BUSY_BYTES = 1 << 20
"""In one poll."""
_FLOOD_BYTES = 8 * MAX_REQUEST_BYTES
"""Far more than one entry, which would otherwise never arrive over a slow link."""
_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""Some builds of Python lack `os.pidfd_open`."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
"""After an orderly close, a leader that is blocked in a write stays so for 10 s."""

log = logging.getLogger(__name__)


async def stem_floods(pid: int, refs: EtcdRefs, peer_ports: Collection[int]) -> None:
    """Never returns or raises: this only saves time, so its failure must not end the member."""
    reported: set[type[Exception]] = set()
    while True:
        try:
            await _watch(psutil.Process(pid), refs, peer_ports)
        except psutil.NoSuchProcess:
            break
        except Exception as error:
            if type(error) not in reported:
                log.warning("etcd is out of reach, so it may be slow to catch up after a pause: %r", error)
            reported.add(type(error))
        await asyncio.sleep(_POLL_S)
    await asyncio.Event().wait()


async def _watch(process: psutil.Process, refs: EtcdRefs, peer_ports: Collection[int]) -> None:
    """Hang up on the other members whenever this one follows, takes in a great deal, and commits nothing."""
    taken = stuck_since = _bytes_taken(process)
    stuck_at = None
    while True:
        await asyncio.sleep(_POLL_S)
        taken, before = _bytes_taken(process), taken
        status = await refs.gateway.status() if taken - before > _BUSY_BYTES else None
        index = status.raft_index if status and status.leader != status.header.member_id else None
        if index is None or index != stuck_at:
            stuck_at, stuck_since = index, taken
        elif taken - stuck_since > _FLOOD_BYTES:
            await asyncio.to_thread(hang_up, process, peer_ports)
            log.warning("the etcd member is sent the same entries over and over, and connects afresh")
            stuck_at = None


def _bytes_taken(process: psutil.Process) -> int:
    """Those that it has read, and neither written to its log nor sent on."""
    counters = process.io_counters()
    return counters.read_chars - counters.write_chars


def hang_up(process: psutil.Process, ports: Collection[int]) -> None:
    """Shut down the connections that a child made to these ports. A member receives on those that it made."""
    with ExitStack() as stack:
        handle = libc.call("syscall", _PIDFD_OPEN, process.pid, 0)
        stack.callback(os.close, handle)
        for found in process.net_connections("tcp"):
            if not (found.raddr and found.raddr.port in ports):
                continue
            # Since it was listed, the number may have been closed, or given to another file.
            try:
                descriptor = libc.call("syscall", _PIDFD_GETFD, handle, found.fd, 0)
            except OSError as error:
                if error.errno == errno.EBADF:
                    continue
                raise
            stack.callback(os.close, descriptor)
            with suppress(OSError):
                connection = socket.socket(fileno=descriptor)
                stack.callback(connection.detach)
                if connection.getpeername()[1] in ports:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                    connection.shutdown(socket.SHUT_RDWR)
