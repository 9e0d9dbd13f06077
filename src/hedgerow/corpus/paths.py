"""From the audio paths that a table of keys has for ids, to the samples that were imported from them."""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Collection
from itertools import chain, islice
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Snapshot
from hedgerow.corpus import tree
from hedgerow.corpus.held import Held
from hedgerow.corpus.json_values import Cells, cells_of
from hedgerow.corpus.names import AUDIO_COLUMNS, DURATION_KEY, is_audio_file
from hedgerow.corpus.places import timing
from hedgerow.corpus.sound import ROUNDING_S, WHOLE_WITHIN_S
from hedgerow.corpus.times import is_time, seconds_in, span_columns, start_of, times_of
from hedgerow.errors import InvalidInput, NotFound

_OWN_FOLDERS = (".", "clips", "wavs", "wav")  # where formats keep the clips that they name by no folder
_COMPARED = 8


def ids_of(table: pa.Table, snapshot: Snapshot, prefix: str, strip: str = "") -> list[str]:
    """A row fits if it has the path in a column, or else if its id is the file's name. Others stay as they are."""
    paths = table["id"].to_pylist()
    root = _common_folder([path.removeprefix(prefix) for path in paths if is_audio_file(path)])
    stripped = [_stripped(path.removeprefix(prefix), strip) for path in paths]
    vouched = set(stripped) - {
        path.removeprefix(prefix) if rest is None else rest
        for path, rest in zip(paths, stripped, strict=True)
        if rest is None or not (strip == "." or path.removeprefix(prefix).startswith(strip.rstrip("/") + "/"))
    }
    paths = [path if rest is None else prefix + rest for path, rest in zip(paths, stripped, strict=True)]
    wanted = {path.removeprefix(prefix) for path in paths if is_audio_file(path)}
    names = defaultdict(set)
    for path in wanted:
        for name in path, path.rpartition(".")[0], tree.stem(path):
            names[prefix + name].add(path)
    texts = [field.name for field in snapshot.schema if field.type == pa.string()]
    columns = [name for name in texts if name.lower() in (*AUDIO_COLUMNS, "source")]
    where = pc.field("id").isin(list(names))
    for name in columns:
        where |= pc.field(name).isin(list(wanted))
    exact, by_name = defaultdict(set), defaultdict(set)
    doubts: dict[
        tuple[str, str], bool
    ] = {}  # each path and sample that only a name ties, and whether a folder is left
    for row in snapshot.scan(["id", *columns], where=where).read_all().to_pylist():
        sample, *own = (value for value in row.values() if value)
        for path in wanted.intersection(own) if sample.startswith(prefix) else ():
            exact[path].add(sample)
        files = list(filter(is_audio_file, own))
        for path in names.get(sample, ()):
            if sample == prefix + path:
                exact[path].add(sample)
            elif not files or any(_ends_alike(path, file) for file in files):
                by_name[path].add(sample)
                is_longer = not any(f"/{file}".endswith(f"/{path}") for file in files)
                if is_longer and path not in vouched and sample != prefix + path.rpartition(".")[0]:
                    doubts[path, sample] = os.path.normpath(os.path.dirname(path)) not in _OWN_FOLDERS
    _require_same_audio({pair: each for pair, each in doubts.items() if not exact[pair[0]]}, snapshot, root)
    found: dict[str, str] = {}
    for path in wanted:
        if len(samples := sorted(exact[path] or by_name[path])) > 1:
            raise InvalidInput(
                f"{path!r} is the audio of both {samples[0]!r} and {samples[1]!r}; "
                "choose with --id-prefix, or name a column of ids with --id-column"
            )
        found |= dict.fromkeys([prefix + path] if samples else [], "".join(samples))
    return [found.get(path, path) for path in paths]


def other_ids(table: pa.Table, held: Held, prefix: str) -> str:
    """Advice for a table whose ids name no sample, if another of its columns would."""
    first = table[:_COMPARED]
    if held.among(first["id"].to_pylist()):
        return ""
    texts = {it.name: first[it.name].drop_null().to_pylist() for it in first.schema if it.type == pa.string()}
    del texts["id"]
    for name, cells in texts.items():
        if cells and held.among(ids := {prefix + cell for cell in cells}) == ids:
            return f"; column {name!r} holds the branch's ids, so try --id-column {name}"
    for name, cells in texts.items():
        if cells and all(map(is_audio_file, cells)):
            return f"; to go by the paths of their audio, try --id-column {name}"
    return ""


def _stripped(path: str, folder: str) -> str | None:
    """What is left of a path in the folder that the user says is this corpus's. "." holds every relative path."""
    if folder == ".":
        return None if os.path.isabs(path) else path.removeprefix("./")
    return path.removeprefix(folder).lstrip("/") if folder and path.startswith(folder) else None


def _common_folder(paths: list[str]) -> str:
    """As the paths write it: `commonpath` would tidy "./" and "s3://" away."""
    folder, slash, _ = os.path.commonprefix(paths).rpartition("/")  # noqa: RUF071
    return folder or slash or "."


def _require_same_audio(doubts: dict[tuple[str, str], bool], snapshot: Snapshot, root: str) -> None:
    """Names start again in each corpus. So a few files of each folder must be their samples' payloads."""
    folders = defaultdict(list)
    for path, sample in doubts:
        folders[os.path.dirname(path)].append((path, sample))
    for pairs in folders.values():
        files = list(islice((pair for pair in pairs if os.path.isfile(pair[0])), _COMPARED))
        is_proven = False
        for path, sample in files if "payload" in snapshot.schema.names else ():
            if (payload := snapshot.get([sample], ["payload"])["payload"][0].as_py()) is None:
                continue
            if not (is_proven := payload == Path(path).read_bytes()):
                raise InvalidInput(
                    f"{path!r} is named like the sample {sample!r}, but is not its audio; name a column of ids with "
                    f"--id-column, or if the sample was cut from it, use --strip-path {root}"
                )
        if not is_proven and doubts[pairs[0]]:
            raise InvalidInput(
                f"{pairs[0][0]!r} is named like the sample {pairs[0][1]!r}, but may be another corpus's file; "
                f"if all these files are the samples', name the folder that holds them, as in --strip-path {root}"
            )


def require_same_parts(table: pa.Table, ids: list[str], held: Held, id_columns: Collection[str]) -> None:
    """The one row that the branch has of a file need not be the part of it that a line is about.

    `ids` are the rows that the table's own name. Beside a column of ids, times may just be keys, so they count only
    where the row has a start too. Beside a column of paths they give a part, as they do to an import.
    """
    names = [name for role in span_columns(frozenset(table.column_names)) for name in role]
    paths = table["id"].to_pylist() if names else []
    if not (asked := [at for at, path in enumerate(paths) if is_audio_file(path)]):
        return
    is_manifest, is_nemo = not set(AUDIO_COLUMNS).isdisjoint(id_columns), "audio_filepath" in id_columns
    rows = held.look_up({ids[at] for at in asked}, [*timing(held.types), DURATION_KEY])
    for at, line in zip(asked, cells_of(table.select(names).take(asked)), strict=True):
        if (row := rows.get(ids[at])) is None:
            continue
        if is_manifest:
            is_part = is_time(start_of(line)) or (is_nemo and is_time(line.get("duration")))
        else:
            is_part = ids[at] != paths[at] and None not in (start_of(line), start_of(row))
        if is_part and not _is_same_part(line, row):
            raise NotFound(
                f"no sample is the part of {paths[at]!r} whose {_listed(line)}: that of {ids[at]!r} is another, "
                f"whose {_listed(row)}; give the samples' ids in a column named id, or name one with --id-column"
            )


def _is_same_part(line: Cells, row: Cells) -> bool:
    """No start is the file's beginning. An end that only one of them has must fit the length of the row's clip."""
    start, seconds = start_of(line) or 0, row.get(DURATION_KEY)
    if _are_apart(start, start_of(row) or 0):
        return False
    ours, theirs = (
        {name: each[name] for name in chain(*span_columns(frozenset(each))[1:]) if is_time(each[name])}
        for each in (line, {name: cell for name, cell in row.items() if name != DURATION_KEY})
    )
    if shared := ours.keys() & theirs.keys():
        if not any(_are_apart(ours[name], theirs[name]) for name in shared):
            return True
        if start_of(row) is not None:
            return False
    if not (stops := times_of(line, is_part=True).intersection(ours)):  # It runs to the file's end.
        return start_of(row) is None or not theirs
    ends = span_columns(frozenset(ours)).ends
    lengths = [(seconds_in(ours[name]) or 0) - (seconds_in(start) or 0) * (name in ends) for name in stops]
    return not shared if seconds is None else any(abs(each - seconds) <= ROUNDING_S for each in lengths)


def _listed(times: Cells) -> str:
    return (
        " and ".join(f"{name} is {cell}" for name, cell in times.items() if cell is not None)
        or "times are empty"
    )


def _are_apart(a: object, b: object) -> bool:
    if isinstance(a, int | float) and isinstance(b, int | float):
        return abs(a - b) > WHOLE_WITHIN_S
    return None not in (a, b) and a != b


def _ends_alike(a: str, b: str) -> bool:
    return f"/{a}".endswith(f"/{b}") or f"/{b}".endswith(f"/{a}")
