"""Who asks for an operation, and under which op id."""

import getpass
import os
import socket
from contextlib import suppress
from functools import cache
from typing import Any

from hedgerow.api.limits import MAX_MESSAGE_BYTES
from hedgerow.errors import InvalidInput


class Drawn(str):
    """An op id that was made for one call, so no other has tried it. Answers and errors give it back as plain text."""


def signed(op_id: str | None, message: str | None = None) -> dict[str, Any]:
    """The fields that every operation has. A call without an op id gets one, so that its retries are safe."""
    return {
        "op_id": Drawn(os.urandom(16).hex()) if op_id is None else op_id,
        "author": _author(),
        "message": message or "",
    }


def check_message(message: object) -> None:
    """For a caller that would do much work before a store could refuse it."""
    room = MAX_MESSAGE_BYTES - len(_author().encode(errors="replace"))
    with suppress(UnicodeEncodeError):
        if message is None or (isinstance(message, str) and len(message.encode()) <= room):
            return
    raise InvalidInput(f"the message must be text of at most {room:,} bytes, not {message!r:.80}")


@cache
def _author() -> str:
    try:
        user = getpass.getuser()
    except (KeyError, OSError):  # A container may run under a user id that has no name.
        user = str(os.getuid())
    return os.environ.get("HEDGEROW_AUTHOR") or f"{user}@{socket.gethostname()}"
