"""What some processes have sent over TCP, as Linux counts it for each of their connections."""

import os
import socket
import struct
import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

# These are from sock_diag(7) and linux/tcp.h.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST, _INET_DIAG_INFO = 4, 20, 0x301, 2
_ESTABLISHED = 1 << 1
_REQUEST = struct.Struct("=IHH8x BBBxI48x")
"""`nlmsghdr` and `inet_diag_req_v2`."""
_HEADER = struct.Struct("=IH")
"""A message's length and type."""
_INODE = struct.Struct("=84xI")
"""`nlmsghdr` and `inet_diag_msg`. The attributes follow."""
_ATTRIBUTE = struct.Struct("=HH")
_TCP_INFO = struct.Struct("=120xQ8xI")
"""`tcpi_bytes_acked` and `tcpi_segs_out`."""


class Sent(NamedTuple):
    packets: int = 0
    """Bare acknowledgements included."""
    bytes: int = 0
    """With what TLS adds, and without the packets' headers."""


class TcpMeter:
    """A closed connection counts only up to its last reading. A kernel that will not tell gives zeros."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._last: dict[int, Sent] = {}
        self._total = Sent()

    def read(self, pids: Iterable[int]) -> Sent:
        """The totals so far."""
        with self._lock, suppress(OSError):
            theirs = set(_open_files(pids))
            listed = _connections() if theirs else ()
            now = {inode: sent for inode, sent in listed if f"socket:[{inode}]" in theirs}
            packets, size = self._total
            for inode, sent in now.items():
                last = self._last.get(inode, Sent())
                packets += (sent.packets - last.packets) % 2**32
                size += sent.bytes - last.bytes
            self._last, self._total = now, Sent(packets, size)
        return self._total


def _open_files(pids: Iterable[int]) -> Iterator[str]:
    for pid in pids:
        with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as files:
            for file in files:
                with suppress(FileNotFoundError):
                    yield os.readlink(file)


def _connections() -> Iterator[tuple[int, Sent]]:
    for family in (socket.AF_INET, socket.AF_INET6):
        for message in _dump(family):
            at = _INODE.size
            while at < len(message):
                length, kind = _ATTRIBUTE.unpack_from(message, at)
                if kind == _INET_DIAG_INFO:
                    size, packets = _TCP_INFO.unpack_from(message, at + _ATTRIBUTE.size)
                    yield _INODE.unpack_from(message)[0], Sent(packets, size)
                at += -(-length // 4) * 4


def _dump(family: int) -> Iterator[memoryview]:
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(
            _REQUEST.pack(*header, family, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, _ESTABLISHED)
        )
        while True:
            rest = memoryview(kernel.recv(65536))
            while rest:
                length, kind = _HEADER.unpack_from(rest)
                if kind != _SOCK_DIAG_BY_FAMILY:
                    return
                yield rest[:length]
                rest = rest[length:]
