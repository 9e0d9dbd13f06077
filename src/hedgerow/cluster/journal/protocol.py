"""What the journal's members and their callers both need to know."""

from pathlib import Path
from typing import Literal, TypeAlias

import msgspec

from hedgerow.cluster.settings.config import Node

State: TypeAlias = Literal["leading", "following", "catching up", "waiting"]

NOT_LEADING = b""
"""The answer to a call that is for the leader, from a member that has done nothing about it."""
HOLD_SECONDS = 1.0
"""How long a member keeps the question whether it leads, in case it soon does."""


class Status(msgspec.Struct, frozen=True):
    state: State
    is_voter: bool
    leader: str | None
    """A zone."""
    epoch: int
    revision: int
    keys: int
    disk_bytes: int
    store: str
    waiting_for: str | None
    queues: dict[str, int] = {}
    """The merges that wait for each branch."""
    uptime: float = 0
    """The seconds since the member read its files."""


def folder_of(node: Node) -> Path:
    return Path(node.data, "journal")
