"""Requests that manage tokens, and that count whose the disk is. Each is safe to repeat, however late."""

import asyncio
from contextlib import suppress
from datetime import timedelta
from typing import NoReturn

from msgspec import structs

from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.collect import keys, logparts
from hedgerow.engine.branching import naming
from hedgerow.engine.core import Engine
from hedgerow.engine.reading.shown_bytes import ShownBytes
from hedgerow.errors import AlreadyExists, InvalidInput, NotFound, Unavailable
from hedgerow.format import usage
from hedgerow.format.records import decode, encode
from hedgerow.service.registry import handler
from hedgerow.service.tokens import (
    FIRST_ADMIN,
    PREFIX,
    CreateToken,
    GetTokenRevision,
    GetUsage,
    ListRestricted,
    ListTokens,
    MeasureRefs,
    Restrict,
    RevokeToken,
    Token,
)
from hedgerow.storage.refs import Refs, scan_prefix


@handler
async def get_token_revision(engine: Engine, request: GetTokenRevision) -> int:
    return (await _read(engine.refs, request.name))[1]


@handler
async def create_token(engine: Engine, request: CreateToken) -> None:
    if request.name == FIRST_ADMIN:
        raise AlreadyExists(f"{FIRST_ADMIN!r} is the name of the token in the cluster's secrets folder")
    if request.allows == "read" and (request.refs or request.can_replace):
        raise InvalidInput("--refs and --can-replace are about writing, so they need --access write or admin")
    if request.allows == "read" and request.quota is not None:
        raise InvalidInput("--quota is about writing, so it needs --access write or admin")
    if request.producers and request.allows != "write":
        raise InvalidInput("--producers needs --access write: a reader needs no limit, and an admin has none")
    for pattern in request.refs:
        limits.check_name("the pattern", pattern)
    for pattern in request.producers:
        limits.check_plain_name("the pattern of producers", pattern)
    for prefix in request.reads:
        naming.check_prefix(prefix)
        for wider in (await naming.read(engine.refs))[0].prefixes:
            if prefix != wider and prefix.startswith(wider):
                raise InvalidInput(f"--reads takes all of a restricted prefix: {wider!r}, not {prefix!r}")
    now = await engine.now()
    token = Token(
        request.name,
        request.digest,
        request.allows,
        created=now,
        refs=request.refs,
        can_replace=request.can_replace,
        expires=now + timedelta(seconds=request.lifetime_seconds) if request.lifetime_seconds else None,
        producers=request.producers,
        quota=request.quota,
        reads=request.reads,
    )
    while True:
        existing, revision = await _read(engine.refs, request.name)
        if existing and existing.digest == token.digest:
            return
        is_over = not existing or existing.revoked or (existing.expires and existing.expires <= now)
        if revision != request.revision or not is_over:
            raise AlreadyExists(f"there is already a token {request.name!r}")
        if await _write(engine.refs, token, revision):
            return


@handler
async def revoke_token(engine: Engine, request: RevokeToken) -> None:
    """The record stays, so that the name never returns to a revision. A valid token leaves one only by this."""
    while True:
        token, revision = await _read(engine.refs, request.name)
        if token is None or not request.revision:
            raise NotFound(f"there is no token {request.name!r}")
        if revision != request.revision or token.revoked:
            return
        if await _write(engine.refs, structs.replace(token, revoked=True), revision):
            return


@handler
async def list_tokens(engine: Engine, request: ListTokens) -> list[Token]:
    return await unrevoked_tokens(engine.refs)


@handler
async def restrict(engine: Engine, request: Restrict) -> None:
    await naming.restrict(engine, request.prefix)


@handler
async def list_restricted(engine: Engine, request: ListRestricted) -> list[str]:
    return sorted((await naming.read(engine.refs))[0].prefixes)


async def unrevoked_tokens(refs: Refs) -> list[Token]:
    tokens = (decode(entry.value, type=Token) for _, entry in await scan_prefix(refs, PREFIX))
    return [token for token in tokens if not token.revoked]


async def callers(refs: Refs) -> dict[bytes, Caller]:
    """By the digests of their tokens."""
    tokens, used = await unrevoked_tokens(refs), usage.Usage()
    if any(token.quota is not None for token in tokens):
        used, _ = await keys.load(refs, usage.KEY, used)
    rules, _ = await naming.read(refs)
    restricted = rules.prefixes + rules.pending
    return {token.digest: token.caller(used.by_token.get(token.name, 0), restricted) for token in tokens}


async def _read(refs: Refs, name: str) -> tuple[Token | None, int]:
    limits.check_name("the token's name", name)
    (entry,) = await refs.get(PREFIX + name)
    return (decode(entry.value, type=Token), entry.revision) if entry else (None, 0)


async def _write(refs: Refs, token: Token, revision: int) -> int | None:
    return await refs.commit({PREFIX + token.name: revision}, {PREFIX + token.name: encode(token)})


# ------------------------------------------------------------------------------------------------------------
# Requests that say whose the disk is, and the counting that quotas need.

METER_SECONDS = 2.0


@handler
async def get_usage(engine: Engine, request: GetUsage) -> dict[str, int]:
    counted = await logparts.count_usage(engine)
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
                await logparts.count_usage(engine)
