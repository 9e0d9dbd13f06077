"""Finding, running and calling etcd, in which release 0.3.0 kept the refs."""

import asyncio
import json
import logging
import os
import re
import shutil
import ssl
import subprocess
import sys
from asyncio.subprocess import PIPE, Process
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec

from hedgerow.cluster.node import children
from hedgerow.cluster.settings.config import Node, available_cores
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable

logger = logging.getLogger(__name__)
T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# One etcd process, as a child of the supervisor.

_FLAGS = ("--client-cert-auth", "--peer-client-cert-auth", "--logger=zap", "--log-level=error")
_PORT_OFFSET = 7
"""A stray node of 0.3.0 looks for etcd at its sixth port, and must not find a copy there."""


class EtcdProcess:
    def __init__(self, me: Node, secrets: Secrets) -> None:
        self.last_words = ""
        """Why it exited, if it said."""
        self._me = me
        self._secrets = secrets
        self._process: Process | None = None
        self._reading: asyncio.Task[None] | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    @property
    def url(self) -> str:
        return url_of(self._me)

    async def start(self, program: str, folder: Path, *flags: str) -> None:
        """Serve clients on the node's eighth port. Clients and peers need the node certificate."""
        await self.stop()
        command = [
            program,
            *_FLAGS,
            *flags,
            f"--name={self._me.zone}",
            f"--data-dir={folder}",
            f"--listen-client-urls={_url(self._me.listen_host() or '0.0.0.0', self._me)}",
            f"--advertise-client-urls={self.url}",
        ]
        for side in ("", "peer-"):
            command += [
                f"--{side}cert-file={self._secrets.certificate_path}",
                f"--{side}key-file={self._secrets.key_path}",
                f"--{side}trusted-ca-file={self._secrets.ca_path}",
            ]
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
        }
        environment["GOMAXPROCS"] = str(available_cores())
        self.last_words = ""
        self._process = await children.spawn(command, environment, stderr=PIPE)
        assert self._process.stderr
        self._reading = asyncio.create_task(self._read(self._process.stderr))

    async def stop(self) -> None:
        """Kill it: no folder is ever used twice, so there is nothing to save."""
        if self._process:
            await children.end(self._process)

    async def exited(self) -> None:
        if self._process and self._reading:
            await self._process.wait()
            await asyncio.wait([self._reading])

    async def _read(self, errors: asyncio.StreamReader) -> None:
        """Copy etcd's errors into the node's log, without Go's stacks or gRPC's warning about every abandoned call."""
        is_crashing = False
        while not errors.at_eof():
            with suppress(ValueError):  # The line is too long.
                line = (await errors.readline()).decode(errors="replace").strip()
                if line and not is_crashing and not line.startswith("WARNING: "):
                    is_crashing = line.startswith(("panic: ", "fatal error: ", "unexpected fault"))
                    gist = _gist(line)
                    logger.error("etcd: %s", gist)
                    self.last_words = self.last_words if is_crashing and self.last_words else gist


def url_of(node: Node) -> str:
    return _url(node.host, node)


def _url(host: str, node: Node) -> str:
    port = node.ports["front"] + _PORT_OFFSET
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def _gist(line: str) -> str:
    try:
        record = json.loads(line)
        return ": ".join(str(record[field]) for field in ("msg", "error") if field in record)
    except (ValueError, TypeError):
        return line[:200]


# ------------------------------------------------------------------------------------------------------------
# Finds the etcd program, and refuses a release that has known faults, or cannot read the folders of 0.3.0.

_FIRST_SOUND_PATCH = {(3, 4): 22, (3, 5): 6}
"""The oldest that etcd's makers recommend. Earlier ones can lose writes in a crash, or let members differ."""
_ADVICE = (
    "The upgrade from 0.3.0 needs etcd 3.4 (from 3.4.22) or 3.5 (from 3.5.6). Run scripts/get-etcd in a hedgerow "
    "checkout, or put one of etcd's own releases on the PATH"
)
_TIMEOUT_S = 30


def find_etcd() -> str:
    program = shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")
    if program is None:
        raise InvalidInput(f"etcd is not on the PATH. {_ADVICE}")
    try:
        said = subprocess.check_output(
            [program, "--version"], stderr=subprocess.STDOUT, text=True, errors="replace", timeout=_TIMEOUT_S
        )
    except (OSError, subprocess.SubprocessError) as error:
        raise InvalidInput(f"{program} does not run: {error}. {_ADVICE}") from None
    found = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", said, re.MULTILINE)
    if not found:
        raise InvalidInput(f"{program} does not tell its version. {_ADVICE}")
    major, minor, patch = map(int, found.groups())
    is_supported = (major, minor) in _FIRST_SOUND_PATCH
    if not is_supported or patch < _FIRST_SOUND_PATCH[major, minor]:
        flaw = "can lose acknowledged writes" if is_supported else "is not supported"
        raise InvalidInput(f"{program} is etcd {major}.{minor}.{patch}, which {flaw}. {_ADVICE}")
    return program


# ------------------------------------------------------------------------------------------------------------
# Calls to etcd's JSON gateway. It takes bytes in base64, gives integers as strings, and omits what is zero.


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
