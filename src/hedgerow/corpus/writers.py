"""The export formats, and the folder into which they write."""

from __future__ import annotations

import gzip
import hashlib
import io
import json
import os
import re
import shutil
import tarfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from itertools import chain, groupby, islice
from pathlib import Path
from typing import Any

import pyarrow as pa

from hedgerow.corpus import sound, stamp
from hedgerow.corpus.json_values import to_json
from hedgerow.corpus.manifests import NEMO_KEYS, Manifest, Sample, lhotse_cut, nemo_line
from hedgerow.corpus.model import BadRow, Problem, Tally
from hedgerow.corpus.names import UNFINISHED
from hedgerow.corpus.stamp import Stamp
from hedgerow.errors import AlreadyExists, InvalidInput
from hedgerow.storage import syncing
from hedgerow.values import bare_type

# ------------------------------------------------------------------------------------------------------------
# The export formats. No file's path is ever taken from an id as it stands.

ROW_GROUP_BYTES = 32 << 20

Batches = Iterator[pa.RecordBatch]


def _runs(batches: Batches, size: int) -> Iterator[tuple[int, Batches]]:
    """Numbered runs of batches, of about `size` bytes each."""
    number = used = 0

    def run_of(batch: pa.RecordBatch) -> int:
        nonlocal number, used
        if used >= size:
            number, used = number + 1, 0
        used += batch.nbytes
        return number

    return groupby(batches, run_of)


def _samples(batches: Batches) -> Iterator[Sample]:
    for batch in batches:
        names = batch.schema.names
        columns = [batch[name].to_pylist() if name == "payload" else to_json(batch[name]) for name in names]
        yield from (dict(zip(names, row, strict=True)) for row in zip(*columns, strict=True))


def _json(value: object) -> bytes:
    """NaN stays NaN, as Python's own readers expect."""
    return json.dumps(value, ensure_ascii=False).encode()


def _has_size_zero(kind: pa.DataType) -> bool:
    if pa.types.is_fixed_size_list(kind) and not kind.list_size:
        return True
    return any(_has_size_zero(kind.field(at).type) for at in range(kind.num_fields))


def _write_parquet(schema: pa.Schema, batches: Batches, output: Output) -> None:
    import pyarrow.parquet as pq

    for column in schema:
        try:
            if _has_size_zero(bare_type(column.type)):  # It would be written, and never be read.
                raise pa.ArrowInvalid("it has a list or tensor whose fixed size is 0")
            pq.write_table(pa.Table.from_batches([], pa.schema([column])), pa.MockOutputStream())
        except (OSError, pa.ArrowException) as error:
            raise InvalidInput(
                f"Parquet cannot hold the column {column.name!r}; choose others with --column: {error}"
            ) from None
        if not _suits_datasets(column.type):
            output.tally.report.notes.append(
                f"Hugging Face's datasets cannot load the column {column.name!r}, which is {column.type}: "
                "for it, choose others with --column"
            )
    first = next(batches, pa.record_batch([pa.nulls(0, t) for t in schema.types], schema=schema))
    as_audio = output.has_audio()
    text = output.text_column if output.text_column != "text" else None
    marks = Stamp.of(schema, ["audio"] * as_audio + ["text"] * bool(text))
    metadata = {"hedgerow": marks.encode()}
    if as_audio:
        metadata["huggingface"] = _json({"info": {"features": {"audio": {"_type": "Audio"}}}})

    def convert(table: pa.Table) -> pa.Table:
        table = table.rename_columns(list(map(marks.written, schema.names)))
        if text:
            table = table.append_column("text", table[marks.written(text)])
        if as_audio:
            data = table["payload"].combine_chunks()
            audio = pa.StructArray.from_arrays(
                [data, pa.nulls(len(data), pa.string())], ["bytes", "path"], mask=data.is_null()
            )
            table = table.set_column(schema.names.index("payload"), "audio", audio)
        return table.replace_schema_metadata(metadata)

    try:
        for number, shard in _runs(chain([first], batches), output.shard_bytes):
            path = output.file(f"part-{number:05}.parquet")
            # Pages are only cut between write batches, and a reader holds a whole page.
            with pq.ParquetWriter(
                path, convert(pa.Table.from_batches([], schema)).schema, write_batch_size=32
            ) as writer:
                for _, group in _runs(shard, ROW_GROUP_BYTES):
                    writer.write_table(convert(pa.Table.from_batches(list(group))))
    except pa.ArrowNotImplementedError as error:
        raise InvalidInput(f"Parquet cannot hold a column; choose others with --column: {error}") from None


def _suits_datasets(type: pa.DataType) -> bool:
    if isinstance(type, pa.BaseExtensionType):
        return bool(type.extension_name == "arrow.json" or type.extension_name.startswith("datasets."))
    if pa.types.is_map(type):
        return False
    if pa.types.is_decimal(type):
        return bool(type.bit_width >= 128)
    return all(_suits_datasets(type.field(at).type) for at in range(type.num_fields))


def _write_webdataset(schema: pa.Schema, batches: Batches, output: Output) -> None:
    header = {"comment": Stamp.of(schema, ()).encode().decode()}  # which every tar reader passes over
    if (first := next(filter(len, batches), None)) is None:
        tarfile.open(
            output.file("shard-00000.tar"), "w"
        ).close()  # Python reads no header that nothing follows.
        return
    for number, shard in _runs(chain([first], batches), output.shard_bytes):
        with tarfile.open(output.file(f"shard-{number:05}.tar"), "w", pax_headers=header) as tar:
            for sample in _samples(shard):
                payload = sample.pop("payload", None)
                members = {} if payload is None else {sound.suffix_of(payload) or "payload": payload}
                if output.text_column and sample[output.text_column] is not None:
                    members["txt"] = sample[output.text_column].encode()
                key = re.sub(r"^_|[^\w=+@,-]", _percent_escape, sample["id"])
                for suffix, data in (members | {"json": _json(sample)}).items():
                    info = tarfile.TarInfo(f"{key}.{suffix}")
                    info.size = len(data)
                    tar.addfile(info, io.BytesIO(data))


def _percent_escape(match: re.Match[str]) -> str:
    return "".join(f"%{byte:02X}" for byte in match[0].encode())


def _write_lines(
    file: Any, batches: Batches, output: Output, manifest: Manifest, describe: Callable[..., Sample]
) -> None:
    for sample in _samples(batches):
        name, payload = sample["id"], sample.pop("payload")
        try:
            if payload is None:
                raise BadRow("it has no payload")
            present = {column: value for column, value in sample.items() if value is not None}
            file.write(_json(describe(present, payload, manifest)) + b"\n")
        except BadRow as error:
            output.tally.leave_out(Problem(str(output.folder), 0, str(error), name))


def _write_nemo(schema: pa.Schema, batches: Batches, output: Output) -> None:
    texts = output.texts
    marks = Stamp.of(schema, NEMO_KEYS if texts == ["text"] else (*NEMO_KEYS, "text"))
    beside, path = map(output.file, (stamp.file_name("manifest.jsonl"), "manifest.jsonl"))
    with path.open("wb") as file:
        _write_lines(
            file,
            batches,
            output,
            Manifest(marks, texts, output.text_column, output.clip, output.tally.report.notes),
            nemo_line,
        )
    beside.write_bytes(marks.encode(path))


def _write_lhotse(schema: pa.Schema, batches: Batches, output: Output) -> None:
    def save(sample: str, data: bytes) -> str:
        return f"{output.folder}/{output.clip(sample, data)}"

    manifest = Manifest(
        Stamp.of(schema, ["supervisions"]), output.texts, output.text_column, save, output.tally.report.notes
    )
    beside, path = map(output.file, (stamp.file_name("cuts.jsonl.gz"), "cuts.jsonl.gz"))
    with gzip.GzipFile(path, "wb", compresslevel=4, mtime=0) as file:
        _write_lines(file, batches, output, manifest, lhotse_cut)
    beside.write_bytes(manifest.stamp.encode(path))


WRITERS: dict[str, Callable[[pa.Schema, Batches, Output], None]] = {
    "parquet": _write_parquet,
    "webdataset": _write_webdataset,
    "lhotse": _write_lhotse,
    "nemo": _write_nemo,
}


# ------------------------------------------------------------------------------------------------------------
# An export's folder, which cannot be taken for whole until it is.
#
# In a folder that cannot be renamed, such as a mount point, the files appear one by one, and then
# `.export.unfinished` is deleted.

CLIPS_PER_FOLDER = 1000


def require_empty(folder: Path, but: str = "") -> None:
    if folder.exists() and (not folder.is_dir() or any(path.name != but for path in folder.iterdir())):
        raise _taken(folder)


def _taken(folder: Path) -> AlreadyExists:
    if os.path.lexists(folder / UNFINISHED):
        return _unfinished(folder)
    return AlreadyExists(f"{folder} is not an empty folder; an export never overwrites")


def _unfinished(folder: Path) -> AlreadyExists:
    return AlreadyExists(f"{folder} holds an export that has not finished; if none is running, delete it")


def _aside(folder: Path) -> Path:
    """Where the folder lies while its files get their names. Only the run that made this claims or moves it."""
    folder = folder.resolve()
    return folder.parent / f".export-{hashlib.sha256(os.fsencode(folder.name)).hexdigest()[:12]}"


@contextmanager
def _kept_in_place(folder: Path) -> Iterator[None]:
    try:
        (aside := _aside(folder)).mkdir()
    except FileExistsError:
        raise _unfinished(aside) from None
    except OSError:  # Its parent is not ours, so no run of ours moves it.
        yield
        return
    try:
        yield
    finally:
        aside.rmdir()


@dataclass
class Output:
    folder: Path
    shard_bytes: int
    tally: Tally
    text_column: str | None  # "" says that there is none
    texts: Sequence[str]  # the columns that may hold a manifest's transcript, best first
    has_audio: Callable[[], bool]
    _names: list[str] = field(default_factory=list)
    _clips: int = 0
    _clip_paths: bytearray = field(default_factory=bytearray)  # one a line, which takes the least memory
    # All is written in this hidden folder. No other run has its name, so it proves that the claim still holds.
    _draft: str = field(default_factory=lambda: f".{os.urandom(8).hex()}.partial")

    @contextmanager
    def writing(self) -> Iterator[None]:
        """Publishes what the block writes, or else deletes it, and nothing more."""
        self.claim()
        try:
            syncing.sync_folder(self.folder)
            with _synced_afterwards(self.folder.resolve()):
                yield
            (self.folder / self._draft).stat()  # or else the folder is no longer this run's to move
        except BaseException:
            self._discard()
            raise
        self._publish()

    def claim(self) -> None:
        """Keeps other exports out of the folder, and imports."""
        require_empty(self.folder)
        if not self.folder.parent.is_dir():
            syncing.make_folder(self.folder.parent)
        with _kept_in_place(self.folder):
            syncing.make_folder(self.folder)
            try:
                (self.folder / UNFINISHED).touch(exist_ok=False)
            except FileExistsError:
                raise _taken(self.folder) from None
        try:
            require_empty(self.folder, but=UNFINISHED)
            (self.folder / self._draft).mkdir()
        except (AlreadyExists, OSError) as error:
            (self.folder / UNFINISHED).unlink()
            raise _taken(self.folder) if isinstance(error, AlreadyExists) else error from None

    def _discard(self, files: int = 0, folders: Sequence[str] = ()) -> None:
        """Takes back what was published, and deletes the draft and the mark. With no draft, they are another run's."""
        with suppress(OSError):
            (self.folder / self._draft).stat()
            (self.folder / UNFINISHED).touch()
            for name, draft in islice(self._files(), files):
                if not draft.exists():
                    (self.folder / name).rename(draft)
            for name in reversed(folders):
                with suppress(OSError):  # It was not made, or holds someone else's file.
                    (self.folder / name).rmdir()
            shutil.rmtree(self.folder / self._draft)
            syncing.sync_folder(self.folder)
            (self.folder / UNFINISHED).unlink()

    def _drafted(self, name: str) -> Path:
        return self.folder / self._draft / f".{name}.partial"

    def file(self, name: str) -> Path:
        """Where to write a shard or a manifest, which is hidden until the end."""
        self._names.append(name)
        return self._drafted(name)

    def clip(self, sample: str, data: bytes) -> str:
        """Saves audio and returns its path within the folder. Its number makes that unique."""
        folder, number = divmod(self._clips, CLIPS_PER_FOLDER)
        if not self._clips:
            self._drafted("audio").mkdir()
        if number == 0:
            (self._drafted("audio") / f"{folder:05}").mkdir()
        self._clips += 1
        name = re.sub(r"[^A-Za-z0-9_-]+", "_", sample)[:100]
        path = f"{folder:05}/{number:03}-{name}.{sound.suffix_of(data) or 'bin'}"
        with open(f"{self._drafted('audio')}/{path}", "xb") as file:
            file.write(data)
        self._clip_paths += f"{path}\n".encode()
        return f"audio/{path}"

    def _files(self) -> Iterator[tuple[str, Path]]:
        """Each one's name and draft, with the audio first."""
        audio = self._drafted("audio")
        for line in re.finditer(rb".+", self._clip_paths):
            path = line[0].decode()
            yield f"audio/{path}", audio / path
        for name in self._names:
            yield name, self._drafted(name)

    def _require_free(self, folder: Path, name: str) -> None:
        if os.path.lexists(folder / name):
            raise AlreadyExists(f"{self.folder / name} has appeared; an export never overwrites")

    def _publish(self) -> None:
        """Files get their names one by one, so the folder is moved aside meanwhile, and returns in one step."""
        folder = self.folder.resolve()
        aside = _aside(folder)
        audio = [f"audio/{first // CLIPS_PER_FOLDER:05}" for first in range(0, self._clips, CLIPS_PER_FOLDER)]
        files, folders = 0, []
        try:
            here = _moved(folder, aside)
            for name in ["audio"] * bool(audio) + audio:  # Some mounted buckets rename only files.
                self._require_free(here, name)
                folders.append(name)
                (here / name).mkdir()
            for name, draft in replace(self, folder=here)._files():
                self._require_free(here, name)
                files += 1
                draft.rename(here / name)
            for name in [*folders, ""]:
                syncing.sync_folder(here / name)
            if here == aside:
                syncing.make_folder(aside.rename(folder))  # which syncs its parent
            (folder / self._draft).stat()  # or else the mark is another run's
            (folder / UNFINISHED).unlink()
            syncing.sync_folder(folder)
        except BaseException:
            is_aside = os.path.exists(aside / self._draft)
            replace(self, folder=aside if is_aside else folder)._discard(files, folders)
            if is_aside:
                try:
                    aside.rename(folder)
                except OSError:
                    with suppress(OSError):
                        aside.rmdir()
                    raise
            raise
        with suppress(OSError):  # The export is whole, and the draft has only empty folders.
            shutil.rmtree(folder / self._draft)
            syncing.sync_folder(folder)


def _moved(folder: Path, aside: Path) -> Path:
    """Where the folder now is. It stays if it is a mount point, or if its parent is not ours."""
    with suppress(OSError):
        aside.mkdir()
        try:
            return folder.rename(aside)
        except BaseException:
            with suppress(OSError):  # Ctrl-C may come after the move.
                aside.rmdir()
            raise
    return folder


@contextmanager
def _synced_afterwards(folder: Path) -> Iterator[None]:
    if syncing.syncs_whole(folder):
        with syncing.synced_afterwards(folder):
            yield
    else:
        yield
        for path in folder.rglob("*"):
            syncing.sync_folder(path)  # which serves for a file too
