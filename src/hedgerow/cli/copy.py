"""`hedgerow copy`."""

from __future__ import annotations

import warnings
from pathlib import Path

import click
from tqdm import tqdm

import hedgerow
from hedgerow.cli import novelty
from hedgerow.cli.options import FILE, json_option, read_token, store_option
from hedgerow.cli.output import echo_result, safe


@click.command()
@click.argument("pin")
@click.option(
    "--to", "target", required=True, metavar="TARGET", help="The folder or cluster that receives it."
)
@click.option("--as", "name", metavar="NAME", help="The name of the copy. Default: the same.")
@click.option("--to-token-file", type=FILE, help="The receiver's token. Default: as for --store.")
@click.option("--to-ca-file", type=FILE, help="The receiver's certificate authority. Default: HEDGEROW_CA.")
@store_option
@json_option
def copy(
    store: hedgerow.Store,
    pin: str,
    target: str,
    name: str | None,
    to_token_file: Path | None,
    to_ca_file: Path | None,
    as_json: bool,
) -> None:
    """Copy PIN to another store, with the same digest. If it is stopped, run it again."""
    from hedgerow.client.admin.copying import left_behind

    token = read_token(to_token_file or click.get_current_context().params["token_file"])
    receiver = novelty.connect(target, token, store.session.timeout, str(to_ca_file) if to_ca_file else None)
    rows, name = store.snapshot(pin).count(), pin if name is None else name
    warnings.filterwarnings("ignore", left_behind.SAID)  # It is an error here.
    with tqdm(total=rows, unit=" rows", unit_scale=True, disable=None, leave=False) as bar:
        copied = store.copy(pin, receiver, name, progress=lambda done: bar.update(done - bar.n))
    said = f"Copied {rows:,} rows, and pinned {copied.id} as {safe(name)}. The digests match."
    [message] = (ref.message for ref in receiver.refs() if ref.name == name)
    echo_result(as_json, {"pin": name, "commit": copied.id, "rows": rows}, said)
    if left := left_behind.said(name, receiver, message):
        raise hedgerow.HedgerowError(left)
