"""`hedgerow accept-refs`."""

from __future__ import annotations

from functools import partial

import click

import hedgerow
from hedgerow.cli.options import store_option


@click.command()
@partial(store_option, connects=False)
@click.confirmation_option(
    prompt="The objects that these refs do not know will be deleted for good. If none wait for that, "
    "`check` will stop reporting the records of op ids that are lost. Go on?"
)
def accept_refs(store: tuple[str, str | None, float]) -> None:
    """Go on from refs that are older than the objects beside them, and give up the newer objects.

    Until then, the store deletes no object, so that the newer refs can still be put back.
    If no objects wait for that, it gives up the lost records of op ids that `check` reports.
    Such an op id would run again if it were resubmitted. That reads every commit, so give a large store a
    longer `--timeout`.

    Older metadata needs the blocks of the log and the tables of parked refs of its time. Once replaced, those
    are kept for a week, but only the last 4,096 objects, and none after a full collection has found a disk
    within 64 MiB of refusing objects, or a bucket within 8 MiB of its quota. If one is gone, `accept-refs`
    refuses with `WrongStore`. Put newer metadata back, or restore a backup. If you have neither, repeat it.
    That gives up the newer metadata, and lets you read what does not need the lost object. Most reads need a
    block. Copy that to a new store.

    If you put newer metadata back after the older had been used, run this then, and delete again any branch
    that was force-deleted meanwhile.
    """
    if found := hedgerow.accept_refs(*store):
        click.echo(f"Accepted, although {found}. What the refs do not hold will be collected.")
    else:
        click.echo("The refs and the objects agree. Nothing was waiting for a decision.")
