"""`hedgerow backup` and `hedgerow restore`."""

from __future__ import annotations

import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

import click
from tqdm import tqdm

import hedgerow
from hedgerow.api.outcomes import Copied
from hedgerow.cli.novelty import making_store
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_result, safe
from hedgerow.client.admin import links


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
