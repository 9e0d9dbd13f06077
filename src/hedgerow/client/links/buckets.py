"""Reading an S3 bucket with the caller's own credentials. It sends nothing but GET.

obstore would hang in a forked process, such as a loader's worker. See `journal/links.md`.
"""

import http.client
import os
import re
import ssl
from collections import deque
from collections.abc import Callable, Iterator
from functools import cache
from urllib.parse import quote, unquote_plus, urlencode
from xml.etree import ElementTree

from hedgerow.client.links import aws_settings
from hedgerow.client.links.patience import Patience, busy
from hedgerow.storage.s3_signing import signed_get

SCHEME = "s3://"
_SILENT_SECONDS = 1, 30
"""The least and the most that one try waits for a byte."""
_PASSING = 408, 429, 500, 502, 503, 504
_PASSING_CODES = "RequestTimeout", "SlowDown"
_ERRORS = {403: PermissionError, 404: FileNotFoundError}
_LISTING_ENDS = re.compile(rb"(</(\w+:)?List\w+|<List\w+[^<>]*/)>\s*$")
_Answered = tuple[http.client.HTTPResponse, bytes]


class Bucket:
    """Its methods raise `OSError`. It takes the settings as they are now, so a new one has renewed credentials."""

    def __init__(self, name: str, patience: Patience) -> None:
        self._url, self._region, self._credentials, self._ca_file = aws_settings.current()
        self._path, self._patience = f"{self._url.path.rstrip('/')}/{quote(name)}", patience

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
        return self._patience.read(self._path, lambda: self._get_once(path, query, headers))

    def _get_once(self, path: str, query: str, headers: dict[str, str]) -> _Answered:
        try:
            answer, body = self._try(path, query, headers)
        except ssl.SSLCertVerificationError as error:
            raise OSError(f"{self._url.netloc} is not trusted ({error}): see AWS_CA_BUNDLE") from None
        except (OSError, http.client.HTTPException) as error:
            raise busy(f"{self._url.netloc} does not answer ({error})") from None
        if answer.status in (200, 206) and (not query or _LISTING_ENDS.search(body[-200:])):
            return answer, body
        if answer.status == 416 and not query:  # It ends before the range.
            return answer, b""
        code = found[1].decode() if (found := re.search(rb"<Code>(\w+)</Code>", body)) else ""
        failure = f"{self._url.netloc} answers {answer.status} {code}".strip()
        if answer.status == 200:
            raise busy(f"{failure}, which is no listing")
        if answer.status in _PASSING or code in _PASSING_CODES:
            raise busy(failure)
        if answer.status in (301, 400, 401, 403):
            failure += ": check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, or the profile's"
        raise _ERRORS.get(answer.status, OSError)(failure)

    def _try(self, path: str, query: str, headers: dict[str, str]) -> _Answered:
        idle = _idle(os.getpid(), *self._url[:2])
        try:
            connection = idle.pop()
        except IndexError:
            connection = _connect(*self._url[:2], self._ca_file)
        connection.timeout = max(_SILENT_SECONDS[0], min(self._patience.timeout, _SILENT_SECONDS[1]))
        if connection.sock:
            connection.sock.settimeout(connection.timeout)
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


def _connect(scheme: str, host: str, ca_file: str | None) -> http.client.HTTPConnection:
    if scheme == "http":
        return http.client.HTTPConnection(host)
    return http.client.HTTPSConnection(host, context=_trust(ca_file))


@cache
def _trust(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@cache
def _idle(pid: int, scheme: str, host: str) -> deque[http.client.HTTPConnection]:
    """A fork needs its own connections."""
    return deque()
