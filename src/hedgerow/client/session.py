"""A client's way to its store: it submits requests, and resubmits them until they are answered or time is up."""

import os
import random
import time
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

import msgspec
import pyarrow as pa

from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.outcomes import Failure
from hedgerow.request import Request
from hedgerow.service.messages import Operation

T = TypeVar("T")
SCHEME = "hedgerow://"

_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 1.0


class Transport(Protocol):
    def send(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        """Try once. The deadline is in `time.monotonic` seconds."""


@dataclass(frozen=True)
class Session:
    """Plain settings, so it can be pickled. Connections belong to the process, and a fork makes its own."""

    target: str
    token: str | None = field(repr=False)
    ca_file: str | None
    timeout: float

    @property
    def is_remote(self) -> bool:
        return self.target.startswith(SCHEME)

    def call(self, request: Request[T], data: pa.Table | None = None) -> T:
        return self.exchange(request, data)[0]

    def fetch(self, request: Request[Any], data: pa.Table | None = None) -> pa.Table:
        return self.exchange(request, data)[1]

    def operate(self, request: Operation, data: pa.Table | None = None) -> Any:
        outcome = self.call(request, data)
        if isinstance(outcome, Failure):
            raise outcome.exception()
        return outcome

    def exchange(self, request: Request[T], data: pa.Table | None = None) -> tuple[T, pa.Table | None]:
        try:
            request = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request))
        except (msgspec.MsgspecError, TypeError, ValueError, OverflowError) as error:
            raise InvalidInput(f"bad argument: {error}") from None
        deadline = time.monotonic() + self.timeout
        pause = _FIRST_PAUSE_SECONDS
        while True:
            try:
                return self._transport().send(request, data, deadline)
            except Unavailable as error:
                if (left := deadline - time.monotonic()) <= pause:
                    message = f"no answer within {self.timeout:g} s: {error}"
                    raise Unavailable(message, getattr(request, "op_id", None)) from None
            time.sleep(min(left, random.uniform(0, pause)))
            pause = min(pause * 2, _LONGEST_PAUSE_SECONDS)

    def _transport(self) -> Transport:
        key = os.getpid(), self.target, self.token, self.ca_file
        return _transports.get(key) or _transports.setdefault(key, self._open())

    def _open(self) -> Transport:
        # Imported here, so that a worker does not load the engine.
        if self.is_remote:
            from hedgerow.client.remote import Remote

            return Remote(self.target.removeprefix(SCHEME), self.token, self.ca_file)
        from hedgerow.client.embedded import Embedded

        return Embedded(self.target)


_transports: dict[tuple[int, str, str | None, str | None], Transport] = {}
