"""Keeps the leaders of etcd and of the journal on different nodes, so that no failure needs two elections."""

import asyncio
import logging
import random
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

from hedgerow.cluster.etcd.client import Client
from hedgerow.errors import Unavailable

_LOOK_S = 2.0
_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


async def keep_apart(
    own: str, others: list[str], tls: ssl.SSLContext, leads_journal: Callable[[], Awaitable[bool]]
) -> NoReturn:
    """It acts at the second look in a row, since either leader may be on the move."""
    async with Client(tls, _TIMEOUT_S) as client:
        looks = 0
        while True:
            await asyncio.sleep(_LOOK_S)
            with suppress(Unavailable):
                before, looks = looks, 0
                if await leads_journal() and (await client.status(own)).leads:
                    looks = before + 1
                if looks > 1:
                    heir = random.choice(others)
                    await client.hand_over(own, (await client.status(heir)).header.member_id)
                    logger.info("etcd is now led by %s, since this node leads the journal", heir)
