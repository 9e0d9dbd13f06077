"""An error keeps its fields on its way out of a loader's worker.

PyTorch sends only an error's type and text, and calls the one with the other in the rank.
"""

import pickle
import sys
from contextlib import suppress
from typing import Any

from torch._utils import ExceptionWrapper

from hedgerow.errors import HedgerowError


class _Remaker:
    """It stands in for the type."""

    def __init__(self, error: HedgerowError) -> None:
        self.__name__, self._pickled = type(error).__name__, pickle.dumps(error)
        self("")

    def __call__(self, message: str) -> HedgerowError:
        error: HedgerowError = pickle.loads(self._pickled)
        error.args = (message,)
        return error


_wrap = ExceptionWrapper.__init__


def _wrap_whole(wrapper: Any, *given: Any, **options: Any) -> None:
    _wrap(wrapper, *given, **options)
    if isinstance(error := sys.exception(), HedgerowError) and type(error) is wrapper.exc_type:
        with suppress(Exception):  # A program's own subclass may not survive a pickle.
            wrapper.exc_type = _Remaker(error)


def send_errors_whole() -> None:
    """For a worker."""
    ExceptionWrapper.__init__ = _wrap_whole
