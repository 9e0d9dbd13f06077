"""Tells a damaged object from a bad connection, where a server breaks off a read that fails its checksum."""

import asyncio
from contextlib import suppress

from obstore.exceptions import BaseError
from obstore.store import S3Store

from hedgerow.storage.objects import NAME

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
