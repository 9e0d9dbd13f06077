"""`hedgerow import`, `attach` and `export`."""

from __future__ import annotations

import dataclasses
import sys
from collections.abc import Callable
from typing import Any

import click
from tqdm import tqdm

from hedgerow import Store
from hedgerow.cli.failure import EXIT_FAILED
from hedgerow.cli.options import (
    Callback,
    json_option,
    making_branch,
    message_option,
    new_store_option,
    store_option,
)
from hedgerow.cli.output import describe_counts, echo_json, safe
from hedgerow.client.links.sources import SCHEME
from hedgerow.corpus import Problem, Report, attach_file, export_snapshot, import_corpus
from hedgerow.corpus.export import WORDS
from hedgerow.corpus.formats import FORMATS
from hedgerow.corpus.times import UNITS
from hedgerow.corpus.types import FORCED_TYPES
from hedgerow.corpus.writers import WRITERS


def _parse_types(_: click.Context, __: click.Parameter, pairs: tuple[str, ...]) -> dict[str, str]:
    types = dict(pair.rpartition("=")[::2] for pair in pairs)
    if "" in types:
        raise click.BadParameter("write it as COLUMN=TYPE")
    return types


def _folder_or_url(context: click.Context, parameter: click.Parameter, given: str | None) -> object:
    if given is None or given.startswith(SCHEME):
        return given
    return click.Path(exists=True, file_okay=False).convert(given, parameter, context)


def _table_options(command: Callback) -> Callback:
    options = [
        click.argument("path", nargs=-1, required=True),
        click.option("--into", required=True, metavar="BRANCH", help="The branch to write to."),
        click.option("--id-prefix", default="", help="Put before each id. May hold {file} and {folder}."),
        click.option("--id-column", metavar="NAME", help="The column that holds the id."),
        click.option(
            "--strip-path", default="", metavar="PREFIX", help="Take this off the front of audio paths."
        ),
        click.option(
            "--type",
            "types",
            multiple=True,
            callback=_parse_types,
            metavar="COLUMN=TYPE",
            help=f"One of {', '.join(FORCED_TYPES)}. Can be repeated.",
        ),
        click.option(
            "--header",
            callback=lambda _, __, names: names and names.split(","),
            metavar="NAME,...",
            help="Column names for a file that has no header.",
        ),
        click.option("--quoting/--no-quoting", default=None, help='Whether " quotes a cell or is text.'),
        click.option("--trim/--no-trim", default=None, help="Whether to drop spaces that start a cell."),
        click.option("--encoding", default="utf-8", help="Of text files. Default: utf-8."),
        message_option,
    ]
    for option in reversed(options):
        command = option(command)
    return command


def _run(job: Callable[..., Report], summary: Callable[[Report], str], as_json: bool) -> None:
    """Shows progress and problems on standard error, then the result. Rows left out mean failure."""
    on_terminal = sys.stderr.isatty()
    pace = {} if on_terminal else {"mininterval": 10, "delay": 10}  # a log gets a line now and then
    with tqdm(unit=" rows", leave=False, **pace) as bar:

        def on_progress(report: Report) -> None:
            bar.total = report.total
            bar.update(report.done - bar.n)

        def on_problem(problem: Problem) -> None:
            if on_terminal:
                bar.clear()
            click.echo(safe(problem), err=True)

        report = job(on_problem=on_problem, on_progress=on_progress)
    if as_json:
        echo_json(dataclasses.asdict(report))
    else:
        for note in report.notes:
            click.echo(f"Note: {safe(note)}", err=True)
        click.echo(safe(summary(report)) + (f", {report.left_out:,} LEFT OUT" if report.left_out else ""))
    if report.left_out:
        click.get_current_context().exit(EXIT_FAILED)


@click.command("import")
@_table_options
@click.option("--format", type=click.Choice(list(FORMATS)), help="Default: told from the files.")
@click.option("--audio/--no-audio", default=True, help="--no-audio imports the rows alone.")
@click.option("--audio-column", metavar="NAME", help="The column, or tar suffix, that holds the audio.")
@click.option(
    "--audio-root", callback=_folder_or_url, metavar="DIRECTORY", help="Where relative paths start."
)
@click.option(
    "--skip", multiple=True, metavar="PATTERN", help="Leave out files and folders, by name or path."
)
@click.option(
    "--times",
    type=click.Choice([*UNITS, "ignore"]),
    help="A table's unit; or ignore, if clips are already cut.",
)
@click.option(
    "--time-columns",
    callback=lambda _, __, names: names and names.split(","),
    metavar="START,END",
    help="The columns that say where a segment is.",
)
@click.option("--whole-recordings", is_flag=True, help="Store a segment's whole recording, not its part.")
@click.option("--run-commands", is_flag=True, help="Run the manifest's shell commands. Only if you trust it.")
@click.option(
    "-j", "--jobs", type=click.IntRange(1, 256), default=8, help="Threads reading audio. Default: 8."
)
@click.option("--replace", is_flag=True, help="Correct rows that differ.")
@click.option("--restore", is_flag=True, help="As --replace, and also bring back rows that were removed.")
@click.option("--link", is_flag=True, help="Keep each clip's place, not its bytes. See `hedgerow link`.")
@click.option("--in-order", is_flag=True, help="Write one batch at a time, to keep the corpus's order.")
@new_store_option
@json_option
def import_(store: Store, path: tuple[str, ...], into: str, as_json: bool, **options: Any) -> None:
    """Import the corpus at PATH, or s3://bucket/prefix, into a branch, which is made if need be.

    Rows that cannot be imported are listed by file and line, and the exit status is then 1.
    Run it again after a crash or a fix: it adds exactly what is missing.

    Text files and tars may be gzipped: unpack anything else first. A range may also be written as
    `manifest__OP_0..511_CL_.json`. It makes a commit for about every 25 MiB. A clip of unknown length goes in
    without `import/duration`, and a note names it.

    A source must show that it has not changed, or the import stops there with `SourceChanged`. A file must
    keep its ctime, which even `chmod` moves, and a bucket must send ETags. A busy one is tried again until
    `--timeout`.

    A clip keeps the id that the branch has for it, or the import stops. Of differing rows with one id, the
    first is kept and the rest reported.

    Memory stays near 1 GiB at most. The rest spills to `TMPDIR`.

    `--no-audio` imports the rows alone. Adding their audio later takes `--replace`, and drops their keys.

    Kaldi gives the columns of `text`, `utt2spk`, `utt2lang`, `utt2dur` and `spk2gender`, and `val_wav.scp`
    goes with `val_text`. LibriSpeech's `*.trans.txt` gives `text`, `normalized_text`, `speaker` and
    `chapter_id`. fairseq's `.wrd`, `.ltr`, `.phn` and `.km` give `text`, `letters`, `phones` and `units`.
    NeMo's `text_filepath` fills `text`, `shard_id` numbers its tar, and rows marked `_skipme` are kept. STM
    skips `ignore_time_segment_in_scoring`. Common Voice's `other.tsv` and `invalidated.tsv` are read only if
    named.

    In JSON, the clips that a recording lists get its `recording_id` and `recording_duration`. `segment_id`
    and `sid` are ids unless they repeat or are numbers. A column whose name is taken gains `source_`, as in
    `source_id`. The key `import/time_columns` records what `--time-columns` named.
    """

    def summary(report: Report) -> str:
        clips = f"; clips: {report.linked:,} linked, {report.stored:,} stored" * options["link"]
        why = " (they had to be cut, converted or unpacked)" * bool(report.stored)
        return f"Imported {report.format} into {into}: {describe_counts(report)}{clips}{why}"

    with making_branch(store, into):
        _run(lambda **watchers: import_corpus(store, path, into, **options, **watchers), summary, as_json)


@click.command()
@_table_options
@click.option("--producer", required=True, help="What computed the keys, such as pitch-v1.")
@click.option(
    "--format", type=click.Choice(["csv", "tsv", "jsonl", "parquet", "arrow"]), help="Default: from the file."
)
@click.option("--replace", is_flag=True, help="Supersede values that differ, instead of refusing.")
@store_option
@json_option
def attach(
    store: Store, path: tuple[str, ...], into: str, producer: str, as_json: bool, **options: Any
) -> None:
    """Attach the columns of a CSV, JSON Lines, Parquet or Arrow file to samples, as keys.

    A key that a JSON line lacks stays missing. A manifest attaches to the rows that its import gave. Any
    other table with audio paths for ids attaches to the rows that came from them, if they mean the same part
    of the file.

    If only a file's name fits, a few files of each folder are compared with the payloads. Failing that, it
    stops until `--strip-path FOLDER` (`.` for relative paths) says that all below that folder is this
    corpus's.
    """

    def summary(report: Report) -> str:
        keys = ", ".join(f"{producer}/{name} ({kind})" for name, kind in report.columns.items())
        return f"Attached {keys} on {into}: {describe_counts(report)}"

    _run(lambda **watchers: attach_file(store, path, into, producer, **options, **watchers), summary, as_json)


@click.command()
@click.argument("ref")
@click.argument("folder", type=click.Path())
@click.option("--format", type=click.Choice(list(WRITERS)), default="parquet", help="Default: parquet.")
@click.option(
    "-c", "--column", "columns", multiple=True, help="Besides id and payload, only this. Can be repeated."
)
@click.option("--where", metavar="FILTER", help="Only the rows that pass: \"lang == 'en' and duration > 1\".")
@click.option("--text-column", metavar="NAME", help="The column or key that is the transcript; '' for none.")
@click.option(
    "--words", type=click.Choice(WORDS), help="Which count in a Lhotse row that may hold replaced words."
)
@click.option("--whole-recordings", is_flag=True, help="Write a segment's whole recording, not its part.")
@click.option("--shard-mib", type=click.IntRange(1), default=512, help="Size of each shard. Default: 512.")
@store_option
@json_option
def export(
    store: Store,
    ref: str,
    folder: str,
    format: str,
    where: str | None,
    shard_mib: int,
    as_json: bool,
    **options: Any,
) -> None:
    """Write REF, with its audio, into a new or empty FOLDER.

    `--text-column` names the transcript. Without it, NeMo and Lhotse take `text`, `sentence`, `text_tn` and
    the like, and stop if another column may be it, as when a row's `text` is empty and its `sentence` is not.
    `--text-column ''` means none.

    A row imported with `--whole-recordings` is cut to its part, as WAV, and loses `payload_start`,
    `payload_duration` and `payload_channels`. If it cannot be cut, it is reported and left out. `export
    --whole-recordings` writes its whole file, with all else that is said in it.

    Other audio is written byte for byte, and no id can place a file outside the folder. A column whose name
    the format needs is written as `source_NAME`. In JSON, bytes become base64, times ISO 8601, decimals text,
    maps lists of pairs, and tensors nested lists, with any permutation applied.

    In a supervision's `custom`, an object that Lhotse would take for a recording, an array or an image goes
    as JSON text, since it could name a command to run. A cut whose audio has another length than its row
    states gets one supervision.

    Lhotse and NeMo report and leave out a sample without audio of known length, or a part of a whole
    recording whose `duration` and `end` disagree. Lhotse also leaves out one whose supervision has an
    `alignment` or `custom` that is no JSON object, since it could not load the manifest. The exit status is
    then 1. Parquet refuses a column that it cannot hold, such as a tensor of size 0.

    With `--whole-recordings`, NeMo leaves out a sample that is only some channels of its payload. `--words`
    is not needed if only a row's columns were ever corrected, and it has no `custom`: the columns then count.

    Imported again, a key becomes the column `producer.key`, or `source_producer.key` if that is taken.
    """
    snapshot = store.snapshot(ref)
    _run(
        lambda **watchers: export_snapshot(
            snapshot, folder, format, where=where, shard_bytes=shard_mib << 20, **options, **watchers
        ),
        lambda report: f"Exported {report.commit} to {folder} as {format}: {report.added:,} rows",
        as_json,
    )
