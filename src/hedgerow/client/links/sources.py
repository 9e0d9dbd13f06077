"""Reading linked audio from a named place, which is a folder or an S3 bucket."""

import configparser
import errno
import http.client
import os
import random
import re
import ssl
import stat
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from functools import cache, lru_cache, partial
from typing import NamedTuple, TypeAlias, TypeVar
from urllib.parse import SplitResult, quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from hedgerow.errors import Unavailable
from hedgerow.format.payloads import stays_inside
from hedgerow.storage.s3_signing import signed_get
from hedgerow.util import threads

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Reading a busy source again, until it answers or the store's `timeout` has passed.

_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2
# What a network file system or a mounted bucket gives for a while, and a process that is short of descriptors.
_TRANSIENT_ERRNO_NAMES = (
    "EAGAIN EBUSY ECONNABORTED ECONNREFUSED ECONNRESET EHOSTDOWN EHOSTUNREACH EIO EMFILE ENETDOWN ENETUNREACH "
    "ENFILE ENOMEM ENOTCONN ESTALE ETIMEDOUT"
)
_TRANSIENT_ERRNOS = frozenset(getattr(errno, name) for name in _TRANSIENT_ERRNO_NAMES.split())


def may_pass(error: OSError) -> bool:
    return error.errno in _TRANSIENT_ERRNOS


def busy(cause: str) -> OSError:
    """A failure that `may_pass`."""
    return OSError(errno.EBUSY, cause)


class Retries:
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
                if threads.watch()():
                    raise Unavailable(f"given up: {error.strerror}") from None
                time.sleep(max(0, min(left, random.uniform(0, longest))))
                longest = min(2 * longest or _FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS)
            else:
                self._dead.discard(source)
                return found


# ------------------------------------------------------------------------------------------------------------
# Reading the files of a named place, and nothing outside it.

Read: TypeAlias = Callable[[str, int, int], bytes]
"""Takes a path that `stays_inside`, an offset and a size. It gives less if the file ends, and raises `OSError`."""
_FOLDER = getattr(os, "O_PATH", os.O_RDONLY) | os.O_DIRECTORY


def reader(root: str, patience: Retries) -> Read:
    if not root.startswith(SCHEME):
        return lambda *place: patience.read(root, partial(_read_file, root, *place))
    name, _, prefix = f"{root}/".removeprefix(SCHEME).partition("/")
    bucket = Bucket(name, patience)
    return lambda path, offset, size: bucket.read(prefix + path, offset, size)


def place_of(location: str, roots: Mapping[str, str]) -> tuple[str, str] | None:
    """The name of the innermost place that holds a real path or a URL, and the path within it."""
    inside = [
        (name, location[len(root) + 1 :]) for name, root in roots.items() if location.startswith(f"{root}/")
    ]
    return min(
        (each for each in inside if stays_inside(each[1])), key=lambda each: len(each[1]), default=None
    )


def _read_file(root: str, path: str, offset: int, size: int) -> bytes:
    """Each part is opened within the last, so no symbolic link is followed, even if it is made meanwhile."""
    *folders, name = path.split("/")
    held = os.open(root, _FOLDER)
    try:
        for part, flags in *((each, _FOLDER) for each in folders), (name, os.O_RDONLY | os.O_NONBLOCK):
            above, held = held, os.open(part.encode(), flags | os.O_NOFOLLOW, dir_fd=held)
            os.close(above)
        if not stat.S_ISREG(os.fstat(held).st_mode):
            raise OSError("it is not a regular file")
        return os.pread(held, size, offset)
    except OSError as error:
        if error.errno in (errno.ELOOP, errno.ENOTDIR):
            raise OSError("a part of its path is a symbolic link, or no folder") from None
        raise
    finally:
        os.close(held)


# ------------------------------------------------------------------------------------------------------------
# Reading an S3 bucket with the caller's own credentials. It sends nothing but GET.
#
# obstore would hang in a forked process, such as a loader's worker. See `journal/links.md`.

SCHEME = "s3://"
_SILENT_SECONDS = 1, 30
"""The least and the most that one try waits for a byte."""
_TRANSIENT_STATUSES = 408, 429, 500, 502, 503, 504
_TRANSIENT_CODES = "RequestTimeout", "SlowDown"
_ERRORS = {403: PermissionError, 404: FileNotFoundError}
_LISTING_ENDS = re.compile(rb"(</(\w+:)?List\w+|<List\w+[^<>]*/)>\s*$")
_Answered = tuple[http.client.HTTPResponse, bytes]


class Bucket:
    """Its methods raise `OSError`. It takes the settings as they are now, so a new one has renewed credentials."""

    def __init__(self, name: str, patience: Retries) -> None:
        self._url, self._region, self._credentials, self._ca_file = current_settings()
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
        if answer.status in _TRANSIENT_STATUSES or code in _TRANSIENT_CODES:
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


# ------------------------------------------------------------------------------------------------------------
# A bucket's server and credentials, from the environment or else from AWS's files. No address is ever asked.

_KEYS = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
_Sections = dict[str, dict[str, str]]


class Settings(NamedTuple):
    url: SplitResult
    region: str
    credentials: list[str]
    """The `_KEYS`, or none for a public bucket."""
    ca_file: str | None


def current_settings() -> Settings:
    """Raises `OSError`."""
    get = os.environ.get
    name = get("AWS_PROFILE") or get("AWS_DEFAULT_PROFILE") or "default"
    profile = cache(lambda: _profile(name))

    def setting(key: str, *variables: str) -> str:
        return next(filter(None, map(get, variables)), "") or (profile() or {}).get(key, "")

    region = setting("region", "AWS_REGION", "AWS_DEFAULT_REGION") or "us-east-1"
    given = setting("endpoint_url", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
    if (
        not given and name != "default" and profile() is None
    ):  # It may have been meant to name another server.
        raise OSError(f"AWS_PROFILE names {name!r}, and AWS's files have no such profile")
    try:
        url = urlsplit(given or f"https://s3.{region}.amazonaws.com")
    except ValueError:
        raise OSError("AWS_ENDPOINT_URL, or the profile's endpoint_url, is no URL") from None
    if url.scheme not in ("http", "https"):
        raise OSError("AWS_ENDPOINT_URL, or the profile's endpoint_url, must start with https:// or http://")
    credentials = []
    if get("AWS_SKIP_SIGNATURE") != "true":
        credentials = [get(key.upper(), "").strip() for key in _KEYS]
        credentials = credentials if credentials[0] else list(map(setting, _KEYS))
        if not (credentials[0] and credentials[1]):
            raise OSError("there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    # The error of a malformed header would quote it.
    if re.search("[^ -~]", "".join([region, *url[1:3], *credentials[::2]])):
        raise OSError("AWS_REGION, AWS_ENDPOINT_URL or a credential has a character that is not plain ASCII")
    ca_file = setting("ca_bundle", "AWS_CA_BUNDLE") if url.scheme == "https" else ""
    return Settings(url, region, credentials, os.path.expanduser(ca_file) or None)


def _profile(name: str) -> dict[str, str] | None:
    """As in AWS's own tools, the file of credentials overrules that of settings, and S3's endpoint any other."""
    config = _sections(os.environ.get("AWS_CONFIG_FILE", "~/.aws/config"))
    secrets = _sections(os.environ.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")).get(name)
    own = config.get(f"profile {name}", config.get(name) if name == "default" else None)
    if own is None and secrets is None:
        return None
    own, secrets = own or {}, secrets or {}
    if _KEYS[0] in secrets:  # A token goes only with its own key.
        own = {key: value for key, value in own.items() if key not in _KEYS}
    found = own | secrets
    if (services := found.get("services")) and f"services {services}" not in config:
        raise OSError(f"the profile {name!r} names the services {services!r}, which AWS's config file lacks")
    for section in found, config.get(f"services {services}", {}):
        if nested := re.search(r"(?m)^endpoint_url\s*=\s*(\S+)", section.get("s3", "")):
            found["endpoint_url"] = nested[1]
    return found


def _sections(path: str) -> _Sections:
    if not os.path.exists(path := os.path.expanduser(path)):
        return {}
    try:
        with open(path, encoding="utf-8-sig") as file:
            return _parsed(file.read())
    except OSError as error:
        raise OSError(f"cannot read {path}: {error.strerror}") from None
    except (configparser.Error, ValueError):  # The parser's message could quote a secret.
        raise OSError(f"{path} is not a file of AWS's settings or credentials") from None


@lru_cache(4)
def _parsed(text: str) -> _Sections:
    (file := configparser.RawConfigParser()).read_string(text)
    return {re.sub(r"""["']""", "", " ".join(name.split())): dict(file[name]) for name in file.sections()}
