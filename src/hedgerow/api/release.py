"""Which release this process runs, and the versions of a cluster at which it can serve.

A cluster's *version* is the release whose messages and stored forms it may use. `cluster finalize` raises it.
"""

from importlib.metadata import version

RELEASE = version("hedgerow")
"""It is read once, since another may be installed while a node serves."""
FIRST_VERSION = "0.9.0"
VERSIONS: tuple[str, ...] = (FIRST_VERSION,)
"""Oldest first. A release that changes a message or a stored form adds its own, and keeps the one before."""
USER_AGENT = f"User-Agent: hedgerow/{RELEASE}\r\n"
"""A line of each request's head."""
