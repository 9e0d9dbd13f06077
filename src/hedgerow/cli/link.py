"""`hedgerow link`."""

from __future__ import annotations

import os

import click
from tqdm import tqdm

from hedgerow import Store
from hedgerow.cli.failure import EXIT_FAILED
from hedgerow.cli.options import json_option, new_store_option, store_option
from hedgerow.cli.output import echo_json, echo_result, echo_table, exact, safe
from hedgerow.client.admin import links


@click.group()
def link() -> None:
    """Name the places that rows may link to, and store linked audio. See `hedgerow import --link`."""


@link.command()
@click.argument("name")
@click.argument("place")
@new_store_option
@json_option
def add(store: Store, name: str, place: str, as_json: bool) -> None:
    """Let rows link to PLACE, a folder or s3://bucket/prefix. It takes an administrator's token.

    Run again, it gives NAME a new place, where all its links are then read.
    """
    root = links.add(store.session, name, place)
    if root.startswith("/") and not os.path.isdir(root):
        click.echo(f"Note: this machine has no folder {safe(root)}", err=True)
    echo_result(as_json, {"name": name, "place": root}, f"The place {exact(name)} is {exact(root)}")


@link.command("list")
@store_option
@json_option
def list_(store: Store, as_json: bool) -> None:
    """List the places."""
    places = links.places(store.session).items()
    if as_json:
        echo_json([{"name": name, "place": root} for name, root in places])
    else:
        echo_table(["NAME", "PLACE"], [(exact(name), exact(root)) for name, root in places])


@link.command()
@click.argument("ref", required=False)
@store_option
@json_option
def absorb(store: Store, ref: str | None, as_json: bool) -> None:
    """Store the audio that REF's rows link to, or with no REF, those of every commit.

    No commit or digest changes. If it is stopped, run it again.
    Clips whose sources are gone or changed are listed, and the exit status is then 1.
    """
    with tqdm(unit="B", unit_scale=True, disable=None, leave=False) as bar:
        done = links.absorb(store.session, ref, lambda error: click.echo(safe(error), err=True), bar.update)
    left = f", {done.left_out:,} LEFT OUT" if done.left_out else ""
    clips = f"{done.clips:,} clip{'s' * (done.clips != 1)}"
    echo_result(as_json, done._asdict(), f"Absorbed {clips}, {done.bytes / 1e6:,.1f} MB{left}")
    if done.left_out:
        raise SystemExit(EXIT_FAILED)
