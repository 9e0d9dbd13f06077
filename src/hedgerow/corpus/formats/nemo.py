"""NeMo manifests, with loose or tarred audio.

`text_filepath` fills `text`. Rows marked `_skipme` are kept. Tarred audio lies in the tar numbered
`shard_id`. A `duration` with no `offset` means the file's beginning.
"""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

from hedgerow.corpus import payloads, text, tree, versions
from hedgerow.corpus.formats.jsonl import rows_of
from hedgerow.corpus.formats.roles import segment_id
from hedgerow.corpus.formats.tars import Tar
from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.model import (
    Audio,
    BadRow,
    Head,
    Item,
    Problem,
    Reading,
    Recording,
    Row,
    Segment,
    Span,
    Unreadable,
    take_id,
)
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.stamp import Stamp
from hedgerow.corpus.times import as_seconds, span_columns
from hedgerow.corpus.tree import Locator

_SLICE_SUFFIX = re.compile(r"-sub\d+(?=\.[^.]*$|$)")


def read(path: Path, reading: Reading) -> Iterator[Item]:
    locate = Locator([path.parent], reading.options)
    stamp = Stamp.beside(path, reading)

    def make(record: dict[str, Any], line: int) -> Row:
        if stamp and "audio_filepath" in record:
            return stamp.row(record["id"], record, locate(record["audio_filepath"]), line, reading)
        written = record.get("audio_filepath")
        is_files = isinstance(written, list) and all(isinstance(file, str) and file for file in written)
        if not written or not (is_files or isinstance(written, str)):
            raise BadRow("it has no audio_filepath")
        record["audio_filepath"] = sample = ",".join(written) if is_files else str(written)
        tarred = "shard_id" in record and shards.tars
        recording = shards.find(str(record["shard_id"]), sample) if tarred else locate(written)
        audio: Audio = recording
        for name in ("offset", "duration"):
            if record.get(name) is not None:
                record[name] = as_seconds(record[name], name)
        offset, duration = record.get("offset"), record.get("duration")
        if offset is not None:
            sample = segment_id(sample, offset, duration)
        if record.get("payload_start") is not None:  # as in a table, that says where it is in the whole file
            audio = recording
        elif offset is not None or (tarred and _SLICE_SUFFIX.search(sample)):
            audio = Segment(recording, offset or 0.0, duration or None)
        elif duration:
            audio = Head(recording, duration, _doubt(record))
        files = []
        if record.get("text") is None and record.get("text_filepath"):
            files = payloads.own_files(recording, [str(file := locate(record["text_filepath"]))])
            record["text"] = _read_text(file, reading)
            reading.used.append(str(file))
        if "_skipme" in record:  # a flag on some lines, a reason on others
            record["_skipme"] = str(record["_skipme"]) if record["_skipme"] else None
            if record["_skipme"]:
                reading.note("rows that NeMo would skip were kept, and have a value in the column _skipme")
        if reading.options.id_column:
            sample = take_id(record, reading.options.id_column)
        return Row(sample, record, audio, line, files=files)

    with Lookup() as members:
        shards = _Shards(path, reading, members)
        yield from rows_of(path, reading, make)


def _doubt(record: dict[str, Any]) -> str:
    for start in filter(record.get, span_columns(frozenset(record)).starts[:1]):
        return (
            f"NeMo would ignore its {start} and take the file's beginning; to cut there, use --format jsonl"
        )
    return ""


def _read_text(file: Recording, reading: Reading) -> str:
    if isinstance(file, str) and reading.owns(file):
        tree.fetch(file)
    if not isinstance(file, str) or not os.path.isfile(file):
        raise BadRow("its text_filepath is not a file that exists")
    if not reading.owns(file):
        raise BadRow(f"its text_filepath is hidden, or outside the corpus's folder and --audio-root: {file}")
    try:
        return text.decode(versions.contents(file)).rstrip("\r\n")
    except (OSError, ValueError) as error:
        raise BadRow(f"its text_filepath cannot be read: {error}") from None


def _member(tar: Path, name: str) -> str:
    return ascii(f"{tar}/{name}")


class _Shards:
    """The tars of a tarred set, which are beside the manifest or one folder up."""

    def __init__(self, manifest: Path, reading: Reading, members: Lookup) -> None:
        self._manifest, self._reading, self._members = manifest, reading, members
        self._indexed: dict[str, Problem | None] = {}  # each shard's damage
        self._named: set[str] = set()

    @cached_property
    def tars(self) -> dict[str, list[Path]]:
        root, here = self._reading.options.audio_root, self._manifest.absolute().parent
        found: dict[str, list[Path]] = {}
        for folder in [Path(root)] if root else [here, here.parent]:
            for name in [] if found else tree.names_in(folder):
                if number := re.search(r"(\d+)\.tar$", name):
                    found.setdefault(str(int(number[1])), []).append(folder / name)
        return found

    def find(self, shard: str, written: str) -> Recording:
        tars = self.tars.get(shard, [])
        if shard not in self._named:
            self._named.add(shard)
            self._reading.used.extend(tars)
        if len(tars) != 1 or not self._reading.wants_audio_in(tars[0]):
            return Unreadable(f"{len(tars)} tars are numbered {shard}, and its audio needs one")
        if shard not in self._indexed:
            self._indexed[shard] = self._index(shard, tars[0])
        stem, suffix = os.path.splitext(_SLICE_SUFFIX.sub("", written))
        for name in (written, stem + suffix, re.sub("[/.]", "_", stem) + suffix):
            if place := self._members.get(f"{shard}/{name}"):
                self._reading.tarred.put(_member(tars[0], name), None)
                if place is True:
                    return Unreadable(f"{tars[0]} holds {name} twice")
                return Span(str(tars[0]), *place)
        return Unreadable(str(self._indexed[shard] or f"its audio is not in {tars[0]}"))

    def _index(self, shard: str, path: Path) -> Problem | None:
        last, is_named = None, self._reading.in_folder and self._reading.owns(str(path))
        with Tar(path) as tar:
            for member in tar.members():
                if member.size >= 0 and not tar.compressed:
                    if not self._members.add(last := f"{shard}/{member.name}", member[1:]):
                        self._members.put(last, True)
                    is_clip = is_audio_file(member.name) and tree.stem(member.name)[:1] != "."
                    if is_clip and is_named:
                        self._reading.tarred.add(
                            _member(path, member.name), os.fsencode(f"{path}/{member.name}")
                        )
        if tar.damage and last:
            self._members.put(last, None)
        return tar.damage
