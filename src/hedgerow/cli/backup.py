"""The commands that copy data to another store or folder: `backup`, `restore` and `copy`."""

from __future__ import annotations

import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import click
from tqdm import tqdm

import hedgerow
from hedgerow.api.outcomes import Copied
from hedgerow.cli import options
from hedgerow.cli.options import FILE, json_option, making_store, read_token, store_option
from hedgerow.cli.output import echo_result, safe
from hedgerow.client.admin import links

# ------------------------------------------------------------------------------------------------------------
# `hedgerow backup` and `hedgerow restore`.


@click.command()
@click.option("--to", "folder", required=True, metavar="FOLDER", help="A new folder, or an earlier backup.")
# It is off since a nightly run would then read the whole backup: see journal/backups.md.
@click.option(
    "--verify", is_flag=True, help="Read unchanged files too: use it now and then, for silent damage."
)
@partial(store_option, connects=False)
@json_option
def backup(store: tuple[str, str | None, float], folder: str, verify: bool, as_json: bool) -> None:
    """Copy one instant of the store, with its history, while it serves. Run again, it sends what is new.

    A run reads back the commits that are new or were collected. After a stopped run, or any damage, it reads
    them all.

    If the store has lost something that no branch or pin shows, the run warns, is not called whole, and
    counts the objects as `lost`. The backup lacks that audio, those rows or values, or the commits that need
    the object. So does a restore.

    If a branch or pin still shows lost audio, the run fails, and names one. It first backs up all else,
    unless that would replace a whole backup: use a new folder then. A restore from that folder ends likewise.

    Tokens are left out. The rest is unencrypted, and as private as the store's folder. A run or restore
    closes its folder to the group, or to others, if any of them cannot reach the source. A cluster's backup
    is open to its owner alone.
    """
    with making_store(folder), _progress() as progress:
        copied = hedgerow.connect(*store).backup(folder, verify=verify, progress=progress)
    checked = "Every object was read." if verify else "Files that have not changed were not read again."
    state = f"has all that its branches and pins show, {_lack(copied)}" if copied.lost else "is whole"
    state += ", apart from linked audio" * bool(copied.linked)
    _report(copied, as_json, f"The backup in {safe(folder)} {state}. {checked}")


@click.command()
@click.argument("folder")
@partial(store_option, may_be_new=True, connects=False)
@json_option
def restore(store: tuple[str, str | None, float], folder: str, as_json: bool) -> None:
    """Fill an empty store from the backup in FOLDER. If it is stopped, run it again.

    If the store is FOLDER itself, the backup becomes a store that can be written to.

    A backup that is restored into its own folder takes no more backups. If a branch or pin needs files that
    have gone, that is refused once, so that you can mend them. Repeated, it makes a store of what is left,
    and still fails.

    The restored store can go on backing up to the same folder. A store's own folder can be restored too.
    """
    with making_store(store[0]), _progress() as progress:
        copied = hedgerow.restore(folder, *store, progress=progress)
    _report(copied, as_json, f"The store is restored{f', {_lack(copied)}' if copied.lost else ''}.")


def _lack(copied: Copied) -> str:
    return f"but lacks {copied.lost:,} lost object{'s' * (copied.lost != 1)}"


@contextmanager
def _progress() -> Iterator[Callable[[int], object]]:
    with tqdm(unit="B", unit_scale=True, disable=None, leave=False) as bar, warnings.catch_warnings():
        warnings.simplefilter("ignore", links.LinksLeftOut)  # `_report` says it.
        yield lambda done: bar.update(done - bar.n)


def _report(copied: Copied, as_json: bool, ending: str) -> None:
    ending += f" It lacks {links.left_out(copied.linked)}." * bool(copied.linked)
    echo_result(as_json, copied, f"Copied {copied.objects:,} objects, {copied.bytes / 1e6:,.1f} MB. {ending}")


# ------------------------------------------------------------------------------------------------------------
# `hedgerow copy`.


@click.command()
@click.argument("pin")
@click.option(
    "--to", "target", required=True, metavar="TARGET", help="The folder or cluster that receives it."
)
@click.option("--as", "name", metavar="NAME", help="The name of the copy. Default: the same.")
@click.option("--to-token-file", type=FILE, help="The receiver's token. Default: as for --store.")
@click.option("--to-ca-file", type=FILE, help="The receiver's certificate authority. Default: HEDGEROW_CA.")
@click.option(
    "--as-stored",
    is_flag=True,
    help="Copy it despite replaced words, stale values or undos that stay behind.",
)
@store_option
@json_option
def copy(
    store: hedgerow.Store,
    pin: str,
    target: str,
    name: str | None,
    to_token_file: Path | None,
    to_ca_file: Path | None,
    as_stored: bool,
    as_json: bool,
) -> None:
    """Copy PIN to another store, with the same digest. If it is stopped, run it again.

    A copy makes branches named `copy/NAME/...`. A token with `--refs` must match those and the pin, as
    `--refs 'copy/*' 'run-*'` does.

    It is refused, even with `--as-stored`, if a pin that both stores have has withdrawn a sample, and only
    the revert of a merge brought that back here. Before you pin, revert that revert, or `remove` the sample,
    and import it with `--restore` if it should stay.

    A pin may travel by way of a third store. If that lacks an earlier pin, it may have lost corrections or
    removals, so a receiver that has that pin is refused. Copy directly, or pass the earlier pin on first.

    `--json` lists the undos that would stay behind as `left_behind` and `detaches_left_behind`. With
    `--as-stored`, the copy's message names them in a line that starts with `Left behind by the copy`.
    """
    from hedgerow.client.admin.copying.twins import LEFT_BEHIND

    token = read_token(to_token_file or click.get_current_context().params["token_file"])
    receiver = options.connect(target, token, store.session.timeout, str(to_ca_file) if to_ca_file else None)
    rows, name = store.snapshot(pin).count(), pin if name is None else name
    with tqdm(total=rows, unit=" rows", unit_scale=True, disable=None, leave=False) as bar:
        copied = store.copy(pin, receiver, name, lambda done: bar.update(done - bar.n), as_stored=as_stored)
    for ref in receiver.refs() if as_stored else ():
        for line in ref.message.split("\n") if ref.name == name else ():
            if line.startswith(LEFT_BEHIND):
                click.echo(safe(line), err=True)
    echo_result(
        as_json,
        {"pin": name, "commit": copied.id, "rows": rows},
        f"Copied {rows:,} rows, and pinned {copied.id} as {safe(name)}. The digests match.",
    )
