"""Room for a library's recursion, which would otherwise end the process."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

_STACK_BYTES = 256 << 20
"""Only the pages that are used take memory."""


def on_a_large_stack(function: Callable[[], T]) -> T:
    """It runs on the caller's own if no thread can be had."""
    outcome: Future[T] = Future()

    def run() -> None:
        try:
            outcome.set_result(function())
        except BaseException as error:
            outcome.set_exception(error)

    thread = threading.Thread(target=run, name="hedgerow-stack", daemon=True)
    usual = threading.stack_size(_STACK_BYTES)
    try:
        thread.start()
    except RuntimeError:
        return function()
    finally:
        if usual != _STACK_BYTES:  # Otherwise another caller has set it, and puts it back.
            threading.stack_size(usual)
    thread.join()
    return outcome.result()
