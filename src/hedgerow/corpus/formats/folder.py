"""A folder of audio files, perhaps with a transcript or a JSON object for each.

`x.txt`, `x.lab`, `x.json`, `x.original.txt` and `x.normalized.txt` describe `x.wav`, from any folder, and
`x_mic1.wav` from another, as in VCTK. Two that differ are reported, unless only in line breaks, as Whisper's
do. Speech Commands' lists give a `split`.
"""

from __future__ import annotations

import os
import re
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

import xxhash

from hedgerow.corpus import payloads, text, tree, versions
from hedgerow.corpus.formats.webdataset import add_field
from hedgerow.corpus.lookup import Lookup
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
_NO_CLIP = "it describes a clip that is not there"
_MICROPHONE = re.compile(r"[-_.]mic[-_]?\w{0,2}$")  # the same words, recorded twice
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


class _Apart:
    """Pairs clips with the files of their name that describe them from another folder, as VCTK's txt/ does."""

    def __init__(self, root: Path, options: Options, pairs: Lookup) -> None:
        self.root, self._pairs = root, pairs
        self._suffixes: set[str] = set()
        self._mirrored: set[bytes] = (
            set()
        )  # the folders of such files whose paths differ from some clips' in one place
        self._homes: set[str] = set()  # the clips' folders that have any such file
        self._repeating: set[tuple[str, bytes]] = (
            set()
        )  # a key's path, and a folder whose names it does not tell apart
        self._places: dict[
            Path, set[str]
        ] = {}  # each folder of such files, with the shapes of the names that were used
        for folder, files in tree.walk(root, options):
            others = [name for name in files if name.lower().endswith(tuple(SIDECARS)) and text.is_text(name)]
            for name in set(others).difference(*sidecars_among(files).values()) if others else ():
                stem, suffix = stem_and_suffix(name)
                self._suffixes.add(suffix)
                self._places.setdefault(folder, set())
                pairs.add(stem, True)
                self._enter(folder, stem, suffix, os.fsencode(folder / name))
        for folder, files in tree.walk(root, options) if self._suffixes else ():
            for stem in self._named(filter(is_audio_file, files)):
                self._homes.add(str(folder))
                self._enter(folder, stem, "", os.fsencode(folder))
                for key in self._keys(folder, stem)[:-1]:
                    texts: Iterable[bytes] = filter(
                        None, (pairs.get(key + suffix) for suffix in self._suffixes)
                    )
                    self._mirrored.update(os.path.dirname(file) for file in texts)

    def _named(self, clips: Iterable[str]) -> Iterator[str]:
        for stem in (tree.stem(clip).lower() for clip in clips if text.is_text(clip)):
            yield from islice(filter(self._pairs.get, (stem, _MICROPHONE.sub("", stem))), 1)

    def _keys(self, folder: Path, stem: str) -> list[str]:
        """A name alone, and its path with any one folder left open."""
        parts = folder.relative_to(self.root).parts
        paths = ((*parts[:at], "", *parts[at + 1 :]) for at in range(len(parts)))
        return [f"{path!a}/{stem}/" for path in (*paths, ())]

    def _enter(self, folder: Path, stem: str, suffix: str, value: bytes) -> None:
        for key in self._keys(folder, stem):
            if not self._pairs.add(key + suffix, value) and (first := self._pairs.get(key + suffix)) != value:
                self._pairs.put(key + suffix, False)
                for each in filter(None, (first, value)) if not suffix else ():
                    self._repeating.add((key.partition("/")[0], each))

    def describing(self, folder: Path, clip: str) -> dict[str, str]:
        """Each file with its field. A pair counts only under a key that fits no other file or clip."""
        found: dict[str, str] = {}
        for stem in self._named([clip]) if str(folder) in self._homes else ():
            keys = list(filter(self._pairs.get, self._keys(folder, stem)))
            for suffix in sorted(self._suffixes):
                files = {self._pairs.get(key + suffix) for key in keys if self._is_sure(key, suffix, folder)}
                if len(files := files - {None, False}) == 1:
                    found[file := os.fsdecode(files.pop())] = SIDECARS[suffix]
                    self._pairs.add(f"/{file!a}", True)
                    self._places[Path(file).parent].add(_shape(Path(file).name))
        return found

    def _is_sure(self, key: str, suffix: str, folder: Path) -> bool:
        """A name that fits one clip may be that of another, which is missing, where the file's neighbours belong."""
        if (key.partition("/")[0], os.fsencode(folder)) in self._repeating:
            return False
        place = os.path.dirname(self._pairs.get(key + suffix) or b"")
        is_level = len(Path(os.fsdecode(place)).parts) == len(folder.parts)
        return not (key.startswith("()/") and is_level and place in self._mirrored)

    def orphans(self, reading: Reading) -> Iterator[Problem]:
        """Once all clips are described, the files that are named like those used, and have no clip."""
        for folder, shapes in self._places.items():
            files = tree.listing(folder, reading.options)[0] if shapes else []
            for name in sorted(set(files).difference(*sidecars_among(files).values())):
                if _shape(name) in shapes and not self._pairs.get(f"/{str(folder / name)!a}"):
                    keys = self._keys(folder, stem_and_suffix(name)[0])
                    has_near = any(self._pairs.get(key) is not None for key in keys[:-1])
                    if not has_near and (
                        self._pairs.get(keys[-1]) is None or os.fsencode(folder) in self._mirrored
                    ):
                        reading.used.append(folder / name)
                        yield Problem(str(folder / name), 0, _NO_CLIP)


def _shape(name: str) -> str:
    return re.sub(r"\d+", "0", name)


def stem_and_suffix(name: str) -> tuple[str, str]:
    suffix = next(filter(name.lower().endswith, SIDECARS))
    return tree.stem(name[: -len(suffix)]).lower(), suffix


def read(path: Path, reading: Reading) -> Iterator[Item]:
    if path.is_dir():
        with Lookup() as pairs:
            apart = _Apart(path, reading.options, pairs)
            yield from _read_folder(path, "", reading, None, apart)
            yield from apart.orphans(reading)
    else:
        yield Row(path.name, {}, str(path), 0)


def _read_folder(
    folder: Path, prefix: str, reading: Reading, splits: dict[str, str] | None, apart: _Apart
) -> Iterator[Item]:
    """`splits` holds the ids that a list above has held out."""
    tree.require_finished(folder)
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
    abouts = _sidecars_of(folder, clips, sidecars, apart)
    for name in clips:
        record: dict[str, Any] = dict(label)
        try:
            if not text.is_text(prefix + name):
                raise BadRow("its name is not UTF-8")
            if splits is not None:
                record["split"] = splits.get(prefix + name, rest)
            row = Row(prefix + name, record, base + name, 0)
            if about := abouts.get(name):
                reading.used.extend(about)
                for file in about:
                    reading.require_shown(file, str(reading.root))
                row.files = payloads.own_files(base + name, about)
                record |= _description(about)
            yield row
        except (BadRow, OSError) as error:
            yield Problem(base + name, 0, str(error))
    yield from _orphans(base, described, [name for name in others if name not in lists], reading)
    for child in tree.subfolders(folder, folders):
        yield from _read_folder(child, f"{prefix}{child.name}/", reading, splits, apart)


def _sidecars_of(
    folder: Path, clips: list[str], beside: dict[str, dict[str, str]], apart: _Apart
) -> dict[str, dict[str, str]]:
    """For each clip that has any, its files with their fields. Every pass must find the same."""
    base, found = os.path.join(folder, ""), {}
    for name in clips:
        about = {base + file: field for file, field in beside.get(name.rpartition(".")[0], {}).items()}
        far = apart.describing(folder, name)
        if about := about | {file: field for file, field in far.items() if field not in about.values()}:
            found[name] = about
    if not versions.note(f"{apart.root}\0{folder}", xxhash.xxh3_128_hexdigest(ascii(found).encode())):
        raise versions.changed(str(folder))
    return found


def _description(sidecars: dict[str, str]) -> dict[str, Any]:
    record: dict[str, Any] = {}
    givers: dict[str, str] = {}
    for file in sorted(sidecars, key=lambda file: sidecars[file] != "json"):
        own: dict[str, Any] = {}
        add_field(own, sidecars[file], versions.contents(file))
        for name, value in own.items():
            first, giver = record.setdefault(name, value), givers.setdefault(name, file)
            if (
                giver != file
                and first != value
                and not (sidecars[giver] == "json" and _is_in_lines(first, value))
            ):
                raise BadRow(
                    f"{giver} and {file} give it two values for {name!r}; mend one, or leave it out with --skip"
                )
    return record


def _is_in_lines(whole: object, lines: object) -> bool:
    """Whether two texts differ only by line breaks and the spaces beside them, as Whisper's JSON and text do."""
    if not (isinstance(whole, str) and isinstance(lines, str)):
        return False
    for line in map(str.strip, lines.split("\n")):
        if not (whole := whole.lstrip()).startswith(line):
            return False
        whole = whole[len(line) :]
    return not whole.strip()


def _orphans(base: str, described: set[str], others: list[str], reading: Reading) -> Iterator[Problem]:
    """A file named as the clips' own are, but for its digits, describes a clip that is missing."""
    patterns = set(map(_shape, described)) if others else set()
    for name in others:
        if _shape(name) in patterns:
            reading.used.append(base + name)
            yield Problem(base + name, 0, _NO_CLIP)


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
