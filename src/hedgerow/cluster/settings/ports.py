"""Picks ports for nodes on this machine, which must still be free when a stopped node starts again."""

import fcntl
import ipaddress
import os
import random
import socket
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hedgerow.errors import InvalidInput

_LOWEST = 10_000
_BLOCK = 8
"""A node takes six ports, and the eighth while it reads the refs of 0.3.0."""


def reserve(owner: Path, count: int) -> list[int]:
    """The first port of each of `count` blocks. Other callers avoid them for as long as `owner` exists."""
    claims = Path(tempfile.gettempdir(), f"hedgerow-ports-{os.getuid()}")
    claims.mkdir(mode=0o700, exist_ok=True)
    # The kernel gives these to outgoing connections at any moment.
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    size = _BLOCK
    blocks = [first for first in range(_LOWEST, 65536 - size, size) if first + size <= low or first > high]
    random.SystemRandom().shuffle(blocks)
    chosen: list[int] = []
    with locked(claims):
        for first in sorted(blocks, key=lambda first: (claims / str(first)).exists()):
            if all(map(_is_free, range(first, first + size))):
                (claims / str(first)).unlink(missing_ok=True)
                (claims / str(first)).symlink_to(owner)
                chosen.append(first)
                if len(chosen) == count:
                    return chosen
    raise InvalidInput(f"there are not {count * size} free ports outside the ephemeral range {low}-{high}")


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # a forked child may share the descriptor
        os.close(descriptor)


def require_own_host(host: str) -> None:
    """The nodes call each other at it, and clients check it against the certificate."""
    try:
        family, *_, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe:
            probe.bind(address)
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"{host!r:.100} is not a name or an address of this machine: {error}") from None
    if ipaddress.ip_address(address[0]).is_unspecified:
        raise InvalidInput(f"give the name or the address at which clients reach this machine, not {host}")


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
