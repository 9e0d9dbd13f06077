"""`hedgerow du`."""

from __future__ import annotations

from typing import Literal

import click

from hedgerow import Store
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import describe_size, echo_json, echo_table, exact


@click.command()
@click.option("--by", type=click.Choice(["token", "producer", "ref"]), default="token", show_default=True)
@store_option
@json_option
def du(store: Store, by: Literal["token", "producer", "ref"], as_json: bool) -> None:
    """Show the bytes that each token or producer has stored, or that each ref shows, before coding."""
    rows = store.usage(by).to_pylist()
    if as_json:
        echo_json(rows)
    else:
        echo_table(
            [by.upper(), "SIZE"], [(exact(it["name"]) or "(none)", describe_size(it["bytes"])) for it in rows]
        )
