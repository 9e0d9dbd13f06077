"""What obstore cannot do for a bucket: listing odd keys, and telling a damaged object from a bad connection."""

import asyncio
import ssl
from contextlib import suppress
from dataclasses import dataclass, field
from urllib.parse import quote, unquote, urlencode
from xml.etree import ElementTree

import aiohttp
from obstore.exceptions import BaseError
from obstore.store import S3Store
from yarl import URL

from hedgerow.storage.objects import NAME
from hedgerow.storage.s3_signing import signed_get

# ------------------------------------------------------------------------------------------------------------
# Listing a folder of a bucket without obstore, which fails a whole page on one foreign key that is no valid path.


@dataclass(frozen=True)
class RawListing:
    endpoint: str
    bucket: str
    prefix: str
    region: str
    key_id: str
    secret: str = field(repr=False)
    ca: bytes
    proxy: str | None = field(repr=False)
    silent_seconds: float

    async def entries(self, folder: str = "") -> tuple[list[str], list[str]]:
        """The names of the keys, and of the folders, that lie directly in this one. It may raise `OSError`."""
        start = "".join(f"{part}/" for part in (self.prefix.strip("/"), folder) if part)
        query = {"list-type": "2", "prefix": start, "delimiter": "/", "encoding-type": "url"}
        keys, folders, trust = list[str](), list[str](), ssl.create_default_context()
        if self.ca:
            trust.load_verify_locations(cadata=self.ca.decode("ascii", "ignore"))
        timeout = aiohttp.ClientTimeout(connect=self.silent_seconds, sock_read=self.silent_seconds)
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=trust), timeout=timeout
        ) as session:
            while True:
                page = await self._page(session, query)
                keys += (_last_part(each.text) for each in page.iterfind("{*}Contents/{*}Key"))
                folders += (
                    _last_part(each.text, "/") for each in page.iterfind("{*}CommonPrefixes/{*}Prefix")
                )
                if not (token := page.findtext("{*}NextContinuationToken")):
                    return keys, folders
                query["continuation-token"] = token

    async def _page(self, session: aiohttp.ClientSession, query: dict[str, str]) -> ElementTree.Element:
        encoded = urlencode(sorted(query.items()), quote_via=quote)
        url = URL(f"{self.endpoint.rstrip('/')}/{quote(self.bucket)}?{encoded}", encoded=True)
        try:
            async with session.get(
                url, headers=self._sign(url), proxy=self.proxy, allow_redirects=False
            ) as answer:
                body = await answer.read()
            page = ElementTree.fromstring(body) if answer.status == 200 else None
        except (
            aiohttp.ClientResponseError
        ) as error:  # Its message has the proxy's address, with any password.
            raise OSError(f"a listing got the status {error.status}") from None
        except (aiohttp.ClientError, ElementTree.ParseError) as error:
            raise OSError(f"a listing failed: {error}") from None
        if page is None or not page.tag.endswith("ListBucketResult"):
            raise OSError(f"a listing got the status {answer.status}, and no list")
        return page

    def _sign(self, url: URL) -> dict[str, str]:
        where = url.raw_authority, url.raw_path, url.raw_query_string
        return signed_get(*where, self.region, self.key_id, self.secret)


def _last_part(encoded: str | None, ending: str = "") -> str:
    return unquote(encoded or "").removesuffix(ending).rpartition("/")[2]


# ------------------------------------------------------------------------------------------------------------
# Tells a damaged object from a bad connection, where a server breaks off a read that fails its checksum.

_SECONDS = 10
_READS = 12
_STRIKES = 3
_WITNESSES = 4


async def is_damaged(store: S3Store, key: str, first_key: str) -> bool:
    """Whether the server stops at the same byte each time, and sends other objects in between.

    `store` must not retry by itself. Its objects come after `first_key`.
    """
    offset = strikes = 0
    with suppress(BaseError, OSError):  # That includes a timeout, and a read that is refused.
        async with asyncio.timeout(_SECONDS):
            for _ in range(_READS):
                if (sent := await _sent_before_break(store, key, offset)) is None:
                    return False
                offset, strikes = offset + sent, 0 if sent else strikes + 1
                if strikes == _STRIKES:
                    return True
                if strikes and not await _sends_another(store, key, first_key):
                    return False
    return False


async def _sent_before_break(store: S3Store, key: str, offset: int) -> int | None:
    answer, sent = await store.get_async(key, options={"range": {"offset": offset}}), 0
    try:
        async for piece in answer.stream(min_chunk_size=1):
            sent += len(piece)
    except (BaseError, OSError):
        return sent
    return None


async def _sends_another(store: S3Store, key: str, first_key: str) -> bool:
    """The largest come first, since a server may keep small ones with its metadata."""
    page = await anext(aiter(store.list(offset=first_key, chunk_size=1000)), None)
    others = [it for it in page or () if it["path"] != key and NAME.fullmatch(it["path"].rpartition("/")[2])]
    for other in sorted(others, key=lambda it: -it["size"])[:_WITNESSES]:
        with suppress(BaseError, OSError):
            await store.get_range_async(other["path"], start=0, length=1)
            return True
    return False
