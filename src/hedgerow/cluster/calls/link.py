"""The connection to one role of one node, and the watchdog that tells a slow call from a silent peer.

A call may rightly take long, so no short deadline applies to it. Instead, when calls are waiting and nothing
has come from the peer for a moment, the watchdog pings it. A peer that misses the ping is dead, paused or cut
off: its calls fail, and it is suspect until it is heard from again.

A suspect is dialled the less often, the longer it has been away. A call does not fail for an earlier dial that
was refused: it waits a tick at most for the next. So a peer that has come back answers its very first call.
"""

import asyncio
import ssl
from collections.abc import Callable
from itertools import count
from time import monotonic
from weakref import WeakKeyDictionary

from hedgerow.api.timeouts import CALL_SECONDS, PING_SECONDS, QUIET_SECONDS, RECONNECT_SECONDS
from hedgerow.cluster.calls.frames import CALLS, Body, Framed, Kind, Waits, counts, greeting, waits
from hedgerow.cluster.calls.transports import dial
from hedgerow.cluster.settings.config import Node, Role
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent

TICK_SECONDS = QUIET_SECONDS / 4
REDIAL_SHARE, REDIAL_SECONDS = 0.01, 2
"""A suspect is dialled again after this share of its absence for each machine that is away, or at most these
seconds."""
REBUFF_SECONDS, IDLE_REBUFF_SECONDS = 2, 16
"""A peer that keeps hanging up on our greeting is left alone for ever longer: up to the first time while calls want it,
and otherwise up to the second. It may be another machine at the same address, and each try costs it a handshake."""
HOME_WATCH_SECONDS = 5
"""After two calls within this time, a home is pinged for as long again, even with no call waiting. Otherwise a call
that one failure has already delayed would wait again, to learn that the home failed too. Other roles are not watched
so, since a process calls few homes and many of the others."""
HOME_RECOVERY_SECONDS = 3
"""A home answers pings before its own connections have recovered. So after it was suspect, other homes come
first for as long again, up to this."""

MAX_CALLS = 8192
MAX_UNSENT_BYTES = 256 << 20
_TELL_UNSENT_BYTES = 4 << 20


class Disconnected(Unavailable):
    """The connection ended under the call. It may have been dead since a power cut, and the peer be well."""


class Declined(Unavailable):
    """The handler has done nothing about the call, and never will."""


class _Watchdog:
    """One timer for all the links of a loop, since a timer costs a third of a call. It runs while any is watched."""

    def __init__(self) -> None:
        self.watched: dict[Link, tuple[float, float, float]] = {}
        """For each link: the time of its last tick, its seconds of silence, and the seconds since its calls last
        failed."""
        self.machines_away = 0
        self._timer: asyncio.TimerHandle | None = None

    def watch(self, link: "Link", now: float, silence: float = 0, unanswered: float = 0) -> None:
        self.watched[link] = now, silence, unanswered
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(TICK_SECONDS, self._tick)

    def rest(self, link: "Link") -> None:
        """Stop watching a link, and stop the timer with the last one. Waking an idle process for a tick costs as much
        as the call did."""
        self.watched.pop(link, None)
        if self._timer and not self.watched:
            self._timer.cancel()
            self._timer = None

    def _tick(self) -> None:
        self._timer = None
        self.machines_away = len({link.name for link in self.watched if link.suspect})
        for link, state in list(self.watched.items()):
            link.tick(*state)


_watchdogs: WeakKeyDictionary[asyncio.AbstractEventLoop, _Watchdog] = WeakKeyDictionary()


class Link:
    def __init__(self, node: Node, role: Role, secret: str, tls: ssl.SSLContext | None) -> None:
        self.suspect = False
        self.on_suspicion: Callable[[], None] = lambda: None
        self._role, self.name = role, node.name
        self._label = f"{role} on {node.name}"
        self._address = node.host, node.ports[role]
        self._secret = greeting(secret)
        self._tls = tls
        self._connection: _Connection | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._is_dialling = self._is_closed = False
        self._dialled_at = self._rest_seconds = self._rest_until = self._idle_until = 0.0
        self._numbers = count()
        self._calls: dict[int, tuple[float, asyncio.Future[bytes], str, Waits | None]] = {}
        """The start, the reply, the method and the waiting request of each call, oldest first."""
        self._unsent: dict[int, tuple[bytes, Body]] = {}
        """The calls that wait for a connection."""
        self._cancelled: set[int] = set()
        """The calls of which the peer has been told that nobody waits for them."""
        self._heard = self._called_at = self._watch_until = 0.0
        self._watch_seconds = HOME_WATCH_SECONDS if role == "home" else 0
        self._suspect_since = self._recovered_at = 0.0
        self._recovery_seconds = HOME_RECOVERY_SECONDS if role == "home" else 0
        self._loop = asyncio.get_running_loop()
        self._watchdog = _watchdogs.setdefault(self._loop, _Watchdog())

    @property
    def is_recovering(self) -> bool:
        return monotonic() < self._recovered_at

    def call(self, method: str, body: Body) -> asyncio.Future[bytes]:
        if len(self._calls) >= MAX_CALLS or (
            self._connection and self._connection.unsent_bytes() > MAX_UNSENT_BYTES
        ):
            raise Unavailable(f"too many calls are waiting for {self._label}")
        reply: asyncio.Future[bytes] = self._loop.create_future()
        number = next(self._numbers) % 2**32
        now = monotonic()
        if now - self._called_at < self._watch_seconds:
            self._watch_until = now + self._watch_seconds
        self._calls[number], self._called_at = (now, reply, method, waits.get()), now
        counts[CALLS] += 1
        if self._connection:
            self._connection.send(Kind.CALL, number, method.encode(), body)
        else:
            self._unsent[number] = method.encode(), body
            self._ping()
        if self not in self._watchdog.watched:
            self._watchdog.watch(self, now)
        return reply

    def longest_wait(self) -> float:
        """The seconds for which the oldest call has had no answer."""
        return (now := monotonic()) - self._oldest_start(now)

    def _oldest_start(self, default: float) -> float:
        return next(iter(self._calls.values()))[0] if self._calls else default

    def tell(self, method: str, body: Body) -> None:
        """Send what may be lost. It is dropped unless the connection is open and keeping up."""
        if self.suspect:
            self.look_for()
        elif self._connection is None:
            self._ping()
        elif self._connection.unsent_bytes() < _TELL_UNSENT_BYTES:
            self._connection.send(Kind.TELL, 0, method.encode(), body)

    def look_for(self) -> None:
        """Dial a suspect as soon as a call would."""
        if self.suspect and not (self._connection or self._is_closed):
            self._ping()

    async def close(self) -> None:
        self._is_closed = True
        self._watchdog.rest(self)
        if connecting := self._connecting:
            connecting.cancel()
        self._fail_all("was not waited for: this process is stopping")
        self._disconnect()
        if connecting:
            await asyncio.wait([connecting])

    def hear(self) -> None:
        """Note that the peer has sent something, which clears any suspicion."""
        self._heard = now = monotonic()
        if self.suspect:
            self._rest_seconds = 0
            self._recovered_at = now + min(now - self._suspect_since, self._recovery_seconds)
        self.suspect = False

    def settle(self, kind: int, number: int, body: bytes) -> None:
        if kind == Kind.ALIVE or number not in self._calls:
            return
        reply = self._end(number)
        if not self._is_watched():
            self._watchdog.rest(self)
        if reply.done():
            return
        if kind == Kind.ANSWER:
            reply.set_result(body)
        elif kind == Kind.ABSENT:
            reply.set_exception(Absent(body.decode()))
        else:
            error = Declined if kind == Kind.DECLINED else Unavailable
            reply.set_exception(error(f"{self._label}: {body.decode()}"))

    def _end(self, number: int) -> asyncio.Future[bytes]:
        start, reply, method, waiting = self._calls.pop(number)
        self._cancelled.discard(number)
        if waiting:
            waiting.add(self._role, method, self.name, monotonic() - start)
        return reply

    def lose(self, connection: "_Connection") -> None:
        if connection is self._connection:
            self._connection, now = None, monotonic()
            self._rest_until = now + min(self._rest_seconds, REBUFF_SECONDS)
            self._idle_until = now + self._rest_seconds
            self._rest_seconds = min(2 * self._rest_seconds + TICK_SECONDS, IDLE_REBUFF_SECONDS)
            self.give_up("closed the connection", Disconnected)

    def _ping(self) -> None:
        if self._connection:
            self._connection.send(Kind.PING)
        elif monotonic() < self._rest_until:
            self._fail_all("closed the connection", Disconnected)
        elif self._connecting is None:
            self._connecting = asyncio.create_task(self._connect())

    def _seconds_to_dial(self, most_apart: float) -> float:
        away = self._dialled_at - self._suspect_since if self.suspect else 0
        share = REDIAL_SHARE * max(self._watchdog.machines_away, 1)
        return self._dialled_at + min(share * away, most_apart) - monotonic()

    async def _connect(self) -> None:
        try:
            if (seconds := self._seconds_to_dial(TICK_SECONDS)) > 0:
                await asyncio.sleep(seconds)
            self._is_dialling, self._dialled_at = True, monotonic()
            async with asyncio.timeout(RECONNECT_SECONDS):
                _, connection = await dial(lambda: _Connection(self), *self._address, self._tls)
            if connection.transport is None:
                raise ConnectionResetError("it closed the connection")
        except OSError as error:
            return self.give_up(f"cannot be reached: {error or 'no answer'}")
        finally:
            self._connecting, self._is_dialling = None, False
        self._connection = connection
        connection.send(Kind.HELLO, body=self._secret)
        unsent, self._unsent = self._unsent, {}
        for number, (method, body) in unsent.items():
            connection.send(Kind.CALL, number, method, body)

    def _disconnect(self) -> None:
        connection, self._connection = self._connection, None
        if connection:
            connection.abort()

    def give_up(self, reason: str, kind: type[Unavailable] = Unavailable) -> None:
        if not self.suspect:
            self.suspect, self._suspect_since = True, monotonic()
            self.on_suspicion()
        self._fail_all(reason, kind)
        if self not in self._watchdog.watched:
            self._watchdog.watch(self, monotonic())

    def _fail_all(self, reason: str, kind: type[Unavailable] = Unavailable) -> None:
        self._unsent.clear()
        for number in list(self._calls):
            self._cancel(number)
            if not (reply := self._end(number)).done():
                reply.set_exception(kind(f"{self._label}: {reason}"))

    def _cancel(self, number: int) -> None:
        if self._connection and number not in self._cancelled:
            self._cancelled.add(number)
            self._connection.send(Kind.CANCEL, number)

    def _is_watched(self) -> bool:
        return bool(self._calls or self.suspect or monotonic() < self._watch_until)

    def tick(self, before: float, silence: float, unanswered: float) -> None:
        """Count the peer's silence since the tick `before`, and ping it, give it up or dial it as that requires."""
        now = monotonic()
        for number, (_, reply, _, _) in self._calls.items():
            if reply.cancelled():
                self._cancel(number)
        while now - (oldest := self._oldest_start(now)) > CALL_SECONDS:
            reason = f"gave no answer in {CALL_SECONDS} s"
            self.settle(Kind.UNAVAILABLE, next(iter(self._calls)), reason.encode())
        if (
            before < self._watch_until
        ):  # A home has been under watch all along, so a new call starts no count.
            oldest = 0
        if not self.suspect and max(oldest, self._heard) > before:
            silence = unanswered = 0.0
        elif not (self._connection or self._is_dialling):  # It has been asked nothing that it could answer.
            silence = unanswered = 0.0
            if now >= self._idle_until and self._seconds_to_dial(REDIAL_SECONDS) < TICK_SECONDS:
                self._ping()
        else:
            # A late tick means that our own loop stalled, which is not the peer's fault.
            step = TICK_SECONDS if now - before < 2 * TICK_SECONDS else TICK_SECONDS / 4
            silence, unanswered = silence + step, unanswered + step
            if unanswered >= QUIET_SECONDS + PING_SECONDS:
                unanswered = 0.0
                self.give_up("does not answer")
            if silence >= RECONNECT_SECONDS and self._connection:
                silence = 0.0
                self.give_up("does not answer")
                self._disconnect()
            if self.suspect or silence >= QUIET_SECONDS:
                self._ping()
        if self._is_watched():
            self._watchdog.watch(self, now, silence, unanswered)
        else:
            self._watchdog.rest(self)


class _Connection(Framed):
    def __init__(self, link: Link) -> None:
        super().__init__()
        self._link = link

    def data_received(self, data: bytes) -> None:
        self._link.hear()
        super().data_received(data)

    def on_frame(self, kind: int, number: int, method: bytes, body: bytes) -> None:
        self._link.settle(kind, number, body)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._link.lose(self)
