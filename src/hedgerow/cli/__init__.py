"""The `hedgerow` command. Subcommands are imported on first use, so that it starts quickly."""

from __future__ import annotations

import os
import sys
from importlib import import_module
from typing import Any

import click

from hedgerow.cli.failure import giving_up_on_ctrl_c, report_failure
from hedgerow.errors import HedgerowError

# name -> ("module:attribute" within this package, its line in `hedgerow --help`)
COMMANDS = {
    "branch": ("refs:branch", "Create, list, protect and delete branches."),
    "merge": ("refs:merge", "Merge one ref into a branch."),
    "pin": ("refs:pin", "Give a snapshot a permanent name, or list the pins."),
    "log": ("read:log", "List a ref's commits."),
    "show": ("read:show", "Describe a ref: its commit, rows, columns and keys."),
    "get": ("read:get", "Print samples by id."),
    "head": ("query:head", "Print the first samples, or the first that pass a filter."),
    "sql": ("query:sql", "Run a DuckDB query on a ref."),
    "diff": ("changes:diff", "Show the rows and keys that differ between two refs."),
    "history": ("changes:history", "Show which commit gave a sample each of its values."),
    "ui": ("ui:ui", "Serve a page for listening to samples and reviewing merges."),
    "copy": ("backup:copy", "Copy a pin to another store, with the same digest."),
    "backup": ("backup:backup", "Copy the whole store, with its history, to a folder."),
    "restore": ("backup:restore", "Fill an empty store from a backup."),
    "import": ("corpus:import_", "Import a corpus from disk."),
    "link": ("link:link", "Name the places that rows may link to, and store linked audio."),
    "attach": ("corpus:attach", "Attach keys from a CSV, JSON Lines or Parquet file."),
    "remove": ("undo:remove", "Take samples off a branch, with their keys."),
    "detach": ("undo:detach", "Take a producer's values off a branch."),
    "revert": ("undo:revert", "Undo a commit on a branch, however old it is."),
    "export": ("corpus:export", "Write a snapshot as Parquet, WebDataset, Lhotse or NeMo."),
    "enrich": ("enrich:enrich", "Compute the keys that samples are missing."),
    "status": ("status:status", "Show the nodes, each key's coverage and the runs under way."),
    "du": ("maintenance:du", "Show whose the disk is, by token, producer or ref."),
    "gc": ("maintenance:gc", "Free all that no branch or pin holds."),
    "check": ("maintenance:check", "Verify every copy of all that is held."),
    "accept-refs": ("maintenance:accept_refs", "Go on from refs that have gone back in time."),
    "token": ("access:token", "Create, list and revoke a cluster's tokens."),
    "restrict": ("access:restrict", "Let only some tokens read the refs under a prefix."),
    "cluster": ("cluster:cluster", "Set up, start and stop a cluster."),
    "node": ("cluster:node", "Run one node of a cluster."),
    "bench": ("bench:bench", "Measure a store under the main job, checking every answer."),
}


class _Main(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module, attribute = COMMANDS[cmd_name][0].split(":")
        if cmd_name != "enrich" and "numpy" not in sys.modules:
            # NumPy would start a spinning thread for each core. Only the function of `enrich` may want them.
            os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        command: click.Command = getattr(import_module(f"{__name__}.{module}"), attribute)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            with giving_up_on_ctrl_c():
                return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click ends quietly when the reader of a pipe has left
        except (HedgerowError, OSError) as error:
            ctx.exit(report_failure(error))


@click.group(cls=_Main, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(package_name="hedgerow")
def main() -> None:
    """A versioned store for training samples."""
