"""Finds the files of a corpus, and tells their format from what is in them."""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from hedgerow.corpus import text, tree, versions
from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.formats import (
    FORMATS,
    JSON,
    TABLES,
    TARS,
    arrow,
    delimited,
    fairseq,
    kaldi,
    lhotse,
    transcripts,
)
from hedgerow.corpus.formats.folder import SIDECARS, held_out_lists, sidecars_among, stem_and_suffix
from hedgerow.corpus.formats.jsonl import Nesting, first_keys
from hedgerow.corpus.formats.roles import Columns, audio_column, id_column, is_metadata, require_columns
from hedgerow.corpus.formats.tars import first_names
from hedgerow.corpus.model import NotManifest, Reading, Row, without_guess
from hedgerow.corpus.names import (
    SPEAKER_COLUMNS,
    TRANSCRIPT_COLUMNS,
    find_column,
    folded,
    is_audio_file,
    is_checksum,
    is_named_text,
)
from hedgerow.corpus.stamp import Stamp
from hedgerow.corpus.times import start_column
from hedgerow.errors import InvalidInput, NotFound

_RANGE = re.compile(r"(?:\{|_OP_)(\d{1,6})\.\.(\d{1,6})(?:\}|_CL_)")
_MANIFESTS = (*JSON, *TABLES, ".parquet", ".stm", ".txt")
_OFTEN_NOT_MANIFESTS = (".txt", ".json")


class Source(NamedTuple):
    format: str
    path: Path
    root: Path
    in_folder: bool  # the user named the root, so every file under it must be accounted for


def find_sources(patterns: list[str], reading: Reading) -> list[Source]:
    sources = []
    for path in (Path(name) for pattern in patterns for name in expand(pattern)):
        if not path.exists():
            raise NotFound(f"{path}: no such file or folder")
        if not path.is_dir() and not path.is_file():
            raise InvalidInput(f"{path}: not a regular file; a corpus is read twice, so it cannot be a pipe")
        root = path if path.is_dir() else path.parent
        tree.require_finished(root)
        here = replace(reading, root=root)
        with text.reading_of(path):
            found = _in_folder(path, here) if path.is_dir() else [_named_file(path, here)]
        sources += [Source(kind, file, root, path.is_dir()) for kind, file in found]
    return sources


def expand(pattern: str) -> Iterator[str]:
    """Expands `{000..511}`, and `_OP_0..511_CL_` as NeMo spells it."""
    if os.path.lexists(pattern) or not (match := _RANGE.search(pattern)):
        yield pattern
        return
    first, last = int(match[1]), int(match[2])
    step, digits = (1, len(match[1])) if first <= last else (-1, len(match[2]))
    for number in range(first, last + step, step):
        yield from expand(f"{pattern[: match.start()]}{number:0{digits}}{pattern[match.end() :]}")


def _named_file(path: Path, reading: Reading) -> tuple[str, Path]:
    kind = reading.options.format
    files = kaldi.files_of(path) if path.name.lower().startswith(kaldi.FILES) else {}
    is_usual = "wav.scp" in files and path in files.values()
    if kind == "kaldi" or (kind is None and (is_usual or kaldi.lists_audio(path, reading))):
        return "kaldi", kaldi.source_of(path)
    try:
        return _detect(path, reading) if kind in (None, "audiofolder") else kind, path
    except InvalidInput:
        if not transcripts.far_clips(path, reading):
            raise
        return "librispeech", path


def _rank(kind: str, path: Path, reading: Reading) -> int:
    """A tar of nothing but clips is a manifest's audio. Some lists are, beside a manifest, what it was made from."""
    if kind == "webdataset":
        return 0 if (names := first_names(path)) and all(map(is_audio_file, names)) else 2
    if kind == "librispeech":
        return 2 if tree.has_clips(path.parent, reading.options) else 1
    return 1 if kind == "kaldi" and not path.name.lower().startswith(kaldi.FILES) else 2


def _in_folder(root: Path, reading: Reading) -> list[tuple[str, Path]]:
    kind = reading.options.format
    found = [] if kind == "folder" else list(_manifests(root, reading))
    if len(ranks := dict.fromkeys((kind for kind, _ in found), 0)) > 1:
        for each, path in found:
            ranks[each] = 2 if ranks[each] == 2 else max(ranks[each], _rank(each, path, reading))
        found = [source for source in found if ranks[source[0]] == max(ranks.values())]
    is_bare = kind is None and all(_rank(*source, reading) == 0 for source in found)
    if far := _far_lists(root, reading) if is_bare else []:
        found = [("librispeech", path) for path in far]
    tree.require_no_table_log((path for kind, path in found if kind == "parquet"), reading.options)
    kinds = sorted({kind for kind, _ in found})
    if len(kinds) > 1:
        examples = " and ".join(f"{kind} ({dict(found)[kind]})" for kind in kinds)
        raise InvalidInput(f"{root}: it holds {examples}; name the files to import, or use --format")
    is_loose = far or (kind is None and any(kaldi.is_other_list(path.name) for _, path in found))
    if found and not (is_loose and _was_imported_bare(root, reading)):
        return found
    if (
        kind not in (None, "folder", "audiofolder")
        or reading.keys
        or not tree.has_clips(root, reading.options)
    ):
        lacks = f"{kind} files" if kind else "manifest and no audio"
        cause = next((f"; {cause}" for path, cause in reading.refused.items() if path.suffix != ".txt"), "")
        files = (name for _, names in tree.walk(root, reading.options) for name in names)
        if kind is None and (
            name := next((each for each in files if each.lower().endswith(arrow.SUFFIXES)), None)
        ):
            raise InvalidInput(
                f"{root}: it holds Arrow files such as {name}, and no {arrow.STATE} to say which are its rows; "
                "name them, or for all use --format arrow"
            )
        raise InvalidInput(f"{root}: it holds no {lacks}{cause}")
    return [("folder", root)]


def _far_lists(root: Path, reading: Reading) -> list[Path]:
    """Lists that only their keys show to be transcripts. They may be notes, so a clip's own files overrule them."""
    refused = [path for path in reading.refused if path.is_relative_to(root)]
    lists = {path: keys for path in refused if (keys := transcripts.far_clips(path, reading))}
    named = {key.lower() for keys in lists.values() for key in keys}
    files = (name for _, names in tree.walk(root, reading.options) for name in names) if lists else ()
    described = (stem_and_suffix(name)[0] for name in files if name.lower().endswith(tuple(SIDECARS)))
    return list(lists) if named.isdisjoint(described) else []


def _was_imported_bare(root: Path, reading: Reading) -> bool:
    """Whether the branch has clips of this folder under their paths, and not as a list such as train.scp names them."""
    prefix = reading.options.prefix_for(root)
    bases = ((place.relative_to(root).parts, files) for place, files in tree.walk(root, reading.options))
    paths = ("/".join((*base, name)) for base, files in bases for name in files if is_audio_file(name))
    ids = (prefix + path for path in paths if text.is_text(path))
    while lot := list(islice(ids, CHUNK_ROWS)):
        if reading.naming.holds("id", lot, "id"):
            return True
    return False


def _manifests(folder: Path, reading: Reading) -> Iterator[tuple[str, Path]]:
    """The manifests of a folder or, if it has none, of the folders below it."""
    tree.require_finished(folder)
    files, folders = tree.listing(folder, reading.options)
    if found := _manifests_among(folder, files, reading):
        yield from found
        return
    if arrow.SPLITS in files and reading.options.format in (None, "arrow"):
        folders = arrow.without_old_splits(folder, folders, reading)
    for child in tree.subfolders(folder, folders):
        yield from _manifests(child, reading)


def _manifests_among(folder: Path, files: list[str], reading: Reading) -> list[tuple[str, Path]]:
    kind = reading.options.format
    others = [name for name in files if not is_audio_file(name)]
    if kind in (None, "kaldi") and any(
        name.lower() in ("wav.scp", "wav.scp.txt", "wav.scp.gz") for name in others
    ):
        return [("kaldi", kaldi.source_of(folder / "wav.scp"))]
    if kind in (None, "arrow") and arrow.STATE in others and (saved := arrow.saved_in(folder)) is not None:
        reading.used.extend([folder / arrow.STATE, folder / "dataset_info.json"])
        return [("arrow", path) for path in saved if not tree.is_skipped(folder, path.name, reading.options)]
    suffixes = _MANIFESTS if kind in (None, "audiofolder") else FORMATS[kind].suffixes
    names = [name for name in others if name.lower().endswith(suffixes)]
    if names and kind is None:
        names = sorted(set(names).difference(held_out_lists(folder, names, reading.options)))
    if names:
        names = sorted(set(names).difference(*sidecars_among(files).values()))
    any_case = {name.lower(): folder / name for name in names}
    lists = [any_case[name] for name in delimited.COMMON_VOICE_LISTS if name in any_case]
    if lists and (kind or _kind_in_folder(lists[0], reading)) == "common-voice":
        for path in filter(None, map(any_case.get, ("invalidated.tsv", "other.tsv"))):
            reading.note(f"{path} lists clips that were not validated; name it to import them")
            rows = delimited.read_common_voice(path, reading) if path.stat().st_size else ()
            reading.used.extend(
                [path, *(str(without_guess(row.audio)) for row in rows if isinstance(row, Row))]
            )
        return [("common-voice", path) for path in lists]
    paths = [folder / name for name in names]
    paths = list(filter(is_metadata, paths)) or ([] if kind == "audiofolder" else paths)
    kinds = [_kind_in_folder(path, reading) if kind in (None, "audiofolder") else kind for path in paths]
    found = [(each, path) for each, path in zip(kinds, paths, strict=True) if each]
    if kind in (None, "kaldi") and all(_rank(*source, reading) < 2 for source in found):
        lists = [folder / name for name in others if ".scp" in name.lower()]
        found = [("kaldi", path) for path in lists if kaldi.lists_audio(path, reading)] or found
    if not found and kind is None:  # beside a manifest, tars hold its audio
        return [("webdataset", folder / name) for name in others if name.lower().endswith(TARS)]
    return _lhotse_rows(found, reading)


def _kind_in_folder(path: Path, reading: Reading) -> str | None:
    """None for a file that is not a manifest. The inventory names it, and finds what that would lose."""
    name = path.name.lower()
    try:
        kind = _detect(path, reading, in_folder=True)
    except InvalidInput as error:
        is_aside = (
            isinstance(error, NotManifest)
            and not is_metadata(path)
            and tree.has_clips(reading.root, reading.options)
        )
        if not is_aside and not name.endswith(_OFTEN_NOT_MANIFESTS):
            raise
        reading.refused[path] = str(error)
        return None
    # Below the top, text files are mostly lists of what a manifest already has.
    is_copy = name.endswith(".txt") and path.parent != reading.root and kind not in ("librispeech", "stm")
    return None if is_copy else kind


def kind_of_unread(path: Path, reading: Reading) -> str | None:
    """The format of a file that the search for manifests passed by, if it looks like one."""
    is_table = reading.keys or path.name.lower().endswith((*JSON, *TABLES, ".parquet"))
    return _kind_in_folder(path, reading) if is_table and path.is_file() and path.name[0] != "." else None


def _lhotse_rows(found: list[tuple[str, Path]], reading: Reading) -> list[tuple[str, Path]]:
    """Cuts hold their supervisions, and supervisions bring in their recordings: only one kind gives rows."""
    if not any(kind in ("lhotse", "shar") for kind, _ in found):
        return found
    lists = {path: lhotse.kind_of(set(first_keys(path, reading))) for _, path in found}
    best = next((kind for kind in ("cuts", "supervisions", "recordings") if kind in lists.values()), None)
    for path, kind in lists.items():
        if kind and kind != best and (kind, best) != ("recordings", "supervisions"):
            reading.used.append(path)
            reading.note(f"{path} was not read: the folder's {best} are the samples")
    return [(kind, path) for kind, path in found if lists[path] == best]


def _detect(path: Path, reading: Reading, in_folder: bool = False) -> str:
    with versions.opened(path) as file:
        start = file.read(262)
    if start.startswith(b"PAR1") or path.suffix.lower() == ".parquet":
        return "parquet"
    if start.startswith(arrow.FILE_START) or path.suffix.lower() in arrow.SUFFIXES:
        return "arrow"
    if not reading.keys and (path.name.lower().endswith(TARS) or start[257:] == b"ustar"):
        return "webdataset"
    if not reading.keys and is_audio_file(path.name):
        return "folder"
    with text.reading_of(path):
        if (first := text.first_character(path, reading.options)) in ("{", "["):
            return _detect_json(path, reading, in_folder)
        if not first and Stamp.beside(path, replace(reading, exact={}, as_stored=set())):
            return "lhotse" if path.name.startswith("cuts.") else "nemo"  # an export of no rows
        return _detect_lines(path, reading) or _detect_delimited(path, reading, in_folder)


def _detect_json(path: Path, reading: Reading, in_folder: bool) -> str:
    keys = first_keys(path, reading)
    if not reading.keys and "audio_filepath" in keys:
        has_own_times = reading.options.time_columns or (
            start_column(keys) and not {"offset", "duration"} & keys.keys()
        )
        return "jsonl" if has_own_times else "nemo"
    if not reading.keys and lhotse.kind_of(set(keys)):
        return (
            "shar"
            if path.name.lower().startswith("cuts.") and lhotse.shar_tar_of(path).is_file()
            else "lhotse"
        )
    require_columns(keys := Nesting(keys, path, reading).columns, path, reading)
    if in_folder:
        _require_samples(keys, path, reading, always=text.is_keyed(path, reading.options))
    return "jsonl"


def _require_samples(columns: Columns, path: Path, reading: Reading, always: bool = False) -> None:
    """A table with neither audio nor text, beside clips, is about their speakers or the like."""
    if any(map(is_named_text, columns)) or audio_column(columns, path, reading) or is_metadata(path):
        return
    if always or (not reading.keys and tree.has_clips(reading.root, reading.options)):
        raise NotManifest(f"{path}: no column names audio; if one does, use --audio-column")


def _detect_lines(path: Path, reading: Reading) -> str | None:
    if reading.keys or reading.options.header:
        return None
    lines = text.head(path, reading.options, 50)
    if path.suffix.lower() == ".stm" or (not reading.options.id_column and transcripts.is_stm(lines)):
        return "stm"
    if is_checksum(lines[0]):
        raise NotManifest(f"{path}: it lists checksums")
    if fairseq.is_manifest(lines):
        return "fairseq"
    return "librispeech" if transcripts.is_list(path, lines, reading) else None


def _detect_delimited(path: Path, reading: Reading, in_folder: bool) -> str:
    dialect = text.sniff(path, reading.options)
    names, first = delimited.header_of(dialect, path, reading), dialect.first
    table = "tsv" if dialect.separator == "\t" else "csv"
    if reading.keys:
        return table
    lower = set(map(folded, names))
    if {"client_id", "path"} <= lower and {"sentence", "up_votes"} & lower and "id" not in lower:
        return "common-voice"
    if id_column(dict.fromkeys(names), path, reading) is None and not reading.options.id_column:
        if len(first) == len(delimited.FLEURS_COLUMNS) and is_audio_file(first[1]):
            return "fleurs"
        if is_audio_file(first[0]):
            return "list"
        has_header = find_column(names, TRANSCRIPT_COLUMNS + SPEAKER_COLUMNS)
        like_ljspeech = (
            dialect.separator == "|"
            or tree.named(path.parent, "wavs").is_dir()
            or re.match(r"LJ\d", first[0])
        )
        if (
            like_ljspeech
            and not has_header
            and len(first) in (2, 3)
            and re.fullmatch(r"\S+", first[0])
            and first[1]
        ):
            return "ljspeech"
    delimited.require_header(columns := delimited.first_values(dialect, names, path, reading), path, reading)
    if in_folder:
        _require_samples(columns, path, reading)
    return table
