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
    """Show the bytes that each token or producer has stored, or that each ref shows, before coding.

    `token`: The bytes that each has stored, and that are not yet collected. A clip of 8 KiB or more counts once, for
    the token that first stored it. A folder's writes, the store's own and rows from before 0.9.0 have no
    name.

    `producer`: The same, with `/rows` for rows, `/payloads` for their audio, and `/archive` for old op ids.

    `ref`: What each shows, linked audio included, so refs overlap. Where a ref has part of a write, it counts
    that write's mean row.
    """
    rows = store.usage(by).to_pylist()
    if as_json:
        echo_json(rows)
    else:
        echo_table(
            [by.upper(), "SIZE"], [(exact(it["name"]) or "(none)", describe_size(it["bytes"])) for it in rows]
        )
