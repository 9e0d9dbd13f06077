"""Serves one role to the other nodes."""

import asyncio
import hmac
import logging
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import partial
from pathlib import Path
from time import monotonic
from typing import TypeAlias

from hedgerow.api.timeouts import LIFE_SECONDS
from hedgerow.cluster.calls.frames import Body, Framed, Kind, greeting
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.listener import BACKLOG, Acceptor
from hedgerow.cluster.settings.config import Cluster, Node, Role
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import drop_frames, spawn
from hedgerow.util.tls import with_quicker_cipher

Handler: TypeAlias = Callable[[bytes], Awaitable[Body]]
Hint: TypeAlias = Callable[[bytes], None]
Reply: TypeAlias = Callable[[Body | Unavailable], None]
Prompt: TypeAlias = Callable[[bytes, Reply], None]
"""A handler for small and frequent calls, which needs no task. It replies once, now or later."""

ECHO = "echo"
"""A method that every listener has."""
QUESTIONS: dict[Role, set[str]] = {
    "blobs": {
        "read",
        "fetch",
        "skim",
        "report",
        "audit",
        "read_small",
        "epochs",
        "names",
        "feed",
        "list",
        "make",
    },
    "index": {"ask", "crowd", "pass_on", "work_out"},
}
"""The methods that exist only for their answers. They are stopped once nobody waits. All others run to their end."""
MOST_TASKS = 32_768
HELD_BYTES = 512 << 20
"""Once the requests in progress, or one caller's unsent answers, reach either, more are refused."""
_HELLO_BYTES = 512
_HELLO_SECONDS = 30
JOURNAL_DIALS_A_TURN = 6
"""How many connections a journal accepts in one turn of its loop. Every process dials a journal that has come back, and
a handshake takes up to 3 ms, which would delay its heartbeats."""

logger = logging.getLogger(__name__)


class Listener:
    def __init__(
        self,
        secret: str,
        handlers: Mapping[str, Handler],
        hints: Mapping[str, Hint],
        prompts: Mapping[str, Prompt] = {},
        questions: Collection[str] = (),
    ) -> None:
        self.questions = {method.encode() for method in questions}
        self.secret = greeting(secret)
        self.handlers = {method.encode(): handler for method, handler in handlers.items()}
        self.hints = {method.encode(): hint for method, hint in hints.items()}
        self.prompts = {method.encode(): prompt for method, prompt in prompts.items()}
        self.prompts[ECHO.encode()] = lambda body, reply: reply(body)
        self.held_bytes = self.tasks = 0
        self.is_closed = False
        self.callers: set[_Caller] = set()
        self.server: Acceptor | None = None

    async def close(self) -> None:
        self.is_closed = True
        if self.server:
            self.server.close()
        for caller in list(self.callers):
            caller.abort()


class _Caller(Framed):
    def __init__(self, listener: Listener) -> None:
        super().__init__()
        self._listener = listener
        self._stranger: asyncio.TimerHandle | None = None
        self._alive_at = 0.0
        self._questions: dict[int, asyncio.Task[None]] = {}
        self.max_body_bytes = _HELLO_BYTES

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self._listener.is_closed:  # It was accepted just before.
            return self.abort()
        self._listener.callers.add(self)
        self._stranger = asyncio.get_running_loop().call_later(_HELLO_SECONDS, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._listener.callers.discard(self)
        while self._questions:
            self._questions.popitem()[1].cancel()

    def data_received(self, data: bytes) -> None:
        goes_on = self._lacking_bytes > len(data)
        super().data_received(data)
        # A ping would wait behind a long upload, so show that it is being read.
        if goes_on and not self._stranger and monotonic() - self._alive_at > LIFE_SECONDS:
            self._alive_at = monotonic()
            self.send(Kind.ALIVE)

    def on_frame(self, kind: int, number: int, method: bytes, body: bytes) -> None:
        if self._stranger:
            if kind != Kind.HELLO or not hmac.compare_digest(body, self._listener.secret):
                return self.abort()
            self._stranger.cancel()
            self._stranger, self.max_body_bytes = None, Framed.max_body_bytes
        try:
            if kind == Kind.CALL and (prompt := self._listener.prompts.get(method)):
                prompt(body, partial(self._reply, number))
            elif kind == Kind.CALL:
                task = spawn(self._answer(number, method, body))
                if method in self._listener.questions:
                    self._questions[number] = task
            elif kind == Kind.CANCEL:
                if number in self._questions:
                    self._questions.pop(number).cancel()
                    self._reply(number, Unavailable("nobody waits for the answer"))
            elif kind != Kind.TELL:
                self.send(Kind.ALIVE)
            elif hint := self._listener.hints.get(method):
                hint(body)
        except Exception as error:  # Otherwise it would end the connection, and all the other calls on it.
            refusal = failure(method, error)
            if kind == Kind.CALL:
                self._reply(number, refusal)

    def _reply(self, number: int, answer: Body | Unavailable) -> None:
        if isinstance(answer, Declined):
            self.send(Kind.DECLINED, number, body=str(answer).encode())
        elif isinstance(answer, Unavailable):
            kind = Kind.ABSENT if isinstance(answer, Absent) else Kind.UNAVAILABLE
            self.send(kind, number, body=str(answer).encode())
        else:
            self.send(Kind.ANSWER, number, body=answer)

    async def _answer(self, number: int, method: bytes, body: bytes) -> None:
        listener = self._listener
        is_full = max(listener.held_bytes, self.unsent_bytes()) >= HELD_BYTES or listener.tasks >= MOST_TASKS
        listener.tasks += 1
        listener.held_bytes += len(body)
        try:
            if is_full:
                raise Unavailable("too much work is waiting")
            if method not in listener.handlers:
                raise Unavailable(f"there is no method {method!r}")
            self.send(Kind.ANSWER, number, body=await listener.handlers[method](body))
        except Exception as error:
            self._reply(number, failure(method, error))
            drop_frames(error)
        finally:
            listener.tasks -= 1
            listener.held_bytes -= len(body)
            self._questions.pop(number, None)


def failure(method: bytes, error: Exception) -> Unavailable:
    if isinstance(error, Unavailable):
        return error
    logger.error("%s failed", method.decode(), exc_info=error)
    return Unavailable(f"{method.decode()} failed: {error!r}")


async def serve(
    cluster: Cluster,
    me: Node,
    role: Role,
    handlers: Mapping[str, Handler],
    hints: Mapping[str, Hint] = {},
    prompts: Mapping[str, Prompt] = {},
) -> Listener:
    """Start listening, and return. Several processes may serve the same role on one port.

    Callers give an id with the secret. Otherwise a machine that has another's address would be counted as both.
    """
    secrets = Secrets(Path(cluster.secrets))
    listener = Listener(secrets.peer_secret + me.id, handlers, hints, prompts, QUESTIONS.get(role, ()))
    tls = with_quicker_cipher(secrets.server_context()) if cluster.tls else None
    at_once = JOURNAL_DIALS_A_TURN if role == "journal" else BACKLOG
    listener.server = Acceptor(lambda: _Caller(listener), me.listen_host(), me.ports[role], tls, at_once)
    return listener
