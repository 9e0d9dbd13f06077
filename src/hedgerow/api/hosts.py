"""What clients and nodes must agree on about addresses and messages."""

import ipaddress
from typing import NamedTuple

DEFAULT_PORT = 7400
PROTOCOL = 6
"""Of clients' requests. These and their answers change only by addition, so that clients of 0.8.0 work."""
NODE_PROTOCOL = 7
"""Of the messages among nodes. Nodes refuse to talk to those with another."""
WRITERS_PROTOCOL = "hedgerow-writer"
"""A client offers it by ALPN, beside HTTP, if it dials for a small operation. No node chooses it: it is only a hint."""
SMALL_OPERATION_BYTES = 4 << 20
MAP_HEADER = b"hedgerow-map"
CROWDED_HEADER = b"hedgerow-crowded"
"""In a sign of life: the front has far more requests than it can work on, so its next signs may be late."""
BUSY_HEADER = b"hedgerow-busy"
"""In an answer: the node goes on serving, but a client that has a choice should call others for a while."""


class MapNews(NamedTuple):
    """In a request, the newest map that the client has seen. In an answer, a newer one, and the nodes to call."""

    origin: str = "none"
    version: int = 0
    addresses: tuple[str, ...] = ()
    voters_term: int = 0
    """It counts before the version."""

    def is_later_than(self, seen: "MapNews") -> bool:
        return self.origin != seen.origin or (self.voters_term, self.version) > (
            seen.voters_term,
            seen.version,
        )

    def text(self) -> bytes:
        return " ".join([self.origin, f"{self.version}@{self.voters_term}", *self.addresses]).encode()

    @classmethod
    def parse(cls, text: bytes) -> "MapNews":
        """One that is malformed says nothing."""
        try:
            origin, age, *addresses = text.decode("ascii").split()
            version, _, term = age.partition("@")
            return cls(origin, int(version), tuple(addresses), int(term or 0))
        except ValueError:
            return cls()


def is_loopback(host: str) -> bool:
    """Whether a host may be reached without TLS."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
