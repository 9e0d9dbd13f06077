"""`hedgerow bench`."""

import contextlib
import re
import secrets
import signal
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, get_args

import click

import hedgerow
from hedgerow.bench.ageing.run import age
from hedgerow.bench.calls import WrongAnswer
from hedgerow.bench.data import Ids
from hedgerow.bench.figures import render
from hedgerow.bench.pool import run_apart
from hedgerow.bench.run import load_only, run
from hedgerow.bench.settings import LAB_TEAMS, BenchError, Mix, Settings
from hedgerow.cli.failure import EXIT_FAILED
from hedgerow.cli.options import Callback, json_option, read_token, token_file_option
from hedgerow.cli.output import echo_json, safe
from hedgerow.client.session import SCHEME

_DEFAULTS = Settings(run="", base="")
_POSITIVE = click.FloatRange(0, min_open=True)


def _setting(name: str, kind: Any, text: str) -> Callable[[Callback], Callback]:
    default = getattr(_DEFAULTS, name.replace("-", "_"))
    return click.option(f"--{name}", type=kind, default=default, show_default=True, help=text)


def _parse_machine(_: click.Context, __: click.Parameter, text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise click.BadParameter("use I/N, with I from 0 to N-1")
    return int(match[1]), int(match[2])


def _parse_name(_: click.Context, __: click.Parameter, name: str | None) -> str | None:
    if name is not None and not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_-]{0,39}", name):
        raise click.BadParameter("use up to 40 letters, digits, - and _")
    return name


@click.command()
@click.option("--store", metavar="TARGET", help="A store to use. Default: a new embedded one.")
@token_file_option
@click.option("--nodes", type=click.IntRange(1), help="Start a cluster of this many nodes on this machine.")
@click.option("--cores", type=click.IntRange(1), help="The cores for each of those nodes.")
@click.option(
    "--dir",
    "folder",
    type=click.Path(file_okay=False, path_type=Path),
    help="Where to keep the new store or cluster. Default: a temporary folder.",
)
@_setting("rows", click.IntRange(1), "Rows in the trunk at the start.")
@click.option("--base", callback=_parse_name, help="Name the loaded rows, to reuse or grow them later.")
@click.option("--load-only", "only_load", is_flag=True, help="Stop once the rows are loaded.")
@click.option(
    "--age",
    type=click.IntRange(0),
    default=0,
    metavar="JOBS",
    help="Measure nothing, but give the trunk of --base a history of this many jobs. It goes on from the last.",
)
@_setting("rate", _POSITIVE, "Cycles to start each second.")
@_setting("seconds", _POSITIVE, "How long to measure.")
@_setting("open-branches", click.IntRange(0), "Branches to keep open. Each waits this over the rate.")
@click.option(
    "--saturate",
    type=click.IntRange(0),
    default=0,
    metavar="WORKERS",
    help="Find the peak: this many workers run cycles back to back, at no set rate.",
)
@click.option(
    "--lean", is_flag=True, help="Saturate a cluster with workers that take less CPU than the client."
)
@_setting(
    "mix",
    click.Choice(get_args(Mix)),
    "The kinds of write. On the bad day, half of the cycles overlap. "
    "The lab's day has teams, audio, readers and reruns, after as long a quiet phase.",
)
@click.option(
    "--trunks",
    type=click.IntRange(1, 1000),
    help=f"Trunks, of very uneven traffic. Default: 1, or on the lab's day {LAB_TEAMS + 1}.",
)
@_setting("ids", click.Choice(get_args(Ids)), "Random hex, hex in the order of import, or file paths.")
@click.option("--ordered-ids", is_flag=True, help="The same as --ids ordered.")
@_setting("payload-bytes", click.IntRange(0), "The size of each payload.")
@_setting("batch-rows", click.IntRange(1), "Samples in each cycle.")
@_setting("twist-share", click.FloatRange(0, 0.33), "The share each of resubmissions, duplicates, conflicts.")
@_setting("check-fraction", click.FloatRange(0, 1), "The share of the final rows to scan and compare.")
@_setting("grace-seconds", _POSITIVE, "How long a backlog may drain before it is abandoned.")
@_setting("processes", click.IntRange(1), "Client processes on each machine.")
@_setting("threads", click.IntRange(1), "The most cycles that one process writes and merges at once.")
@click.option(
    "--machine",
    default="0/1",
    metavar="I/N",
    callback=_parse_machine,
    help="Be machine I (from 0) of N that run the same command. Needs --store and --run.",
)
@click.option("--run", "name", callback=_parse_name, help="A new name for this run. Default: a random one.")
@json_option
def bench(
    store: str | None,
    token_file: Path | None,
    nodes: int | None,
    cores: int | None,
    folder: Path | None,
    base: str | None,
    only_load: bool,
    ordered_ids: bool,
    machine: tuple[int, int],
    name: str | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Run cycles of branch, write and merge against a store, and check every answer.

    The data stays in the store, under refs that begin with bench/. A wrong answer fails the command.
    """
    if store and (nodes or folder):
        raise click.UsageError("--store cannot go with --nodes or --dir")
    if options["lean"] and not (nodes or (store or "").startswith(SCHEME)):
        raise click.UsageError("--lean needs a cluster")
    if cores and not nodes:
        raise click.UsageError("--cores needs --nodes")
    if machine[1] > 1 and not (store and name):
        raise click.UsageError("--machine needs --store and --run")
    if machine[1] > 1 and options["age"]:
        raise click.UsageError("--age runs on one machine")
    if ordered_ids:
        options["ids"] = "ordered"
    options["trunks"] = options["trunks"] or (LAB_TEAMS + 1 if options["mix"] == "lab-day" else 1)
    name = name or secrets.token_hex(4)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that a cluster started here is stopped
    try:
        settings = Settings(run=name, base=base or name, machines=machine[1], **options)
        with contextlib.ExitStack() as stack:
            target, token = (store, read_token(token_file)) if store else _start(stack, folder, nodes, cores)
            connect = partial(hedgerow.connect, target, token)
            if settings.age:
                (echo_json if as_json else click.echo)(run_apart(age, connect, settings))
                return
            if only_load:
                run_apart(load_only, connect, settings, machine[0])
                return
            report = run_apart(run, connect, settings, machine[0])
    except (BenchError, WrongAnswer) as error:
        raise click.ClickException(safe(error)) from error
    if as_json:
        echo_json(report)
    else:
        click.echo("\n".join(map(safe, render(report).splitlines())))
    if report.problems:
        raise click.exceptions.Exit(EXIT_FAILED)


def _start(
    stack: contextlib.ExitStack, folder: Path | None, nodes: int | None, cores: int | None
) -> tuple[str, str | None]:
    """The target and token of a store that lasts as long as the stack."""
    if folder is None:
        temporary = tempfile.TemporaryDirectory(prefix="hedgerow-bench-", ignore_cleanup_errors=True)
        folder = Path(stack.enter_context(temporary))
    if nodes is None:
        return str(folder), None
    from hedgerow.cluster import local  # an embedded run needs none of the cluster

    cluster = local.up(folder, nodes, cores)
    stack.callback(local.down, folder)
    return cluster["url"], cluster["token"]
