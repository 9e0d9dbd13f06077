"""`hedgerow check`."""

from __future__ import annotations

import click

from hedgerow import Store
from hedgerow.cli.failure import EXIT_FAILED
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_json, echo_table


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
