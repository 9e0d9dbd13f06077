"""The process from which a node's workers are forked. `node/children.py` has the protocol.

Whatever an import makes, all workers share. So no module may draw a random name, note its pid, start a thread,
or open a file or a shared mapping as it is imported. Python and OpenSSL reseed their generators at a fork.
"""

import ctypes
import gc
import os
import socket
import sys
import time
from contextlib import suppress
from importlib import import_module

import msgspec

from hedgerow.api.release import RELEASE
from hedgerow.cluster.node.children import GO, MOST_BYTES, Born, Order, dying_with_parent
from hedgerow.cluster.worker.memory import note_huge_pages

MODULES = (
    "hedgerow.cluster.worker.roles",
    "hedgerow.client.http.connection",
    "hedgerow.filters.filter",
)
"""The roles, and what they import on first use. By then, another release may have been installed."""
_ADOPTION_POLL_SECONDS = 0.001


def fork_workers() -> None:
    """Returns only in a worker, whose `sys.argv` then ends with its role."""
    supervisor = os.getppid()
    for module in MODULES:
        import_module(module)
    with suppress(ImportError):  # It needs an extra.
        import_module("hedgerow.storage.s3")
    gc.freeze()  # A collection in a worker would write to every shared page.
    note_huge_pages()
    with socket.socket(fileno=os.dup(0)) as orders:
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), 0)
        while True:
            message, descriptors, _, _ = socket.recv_fds(orders, MOST_BYTES, 1)
            if not message:
                sys.exit()
            with socket.socket(fileno=descriptors[0]) as line:
                if _is_wanted(line) and _fork_orphan():
                    dying_with_parent(supervisor)()
                    _become(msgspec.json.decode(message, type=Order), line)
                    return


def _is_wanted(line: socket.socket) -> bool:
    """The supervisor may have withdrawn an order that waited. It would never reap that worker."""
    with suppress(BlockingIOError):
        return bool(line.recv(1, socket.MSG_DONTWAIT))
    return True


def _fork_orphan() -> bool:
    """True in the new process, once it has been adopted. If there is no room for one, the template goes on."""
    try:
        if between := os.fork():
            os.waitpid(between, 0)
            return False
    except OSError:
        return False
    between = os.getpid()
    with suppress(OSError):
        if not os.fork():
            while os.getppid() == between:
                time.sleep(_ADOPTION_POLL_SECONDS)
            return True
    os._exit(0)


def _become(order: Order, line: socket.socket) -> None:
    os.environ.update(order.variables)
    _show_role(order.role)
    with suppress(OSError):
        line.send(msgspec.json.encode(Born(os.getpid(), RELEASE)))
        if line.recv(len(GO)):
            return
    os._exit(1)


def _show_role(role: str) -> None:
    """End the command line that `ps` shows with the role. Its length is fixed, so spaces pad the first word."""
    program, *middle, last = map(os.fsencode, sys.orig_argv)
    assert len(role) <= len(last)
    line = b"\0".join([program + b" " * (len(last) - len(role)), *middle, role.encode()])
    ctypes.memmove(ctypes.c_void_p.in_dll(ctypes.CDLL(None), "program_invocation_name"), line, len(line))
    sys.argv[-1] = sys.orig_argv[-1] = role
