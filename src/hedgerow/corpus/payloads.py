"""Reads the audio of chunks on several threads, in order and in bounded memory."""

from __future__ import annotations

import itertools
import os
import stat
import subprocess
import tempfile
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from contextvars import copy_context
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from hedgerow.client.links.sources import may_pass
from hedgerow.corpus import cutting, mirror, packing, shelf, sound, versions
from hedgerow.corpus._files import read_files
from hedgerow.corpus.json_values import cells_of
from hedgerow.corpus.model import (
    Audio,
    BadRow,
    Chunk,
    Command,
    Head,
    Opaque,
    Problem,
    Recording,
    Segment,
    Span,
    Timed,
    Unreadable,
    recording_of,
)
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.outside import Bounds
from hedgerow.util import threads
from hedgerow.util.threads import Pool

T = TypeVar("T")
PIECE_BYTES = 8 << 20  # a thread stops reading once it holds this much
LARGE_BYTES = 16 << 20  # audio of more than this is read on its turn, and not ahead
MAX_PAYLOAD_BYTES = 1 << 30
_BYTES_A_SECOND = 1 << 16  # roughly, of a segment that is not cut yet
_STEP_BYTES = 8 << 20


class _Piece(NamedTuple):
    loaded: Chunk
    problems: list[Problem]
    rest: Chunk  # what did not fit


def with_payloads(
    items: Iterable[Chunk | Problem], jobs: int, bounds: Bounds, with_origins: bool = False
) -> Iterator[Chunk | Problem]:
    """Adds a `payload` column, and turns rows whose audio cannot be read into problems."""
    pending: deque[Future[_Piece] | Chunk] = deque()  # a chunk here has not been started
    rows_per_piece = 16
    interest = threads.Interest()  # A copied context would hide that of the pool.

    def start_more() -> None:
        """Keeps the first `jobs` entries running. Ones that a remainder pushed back still count as held."""
        for place in range(jobs):
            if place < len(pending) and isinstance(chunk := pending[place], Chunk):
                if place and sum(isinstance(entry, Future) for entry in pending) >= 2 * jobs:
                    return
                load = partial(_load_piece, chunk[:rows_per_piece], bounds, with_origins)
                pending[place] = pool.submit(copy_context().run, interest.bound(load))
                if len(chunk) > rows_per_piece:
                    pending.insert(place + 1, chunk[rows_per_piece:])

    def finish_first() -> Iterator[Chunk | Problem]:
        nonlocal rows_per_piece
        first = pending.popleft()
        assert isinstance(first, Future)
        loaded, problems, rest = first.result()
        if not loaded and not problems:
            loaded, problems, rest = _load_piece(rest, bounds, with_origins, on_turn=True)
        fitting = (len(loaded) + len(problems)) * PIECE_BYTES * 3 // 4 // max(1, loaded.table.nbytes)
        rows_per_piece = max(1, min(fitting, 8 * rows_per_piece, 1 << 16))
        if rest:
            pending.appendleft(rest)
        start_more()
        yield from problems
        yield loaded
        if loaded.table.nbytes > LARGE_BYTES:
            yield loaded.take([])  # each later step holds its last chunk while the next is read

    with Pool(jobs, "hedgerow-read") as pool, ExitStack() as ending:
        ending.callback(interest.give_up)
        for item in items:
            if isinstance(item, Problem):
                yield item
                continue
            pending.append(item)
            start_more()
            while len(pending) > jobs:
                yield from finish_first()
        while pending:
            yield from finish_first()


def _load_piece(chunk: Chunk, bounds: Bounds, with_origins: bool, on_turn: bool = False) -> _Piece:
    payloads = _read_plain_files(chunk.audio, bounds)
    problems, kept, cut = [], list[int](), set()
    if payloads is None or any(bounds.hidden(audio, chunk.file) for audio in chunk.audio[: len(payloads)]):
        values, size = [], 0
        for row, audio in enumerate(chunk.audio):
            threads.require_wanted()
            if not on_turn and _size(audio) > LARGE_BYTES:
                break
            try:
                payload, is_cut = _checked(audio, chunk.file, bounds)
            except BadRow as error:
                problems.append(chunk.problem(row, str(error)))
                continue
            if is_cut:
                cut.add(len(kept))
            values.append(payload)
            kept.append(row)
            size += len(values[-1] or b"")
            if size >= PIECE_BYTES:
                break
        payloads = _as_column(values)
    loaded = chunk.take(kept) if problems else chunk[: len(payloads)]
    require_same(loaded)
    if with_origins:
        origins = [None if row in cut else _origin(audio) for row, audio in enumerate(loaded.audio)]
        loaded = replace(loaded, origins=origins)
    loaded = replace(
        loaded, table=loaded.table.add_column(1, "payload", payloads), audio=[None] * len(loaded)
    )
    return _Piece(loaded, problems, chunk[len(payloads) + len(problems) :])


def _origin(audio: Audio) -> Span | None:
    if isinstance(recording := recording_of(audio), str):
        return Span(recording, 0, None)
    return recording if isinstance(recording, Span) and not recording.unpacked else None


def _size(audio: Audio) -> float:
    """Roughly, before it is read."""
    if isinstance(audio, Segment) and audio.duration is not None and not audio.is_uncut:
        return audio.duration * _BYTES_A_SECOND
    if isinstance(recording := recording_of(audio), Span):
        return recording.size or 0
    with suppress(OSError):
        return os.path.getsize(recording) if isinstance(recording, str) else 0
    return 0


def _as_column(payloads: list[bytes | None]) -> pa.Array:
    if len(payloads) != 1 or not payloads[0]:
        return pa.array(payloads, pa.binary())
    ends = pa.py_buffer(np.array([0, len(payloads[0])], np.int32))  # one may be too large to copy
    return pa.Array.from_buffers(pa.binary(), 1, [None, ends, pa.py_buffer(payloads[0])])


def _checked(audio: Audio, manifest: str, bounds: Bounds) -> tuple[bytes | None, bool]:
    """One row's payload, and whether it was cut. Raises BadRow."""
    payload, is_cut = _patiently(recording_of(audio), lambda: _load(audio))
    if payload and (objection := bounds.objection(audio, payload)):
        raise BadRow(objection)
    bounds.require_shown(audio, manifest)
    return payload, is_cut


def _read_plain_files(audio: list[Audio], bounds: Bounds) -> pa.Array | None:
    """The usual case, quickly: the first rows' payloads, if each is a whole file with nothing wrong."""
    heads = type(audio[0]) is Head and set(map(type, audio)) == {Head}
    names = [head.recording for head in audio] if heads else audio  # type: ignore[union-attr]
    if any(map(mirror.remote, names)):
        return None
    try:
        paths = os.fsencode("\0".join(names) + "\0")  # type: ignore[arg-type]
    except TypeError:
        return None
    if versions.has_failures() and any(map(versions.failure, names)):
        return None
    data, offsets = pa.allocate_buffer(PIECE_BYTES), np.zeros(len(audio) + 1, np.int32)
    count = read_files(paths, data, offsets[1:])
    if count == 0 or not np.diff(offsets[: count + 1]).all():
        return None
    used = data[: offsets[count]]
    if used.size < PIECE_BYTES // 2:
        used = pa.py_buffer(used.to_pybytes())  # a slice would hold on to the whole buffer
    payloads = pa.Array.from_buffers(pa.binary(), count, [None, pa.py_buffer(offsets), used])
    (lengths, _, is_broken), view = sound.lengths(payloads, verifies=True), memoryview(used)
    doubtful = np.flatnonzero(np.isnan(lengths)).tolist()  # what has a length is audio
    files = ((audio[row], view[offsets[row] : offsets[row + 1]]) for row in doubtful)
    if is_broken.any() or any(
        bounds.objection(file, data) or sound.is_cut_short(data) or packing.kind_of_text(data)
        for file, data in files
    ):
        return None
    if heads:
        stated = np.array([head.duration for head in audio[:count]])  # type: ignore[union-attr]
        if doubtful or (lengths > stated + sound.ROUNDING_S).any():
            return None
    return payloads


def digests(chunk: Chunk, bounds: Bounds) -> dict[int, bytes]:
    """Those of the rows' payloads that can be read, by row. The others fail again when they are loaded."""
    found: dict[int, bytes] = {}
    for item in with_payloads([replace(chunk, lines=list(range(len(chunk))))] if chunk else [], 4, bounds):
        if isinstance(item, Chunk):
            cells = cells_of(item.table.select(["payload"]))
            found |= {
                row: each["payload"] for row, each in zip(item.lines, cells, strict=True) if each["payload"]
            }
    return found


def shape_of(recording: Recording) -> sound.Shape | None:
    """None if it cannot be decoded, or cannot be read, which is then reported when its row is loaded."""
    return shape if isinstance(shape := shape_or_fault(recording), sound.Shape) else None


def shape_or_fault(recording: Recording) -> sound.Shape | Unreadable:
    def measure() -> sound.Shape:
        with _opened(recording, is_shared=True) as source:
            return sound.shape_of(source)

    try:
        return _patiently(recording, measure)
    except BadRow as error:
        return Unreadable(str(error))


def _patiently(recording: Recording | None, work: Callable[[], T]) -> T:
    """Decoders read files by themselves, so after a fault that may pass their whole work is done again."""
    path = recording.path if isinstance(recording, Span) else recording
    return versions.patiently(path if isinstance(path, str) else "a recording", work)


@contextmanager
def _opened(recording: Recording, is_shared: bool) -> Iterator[str | bytes]:
    """The path of a file, which need not all be read, or else the audio's bytes. Rows may share one copy."""
    name = _name_of(recording)
    with nullcontext() if name is None else versions.failing_alike(name):
        is_local = isinstance(recording, str) and not mirror.remote(recording)
        if is_local:
            _file_size(path := str(recording))
        elif name is not None and (is_shared or isinstance(recording, Command)):
            with _reading(tempfile.gettempdir()):
                copy = shelf.get(name, lambda: _blocks(recording))
            path = copy.path
        else:
            path = ""
        source = path or _read(recording)
        with _reading(path):
            if sound.is_cut_short(source):
                raise BadRow("its audio file is cut short: it ends before the length that its header states")
            _require_no_text(recording, source)
    try:
        yield source
    except OSError as error:
        if may_pass(error):
            raise
        raise versions.unreadable(path or "a recording", error) from None
    finally:
        if is_local:
            with suppress(OSError):
                versions.stat(path)


def _require_no_text(recording: Recording, source: str | bytes) -> None:
    """A failed download leaves text under a clip's name. A file with no audio suffix may be meant to hold some."""
    if isinstance(recording, Opaque) or (isinstance(recording, Span) and recording.is_opaque):
        return
    kind = sound.once(_kind_of_file, source) if isinstance(source, str) else packing.kind_of_text(source)
    if kind and (kind == packing.POINTER or not isinstance(recording, str) or is_audio_file(recording)):
        raise BadRow(f"{recording if isinstance(recording, str) else 'its clip'} is no audio, but {kind}")


def _kind_of_file(path: str) -> str | None:
    with sound.mapped(path) as data:
        return packing.kind_of_text(data)


def _name_of(recording: Recording) -> Hashable:
    if isinstance(recording, Span):
        return recording.path, recording.offset, recording.size
    return recording if isinstance(recording, str | Command) else None


@contextmanager
def _reading(path: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise BadRow(f"audio file not found: {path}") from None
    except OSError as error:
        if may_pass(error):
            raise
        if error.errno not in versions.LASTING:
            raise versions.unreadable(path, error) from None
        raise BadRow(f"cannot read {path}: {error.strerror}") from None


def _load(audio: Audio) -> tuple[bytes | None, bool]:
    assert not isinstance(audio, Timed)
    verifies = not (isinstance(audio, Segment) and audio.by_seek)
    if (recording := recording_of(audio)) is None:
        return None, False
    with _opened(recording, is_shared=isinstance(audio, Segment)) as source:
        if isinstance(audio, Head) and _seconds(source) > audio.duration + sound.ROUNDING_S:
            if audio.doubt:
                raise BadRow(audio.doubt)
            audio = Segment(source, 0.0, audio.duration)
        if (
            isinstance(audio, Segment)
            and (verifies or not audio.is_uncut)
            and (part := cutting.cut(source, audio))
        ):
            return part, True
        if verifies and sound.once(sound.is_damaged, source):
            raise BadRow("its audio file is damaged: a part of it fails its checksum")
        return _read(source) if isinstance(source, str) else source, False


def _seconds(source: str | bytes) -> float:
    try:
        return sound.shape_of(source).seconds
    except BadRow:
        return 0


def _blocks(recording: Recording) -> Iterator[bytes]:
    """All of it, in little memory."""
    if isinstance(recording, Command):
        yield from _run(recording.text)
    elif isinstance(recording, str):
        for offset in itertools.count(0, _STEP_BYTES):  # A byte more shows that another step follows.
            data = mirror.read(recording, offset, _STEP_BYTES + 1)
            if offset and not data:
                raise versions.changed(recording)
            yield _read(data[:_STEP_BYTES])
            if len(data) <= _STEP_BYTES:
                return
    elif isinstance(recording, Span) and (size := recording.size):
        for done in range(0, size, _STEP_BYTES):
            step = min(_STEP_BYTES, size - done)
            yield _read(Span(recording.path, recording.offset + done, step, recording.unpacked))
    else:
        yield _read(recording)


def _read(recording: Recording) -> bytes:
    match recording:
        case Unreadable(reason):
            raise BadRow(reason)
        case Span(path, offset, size, unpacked):
            data = unpacked(offset, size or 0) if unpacked else _read_span(path, offset, size)
        case str(path) if mirror.remote(path):
            if len(data := mirror.read(path, 0, MAX_PAYLOAD_BYTES + 1)) > MAX_PAYLOAD_BYTES:
                raise BadRow(f"its audio is over 1 GiB: {path}")
        case str(path):
            data = _read_span(path, 0, _file_size(path))
        case _:
            assert isinstance(recording, bytes)
            data = recording
    if not data and not isinstance(data, Opaque):
        raise BadRow("its audio is empty (0 bytes)")
    return data


def _file_size(path: str) -> int:
    with _reading(path):
        info = versions.stat(path)
    if not stat.S_ISREG(info.st_mode):
        raise BadRow(f"its audio is not a regular file: {path}")
    if info.st_size == 0:
        raise BadRow(f"its audio file is empty (0 bytes): {path}")
    return info.st_size


def _read_span(path: str, offset: int, size: int | None) -> bytes:
    if size is None:
        if not (header := _read_some(path, offset, 8)).startswith(b"RIFF"):
            raise _not_in(path, f"there is no WAV file at byte {offset} of {path}")
        size = 8 + int.from_bytes(header[4:], "little")
    if size > MAX_PAYLOAD_BYTES:
        raise BadRow(f"its audio is over 1 GiB: {path}")
    if len(data := _read_some(path, offset, size)) < size:
        raise _not_in(path, f"its audio is cut short: {path}")
    return data


def _not_in(archive: str, cause: str) -> BadRow:
    is_pointer = packing.is_pointer(_read_some(archive, 0, packing.START_BYTES))
    return BadRow(f"{archive} is {packing.POINTER}" if is_pointer else cause)


def _read_some(path: str, offset: int, size: int) -> bytes:
    if mirror.remote(path):
        return mirror.read(path, offset, size)
    if offset >= _file_size(path):
        return b""

    def read() -> bytes:
        with open(path, "rb") as file:
            file.seek(offset)
            data = file.read(size)
            versions.stat(path, file.fileno())
        return data

    with _reading(path):
        return versions.patiently(path, read)


def _run(command: str) -> Iterator[bytes]:
    done = subprocess.run(command, shell=True, stdin=subprocess.DEVNULL, capture_output=True)
    if done.returncode:
        said = done.stderr.decode(errors="replace").strip()[-200:]
        raise BadRow(f"its command failed with status {done.returncode}: {said}")
    yield _read(done.stdout)


# ------------------------------------------------------------------------------------------------------------
# Detecting a corpus that is republished during an import. A clip is read long after its transcript, and may by
# then belong to another edition.
#
# So the files that describe it are looked at again, once it has been read. A clip with files of its own is first seen
# along with them, and looked at again too.

_MOST_TABLES = 9


def tables_among(files: Iterable[object]) -> list[str]:
    """For `Chunk.tables`. Of the files that a reader opens for its first rows, those that may describe all."""
    return _noted(islice(filter(_may_describe, dict.fromkeys(map(str, files))), _MOST_TABLES))


def own_files(clip: Recording, sidecars: Iterable[str]) -> list[str]:
    """For `Row.files`, before the sidecars are read. A bucket's listing has already shown their versions."""
    clips = _noted([clip] if isinstance(clip, str) and not mirror.of(clip) else [])
    return clips + [file for file in sidecars if not mirror.of(file)]


def require_same(chunk: Chunk) -> None:
    for file in chain(chunk.tables, *chunk.files):
        try:
            if (found := mirror.of(file)) and os.path.getsize(file):
                mirror.get(found[1], 0, 1)
            else:
                versions.stat(file)
        except OSError as error:
            raise versions.unreadable(file, error) from None


def _noted(files: Iterable[str]) -> list[str]:
    """Those that are there. Reading any other will say what is wrong."""
    found = []
    for file in files:
        with suppress(OSError, ValueError):
            versions.stat(file)
            found.append(file)
    return found


def _may_describe(file: str) -> bool:
    return not (is_audio_file(file) or mirror.remote(file)) and os.path.isfile(file)
