"""WebDataset tars.

The id is a member's path up to the first dot, or a later one that all its members share. `txt` and `cls` are
text, each key of `json` is a column, and other members stay bytes.
"""

from __future__ import annotations

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hedgerow.corpus import text
from hedgerow.corpus.formats.tars import Member, Tar
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import Audio, BadRow, Item, Opaque, Problem, Reading, Row, Unreadable, take_id
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.packing import POINTER, is_pointer
from hedgerow.corpus.stamp import Stamp

_NAME = re.compile(r"((?:.*/)?[^./]+)\.([^/]+)", re.S)
_NOT_DATA = re.compile(r"__[^/]*__($|/)|(.*/)?\.[^/]*$", re.S)  # metadata, and hidden files such as ._a.wav
_TEXT_FIELDS = ("txt", "text", "normalized_text", "transcript", "cls", "lab")


def read(path: Path, reading: Reading) -> Iterator[Item]:
    # Members are grouped over the whole tar, since one packed in another order would give half-samples.
    with Tar(path) as tar, Lookup() as samples:
        key, has_audio, scattered = None, False, False
        for member in tar.members():
            if _NOT_DATA.match(member.name):
                continue
            if not (match := _NAME.fullmatch(member.name)):
                reading.note(f"{path}: members with no suffix belong to no sample, and were not read")
                continue
            previous, key, entry = key, match[1], (match[2].lower(), *member)
            has_audio = has_audio or _is_payload(entry[0], reading)
            if not samples.add(key, [entry]):
                samples.put(key, [*samples.get(key), entry])
                scattered = scattered or key != previous
        if key is None and not tar.damage:
            reading.note(f"{path}: the tar holds no samples")
        if stamp := Stamp.decode(tar.comment):
            stamp.settle(reading)
        for number, (sample, entries) in enumerate(samples.items(), 1):
            try:
                if tar.damage and (scattered or sample == key):
                    raise BadRow("it may be incomplete: the tar breaks off")
                fields = {field: Member(*member) for field, *member in entries}
                if len(fields) < len(entries):
                    raise BadRow("the tar holds one of its members twice")
                if stamp and "json" in fields:
                    yield _exported(stamp, fields, number, tar, reading)
                    continue
                for name, own in _samples_in(sample, fields, reading).items():
                    yield _row(name, own, number, tar, reading, has_audio)
            except BadRow as error:
                yield Problem(str(path), number, str(error), sample)
        if tar.damage:
            yield tar.damage


def _is_payload(field: str, reading: Reading) -> bool:
    chosen = reading.options.audio_column
    return field == chosen.lower() if chosen else field == "payload" or is_audio_file(f".{field}")


def _samples_in(key: str, fields: dict[str, Member], reading: Reading) -> dict[str, dict[str, Member]]:
    """Where all the members go on alike after the first dot, as `a_0.5.wav` and `a_0.5.txt`, it is the id's."""
    stems = [field.rpartition(".")[0] for field in fields if "." in field and is_audio_file(field)]
    if not stems or reading.options.audio_column:
        return {key: fields}
    samples: dict[str, dict[str, Member]] = {}
    for field, member in fields.items():
        stem = max((stem for stem in stems if field.startswith(f"{stem}.")), key=len, default=None)
        if stem is None:
            return {key: fields}
        samples.setdefault(member.name[: len(key) + 1 + len(stem)], {})[field[len(stem) + 1 :]] = member
    if len(fields) == 1:
        reading.note("a member's name has several dots, and its id stops at the first, as in WebDataset")
    return samples if all(len(own) > 1 for own in samples.values()) else {key: fields}


def _row(
    key: str, fields: dict[str, Member], number: int, tar: Tar, reading: Reading, has_audio: bool
) -> Row:
    clips = [field for field in fields if _is_payload(field, reading)]
    if len(clips) > 1:
        raise BadRow(f"it has several audio members ({', '.join(clips)}); choose one with --audio-column")
    audio: Audio = Unreadable("it has no audio member") if has_audio else None
    if clips:
        audio = tar.recording(fields.pop(clips[0]), reading)
    record: dict[str, Any] = {}
    for field, member in fields.items():
        add_field(record, field, tar.read(member))
    if reading.options.id_column:
        key = take_id(record, reading.options.id_column)
    elif record.get("id") == key:
        del record["id"]
    size = sum(member.size for member in fields.values()) + (len(audio) if isinstance(audio, bytes) else 0)
    return Row(key, record, audio, number, size)


def _exported(stamp: Stamp, fields: dict[str, Member], number: int, tar: Tar, reading: Reading) -> Row:
    clip = next((fields.pop(field) for field in list(fields) if _is_payload(field, reading)), None)
    audio = clip and (tar.recording(clip, reading) if clip.size else Opaque())
    record: dict[str, Any] = {}
    said = fields.pop("txt", None)
    for field, member in fields.items():
        add_field(record, field, tar.read(member))
    texts = (value.encode() for value in record.values() if isinstance(value, str))
    if said and (data := tar.read(said)) not in texts:  # unless it was edited, it is a copy of a column
        add_field(record, "txt", data)
    row = stamp.row(record.pop("id", None), record, audio, number, reading)
    row.fields |= record
    row.size = fields["json"].size + (len(audio) if isinstance(audio, bytes) else 0)
    return row


def add_field(record: dict[str, Any], field: str, data: bytes) -> None:
    """Text fields are decoded, a `json` object gives a column for each key, and the rest stay bytes."""
    try:
        if is_pointer(data):
            raise ValueError(f"it is {POINTER}")
        if field == "json":
            value = text.parse_json(text.decode(data))
            columns = value if isinstance(value, dict) else {field: value}
        else:
            columns = {field: text.decode(data) if field.rpartition(".")[2] in _TEXT_FIELDS else data}
    except ValueError as error:
        raise BadRow(f"its {field} cannot be read: {error}") from None
    for name, value in columns.items():
        if record.setdefault(name, value) is not value and record[name] != value:
            raise BadRow(f"it has two values for {name!r}")
