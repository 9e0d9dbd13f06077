"""`hedgerow token`."""

from __future__ import annotations

import secrets

import click

from hedgerow import InvalidInput, Store
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_json, echo_table, safe
from hedgerow.client.session import Session
from hedgerow.request import Access
from hedgerow.service.tokens import CreateToken, GetTokenRevision, ListTokens, RevokeToken, digest_of


@click.group()
def token() -> None:
    """Create, list and revoke a cluster's tokens. Each of these takes an administrator's token."""


@token.command()
@click.argument("name")
@click.option("--access", type=click.Choice(["read", "write", "admin"]), default="read", show_default=True)
@store_option
@json_option
def create(store: Store, name: str, access: Access, as_json: bool) -> None:
    """Make a token called NAME, and print it. It cannot be shown again."""
    cluster, secret = _cluster(store), secrets.token_hex(32)
    cluster.call(CreateToken(name, cluster.call(GetTokenRevision(name)), digest_of(secret), access))
    if as_json:
        echo_json({"name": name, "access": access, "token": secret})
    else:
        click.echo(secret)


@token.command("list")
@store_option
@json_option
def list_(store: Store, as_json: bool) -> None:
    """List the valid tokens, other than the one in the cluster's secrets folder."""
    tokens = _cluster(store).call(ListTokens())
    if as_json:
        echo_json([{"name": it.name, "access": it.allows, "created": it.created} for it in tokens])
    else:
        rows = [(it.name, it.allows, it.created.isoformat(" ", "seconds")) for it in tokens]
        echo_table(["TOKEN", "ACCESS", "MADE"], rows)


@token.command()
@click.argument("name")
@store_option
@json_option
def revoke(store: Store, name: str, as_json: bool) -> None:
    """Revoke the token called NAME. Every node refuses it within 2 seconds."""
    cluster = _cluster(store)
    cluster.call(RevokeToken(name, cluster.call(GetTokenRevision(name))))
    if as_json:
        echo_json({"revoked": name})
    else:
        click.echo(f"Revoked {safe(name)}")


def _cluster(store: Store) -> Session:
    if not store.session.is_remote:
        raise InvalidInput("a store in a folder has no tokens: the folder's permissions guard it")
    return store.session
