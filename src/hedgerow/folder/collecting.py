"""A folder's collector, which runs in a program that may end at any time."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.util import Finalize

from hedgerow.collect.routine import Collector
from hedgerow.engine.core import Engine
from hedgerow.util.tasks import spawn

EXIT_SECONDS = 30.0


def start(engine: Engine, wanted: Callable[[], bool]) -> asyncio.Task[None]:
    """The program's exit waits for what was overdue, or a folder that only short ones use would never be collected."""
    collector, is_over = Collector(engine), threading.Event()
    running, first_turn = spawn(collector.run(wanted=wanted)), spawn(collector.finish_first_turn())

    def wait() -> None:
        with suppress(KeyboardInterrupt):  # The refs have yet to be closed.
            is_over.wait(EXIT_SECONDS)

    at_exit = Finalize(None, wait, exitpriority=0)

    def stop_waiting(_: object) -> None:
        first_turn.cancel()
        at_exit.cancel()
        is_over.set()

    running.add_done_callback(stop_waiting)
    first_turn.add_done_callback(stop_waiting)
    return running
