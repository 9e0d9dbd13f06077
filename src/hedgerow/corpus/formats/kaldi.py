"""Kaldi data directories. Their files are joined by key, never by line.

It reads `text`, `utt2spk`, `utt2lang`, `utt2dur` and `spk2gender`. A list such as `val_wav.scp` goes with
`val_text`, or else `text`.
"""

from __future__ import annotations

import re
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from typing import Any

from hedgerow.corpus import text, tree
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import (
    Audio,
    BadRow,
    Item,
    Problem,
    Reading,
    Recording,
    Row,
    Segment,
    Span,
)
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.times import as_seconds
from hedgerow.corpus.tree import Locator, working_folders
from hedgerow.errors import InvalidInput

FILES = ("wav.scp", "segments", "text", "utt2spk", "utt2lang", "utt2dur", "spk2gender")
_UTTERANCE_COLUMNS = {"text": "text", "utt2spk": "speaker", "utt2lang": "language"}
_BROKEN = " "  # no line has this key; it marks a file that had an unreadable one
_ENTRY = re.compile(r"[ \t]*([^ \t]+)[ \t]*(.*)", re.S)
_ARCHIVE_OFFSET = re.compile(r"(.+):(\d{1,18})")


def read(path: Path, reading: Reading) -> Iterator[Item]:
    files = files_of(path)
    if "wav.scp" not in files:
        raise InvalidInput(f"{path.parent}: not a Kaldi data directory: it has no wav.scp")
    utterances = _utterance_list(files)
    reading.used.extend(files.values())
    locate = Locator(working_folders(utterances), reading.options)
    with ExitStack() as stack:
        tables = {}
        for name, file in files.items():
            if file == utterances:
                continue
            tables[name] = table = stack.enter_context(Lookup())
            for entry in _entries(file, reading):
                if isinstance(entry, Problem):
                    table.add(_BROKEN, True)
                    yield entry
                elif not table.add(entry[1], entry[2]) and table.get(entry[1]) != entry[2]:
                    table.put(entry[1], False)  # no value of it can be trusted
        seen = stack.enter_context(Lookup())
        for entry in _entries(utterances, reading):
            if isinstance(entry, Problem):
                yield entry
                continue
            line, key, rest = entry
            seen.add(key, True)
            try:
                yield _row(key, rest, line, tables, locate, reading)
            except BadRow as error:
                yield Problem(str(utterances), line, str(error), key)
        for entry in _entries(files["text"], reading) if "text" in tables else ():
            if not isinstance(entry, Problem) and not seen.get(entry[1]):
                yield Problem(str(files["text"]), entry[0], f"it is not in {utterances.name}", entry[1])


def files_of(member: Path) -> dict[str, Path]:
    """Those that go with this one, by their usual names. An editor may have changed the case, or added .txt.

    Beside a list of another name, such as val_wav.scp, files with the same added words come first: val_text.txt.
    """
    folder = member.parent
    found = {name: tree.named(folder, name, f"{name}.txt", f"{name}.gz") for name in FILES}
    if is_other_list(member.name):
        found["wav.scp"], added = member, _words(member.name) - {"wav", "audio", "scp"}
        tree.unskip(folder, lambda name: _words(name) - added <= {*FILES})
        for file in sorted(folder.iterdir()):
            found |= {name: file for name in FILES[1:] if _words(file.name) == {name, *added}}
    return {name: file for name, file in found.items() if file.is_file()}


def _words(name: str) -> set[str]:
    return set(re.split("[-_.]", name.lower())) - {"txt", "gz"}


def is_other_list(name: str) -> bool:
    return re.fullmatch(r"(?i)(?!wav\.scp).+\.scp(\.txt|\.gz)?", name) is not None


def lists_audio(path: Path, reading: Reading) -> bool:
    """Whether this is a wav.scp under another name. Other lists hold features or vectors."""
    if not is_other_list(path.name):
        return False
    entries = (entry for entry in islice(_entries(path, reading), 20) if not isinstance(entry, Problem))
    words = (word for *_, rest in entries for word in rest.split())
    return "wav" in _words(path.name) or any(map(is_audio_file, words))


def _utterance_list(files: dict[str, Path]) -> Path:
    return files.get("segments") or files["wav.scp"]


def source_of(member: Path) -> Path:
    """The file that stands for a data directory, or for a list of another name."""
    files = files_of(member)
    return member if is_other_list(member.name) or "wav.scp" not in files else _utterance_list(files)


def _entries(path: Path, reading: Reading) -> Iterator[tuple[int, str, str] | Problem]:
    for item in text.lines(path, reading.options):
        if isinstance(item, Problem):
            yield item
        elif match := _ENTRY.match(item[1]):
            yield item[0], match[1], match[2]


def _value(tables: dict[str, Lookup], file: str, key: str) -> str:
    value: str | bool | None = tables[file].get(key)
    if not isinstance(value, str):
        raise BadRow(f"{key} is not in {file}" if value is None else f"{file} has two values for {key}")
    return value if file == "text" else value.rstrip()


def _row(key: str, rest: str, line: int, tables: dict[str, Lookup], locate: Locator, reading: Reading) -> Row:
    record: dict[str, Any] = {
        column: _value(tables, file, key) for file, column in _UTTERANCE_COLUMNS.items() if file in tables
    }
    if "spk2gender" in tables and "speaker" in record:
        gender = tables["spk2gender"].get(record["speaker"])
        if gender is None and tables["spk2gender"].get(_BROKEN):
            raise BadRow("its speaker may be on a line of spk2gender that cannot be read")
        if isinstance(gender, str) or not reading.corrected:
            record["gender"] = (gender or "").rstrip() or None
    if "wav.scp" not in tables:  # it is the list of utterances itself
        if "utt2dur" in tables:
            record["duration"] = as_seconds(_value(tables, "utt2dur", key), "duration")
        return Row(key, record | {"source": rest.rstrip()}, _recording(rest.rstrip(), locate), line)
    if len(fields := rest.split()) not in (3, 4):
        raise BadRow("a segment is an utterance, a recording, a start and an end")
    source, start = _value(tables, "wav.scp", fields[0]), as_seconds(fields[1], "start")
    end = None if re.fullmatch(r"-1(\.0*)?", fields[2]) else as_seconds(fields[2], "end")
    if end is not None and end <= start:
        raise BadRow(f"it ends at {end:g} s, which is not after its start")
    duration = None if end is None else round(end - start, 9)
    record |= {"recording_id": fields[0], "start": start, "end": end, "duration": duration, "source": source}
    if fields[3:] and not re.fullmatch("[0-9]{1,4}", fields[3]):
        raise BadRow(f"its channel is not a number: {fields[3]!r}")
    channels = tuple(map(int, fields[3:])) or None
    audio: Audio = _recording(source, locate)
    if start or end or channels:
        audio = Segment(_recording(source, locate), start, duration, channels)
    return Row(key, record | ({"channel": list(channels)} if channels else {}), audio, line)


def _recording(source: str, locate: Locator) -> Recording:
    if not (match := _ARCHIVE_OFFSET.fullmatch(source)):
        return locate(source)
    archive = locate(match[1])
    return Span(archive, int(match[2]), None) if isinstance(archive, str) else archive
