"""Who asks for an operation, and under which op id."""

import getpass
import os
import socket
from functools import cache
from typing import Any


def signed(op_id: str | None, message: str | None = None) -> dict[str, Any]:
    """The fields that every operation has. A call without an op id gets one, so that its retries are safe."""
    return {
        "op_id": _prefix(os.getpid()) + os.urandom(8).hex() if op_id is None else op_id,
        "author": _author(),
        "message": message or "",
    }


def is_drawn_here(op_id: str) -> bool:
    """If so, no other process has tried it first."""
    return op_id.startswith(_prefix(os.getpid()))


@cache
def _prefix(pid: int) -> str:
    return os.urandom(8).hex()


@cache
def _author() -> str:
    try:
        user = getpass.getuser()
    except (KeyError, OSError):  # A container may run under a user id that has no name.
        user = str(os.getuid())
    return os.environ.get("HEDGEROW_AUTHOR") or f"{user}@{socket.gethostname()}"
