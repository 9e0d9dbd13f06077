"""Names the zone that may lead each term of the journal, so that two do not keep deposing each other.

There is no lease: etcd's shortest lasts a second, and starts afresh when etcd elects a leader of its own. A zone
notices a silent leader by itself and asks for the next term, so the two elections run side by side.
"""

import asyncio
import itertools
import ssl
import zlib
from collections.abc import Sequence
from functools import partial

from hedgerow.cluster.etcd.client import Client, Pair
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable
from hedgerow.metadata.arbiter import Nomination
from hedgerow.storage.hedging import first_answer
from hedgerow.util.tls import client_tls

DEADLINE_S = 2.0
_RESEND_S = 0.06
"""A member drops, without a word, what it has sent on to a leader that turns out to be dead."""


class Arbiter:
    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext, cluster_id: str) -> None:
        self._urls = urls
        self._client = Client(tls, DEADLINE_S)
        self._key = f"hedgerow-leader/{cluster_id}".encode()

    async def nominate(self, after: int, zone: str) -> Nomination:
        """The nomination that stands, if its term is above `after`. Otherwise `zone` gets the term `after + 1`.

        It is safe to repeat, so the members are asked in turn, without waiting for those asked before.
        """
        nomination = Nomination(after + 1, zone)
        try:
            async with asyncio.timeout(DEADLINE_S):
                urls = itertools.islice(itertools.cycle(self._urls), int(DEADLINE_S / _RESEND_S))
                return await first_answer(
                    (partial(self._nominate_at, url, nomination) for url in urls), _RESEND_S
                )
        except TimeoutError:
            raise Unavailable(f"etcd at {', '.join(self._urls)} has no quorum") from None

    async def current(self) -> Nomination | None:
        """The nomination that stands, by a linearizable read through the first member alone."""
        found = await self._client.range(self._urls[0], key=self._key)
        return _decode(found.kvs) if found.kvs else None

    async def rehearse(self) -> None:
        """Raises `Unavailable` if a nomination would. etcd checks quota and rights for the put, and skips it."""

        async def rehearse_at(url: str) -> None:
            outcome = await self._client.transact(
                url,
                success=[{"request_range": {"key": self._key}}],
                failure=[{"request_put": {"key": self._key}}],
            )
            if outcome.responses and (pairs := outcome.responses[0].response_range.kvs):
                _decode(pairs)

        await first_answer(
            (partial(rehearse_at, url) for url in self._urls), DEADLINE_S / len(self._urls) / 2
        )

    async def close(self) -> None:
        await self._client.close()

    async def _nominate_at(self, url: str, nomination: Nomination) -> Nomination:
        # A comparison with the value of an absent key is false.
        is_taken = {
            "key": self._key,
            "target": "VALUE",
            "result": "GREATER",
            "value": b"%020d" % nomination.term,
        }
        try:
            outcome = await self._client.transact(
                url,
                compare=[is_taken],
                success=[{"request_range": {"key": self._key}}],
                failure=[{"request_put": {"key": self._key, "value": _encode(nomination)}}],
            )
            return _decode(outcome.responses[0].response_range.kvs) if outcome.succeeded else nomination
        except Unavailable:
            await asyncio.sleep(
                _RESEND_S / 2
            )  # Members that refuse at once must not be asked in a tight loop.
            raise


def connect_arbiter(cluster: Cluster, me: Node) -> Arbiter:
    """The member of this node's zone is asked first."""
    secrets = Secrets(cluster.secrets)
    if etcd := cluster.etcd:
        return Arbiter(etcd.endpoints, client_tls(etcd.ca, etcd.certificate, etcd.key), secrets.cluster_id)
    members = sorted(cluster.members(), key=lambda node: node.zone != me.zone)
    urls = list(map(url_of, members))
    return Arbiter(urls, secrets.client_context(), secrets.cluster_id)


def url_of(member: Node) -> str:
    return f"https://{member.address('etcd')}"


def _encode(nomination: Nomination) -> bytes:
    """Values sort by term. They end in a checksum, since etcd's database has none."""
    text = b"%020d %s " % (nomination.term, nomination.zone.encode())
    return text + b"%08x" % zlib.crc32(text)


def _decode(pairs: list[Pair]) -> Nomination:
    value = pairs[0].value if pairs else b""
    if value[-8:] != b"%08x" % zlib.crc32(value[:-8]):
        raise Unavailable("a member of etcd has a damaged record of the leader")
    term, zone, _ = value.split(b" ")
    return Nomination(int(term), zone.decode())
