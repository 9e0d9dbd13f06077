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

    A manifest may give `s3://` URLs within a named place, and `--audio-root` may be one.

    Only an administrator names places, and a link reaches nothing outside them. A row whose real path is in
    none is left out. Readers follow no symbolic link within a place.

    A bucket or a disk that is busy is tried again until the store's `timeout`, by readers and by imports.

    Credentials: `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`. A machine's role is not
    used. For a public bucket, set `AWS_SKIP_SIGNATURE=true`.

    Server: `AWS_REGION`, and `AWS_ENDPOINT_URL` for any but Amazon's. `AWS_CA_BUNDLE` names a certificate
    authority. No proxy is used.

    What the environment lacks: The profile that `AWS_PROFILE` names, or `default`, in `~/.aws/credentials`
    and `~/.aws/config`: its keys, `region`, `endpoint_url` (S3's own first) and `ca_bundle`.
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

    A rerun verifies what was stored, and stores what is lacking or lost. Until then, readers of a lost copy
    use the source. If the list of what it stored is lost, it starts another, and keeps the old audio as the
    branch `damaged-audio`. Force-delete that once all is absorbed again.

    Every ref with the absorbed links then reads the stored bytes, which `gc` never frees. A link is also
    absorbed when an import or a merge brings its id together with the same audio stored, even in a row that
    was removed or replaced. So to mend the link of a file that was renamed, import the file under the same
    id. That stores it, also under `--link`.

    Until a link is absorbed, other commands treat it as follows.

    `check`: Reads the source of each clip that any commit shows (`linked`). It fails if one is gone or
    changed that a branch or pin shows (`changed_sources`), and counts the others as `changed_in_history`.

    `backup`, `restore`: Carry the links and places without the audio, and say how many clips of all commits
    that is. Python warns, and gives the count as `linked`.

    `copy`, `export`: Write the audio itself, or fail. A copy absorbs the receiver's links to its clips, as
    far as the token may write.

    `pin --where`: Refuses a filter on `payload`. Other readers fetch all the audio to test it.
    """
    with tqdm(unit="B", unit_scale=True, disable=None, leave=False) as bar:
        done = links.absorb(store.session, ref, lambda error: click.echo(safe(error), err=True), bar.update)
    left = f", {done.left_out:,} LEFT OUT" if done.left_out else ""
    clips = f"{done.clips:,} clip{'s' * (done.clips != 1)}"
    echo_result(as_json, done._asdict(), f"Absorbed {clips}, {done.bytes / 1e6:,.1f} MB{left}")
    if done.left_out:
        raise SystemExit(EXIT_FAILED)
