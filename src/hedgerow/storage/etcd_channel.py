"""The gRPC connection to one etcd member. Only nodes import it: gRPC does not survive a fork."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from time import monotonic
from typing import Any, TypeAlias
from urllib.parse import urlsplit

# gRPC reads these as it loads. A node forks only to exec, and its log is JSON lines.
os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_DNS_RESOLVER="native")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc
from aetcd.rpc import rpc_pb2 as messages

from hedgerow.errors import Unavailable
from hedgerow.tls import ClientTls

__all__ = ["Channel", "Message", "NotConnected", "messages"]

Message: TypeAlias = Any
"""An instance of one of `messages`, which have no type stubs."""

_SILENT_S = 0.4
_OPTIONS = (
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),  # or a new channel would inherit the old one's connection
    ("grpc.max_receive_message_length", -1),
)
_NOT_CONNECTED = ("failed to connect to all addresses", "errors resolving", "DNS resolution failed")
_METHODS = {
    method.input_type.name: (f"/{service.full_name}/{method.name}", method.output_type.name)
    for service in messages.DESCRIPTOR.services_by_name.values()
    for method in service.methods
}
"""The path and the reply for each kind of request."""


class NotConnected(Unavailable):
    """The request never left this process."""


@dataclass
class _Connection:
    channel: grpc.aio.Channel
    users: int = 0
    answered_at: float = 0.0


class Channel:
    """Connects at its first call, and afresh after a failure or a silence.

    Left alone, gRPC would hide a member that is back: it waits before it reconnects, and it keeps a connection
    whose peer has lost power, or which TCP retries ever more rarely after a partition.
    """

    def __init__(self, url: str, tls: ClientTls) -> None:
        self._url = urlsplit(url)
        self._tls = tls
        self._current: _Connection | None = None

    async def call(self, request: Message) -> Message:
        async with self._connection() as channel:
            return await _method(channel.unary_unary, request)(request)

    async def stream(self, request: Message, take: Callable[[Message], object], patience_s: float) -> None:
        """Pass each reply to `take`. Raises `TimeoutError` if one takes longer than `patience_s`."""
        async with self._connection() as channel:
            call = _method(channel.unary_stream, request)(request)
            try:
                while (reply := await asyncio.wait_for(call.read(), patience_s)) is not grpc.aio.EOF:
                    take(reply)
            finally:
                call.cancel()

    async def close(self) -> None:
        """Calls in flight keep the connection until they end."""
        connection, self._current = self._current, None
        if connection and not connection.users:
            await connection.channel.close()

    @contextlib.asynccontextmanager
    async def _connection(self) -> AsyncIterator[grpc.aio.Channel]:
        connection = self._current = self._current or self._open()
        connection.users += 1
        sent_at, suspect = monotonic(), False
        try:
            yield connection.channel
            connection.answered_at = monotonic()
        except asyncio.CancelledError:
            suspect = monotonic() - max(sent_at, connection.answered_at) > _SILENT_S
            raise
        except grpc.aio.AioRpcError as error:
            cause = error.details() or error.code().name
            suspect = error.code() is grpc.StatusCode.UNAVAILABLE and cause.startswith(_NOT_CONNECTED)
            raise (NotConnected if suspect else Unavailable)(cause) from None
        finally:
            connection.users -= 1
            if suspect and connection is self._current:
                self._current = self._open()
            if connection is not self._current and not connection.users:
                await connection.channel.close()

    def _open(self) -> _Connection:
        secure = self._url.scheme == "https"
        target = f"dns:///{self._url.netloc}" + ("" if self._url.port else ":443" if secure else ":80")
        if not secure:
            return _Connection(grpc.aio.insecure_channel(target, _OPTIONS))
        credentials = grpc.ssl_channel_credentials(self._tls.roots, self._tls.key, self._tls.chain)
        return _Connection(grpc.aio.secure_channel(target, credentials, _OPTIONS))


def _method(kind: Callable[..., Any], request: Message) -> Any:
    path, reply = _METHODS[request.DESCRIPTOR.name]
    return kind(path, type(request).SerializeToString, getattr(messages, reply).FromString)
