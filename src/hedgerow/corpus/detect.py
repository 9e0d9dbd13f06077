"""Finds the files of a corpus, and tells their format from what is in them."""

from __future__ import annotations

import os
import re
import zlib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from hedgerow.corpus import text
from hedgerow.corpus.formats import FORMATS, JSON, TABLES, TARS, delimited, kaldi, lhotse
from hedgerow.corpus.formats.folder import listing, subfolders
from hedgerow.corpus.formats.jsonl import first_keys
from hedgerow.corpus.formats.roles import id_column, is_metadata, require_columns
from hedgerow.corpus.model import Reading
from hedgerow.corpus.names import SPEAKER_COLUMNS, TRANSCRIPT_COLUMNS, find_column, is_audio_file
from hedgerow.errors import InvalidInput, NotFound

_RANGE = re.compile(r"(?:\{|_OP_)(\d{1,6})\.\.(\d{1,6})(?:\}|_CL_)")
_MANIFESTS = (*JSON, *TABLES, ".parquet", ".txt")
_OFTEN_NOT_MANIFESTS = (".txt", ".json")


class Source(NamedTuple):
    format: str
    path: Path
    root: Path


def find_sources(patterns: list[str], reading: Reading) -> list[Source]:
    sources = []
    for path in (Path(name) for pattern in patterns for name in _expand(pattern)):
        if not path.exists():
            raise NotFound(f"{path}: no such file or folder")
        if not path.is_dir() and not path.is_file():
            raise InvalidInput(f"{path}: not a regular file; a corpus is read twice, so it cannot be a pipe")
        root = path if path.is_dir() else path.parent
        here = replace(reading, root=root)
        found = _in_folder(path, here) if path.is_dir() else [_named_file(path, here)]
        sources += [Source(kind, file, root) for kind, file in found]
    return sources


def _expand(pattern: str) -> Iterator[str]:
    """Expands `{000..511}`, and `_OP_0..511_CL_` as NeMo spells it."""
    if os.path.lexists(pattern) or not (match := _RANGE.search(pattern)):
        yield pattern
        return
    for number in range(int(match[1]), max(int(match[1]), int(match[2])) + 1):
        yield from _expand(f"{pattern[: match.start()]}{number:0{len(match[1])}}{pattern[match.end() :]}")


def _named_file(path: Path, reading: Reading) -> tuple[str, Path]:
    kind = reading.options.format
    if kind == "kaldi" or (kind is None and path.name in kaldi.FILES and path.with_name("wav.scp").is_file()):
        return "kaldi", kaldi.utterance_list(path.parent)
    return _detect(path, reading) if kind in (None, "audiofolder") else kind, path


def _in_folder(root: Path, reading: Reading) -> list[tuple[str, Path]]:
    kind = reading.options.format
    found = [] if kind == "folder" else list(_manifests(root, reading))
    kinds = sorted({kind for kind, _ in found})
    if len(kinds) > 1:
        examples = " and ".join(f"{kind} ({dict(found)[kind]})" for kind in kinds)
        raise InvalidInput(f"{root}: it holds {examples}; name the files to import, or use --format")
    if found:
        return found
    if kind not in (None, "folder", "audiofolder") or reading.keys or not _has_audio(root):
        raise InvalidInput(f"{root}: it holds no {f'{kind} files' if kind else 'manifest and no audio'}")
    return [("folder", root)]


def _has_audio(folder: Path) -> bool:
    files, folders = listing(folder)
    return any(map(is_audio_file, files)) or any(map(_has_audio, subfolders(folder, folders)))


def _manifests(folder: Path, reading: Reading) -> Iterator[tuple[str, Path]]:
    """The manifests of a folder or, if it has none, of the folders below it."""
    files, folders = listing(folder)
    if found := _manifests_among(folder, files, reading):
        yield from found
        return
    below = {child: list(_manifests(child, reading)) for child in subfolders(folder, folders)}
    for child, found in below.items():
        if not found and any(below.values()):
            reading.note(f"{child} has no manifest; only files that a manifest names were read from it")
        yield from found


def _manifests_among(folder: Path, files: list[str], reading: Reading) -> list[tuple[str, Path]]:
    kind = reading.options.format
    if "wav.scp" in files and kind in (None, "kaldi"):
        return [("kaldi", kaldi.utterance_list(folder))]
    suffixes = _MANIFESTS if kind in (None, "audiofolder") else FORMATS[kind].suffixes
    names = [name for name in files if name.lower().endswith(suffixes)]
    if names:
        clips = {name.rpartition(".")[0] for name in files if is_audio_file(name)}
        names = [name for name in names if name.rpartition(".")[0] not in clips]
    paths = [folder / name for name in names if folder == reading.root or not name.endswith(".txt")]
    lists = [folder / name for name in delimited.COMMON_VOICE_LISTS if name in names]
    if lists and (kind or _detect(lists[0], reading)) == "common-voice":
        for name in {"invalidated.tsv", "other.tsv"}.intersection(names):
            reading.note(f"{folder / name} lists clips that were not validated; name it to import it")
        return [("common-voice", path) for path in lists]
    paths = list(filter(is_metadata, paths)) or ([] if kind == "audiofolder" else paths)
    found = []
    for path in paths:
        try:
            found.append((_detect(path, reading) if kind in (None, "audiofolder") else kind, path))
        except InvalidInput as error:
            if not path.name.lower().endswith(_OFTEN_NOT_MANIFESTS):
                raise
            reading.note(f"{path} is not a manifest, and was not read ({error})")
    if not found and kind is None:  # beside a manifest, tars hold its audio
        return [("webdataset", folder / name) for name in files if name.lower().endswith(TARS)]
    return _lhotse_rows(found, reading)


def _lhotse_rows(found: list[tuple[str, Path]], reading: Reading) -> list[tuple[str, Path]]:
    """Cuts hold their supervisions, and supervisions bring in their recordings: only one kind gives rows."""
    if not any(kind in ("lhotse", "shar") for kind, _ in found):
        return found
    lists = {path: lhotse.kind_of(set(first_keys(path, reading))) for _, path in found}
    best = next((kind for kind in ("cuts", "supervisions", "recordings") if kind in lists.values()), None)
    for path, kind in lists.items():
        if kind != best and (kind, best) != ("recordings", "supervisions"):
            reading.note(f"{path} was not read: the folder's {best} are the samples")
    return [(kind, path) for kind, path in found if lists[path] == best]


def _detect(path: Path, reading: Reading) -> str:
    with path.open("rb") as file:
        start = file.read(262)
    if start.startswith(b"PAR1") or path.suffix.lower() == ".parquet":
        return "parquet"
    if not reading.keys and (path.name.lower().endswith(TARS) or start[257:] == b"ustar"):
        return "webdataset"
    if not reading.keys and is_audio_file(path.name):
        return "folder"
    try:
        if text.first_character(path, reading.options) in ("{", "["):
            return _detect_json(path, reading)
        return _detect_delimited(path, reading)
    except (OSError, EOFError, UnicodeError, zlib.error) as error:
        raise InvalidInput(f"{path}: cannot be read: {error}") from error


def _detect_json(path: Path, reading: Reading) -> str:
    keys = list(first_keys(path, reading))
    if not reading.keys and lhotse.kind_of(set(keys)):
        return "shar" if path.name.startswith("cuts.") and lhotse.shar_tar_of(path).is_file() else "lhotse"
    if not reading.keys and "audio_filepath" in keys:
        return "nemo"
    require_columns(keys, path, reading)
    return "jsonl"


def _detect_delimited(path: Path, reading: Reading) -> str:
    dialect = text.sniff(path, reading.options)
    names, first = delimited.header_of(dialect, path, reading), dialect.first
    table = "tsv" if dialect.separator == "\t" else "csv"
    if reading.keys:
        return table
    folded = set(delimited.folded(names))
    if {"client_id", "path"} <= folded and {"sentence", "up_votes"} & folded and "id" not in folded:
        return "common-voice"
    if id_column(names, path, reading) is None and not reading.options.id_column:
        if len(first) == len(delimited.FLEURS_COLUMNS) and is_audio_file(first[1]):
            return "fleurs"
        if is_audio_file(first[0]):
            return "list"
        has_header = find_column(names, TRANSCRIPT_COLUMNS + SPEAKER_COLUMNS)
        like_ljspeech = (
            dialect.separator == "|" or path.with_name("wavs").is_dir() or re.match(r"LJ\d", first[0])
        )
        if (
            like_ljspeech
            and not has_header
            and len(first) in (2, 3)
            and re.fullmatch(r"\S+", first[0])
            and first[1]
        ):
            return "ljspeech"
    delimited.require_header(names, path, reading)
    return table
