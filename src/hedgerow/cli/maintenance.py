"""The commands that look after a whole store: `gc`, `check`, `du` and `accept-refs`."""

from __future__ import annotations

from functools import partial
from typing import Literal

import click

import hedgerow
from hedgerow import Store
from hedgerow.cli.failure import EXIT_FAILED
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import describe_size, echo_json, echo_result, echo_table, exact

# ------------------------------------------------------------------------------------------------------------
# `hedgerow gc`.


@click.command()
@store_option
@json_option
def gc(store: Store, as_json: bool) -> None:
    """Free all that no branch or pin holds, now.

    The commits of branches that were deleted by force are gone for good afterwards.

    It ignores the timeout, and outlasts outages of up to 60 s.

    Garbage that a backup is copying may be `kept_for_backup`, and `gc` is then repeated by itself. To free it
    at once, end the backup. To free what `gc` counts as `spared` by a cold start, run `accept-refs`, and `gc`
    again. If a held commit is lost, the collection keeps all that it may reach, and frees the rest. If it
    only cannot be reached, the collection fails.
    """
    freed = store.gc()
    unheld = f"{freed.packs:,} packs of commits and {freed.segments:,} segments had lost their last ref"
    kept = " More will go once a running backup has ended." if freed.kept_for_backup else ""
    if freed.spared:
        kept += (
            f" {freed.spared:,} or more stay for up to a week, in case the refs lost writes before they last started."
            " To free them now, run `hedgerow accept-refs`, and `gc` again."
        )
    echo_result(as_json, freed, f"Freed {freed.objects:,} objects in {freed.seconds:.1f} s; {unheld}.{kept}")


# ------------------------------------------------------------------------------------------------------------
# `hedgerow check`.


@click.command()
@store_option
@json_option
def check(store: Store, as_json: bool) -> None:
    """Verify every copy of everything that a branch or pin holds. It fails if any is missing or damaged.

    A `check` saves its place every 30 s, until it finds something wrong. The next within a day resumes an
    interrupted one, and says so. If it can neither read something nor show that it is lost, it starts again.
    After a minute it names that, with `Unavailable`.
    """
    report = store.check()
    if as_json:
        echo_json(report)
    else:
        if report.findings:
            echo_table(
                ["problem", "object", "detail"], [(f.problem, f.object, f.detail) for f in report.findings]
            )
        click.echo(
            f"Checked {report.objects:,} objects: {report.missing:,} missing, {report.damaged:,} damaged, "
            f"{report.short_of_copies:,} short of copies. {report.orphaned:,} others are orphaned."
        )
        if report.linked:
            click.echo(
                f"Read the sources of {report.linked:,} linked clips: {report.changed_sources:,} gone or changed."
            )
        if report.changed_in_history:
            click.echo(f"Gone or changed, but only in earlier commits: {report.changed_in_history:,} more.")
        if report.resumed:
            click.echo(
                f"It went on from an interrupted check, which had verified {report.resumed:,} of them."
            )
        if report.kept:
            click.echo(f"Note: {report.kept}.")
    if report.missing or report.damaged or report.changed_sources:
        raise SystemExit(EXIT_FAILED)


# ------------------------------------------------------------------------------------------------------------
# `hedgerow du`.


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


# ------------------------------------------------------------------------------------------------------------
# `hedgerow accept-refs`.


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
