"""`hedgerow gc`."""

from __future__ import annotations

import click

from hedgerow import Store
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_result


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
