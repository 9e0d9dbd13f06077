"""The commands that say who may do what: `token` and `restrict`."""

from __future__ import annotations

import secrets
import shlex
from datetime import timedelta

import click

from hedgerow import InvalidInput, Store
from hedgerow.api.request import Access
from hedgerow.cli.options import json_option, parse_age, parse_size, store_option
from hedgerow.cli.output import describe_size, echo_json, echo_result, echo_table, exact, exact_time
from hedgerow.client.session import Session
from hedgerow.service.tokens import (
    CreateToken,
    GetTokenRevision,
    ListRestricted,
    ListTokens,
    Restrict,
    RevokeToken,
    Token,
    digest_of,
)

# ------------------------------------------------------------------------------------------------------------
# `hedgerow token`.


@click.group()
def token() -> None:
    """Create, list and revoke a cluster's tokens. Each of these takes an administrator's token."""


class _TakesPatterns(click.Command):
    """Reads `--refs a b` as `--refs a --refs b`, since an option of click has a fixed number of values."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        spread: list[str] = []
        for word in args:
            is_next = spread[-2:-1] in (["--refs"], ["--producers"], ["--reads"]) and not word.startswith("-")
            spread += [spread[-2], word] if is_next else [word]
        return super().parse_args(ctx, spread)


@token.command(cls=_TakesPatterns)
@click.argument("name")
@click.option(
    "--access",
    type=click.Choice(["read", "write", "admin"]),
    help="Default: read, or write with --producers or --quota.",
)
@click.option(
    "--refs", multiple=True, metavar="PATTERN...", help="It may change only these, such as 'asr/*' main."
)
@click.option(
    "--producers",
    multiple=True,
    metavar="PATTERN...",
    help="It may write only these producers' values, such as 'asr-*', and may replace them on protected branches.",
)
@click.option(
    "--reads", multiple=True, metavar="PREFIX...", help="It has the right to these restricted prefixes."
)
@click.option("--expires", callback=parse_age, metavar="AGE", help="How long it lasts, such as 12h or 30d.")
@click.option("--quota", callback=parse_size, metavar="SIZE", help="The most that it may store, such as 5TB.")
@click.option("--can-replace", is_flag=True, help="It may replace and remove things on protected branches.")
@store_option
@json_option
def create(
    store: Store,
    name: str,
    access: Access | None,
    refs: tuple[str, ...],
    producers: tuple[str, ...],
    reads: tuple[str, ...],
    expires: timedelta | None,
    quota: int | None,
    can_replace: bool,
    as_json: bool,
) -> None:
    """Make a token called NAME, and print it. It cannot be shown again.

    `--producers` and `--quota` imply `--access write`. To receive a copy, `--refs` must match `NAME` and
    `copy/NAME/*`.

    An administrator with `--refs` can do nothing that concerns the whole store. Any other can make any token,
    even one that outlives their own.
    """
    cluster, secret = _cluster(store), secrets.token_hex(32)
    access = access or ("write" if producers or quota is not None else "read")
    lifetime = None if expires is None else expires.total_seconds()
    revision = cluster.call(GetTokenRevision(name))
    cluster.call(
        CreateToken(
            name, revision, digest_of(secret), access, refs, can_replace, lifetime, producers, quota, reads
        )
    )
    echo_result(as_json, {"name": name, "access": access, "token": secret}, secret)


@token.command("list")
@store_option
@json_option
def list_(store: Store, as_json: bool) -> None:
    """List the tokens that are not revoked, other than the one in the cluster's secrets folder."""
    tokens = _cluster(store).call(ListTokens())
    if as_json:
        fields = "created", "expires", "refs", "producers", "can_replace", "quota", "reads"
        echo_json(
            [{"name": it.name, "access": it.allows} | {f: getattr(it, f) for f in fields} for it in tokens]
        )
    else:
        echo_table(["TOKEN", "ACCESS", "MADE", "EXPIRES", "REFS", "PRODUCERS", "READS"], map(_row, tokens))


def _row(it: Token) -> tuple[str, ...]:
    return (
        exact(it.name),
        it.allows
        + (", can replace" if it.can_replace else "")
        + ("" if it.quota is None else f", up to {describe_size(it.quota)}"),
        exact_time(it.created),
        exact_time(it.expires) if it.expires else "never",
        shlex.join(it.refs) or "(no limit)",
        shlex.join(it.producers) or "(no limit)",
        shlex.join(it.reads) or "-",
    )


@token.command()
@click.argument("name")
@store_option
@json_option
def revoke(store: Store, name: str, as_json: bool) -> None:
    """Revoke the token called NAME. Every node refuses it within 2 seconds."""
    cluster = _cluster(store)
    cluster.call(RevokeToken(name, cluster.call(GetTokenRevision(name))))
    echo_result(as_json, {"revoked": name}, f"Revoked {exact(name)}")


def _cluster(store: Store) -> Session:
    if not store.session.is_remote:
        raise InvalidInput("a store in a folder has no tokens: the folder's permissions guard it")
    return store.session


# ------------------------------------------------------------------------------------------------------------
# `hedgerow restrict`.


@click.command()
@click.argument("prefix", required=False)
@store_option
@json_option
def restrict(store: Store, prefix: str | None, as_json: bool) -> None:
    """Let only tokens made with --reads PREFIX read or write under refs that start so, such as ldc/. It is for good.

    With no PREFIX, list those that are restricted.
    """
    if prefix is None:
        listed = store.session.call(ListRestricted())
        echo_result(as_json, listed, "\n".join(map(exact, listed)) or "No prefix is restricted.")
        return
    store.session.call(Restrict(prefix))
    caveat = "" if store.session.is_remote else " A folder has no tokens, so whoever can open it reads them."
    echo_result(
        as_json, {"restricted": prefix}, f"Refs that start with {exact(prefix)} are restricted.{caveat}"
    )
