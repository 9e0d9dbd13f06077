"""Reading a busy source again, until it answers or the store's `timeout` has passed."""

import errno
import random
import time
from collections.abc import Callable
from typing import TypeVar

from hedgerow.errors import Unavailable
from hedgerow.util import giving_up

T = TypeVar("T")

_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2
# What a network file system or a mounted bucket gives for a while, and a process that is short of descriptors.
_PASSING_NAMES = (
    "EAGAIN EBUSY ECONNABORTED ECONNREFUSED ECONNRESET EHOSTDOWN EHOSTUNREACH EIO EMFILE ENETDOWN ENETUNREACH "
    "ENFILE ENOMEM ENOTCONN ESTALE ETIMEDOUT"
)
_PASSING = frozenset(getattr(errno, name) for name in _PASSING_NAMES.split())


def may_pass(error: OSError) -> bool:
    return error.errno in _PASSING


def busy(cause: str) -> OSError:
    """A failure that `may_pass`."""
    return OSError(errno.EBUSY, cause)


class Patience:
    """That of one piece of work, such as a scan's page or an import, in all its threads.

    Once a source has used it up, its other reads are tried only once until one succeeds. Otherwise a check of a
    million clips in a dead bucket would wait for each.
    """

    def __init__(self, timeout: float) -> None:
        self.timeout = timeout
        self._dead: set[str] = set()

    def read(self, source: str, attempt: Callable[[], T]) -> T:
        """Raises the `OSError` of the last try, or `Unavailable` if the work is given up meanwhile."""
        deadline, longest = time.monotonic() + self.timeout, 0.0
        while True:
            try:
                found = attempt()
            except OSError as error:
                if not may_pass(error):
                    raise
                left = deadline - time.monotonic()
                # The second try comes at once and always, since an idle connection may have been closed.
                if source in self._dead or (longest and left <= 0):
                    self._dead.add(source)
                    raise OSError(f"{error.strerror}; the timeout of {self.timeout:g} s has passed") from None
                if giving_up.watch()():
                    raise Unavailable(f"given up: {error.strerror}") from None
                time.sleep(max(0, min(left, random.uniform(0, longest))))
                longest = min(2 * longest or _FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS)
            else:
                self._dead.discard(source)
                return found
