"""What Ctrl-C does during a command."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from hedgerow.errors import Unavailable
from hedgerow.util import giving_up


@contextmanager
def giving_up_on_ctrl_c() -> Iterator[None]:
    """Before the command unwinds, since that waits for threads, and makes calls of its own."""
    is_main = threading.current_thread() is threading.main_thread()
    if not is_main or signal.getsignal(signal.SIGINT) is not signal.default_int_handler:
        yield  # A shell has its background jobs ignore Ctrl-C.
        return
    signal.signal(signal.SIGINT, _interrupt)
    try:
        yield
    except Unavailable:
        if giving_up.watch()():
            raise KeyboardInterrupt from None
        raise
    finally:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        giving_up.begin_anew()  # A program that called the command may go on.


def leave_ctrl_c_to_asyncio() -> None:
    """`asyncio.run` turns it into a cancel only if Python's own handler is in place."""
    if signal.getsignal(signal.SIGINT) is _interrupt:
        signal.signal(signal.SIGINT, signal.default_int_handler)


def _interrupt(*_: object) -> None:
    giving_up.give_up_everything()
    raise KeyboardInterrupt
