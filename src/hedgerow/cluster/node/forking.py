"""What a supervisor and its template process say to each other. See `journal/forking-the-roles.md`.

The template imports all that any role needs, and then only forks. So a worker starts in milliseconds, with the code
that was installed when its node started. The supervisor cannot fork them itself: it has threads, sockets and locks.

1. The supervisor sends an `Order` to the template's standard input, with a socket for this one worker.
2. The template forks twice, so that the supervisor, as a subreaper, becomes the worker's parent.
3. The worker sends `Born` on its socket, and runs its role only after `GO`. So none runs unknown to the supervisor.
"""

import msgspec

TEMPLATE = "template"
"""The last word of the template's command line. A worker writes its role over it, so no role may be longer."""
GO = b"go"
MOST_BYTES = 1 << 16


class Order(msgspec.Struct):
    role: str
    variables: dict[str, str]


class Born(msgspec.Struct):
    """Every release sends these fields, since a template that was killed is replaced by the installed one."""

    pid: int
    release: str
