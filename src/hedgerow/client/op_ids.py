"""Who asks for an operation, and under which op id."""

import getpass
import os
import socket
from functools import cache
from typing import Any


class Drawn(str):
    """An op id that was made for one call, so no other has tried it. Answers and errors give it back as plain text."""


def signed(op_id: str | None, message: str | None = None) -> dict[str, Any]:
    """The fields that every operation has. A call without an op id gets one, so that its retries are safe."""
    return {
        "op_id": Drawn(os.urandom(16).hex()) if op_id is None else op_id,
        "author": _author(),
        "message": message or "",
    }


@cache
def _author() -> str:
    try:
        user = getpass.getuser()
    except (KeyError, OSError):  # A container may run under a user id that has no name.
        user = str(os.getuid())
    return os.environ.get("HEDGEROW_AUTHOR") or f"{user}@{socket.gethostname()}"
