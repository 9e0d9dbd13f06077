"""Requests that say whose the disk is, and the counting that quotas need."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from hedgerow.collect import usage
from hedgerow.engine.branching import naming
from hedgerow.engine.core import Engine
from hedgerow.engine.reading.shown_bytes import ShownBytes
from hedgerow.errors import Unavailable
from hedgerow.service.handlers.tokens import unrevoked_tokens
from hedgerow.service.registry import handler
from hedgerow.service.usage import GetUsage, MeasureRefs

METER_SECONDS = 2.0


@handler
async def get_usage(engine: Engine, request: GetUsage) -> dict[str, int]:
    counted = await usage.count(engine)
    return counted.by_token if request.by == "token" else counted.by_producer


@handler
async def measure_refs(engine: Engine, request: MeasureRefs) -> dict[str, int]:
    shown, refs = ShownBytes(engine), await naming.list_refs(engine, request.after, with_state=False)
    heads = {
        head: await shown.of(await engine.commits.version(head)) for head in sorted({it.head for it in refs})
    }
    return {ref.name: heads[ref.head] for ref in refs}


async def meter(engine: Engine, rank: int) -> NoReturn:
    """While any token has a quota, count more often than the collector does. Later ranks stand in for the first."""
    while True:
        await asyncio.sleep(METER_SECONDS * 2**rank)
        with suppress(Unavailable):
            if any(token.quota is not None for token in await unrevoked_tokens(engine.refs)):
                await usage.count(engine)
