"""A worker's side of its leases: a thread that sends heartbeats, asks for tasks and reports on them."""

import random
import threading
from contextlib import suppress
from dataclasses import replace
from functools import partial
from time import monotonic
from types import TracebackType
from typing import Literal

from msgspec import structs

from hedgerow.client.enrich import heartbeat_proxy
from hedgerow.client.enrich.compute import Computer
from hedgerow.client.enrich.order import Life
from hedgerow.client.session import Session
from hedgerow.enrich.protocol import (
    HEARTBEAT_SECONDS,
    Batch,
    Done,
    GetScope,
    Job,
    Reply,
    Scope,
    Sync,
    Task,
    Verdict,
)
from hedgerow.errors import HedgerowError

_FIRST_POLL_SECONDS = 0.02
_POLL_SECONDS_PER_WORKER = 0.01
_LEAVE_SECONDS = 3.0


class Leases:
    def __init__(
        self, session: Session, job: Job, start: Scope, batch_size: int, life: Life, computer: Computer
    ) -> None:
        self.verdict: Verdict | None = None
        self.has_ended_pass = False
        self._session = session
        self._beside_fn = computer.beside
        self._last = Sync(job, life.name, start, 0, [], batch_size=batch_size, succeeds=life.succeeds)
        self._current: Scope | None = start
        self._changed = threading.Condition()
        self._holding: dict[int, Task] = {}
        self._done: list[Done] = []
        self._want: Literal["next", "elsewhere"] | None = None
        self._granted: Task | None = None
        self._error: BaseException | None = None
        self._stopped = self._closed = self._urgent = False
        self._thread = threading.Thread(target=self._run, name="hedgerow-leases", daemon=True)

    def __enter__(self) -> "Leases":
        heartbeat_proxy.announce(self._session, self._last)
        self._thread.start()
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: TracebackType | None) -> None:
        """Hand back the unfinished leases. If that fails, they expire."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
        self._thread.join(_LEAVE_SECONDS)
        heartbeat_proxy.withdraw(self._last.worker)
        with self._changed:
            farewell = structs.replace(self._message(), want=None, leaving=True)
        with suppress(HedgerowError):
            replace(self._session, token=None, timeout=min(self._session.timeout, _LEAVE_SECONDS)).call(
                farewell
            )

    def take(self, elsewhere: bool) -> Task | None:
        """Wait for the next task. None means that the run has ended, or that this worker is stopping."""
        with self._changed:
            self._want, self._urgent = "elsewhere" if elsewhere else "next", True
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._granted or self._stopped or self.verdict)
            task, self._granted, self._want = self._granted, None, None
            if self._error:
                raise self._error
            return None if self._stopped else task

    def finish(self, done: Done) -> None:
        with self._changed:
            del self._holding[done.task]
            self._done.append(done)
            self._urgent |= bool(self._want)
            self._changed.notify_all()

    def stop(self, error: BaseException | None = None) -> None:
        """Take no more tasks. The leases that are held stay alive."""
        with self._changed:
            self._stopped, self._error, self._want = True, self._error or error, None
            self._changed.notify_all()

    def _run(self) -> None:
        due, poll_seconds = monotonic() + HEARTBEAT_SECONDS, _FIRST_POLL_SECONDS
        try:
            while True:
                with self._changed:
                    self._changed.wait_for(lambda: self._urgent or self._closed, due - monotonic())
                    if self._closed:
                        return
                    sent, message = monotonic(), self._message()
                reply = self._beside_fn(partial(self._session.call, message))
                self._beside_fn(partial(self._accept, message, reply))
                if message.want and not reply.task and not reply.verdict:
                    due = sent + poll_seconds * random.uniform(0.8, 1)
                    longest = min(HEARTBEAT_SECONDS, 0.2 + reply.workers * _POLL_SECONDS_PER_WORKER)
                    poll_seconds = min(2 * poll_seconds + reply.workers / 1000, longest)
                else:
                    due, poll_seconds = sent + HEARTBEAT_SECONDS, _FIRST_POLL_SECONDS
        except Exception as error:
            self.stop(error)

    def _message(self) -> Sync:
        done, self._done, self._urgent = self._done, [], False
        self._last = structs.replace(self._last, number=self._last.number + 1, holding=self._leases())
        return structs.replace(self._last, done=done, current=self._current, want=self._want)

    def _leases(self) -> list[Task]:
        tasks = self._holding.values()
        return [Batch(task.id, task.samples) if isinstance(task, Batch) else task for task in tasks]

    def _accept(self, message: Sync, reply: Reply) -> None:
        job = message.job
        current = (
            self._session.call(GetScope(job.trunk, job.producer, job.keys)) if reply.needs_scope else None
        )
        with self._changed:
            self._current, self.verdict = current, reply.verdict
            self._urgent |= reply.needs_scope
            self.has_ended_pass |= reply.has_ended_pass
            if reply.task:
                self._holding[reply.task.id] = self._granted = reply.task
                self._want = None
            heartbeat = structs.replace(self._last, holding=self._leases())
            self._changed.notify_all()
        heartbeat_proxy.announce(self._session, heartbeat, only_again=True)
