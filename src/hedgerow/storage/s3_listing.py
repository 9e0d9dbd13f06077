"""Listing a folder of a bucket without obstore, which fails a whole page on one foreign key that is no valid path."""

import ssl
from dataclasses import dataclass, field
from urllib.parse import quote, unquote, urlencode
from xml.etree import ElementTree

import aiohttp
from yarl import URL

from hedgerow.storage.s3_signing import signed_get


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
