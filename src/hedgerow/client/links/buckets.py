"""Reading an S3 bucket with the caller's own credentials. It sends nothing but GET.

obstore would hang in a forked process, such as a loader's worker. See `journal/links.md`.
"""

import configparser
import http.client
import os
import re
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import cache
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from hedgerow.storage.s3_signing import signed_get

SCHEME = "s3://"
_PAUSES_SECONDS = 0, 0.1, 0.5, 2, 5
_SILENT_SECONDS = 30
_PASSING = 408, 429, 500, 502, 503, 504
_ERRORS = {403: PermissionError, 404: FileNotFoundError}
_LISTING_ENDS = re.compile(rb"(</(\w+:)?List\w+|<List\w+[^<>]*/)>\s*$")
_KEYS = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
_Answered = tuple[http.client.HTTPResponse, bytes]


class Bucket:
    """Its methods raise `OSError`. It takes the settings as they are now, so a new one has renewed credentials."""

    def __init__(self, name: str) -> None:
        get = os.environ.get
        self._region = get("AWS_REGION") or get("AWS_DEFAULT_REGION") or "us-east-1"
        given = get("AWS_ENDPOINT_URL_S3") or get("AWS_ENDPOINT_URL") or get("AWS_ENDPOINT")
        try:
            self._url = urlsplit(given or f"https://s3.{self._region}.amazonaws.com")
        except ValueError:
            raise OSError("AWS_ENDPOINT_URL is no URL") from None
        if self._url.scheme not in ("http", "https"):
            raise OSError("AWS_ENDPOINT_URL must start with https:// or http://")
        self._path, self._credentials = f"{self._url.path.rstrip('/')}/{quote(name)}", _credentials()
        # The error of a malformed header would quote it.
        if re.search("[^ -~]", "".join([self._region, *self._url[1:3], *self._credentials[::2]])):
            raise OSError(
                "AWS_REGION, AWS_ENDPOINT_URL or a credential has a character that is not plain ASCII"
            )

    def read(self, key: str, offset: int, size: int, check: Callable[[str], object] = str) -> bytes:
        """Less, if the object ends. `check` is given the ETag of what was read, which may be empty."""
        if not size:
            return b""
        answer, body = self._get(
            f"{self._path}/{quote(key)}", "", {"range": f"bytes={offset}-{offset + size - 1}"}
        )
        if answer.status == 416:
            return b""
        check(_tag(answer.getheader("etag", "")))
        if answer.status != 206:  # HTTP lets a server send all of it.
            return body[offset : offset + size]
        sent, _, whole = answer.getheader("content-range", "").partition("/")
        end = offset + len(body)
        if sent != f"bytes {offset}-{end - 1}" or (len(body) != size and whole != str(end)):
            raise OSError(f"{self._url.netloc} sent other bytes than were asked for")
        return body[:size]

    def listing(self, prefix: str, delimiter: str = "") -> Iterator[tuple[str, int, str]]:
        """Each key that starts so, with its object's size and ETag. Those that go on past a delimiter end there."""
        query = {"list-type": "2", "prefix": prefix, "encoding-type": "url"}
        query |= {"delimiter": delimiter} if delimiter else {}
        while True:
            _, body = self._get(self._path, urlencode(sorted(query.items()), quote_via=quote), {})
            try:
                page = ElementTree.fromstring(body)
            except ElementTree.ParseError:
                raise OSError("the server's answer is no listing") from None
            decode = unquote_plus if page.findtext("{*}EncodingType") == "url" else str
            for each in page.iterfind("{*}Contents"):
                key, size, tag = (each.findtext(f"{{*}}{name}", "") for name in ("Key", "Size", "ETag"))
                yield decode(key), int(size or 0), _tag(tag)
            for each in page.iterfind("{*}CommonPrefixes/{*}Prefix"):
                yield decode(each.text or ""), 0, ""
            if not (token := page.findtext("{*}NextContinuationToken")):
                if page.findtext("{*}IsTruncated") == "true":
                    raise OSError("the server lists only some of the objects: it must support ListObjectsV2")
                return
            query["continuation-token"] = token

    def _get(self, path: str, query: str, headers: dict[str, str]) -> _Answered:
        """Only a listing has a query. Its status may be sent before it fails."""
        pauses = iter(_PAUSES_SECONDS)
        while True:
            try:
                answer, body = self._try(path, query, headers)
            except (OSError, http.client.HTTPException) as error:
                failure = f"{self._url.netloc} does not answer ({error})"
            else:
                if answer.status in (200, 206) and (not query or _LISTING_ENDS.search(body[-200:])):
                    return answer, body
                if answer.status == 416 and not query:  # It ends before the range.
                    return answer, b""
                code = re.search(rb"<Code>(\w+)</Code>", body)
                failure = (
                    f"{self._url.netloc} answers {answer.status} {code[1].decode() if code else ''}".strip()
                )
                if answer.status in (301, 400, 401, 403):
                    failure += ": check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION"
                if answer.status == 200:
                    failure += ", which is no listing"
                elif answer.status not in _PASSING:
                    raise _ERRORS.get(answer.status, OSError)(failure)
            if (pause := next(pauses, None)) is None:
                raise OSError(failure)
            time.sleep(pause)

    def _try(self, path: str, query: str, headers: dict[str, str]) -> _Answered:
        idle = _idle(os.getpid(), *self._url[:2])
        try:
            connection = idle.pop()
        except IndexError:
            connection = _connect(*self._url[:2])
        if self._credentials:
            headers = headers | signed_get(self._url.netloc, path, query, self._region, *self._credentials)
        try:
            connection.request("GET", f"{path}?{query}" if query else path, headers=headers)
            answer = connection.getresponse()
            body = answer.read()
        except BaseException:
            connection.close()
            idle.clear()  # They have waited longer.
            raise
        idle.append(connection)
        return answer, body


def _tag(etag: str) -> str:
    return etag.removeprefix("W/").strip('"')


def _connect(scheme: str, host: str) -> http.client.HTTPConnection:
    if scheme == "http":
        return http.client.HTTPConnection(host, timeout=_SILENT_SECONDS)
    trust = _trust(os.environ.get("AWS_CA_BUNDLE"))
    return http.client.HTTPSConnection(host, timeout=_SILENT_SECONDS, context=trust)


@cache
def _trust(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@cache
def _idle(pid: int, scheme: str, host: str) -> deque[http.client.HTTPConnection]:
    """A fork needs its own connections."""
    return deque()


def _credentials() -> list[str]:
    """From the environment, or else from AWS's file. No address is ever asked for them."""
    if os.environ.get("AWS_SKIP_SIGNATURE") == "true":
        return []
    found = [os.environ.get(name.upper(), "").strip() for name in _KEYS]
    if not found[0]:
        file = configparser.RawConfigParser()
        path = os.path.expanduser(os.environ.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"))
        try:
            file.read(path)
        except (configparser.Error, ValueError):  # The parser's message could quote the secret.
            raise OSError(f"{path} is not a file of credentials") from None
        found = [file.get(os.environ.get("AWS_PROFILE", "default"), name, fallback="") for name in _KEYS]
    if not (found[0] and found[1]):
        raise OSError("there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    return found
