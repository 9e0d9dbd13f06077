"""Requests that manage tokens. Each is safe to repeat, however late."""

from datetime import timedelta

from msgspec import structs

from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.collect import keys
from hedgerow.engine.branching import restricting
from hedgerow.engine.core import Engine
from hedgerow.errors import AlreadyExists, InvalidInput, NotFound
from hedgerow.format import usage
from hedgerow.format.records import decode, encode
from hedgerow.service.registry import handler
from hedgerow.service.tokens import (
    FIRST_ADMIN,
    PREFIX,
    CreateToken,
    GetTokenRevision,
    ListRestricted,
    ListTokens,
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
        restricting.check_prefix(prefix)
        for wider in (await restricting.read(engine.refs))[0].prefixes:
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
    await restricting.restrict(engine, request.prefix)


@handler
async def list_restricted(engine: Engine, request: ListRestricted) -> list[str]:
    return sorted((await restricting.read(engine.refs))[0].prefixes)


async def unrevoked_tokens(refs: Refs) -> list[Token]:
    tokens = (decode(entry.value, type=Token) for _, entry in await scan_prefix(refs, PREFIX))
    return [token for token in tokens if not token.revoked]


async def callers(refs: Refs) -> dict[bytes, Caller]:
    """By the digests of their tokens."""
    tokens, used = await unrevoked_tokens(refs), usage.Usage()
    if any(token.quota is not None for token in tokens):
        used, _ = await keys.load(refs, usage.KEY, used)
    rules, _ = await restricting.read(refs)
    restricted = rules.prefixes + rules.pending
    return {token.digest: token.caller(used.by_token.get(token.name, 0), restricted) for token in tokens}


async def _read(refs: Refs, name: str) -> tuple[Token | None, int]:
    limits.check_name("the token's name", name)
    (entry,) = await refs.get(PREFIX + name)
    return (decode(entry.value, type=Token), entry.revision) if entry else (None, 0)


async def _write(refs: Refs, token: Token, revision: int) -> int | None:
    return await refs.commit({PREFIX + token.name: revision}, {PREFIX + token.name: encode(token)})
