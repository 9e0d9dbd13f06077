"""A folder of audio files, perhaps with a transcript or a JSON object beside each."""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hedgerow.corpus import text, tree
from hedgerow.corpus.formats.webdataset import add_field
from hedgerow.corpus.model import BadRow, Item, Options, Problem, Reading, Row
from hedgerow.corpus.names import is_audio_file
from hedgerow.errors import InvalidInput

SIDECARS = {
    ".normalized.txt": "normalized_text",
    ".original.txt": "text",
    ".txt": "text",
    ".lab": "text",
    ".json": "json",
}
_SPLITS = {"test": "test", "val": "validation", "dev": "dev", "eval": "eval", "train": "train"}
_SPLIT_LIST = re.compile(rf"(?i)(?<![a-z])({'|'.join(_SPLITS)}).*\.(txt|lst|list)$")


def sidecars_among(files: list[str]) -> dict[str, dict[str, str]]:
    """For each clip's stem, the files that describe it, each with its field."""
    others = [name for name in files if name.lower().endswith(tuple(SIDECARS))]
    stems = {name.rpartition(".")[0] for name in files if is_audio_file(name)} if others else set()
    any_case = {stem.lower(): stem for stem in stems}
    found: dict[str, dict[str, str]] = {}
    for name in others:
        for suffix, field in SIDECARS.items():
            stem = tree.stem(name[: -len(suffix)])  # of a.txt, or of a.wav.txt
            if name.lower().endswith(suffix) and stem.lower() in any_case:
                stem = stem if stem in stems else any_case[stem.lower()]
                found.setdefault(stem, {})[name] = field
                break
    return found


def held_out_lists(folder: Path, files: list[str], options: Options) -> dict[str, str]:
    """Lists of paths for testing and validation, with none for training, as in Speech Commands."""
    lists = {}
    for name in files:
        if name.lower().endswith((".txt", ".lst", ".list")) and (match := _SPLIT_LIST.search(name)):
            try:
                lines = [line.strip() for line in text.head(folder / name, options, 20)]
            except InvalidInput:
                continue
            if any(
                is_audio_file(line) and line[0] != "/" and os.path.isfile(folder / line) for line in lines
            ):
                lists[name] = _SPLITS[match[1].lower()]
    return {} if "train" in lists.values() else lists


def read(path: Path, reading: Reading) -> Iterator[Item]:
    if path.is_dir():
        yield from _read_folder(path, "", reading, None)
    else:
        yield Row(path.name, {}, str(path), 0)


def _read_folder(
    folder: Path, prefix: str, reading: Reading, splits: dict[str, str] | None
) -> Iterator[Item]:
    """`splits` holds the ids that a list above has held out."""
    files, folders = tree.listing(folder, reading.options)
    clips = list(filter(is_audio_file, files))
    others = sorted(set(files).difference(clips)) if len(clips) < len(files) else []
    base, sidecars = os.path.join(folder, ""), sidecars_among(files) if others else {}
    described = {name for names in sidecars.values() for name in names}
    others = [name for name in others if name not in described]
    if lists := held_out_lists(folder, others, reading.options):
        splits = dict(splits or {})
        yield from _read_splits(folder, prefix, lists, reading, splits)
    reading.used.extend([base + name for name in described])
    rest = None if folder.name.startswith("_") else "train"  # _background_noise_ is in no split
    label = {"label": folder.name} if prefix else {}
    for name in clips:
        record: dict[str, Any] = dict(label)
        try:
            if not text.is_text(prefix + name):
                raise BadRow("its name is not UTF-8")
            if splits is not None:
                record["split"] = splits.get(prefix + name, rest)
            if sidecars:
                record |= _description(folder, sidecars.get(name.rpartition(".")[0], {}))
            yield Row(prefix + name, record, base + name, 0)
        except (BadRow, OSError) as error:
            yield Problem(base + name, 0, str(error))
    yield from _orphans(base, described, [name for name in others if name not in lists], reading)
    for child in tree.subfolders(folder, folders):
        yield from _read_folder(child, f"{prefix}{child.name}/", reading, splits)


def _description(folder: Path, sidecars: dict[str, str]) -> dict[str, Any]:
    record: dict[str, Any] = {}
    for name, field in sidecars.items():
        add_field(record, field, (folder / name).read_bytes())
    return record


def _orphans(base: str, described: set[str], others: list[str], reading: Reading) -> Iterator[Problem]:
    """A file named as the clips' own are, but for its digits, describes a clip that is missing."""
    patterns = {re.sub(r"\d+", "0", name) for name in described} if others else set()
    for name in others:
        if re.sub(r"\d+", "0", name) in patterns:
            reading.used.append(base + name)
            yield Problem(base + name, 0, "it describes a clip that is not there")


def _read_splits(
    folder: Path, prefix: str, lists: dict[str, str], reading: Reading, splits: dict[str, str]
) -> Iterator[Problem]:
    for name, split in lists.items():
        reading.used.append(folder / name)
        for item in text.lines(folder / name, reading.options):
            if isinstance(item, Problem):
                raise InvalidInput(f"{item}; a clip that it holds out would be taken for training")
            clip = os.path.normpath(item[1].strip().replace("\\", "/"))
            if not os.path.isfile(folder / clip):
                yield Problem(str(folder / name), item[0], f"audio file not found: {folder / clip}")
            elif splits.setdefault(prefix + clip, split) != split:
                raise InvalidInput(f"{folder / name}:{item[0]}: {clip} is in two splits")
