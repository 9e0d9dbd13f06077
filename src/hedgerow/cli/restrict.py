"""`hedgerow restrict`."""

from __future__ import annotations

import click

from hedgerow import Store
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_result, exact
from hedgerow.service.tokens import ListRestricted, Restrict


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
