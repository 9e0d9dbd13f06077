"""A supervisor's child processes: starting or forking them, and ending them with it."""

import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import socket
from asyncio.subprocess import DEVNULL, Process
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from subprocess import Popen
from time import monotonic
from typing import NoReturn
from weakref import WeakSet

import msgspec

from hedgerow.api.release import RELEASE

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# What a supervisor and its template process say to each other. See `journal/forking-the-roles.md`.
#
# The template imports all that any role needs, and then only forks. So a worker starts in milliseconds, with the code
# that was installed when its node started. The supervisor cannot fork them itself: it has threads, sockets and locks.
#
# 1. The supervisor sends an `Order` to the template's standard input, with a socket for this one worker.
# 2. The template forks twice, so that the supervisor, as a subreaper, becomes the worker's parent.
# 3. The worker sends `Born` on its socket, and runs its role only after `GO`. So none runs unknown to the supervisor.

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


# ------------------------------------------------------------------------------------------------------------
# Child processes that cannot outlive the supervisor.

GRACE_S = 2.0
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_MAX_BACKOFF_S = 5.0
_FULL_QUEUE_S = 0.05


class Adopted:
    """A child that another process forked. Its pid is not used again before it has been reaped here."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._status: int | None = None
        self._ended = asyncio.Event()

    def reap(self) -> None:
        if self._status is None and (found := os.waitpid(self._pid, os.WNOHANG))[0]:
            self._status = os.waitstatus_to_exitcode(found[1])
            self._ended.set()

    async def wait(self) -> int:
        await self._ended.wait()
        assert self._status is not None
        return self._status

    def terminate(self) -> None:
        self._signal(signal.SIGTERM)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)

    def _signal(self, number: int) -> None:
        if self._status is None:
            os.kill(self._pid, number)


def dying_with_parent(parent: int) -> Callable[[], None]:
    """A function for the child to call. It loads nothing, so it is safe between fork and exec."""
    prctl = ctypes.CDLL(None).prctl

    def die_with_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)

    return die_with_parent


async def spawn(command: Sequence[str], environment: Mapping[str, str], stderr: int | None = None) -> Process:
    return await asyncio.create_subprocess_exec(
        *command, env=environment, stdin=DEVNULL, stderr=stderr, preexec_fn=dying_with_parent(os.getpid())
    )


async def end(process: Process | Adopted, grace_s: float = 0) -> None:
    """Return once the process is gone. It has `grace_s` to leave by itself."""
    with contextlib.suppress(ProcessLookupError):
        if grace_s:
            process.terminate()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(grace_s):
                    await process.wait()
        process.kill()
    await process.wait()


_TUNING = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    # Arrow starts a thread for an allocator that it does not use, and the template must have none when it forks.
    "JE_ARROW_MALLOC_CONF": "background_thread:false",
    # glibc would otherwise map, fault in and unmap each buffer of a megabyte.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(32 << 20),
    # The heap of NumPy and TLS is in huge pages, as Python's is. See `journal/what-a-message-costs.md`.
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    "MALLOC_TOP_PAD_": str(4 << 20),
}


class Workers:
    """Runs a node's roles, each forked from one template process."""

    def __init__(self, command: Sequence[str]) -> None:
        self.restarts: Counter[str] = Counter()
        self.waiting_for: str | None = None
        self._command = [*command, TEMPLATE]
        self._template: tuple[Popen[bytes], socket.socket] | None = None
        self._starting = asyncio.Lock()
        self._adopted: WeakSet[Adopted] = WeakSet()

    async def keep_running(self, role: str, variables: Mapping[str, str]) -> NoReturn:
        """Run a worker until cancelled, and start it again whenever it exits."""
        backoff_s = 0.0
        while True:
            started = monotonic()
            try:
                process = await self._fork(Order(role, dict(variables)))
            except OSError as error:
                logger.error("cannot start the %s worker: %s", role, error)
            else:
                try:
                    logger.warning("the %s worker exited with status %d", role, await process.wait())
                finally:
                    await end(process, GRACE_S)
            self.restarts[role] += 1
            crash_loop = monotonic() - started < 2 * _MAX_BACKOFF_S
            backoff_s = min(2 * backoff_s + 0.1, _MAX_BACKOFF_S) if crash_loop else 0.0
            await asyncio.sleep(backoff_s)

    async def close(self) -> None:
        if template := self._template:
            self._template = None
            template[1].close()
            template[0].kill()
            await asyncio.to_thread(template[0].wait)

    async def _fork(self, order: Order) -> Adopted:
        line, other_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with line:
            with other_end:
                await self._send(order, other_end)
            line.setblocking(False)
            if not (said := await asyncio.get_running_loop().sock_recv(line, MOST_BYTES)):
                raise OSError("the template process ended, or could not fork")
            born = msgspec.json.decode(said, type=Born)
            self._adopted.add(process := Adopted(born.pid))
            process.reap()
            if born.release == RELEASE:
                self.waiting_for = None
                with contextlib.suppress(OSError):  # It has been killed already.
                    line.send(GO)
                return process
        await end(process)
        await self.close()
        self.waiting_for = f"a restart, since it runs hedgerow {RELEASE}, and {born.release} is installed"
        raise OSError(f"this node needs {self.waiting_for}")

    async def _send(self, order: Order, line: socket.socket) -> None:
        """Send an order to the template, and start that if need be. Orders queue while it imports."""
        async with self._starting:
            if not self._template or self._template[0].poll() is not None:
                await self.close()
                self._template = self._start_template()
            orders = self._template[1]
            while True:
                with contextlib.suppress(BlockingIOError):
                    socket.send_fds(orders, [msgspec.json.encode(order)], [line.fileno()])
                    return
                await asyncio.sleep(_FULL_QUEUE_S)

    def _start_template(self) -> tuple[Popen[bytes], socket.socket]:
        if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
            raise OSError(ctypes.get_errno(), "this process may not adopt its workers")
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)
        orders, other_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with other_end, contextlib.ExitStack() as unless_started:
            unless_started.enter_context(orders).setblocking(False)
            environment, dying = {**_TUNING, **os.environ}, dying_with_parent(os.getpid())
            process = Popen(self._command, env=environment, stdin=other_end.fileno(), preexec_fn=dying)
            unless_started.pop_all()
        return process, orders

    def _reap(self) -> None:
        if self._template:
            self._template[0].poll()
        for process in self._adopted:
            process.reap()
