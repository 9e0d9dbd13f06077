"""Calls to etcd's JSON gateway. It takes bytes in base64, gives integers as strings, and omits what is zero."""

import asyncio
import ssl
from contextlib import AbstractAsyncContextManager
from typing import Any, TypeVar

import aiohttp
import msgspec

from hedgerow.errors import Unavailable

T = TypeVar("T")


class Pair(msgspec.Struct, gc=False):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Header(msgspec.Struct):
    revision: int = 0


class Range(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[Pair] = []
    more: bool = False


class Client(AbstractAsyncContextManager["Client"]):
    """Each call goes to one member, once. Make the client in the event loop that will use it."""

    def __init__(self, tls: ssl.SSLContext, timeout_s: float) -> None:
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls, limit=0))
        self._timeout_s = timeout_s

    async def range(self, url: str, **request: Any) -> Range:
        return await self._call(url, "kv/range", request, Range)

    async def transact(self, url: str, **request: Any) -> None:
        """After `Unavailable`, the transaction may or may not be applied, now or later."""
        await self._call(url, "kv/txn", request, msgspec.Raw)

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def _call(self, url: str, path: str, request: object, reply: type[T]) -> T:
        try:
            async with (
                asyncio.timeout(self._timeout_s),
                self._session.post(
                    f"{url.rstrip('/')}/v3/{path}", data=msgspec.json.encode(request)
                ) as response,
            ):
                content = await response.read()
            if response.status != 200:
                raise Unavailable(f"etcd at {url} refused: {content[:300].decode(errors='replace').strip()}")
            return msgspec.json.decode(content, type=reply, strict=False)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"etcd at {url} does not answer: {str(error) or 'out of time'}") from None
