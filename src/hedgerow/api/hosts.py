"""What clients and nodes must agree on about addresses and messages."""

import ipaddress

DEFAULT_PORT = 7400
PROTOCOL = 5
"""Raise it with any change to the messages. Clients and nodes refuse to talk to those with another."""


def is_loopback(host: str) -> bool:
    """Whether a host may be reached without TLS."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
