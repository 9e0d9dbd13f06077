"""One etcd process, as a child of the supervisor."""

import asyncio
import json
import logging
import os
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from pathlib import Path

from hedgerow.cluster.node import children
from hedgerow.cluster.settings.config import Node, available_cores
from hedgerow.cluster.settings.secrets import Secrets

_FLAGS = ("--client-cert-auth", "--peer-client-cert-auth", "--logger=zap", "--log-level=error")
_PORT_OFFSET = 7
"""A stray node of 0.3.0 looks for etcd at its sixth port, and must not find a copy there."""

logger = logging.getLogger(__name__)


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
