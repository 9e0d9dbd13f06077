"""How a command ends early: the message and exit status for an error, and what Ctrl-C does."""

from __future__ import annotations

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from os.path import commonprefix
from typing import Any

import click

from hedgerow.cli.output import JSON_MODE, describe, echo_json, exact, safe
from hedgerow.errors import Conflict, EnrichmentFailed, LeftBehind, Unavailable
from hedgerow.util import threads

# ------------------------------------------------------------------------------------------------------------
# The one place where an error becomes a message and an exit status.

EXIT_FAILED = 1  # 2 is click's, for a mistyped command line
EXIT_CONFLICT = 3
EXIT_UNAVAILABLE = 4
CONFLICTS_SHOWN = 20
VALUE_WIDTH = 200


def report_failure(error: Exception) -> int:
    """Prints the error, as JSON on standard output if that was asked for, and returns the exit status."""
    if click.get_current_context().meta.get(JSON_MODE):
        echo_json({"error": type(error).__name__, "message": str(error), **_details(error)})
    else:
        click.echo(f"Error: {safe(error)}", err=True)
        if isinstance(error, Conflict):
            _echo_conflict(error)
        elif type(error) is Unavailable and error.op_id:
            click.echo(f"It may still have happened. Its op id is {exact(error.op_id)}", err=True)
    return {Conflict: EXIT_CONFLICT, Unavailable: EXIT_UNAVAILABLE}.get(type(error), EXIT_FAILED)


def _details(error: Exception) -> dict[str, Any]:
    if isinstance(error, Conflict):
        return {"total": error.total, "cells": _cells(error.cells)}
    if isinstance(error, Unavailable):
        return {"op_id": error.op_id}
    if isinstance(error, EnrichmentFailed):
        return {"total": error.total, "failures": error.failures}
    if isinstance(error, LeftBehind):
        return {"left_behind": error.ids, "detaches_left_behind": error.detached}
    return {}


def _cells(cells: Any) -> list[dict[str, Any]]:
    from hedgerow.values import as_rows  # Imported late, since a supervisor does without Arrow.

    return as_rows(cells)


def _where_they_differ(texts: list[str]) -> list[str]:
    """Shortens long texts to the part around their first difference."""
    if max(map(len, texts)) <= VALUE_WIDTH:
        return texts
    start = max(0, len(commonprefix(texts)) - VALUE_WIDTH // 4)  # noqa: RUF071 (these are not paths)
    stop = start + VALUE_WIDTH
    return ["..." * (start > 0) + text[start:stop] + "..." * (len(text) > stop) for text in texts]


def _echo_conflict(conflict: Conflict) -> None:
    cells = _cells(conflict.cells.slice(0, CONFLICTS_SHOWN))
    has_sides = "into_value" in conflict.cells.column_names  # A copy may be refused for a cell as such.
    for cell in cells:
        what = "/".join(filter(None, [cell["producer"], cell["key"]])) or "(the row)"
        click.echo(f"{exact(cell['id'] or '(the schema)')}  {exact(what)}", err=True)
        if not has_sides:
            continue
        values = _where_they_differ([describe(cell["into_value"]), describe(cell["source_value"])])
        for side, value in zip(("into", "source"), values, strict=True):
            commit = cell[f"{side}_commit"]
            origin = f"  (commit {commit})" if commit else ""
            click.echo(f"  {side + ':':7} {value}{origin}", err=True)
    if conflict.total > len(cells):
        click.echo(f"... and {conflict.total - len(cells):,} more; --json lists up to 1,000.", err=True)
    if has_sides and all(cell["id"] and cell["key"] for cell in cells):
        click.echo("To choose a side, use `merge --prefer into|source`, or `attach --replace`.", err=True)


# ------------------------------------------------------------------------------------------------------------
# What Ctrl-C does during a command.


@contextmanager
def giving_up_on_ctrl_c() -> Iterator[None]:
    """Before the command unwinds, since that waits for threads, and makes calls of its own."""
    is_main = threading.current_thread() is threading.main_thread()
    if not is_main or signal.getsignal(signal.SIGINT) is not signal.default_int_handler:
        yield  # A shell has its background jobs ignore Ctrl-C.
        return
    signal.signal(signal.SIGINT, _interrupt)
    try:
        yield
    except Unavailable:
        if threads.watch()():
            raise KeyboardInterrupt from None
        raise
    finally:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        threads.begin_anew()  # A program that called the command may go on.


def leave_ctrl_c_to_asyncio() -> None:
    """`asyncio.run` turns it into a cancel only if Python's own handler is in place."""
    if signal.getsignal(signal.SIGINT) is _interrupt:
        signal.signal(signal.SIGINT, signal.default_int_handler)


def _interrupt(*_: object) -> None:
    threads.give_up_everything()
    raise KeyboardInterrupt
