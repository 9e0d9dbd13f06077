"""A client's way to its store: its credentials, its op ids, and resubmitting requests until they are answered."""

import getpass
import multiprocessing
import os
import random
import socket
import time
from contextlib import suppress
from dataclasses import InitVar, dataclass, field, replace
from functools import cache
from multiprocessing.reduction import ForkingPickler
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias, TypeVar, cast

import msgspec
import pyarrow as pa

from hedgerow.api.limits import MAX_MESSAGE_BYTES
from hedgerow.api.outcomes import Failure
from hedgerow.api.request import Request
from hedgerow.client import uploads
from hedgerow.client.transport import Cut, Transport
from hedgerow.errors import (
    Barred,
    HedgerowError,
    InvalidInput,
    OpIdReused,
    Unauthorized,
    Unavailable,
    Unreached,
    Unsettled,
)
from hedgerow.format.payloads import LINK
from hedgerow.service.audio import PLAN
from hedgerow.service.fingerprints import call_of
from hedgerow.service.messages import BarTries, DeleteBranches, ImportRows, Operation
from hedgerow.util import threads
from hedgerow.util.names import public

if TYPE_CHECKING:
    from hedgerow.client.http.remote import Remote
    from hedgerow.folder.embedded import Embedded

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# A client's way to its store: it submits requests, and resubmits them until they are answered or time is up.

R = TypeVar("R", bound=Request[Any])
SCHEME = "hedgerow://"

_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 1.0
_MOST_RENEWALS = 8
"""How often a transfer that was cut while it made progress may restart its timeout. Without a limit it could go on for
ever."""
_MOST_BARS = 8
"""How often `_submit_alone` bars earlier tries. The try after each bar can lose its answer too, and then needs
another."""
_GIVEN_UP_SECONDS = 2.0
"""How long a call is still retried after its caller has given up. It may be the call that tidies up after the
others."""


@dataclass(frozen=True)
class Session:
    """Plain settings, which can be pickled or logged. Tokens and connections belong to the process."""

    target: str
    token: InitVar[str | None]
    """None to use the token that `handle` stands for."""
    ca_file: str | None
    timeout: float
    handle: str = field(default="", repr=False)
    """A name for the token, which is safe to pickle. `recall_token` gives the token itself."""
    doubted: set[str] | None = field(default=None, repr=False, compare=False)
    """The op ids of tries that got no answer, and so may still land. The several calls of one import share this set."""

    def __post_init__(self, token: str | None) -> None:
        if token:
            vars(self)["handle"] = remember_token(self.target, token, self.handle)

    def known_token(self) -> str | None:
        return recall_token(self.target, self.handle)

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, (self.target, self.ca_file, self.timeout, self.handle)

    @property
    def is_remote(self) -> bool:
        return self.target.startswith(SCHEME)

    def call(self, request: Request[T], data: pa.Table | None = None) -> T:
        return self.exchange(request, data)[0]

    def fetch(self, request: Request[Any], data: pa.Table | None = None) -> pa.Table:
        return self.exchange(request, data)[1]

    def operate(self, request: Operation, data: pa.Table | None = None) -> Any:
        """Submit an operation, and return its outcome or raise its refusal. A refusal means that no try of it will
        land."""
        given, request = request, _checked(request)
        try:
            outcome = self._submit(request, data)
        except OpIdReused:
            raise
        except Unavailable as error:
            if not _is_refusal_in_doubt(error):
                raise
            outcome = self._submit_alone(request, data, error)
        except HedgerowError as refusal:
            if isinstance(given.op_id, Drawn):
                raise
            outcome = self._submit_alone(request, data, refusal)
        if isinstance(outcome, Failure):
            raise outcome.exception()
        return outcome

    def _submit(self, request: Operation, data: pa.Table | None) -> Any:
        if isinstance(request, ImportRows):
            call = replace(self, token=None, doubted=set()).call
            return uploads.import_rows(call, request, data, lends=not self.is_remote)
        return self.call(request, data)

    def _submit_alone(
        self, request: Operation, data: pa.Table | None, refusal: HedgerowError, bars: int = _MOST_BARS
    ) -> Any:
        """Submit again once all earlier tries are barred. Until then, one of them could land after an unrecorded
        refusal."""
        try:
            ticket = self.call(BarTries(request.op_id, request.target, call_of(request)))
        except Unavailable as error:
            raise Unavailable(
                f"{error}, after a refusal that is not final: {refusal}", request.op_id
            ) from None
        except HedgerowError as error:
            # No try can have a name that is malformed, and a bare error says nothing of the outcome.
            if isinstance(error, InvalidInput) or type(refusal) in (HedgerowError, Unavailable):
                raise refusal from None
            raise Unsettled.of(refusal, request.op_id) from None
        try:
            return self._submit(msgspec.structs.replace(request, ticket=ticket or 0), data)
        except Unauthorized as error:  # With no ticket, the op id has an outcome.
            raise (error if ticket else Unsettled.of(error, request.op_id)) from None
        except HedgerowError as error:
            if _is_refusal_in_doubt(error) and bars > 1:
                return self._submit_alone(request, data, error, bars - 1)
            if ticket or type(refusal) is not Unavailable or isinstance(error, OpIdReused):
                raise
            raise refusal from None  # This call's lost try has landed.

    def exchange(self, request: Request[T], data: pa.Table | None = None) -> tuple[T, pa.Table | None]:
        answer, table = self.exchange_links(request, data)
        return answer, None if table is None else self.filled(table)

    def filled(self, table: pa.Table) -> pa.Table | None:
        """The table, with the payloads that its links or its read plan stand for. None if the plan fails: then ask
        again."""
        if table.schema.get_field_index(PLAN) >= 0:
            return cast("Remote", self._transport()).filled(table, time.monotonic() + self.timeout)
        if table.schema.get_field_index(LINK) >= 0:
            from hedgerow.client.links.fetching import filled  # Few clients need it.

            return filled(table, self.timeout)
        return table

    def exchange_links(self, request: Request[T], data: pa.Table | None = None) -> tuple[T, pa.Table | None]:
        """Send a request, again and again until it is answered or time is up. Unlike `exchange`, it fetches no
        payloads."""
        request = _checked(request)
        is_given_up = threads.watch()
        timeout = max(self.timeout, request.least_timeout)
        deadline, bars = (began := time.monotonic()) + timeout, 0
        pause, renewals, doubted = _FIRST_PAUSE_SECONDS, 0, set() if self.doubted is None else self.doubted
        while True:
            try:
                return self._transport().send(request, data, deadline)
            except Barred as barred:
                if (bars := bars + 1) > 1 and time.monotonic() > deadline:
                    message = "another call with this op id is refused again and again, which stops this one's tries"
                    raise Unavailable(message, getattr(request, "op_id", None)) from None
                request = msgspec.structs.replace(request, ticket=barred.ticket)
                continue
            except Unavailable as error:
                if isinstance(request, Operation | DeleteBranches) and not isinstance(error, Unreached):
                    doubted.update(
                        it.op_id for it in ([request] if isinstance(request, Operation) else request.deletes)
                    )
                if isinstance(error, Cut) and (renewals := renewals + 1) <= _MOST_RENEWALS:
                    deadline = max(deadline, error.moved_at + timeout)
                if is_given_up() and time.monotonic() - began >= _GIVEN_UP_SECONDS:
                    raise Unavailable(f"given up: {error}", getattr(request, "op_id", None)) from None
                if (left := deadline - time.monotonic()) <= pause:
                    time.sleep(max(left, 0))  # A try that is cut so short would only hide the cause.
                    message = f"no answer within {timeout:g} s: {error}"
                    raise Unavailable(message, getattr(request, "op_id", None)) from None
            except HedgerowError as error:  # A refusal that is recorded comes as an answer.
                if doubted and not isinstance(error, OpIdReused):
                    message = f"one try got no answer, and the next was refused: {error}"
                    raise Unavailable(message, min(doubted)) from error
                raise
            request = _failing_over(request)
            time.sleep(min(left, random.uniform(0, pause)))
            pause = min(pause * 2, _LONGEST_PAUSE_SECONDS)

    def _transport(self) -> Transport:
        token = own_token(self.target, self.handle) if self.handle else None
        key = os.getpid(), self.target, token, (ca_file := self._own_ca())
        transport = _transports.get(key) or _transports.setdefault(key, self._open(token, ca_file))
        if not self.is_remote:
            cast("Embedded", transport).keep_open_for(self)
        return transport

    def _own_ca(self) -> str | None:
        return own_ca(self.target, self.handle, self.ca_file)

    def _open(self, token: str | None, ca_file: str | None) -> Transport:
        # Imported here, so that a worker does not load the engine.
        if self.is_remote:
            from hedgerow.client.http.remote import Remote

            return Remote(self.target.removeprefix(SCHEME), token, ca_file)
        from hedgerow.folder.embedded import Embedded

        return Embedded(self.target)


def _is_refusal_in_doubt(error: HedgerowError) -> bool:
    """Whether `exchange` met a refusal after a try that got no answer."""
    return type(error) is Unavailable and isinstance(error.__cause__, HedgerowError)


def _checked(request: R) -> R:
    """The request as a node would decode it, so that a bad argument is refused alike by a folder and a cluster."""
    try:
        return cast(
            "R", msgspec.msgpack.decode(msgspec.msgpack.encode(request, enc_hook=_plain), type=type(request))
        )
    except (msgspec.MsgspecError, TypeError, ValueError, OverflowError) as error:
        raise InvalidInput(f"bad argument: {error}") from None


def _plain(value: object) -> str:
    if isinstance(value, Drawn):
        return str(value)
    raise TypeError(f"Encoding objects of type {type(value).__name__} is unsupported")


def _failing_over(request: Request[Any]) -> Request[Any]:
    return msgspec.structs.replace(request, is_failover=True) if isinstance(request, Operation) else request


@public()
def _unpickled(target: str, ca_file: str | None, timeout: float, handle: str) -> Session:
    """Saved pickles of a `Session` call this function, so its name and arguments never change."""
    return Session(target, None, ca_file, timeout, handle)


def _for_a_child(session: Session) -> tuple[Any, ...]:
    """Pickle a session with its token, for the pipes of `multiprocessing` only. A pool's workers may have started
    before the connection was made, and so not know the token."""
    return Session, (
        session.target,
        session.known_token(),
        session._own_ca(),
        session.timeout,
        session.handle,
    )


ForkingPickler.register(Session, _for_a_child)
_transports: dict[tuple[int, str, str | None, str | None], Transport] = {}


# ------------------------------------------------------------------------------------------------------------
# Who asks for an operation, and under which op id.


class Drawn(str):
    """An op id that was made for one call, so no other has tried it. Answers and errors give it back as plain text."""


def signed(op_id: str | None, message: str | None = None) -> dict[str, Any]:
    """The fields that every operation has. A call without an op id gets one, so that its retries are safe."""
    return {
        "op_id": Drawn(os.urandom(16).hex()) if op_id is None else op_id,
        "author": _author(),
        "message": message or "",
    }


def check_message(message: object) -> None:
    """For a caller that would do much work before a store could refuse it."""
    room = MAX_MESSAGE_BYTES - len(_author().encode(errors="replace"))
    with suppress(UnicodeEncodeError):
        if message is None or (isinstance(message, str) and len(message.encode()) <= room):
            return
    raise InvalidInput(f"the message must be text of at most {room:,} bytes, not {message!r:.80}")


@cache
def _author() -> str:
    try:
        user = getpass.getuser()
    except (KeyError, OSError):  # A container may run under a user id that has no name.
        user = str(os.getuid())
    return os.environ.get("HEDGEROW_AUTHOR") or f"{user}@{socket.gethostname()}"


# ------------------------------------------------------------------------------------------------------------
# The tokens and CA files that this program has connected with. A session or pickle has only a token's handle.

_Ring: TypeAlias = dict[str, dict[str, str]]
"""For each cluster's URL, the token of each handle, with the newest last."""
_remembered: dict[tuple[str, str], str] = {}
"""The same, by URL and handle. `multiprocessing` swaps a child's ring for the one that its `Process` was made with."""


def remember_token(target: str, token: str, handle: str = "") -> str:
    """The token's handle, which means nothing outside this program and its children. A parent may have chosen it."""
    known = _ring().setdefault(target, {})
    handle = handle or next((its for its, each in list(known.items()) if each == token), os.urandom(8).hex())
    known[handle] = _remembered[target, handle] = token
    return handle


def recall_token(target: str, handle: str) -> str | None:
    return _remembered.get((target, handle)) or _ring().get(target, {}).get(handle)


def own_token(target: str, handle: str) -> str:
    """The handle's token if this program knows it, and else ours, as for a pickle of another program."""
    if (
        token := recall_token(target, handle)
        or [os.environ.get("HEDGEROW_TOKEN"), *_ring().get(target, {}).values()][-1]
    ):
        return token
    raise Unauthorized(
        f"a pickle holds no token: set HEDGEROW_TOKEN, or first call hedgerow.connect({target!r}, token=...)"
    )


def anchored(ca_file: str) -> str:
    """An absolute path, in which `/./` marks where a relative one began."""
    path = Path(ca_file)
    return str(path) if path.is_absolute() else os.path.join(os.getcwd(), ".", path)


def remember_ca(target: str, ca_file: str) -> None:
    _inherited().setdefault("hedgerow_ca_files", {})[target] = ca_file


def own_ca(target: str, handle: str, ca_file: str | None) -> str | None:
    """A pickle of another program names its maker's file. If there is none such here, ours serves."""
    if not ca_file or not handle or recall_token(target, handle) or os.path.exists(ca_file):
        return ca_file
    ours: dict[str, str] = _inherited().setdefault("hedgerow_ca_files", {})
    if target not in ours and os.path.isfile(relative := ca_file.partition("/./")[2]):
        remember_ca(target, anchored(relative))
    return ours.get(target) or os.environ.get("HEDGEROW_CA") or ca_file


def _ring() -> _Ring:
    ring: _Ring = _inherited().setdefault("hedgerow_tokens", {})
    return ring


def _inherited() -> dict[str, Any]:
    """Kept beside the process's `authkey`, which children inherit under every start method, and no pickle holds."""
    config: dict[str, Any] = vars(multiprocessing.current_process())["_config"]
    return config
