"""What an export says of itself, so that importing it gives the same columns, with the same types and audio.

`hedgerow import out` reads back the ids, payloads, types and values that the export wrote. Attached keys come
back as columns named `producer.key`, or `source_producer.key` if that is taken, shortened to 200 bytes.
`import/duration` is measured again.
"""

from __future__ import annotations

import hashlib
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import xxhash

from hedgerow.corpus import text, tree, versions
from hedgerow.corpus.json_values import has_permutation
from hedgerow.corpus.model import Audio, BadRow, Reading, Row, as_id, take_id


class _Stored(msgspec.Struct, kw_only=True, omit_defaults=True):
    hedgerow_schema: bytes = b""
    # In its place, if JSON has tensors with their permutations applied. Releases up to 0.5.0 would misread those.
    hedgerow_permuted_schema: bytes = b""
    renamed: dict[str, str]
    digest: str


class Stamp:
    """The columns besides `id` and `payload`, and the names under which some had to be written."""

    def __init__(self, schema: pa.Schema, renamed: dict[str, str], as_stored: bool = False) -> None:
        self.types = {field.name: field.type for field in schema if field.name not in ("id", "payload")}
        self.renamed, self._as_stored = renamed, as_stored

    @classmethod
    def of(cls, schema: pa.Schema, taken: Collection[str]) -> Stamp:
        """Columns whose names the format has `taken` are written as source_NAME."""
        renamed: dict[str, str] = {}
        for name in filter(taken.__contains__, schema.names):
            free = f"source_{name}"
            while free in schema.names or free in renamed.values():
                free = f"source_{free}"
            renamed[name] = free
        return cls(schema, renamed)

    def written(self, name: str) -> str:
        return self.renamed.get(name, name)

    def encode(self, manifest: Path | None = None) -> bytes:
        schema = pa.schema(self.types).serialize().to_pybytes()
        stored = _Stored(renamed=self.renamed, digest=_digest(manifest))
        if any(map(has_permutation, self.types.values())):
            stored.hedgerow_permuted_schema = schema
        else:
            stored.hedgerow_schema = schema
        return msgspec.json.encode(stored)

    @classmethod
    def decode(cls, data: bytes | str | None, manifest: Path | None = None) -> Stamp | None:
        """None if it is no stamp, or the manifest was edited since: that is then read like any other."""
        try:
            stored = msgspec.json.decode(data or b"", type=_Stored)
            schema = pa.ipc.read_schema(
                pa.py_buffer(stored.hedgerow_permuted_schema or stored.hedgerow_schema)
            )
            stamp = cls(schema, stored.renamed, as_stored=not stored.hedgerow_permuted_schema)
            return stamp if stored.digest == _digest(manifest) else None
        except (msgspec.DecodeError, ValueError, OSError, pa.ArrowException):
            return None

    @classmethod
    def beside(cls, manifest: Path, reading: Reading) -> Stamp | None:
        tree.unskip(manifest.parent, file_name(manifest.name).__eq__)
        if not (file := manifest.with_name(file_name(manifest.name))).is_file():
            return None
        if stamp := cls.decode(versions.contents(file), manifest):
            reading.used.append(file)
            stamp.settle(reading)
        return stamp

    def settle(self, reading: Reading) -> None:
        reading.exact.update(self.types, id=pa.string())
        reading.as_stored.update(self.types if self._as_stored else ())

    def row(self, sample: object, record: dict[str, Any], audio: Audio, line: int, reading: Reading) -> Row:
        """Takes the columns out of a JSON record. Their values are decoded by `reading.exact` later."""
        given = [name for name in self.types if not reading.corrected or self.written(name) in record]
        fields = {name: record.pop(self.written(name), None) for name in given}
        for name, value in fields.items():
            if isinstance(value, str) and pa.types.is_struct(self.types[name]):  # as Lhotse needs it
                try:
                    fields[name] = text.parse_json(value)
                except ValueError as error:
                    raise BadRow(f"its {name} is not JSON: {error}") from None
        if reading.options.id_column not in (None, "id"):
            sample = take_id(fields, str(reading.options.id_column))
        return Row(as_id(sample), fields, audio, line)


def file_name(manifest: str) -> str:
    """A manifest has no room for its stamp, which goes in a hidden file."""
    return f".{manifest}.hedgerow"


def _digest(manifest: Path | None) -> str:
    if manifest is None:
        return ""
    with versions.opened(manifest) as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()
