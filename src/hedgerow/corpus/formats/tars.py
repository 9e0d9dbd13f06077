"""Reads a tar's members, and checks that it ends properly."""

from __future__ import annotations

import gzip
import os
import shutil
import tarfile
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import IO, NamedTuple, Self

from hedgerow.corpus import mirror, tree, versions
from hedgerow.corpus.model import BadRow, Opaque, Problem, Reading, Recording, Span
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.packing import START_BYTES, refuse_packed
from hedgerow.corpus.payloads import MAX_PAYLOAD_BYTES
from hedgerow.errors import InvalidInput

TARS = (".tar", ".tar.gz", ".tgz")
_EXTENSIONS = (tarfile.GNUTYPE_LONGNAME, tarfile.GNUTYPE_LONGLINK, tarfile.XHDTYPE, tarfile.XGLTYPE, b"X")
_MAX_EXTENSION_BYTES = 1 << 20
_END_BYTES = 2 * tarfile.BLOCKSIZE
_DAMAGE = (tarfile.TarError, ValueError, OverflowError, RecursionError)


class Member(NamedTuple):
    name: str
    offset: int
    size: int  # -1 for a link, or anything else that has no bytes of its own


class _Header(tarfile.TarInfo):
    """`tarfile` believes every size: it reads a huge name into memory."""

    @classmethod
    def frombuf(cls, buf: bytes | bytearray, encoding: str, errors: str) -> Self:
        info = super().frombuf(buf, encoding, errors)
        if info.type in _EXTENSIONS and not 0 <= info.size <= _MAX_EXTENSION_BYTES:
            raise tarfile.ReadError("a header is damaged")
        return info


def _bad_ending(rest: bytes, offset: int) -> str | None:
    """A tar ends with two blocks of zeros and less than a record of padding.

    A hole can leave the very bytes that joining two tars does, so nothing after the zeros is read.
    """
    if not rest.startswith(bytes(_END_BYTES)):
        return f"the tar is damaged or cut short at byte {offset:,}, so samples may be missing"
    if any(rest):
        return (
            f"data follows the tar's end at byte {offset:,}, and was not read: it is damaged, "
            "or is several tars joined; import those apart, or unpack it with tar -xif and pack it again"
        )
    if len(rest) == _END_BYTES + tarfile.RECORDSIZE:
        return (
            f"the tar has a long run of zeros from byte {offset:,}, so samples may be missing: "
            "it is damaged, or was padded by tar -b and must be packed again without that"
        )
    return None


def first_names(path: str | Path) -> list[str]:
    """Of a tar's first files, or none if it is no tar or cannot be read."""
    if not str(path).lower().endswith(TARS) or not os.path.isfile(path):
        return []

    def read() -> list[str]:
        with tarfile.open(path, "r|*", tarinfo=_Header) as tar:
            names = (member.name for member in islice(tar, 200) if not member.isdir())
            return list(islice((name for name in names if os.path.basename(name)[:1] != "."), 20))

    try:
        tree.fetch(path)
        return versions.patiently(path, read)
    except (OSError, EOFError, zlib.error, *_DAMAGE):
        return []


def read_all_but_audio(file: IO[bytes]) -> bool:
    """Reads all that `Tar` needs to list the members, and those that are no audio. False if it is no plain tar."""
    try:
        tar = tarfile.TarFile(fileobj=file, errors="backslashreplace", encoding="utf-8", tarinfo=_Header)
    except _DAMAGE:
        return False
    with suppress(*_DAMAGE):
        for member in _members(tar):
            if not is_audio_file(member.name) and 0 <= member.size <= MAX_PAYLOAD_BYTES:
                file.seek(member.offset)
                file.read(member.size)
        file.seek(tar.offset)
        file.read(_END_BYTES + tarfile.RECORDSIZE)
    return True


def _members(tar: tarfile.TarFile) -> Iterator[Member]:
    while info := tar.next():
        if not 0 <= info.size < 2**63:  # a negative size leads back for ever
            raise tarfile.ReadError("a header is damaged")
        tar.members.clear()  # type: ignore[attr-defined]  # it would keep every header
        if not info.isdir():
            plain = info.isreg() and not info.issparse()
            yield Member(info.name.removeprefix("./"), info.offset_data, info.size if plain else -1)


class Tar:
    """A gzipped tar is unpacked into a temporary file, so that its members can be read in any order."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.damage: Problem | None = None  # known once `members` is exhausted
        self.comment: str | None = None  # known once `members` has begun
        tree.fetch(path)
        versions.stat(path)  # Its members' places hold only for this version.
        self._file: IO[bytes] = versions.opened(path)
        self.compressed = self._bytes_at(0, 2) == b"\x1f\x8b"
        if self.compressed:
            with self._file as packed:
                self._file = tempfile.TemporaryFile()  # noqa: SIM115 (closed by __exit__)
                try:
                    shutil.copyfileobj(gzip.GzipFile(fileobj=packed), self._file)
                except (EOFError, zlib.error, gzip.BadGzipFile) as error:
                    self._file.close()
                    raise InvalidInput(f"{path}: the tar is damaged or cut short: {error}") from None
            self._file.seek(0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def _bytes_at(self, offset: int, size: int) -> bytes:
        return versions.patiently(self.path, lambda: os.pread(self._file.fileno(), size, offset))

    def members(self) -> Iterator[Member]:
        """Everything but folders. Where there is `damage`, it may have begun inside the last member."""
        refuse_packed(self.path, self._bytes_at(0, START_BYTES))
        try:
            tar = tarfile.TarFile(
                fileobj=self._file, errors="backslashreplace", encoding="utf-8", tarinfo=_Header
            )
        except _DAMAGE as error:
            raise InvalidInput(f"{self.path}: not a tar file: {error}") from None
        self.comment = tar.pax_headers.get("comment")
        try:
            yield from _members(tar)
            rest = self._bytes_at(tar.offset, _END_BYTES + tarfile.RECORDSIZE)
        except _DAMAGE:
            rest = b""
        versions.stat(self.path)
        if cause := _bad_ending(rest, tar.offset):
            self.damage = Problem(str(self.path), 0, cause)

    def read(self, member: Member) -> bytes:
        if not 0 <= member.size <= MAX_PAYLOAD_BYTES:
            raise BadRow(f"{member.name} is {'not a regular file' if member.size < 0 else 'over 1 GiB'}")
        if is_audio_file(member.name) and mirror.remote(self.path):
            data = mirror.read(str(self.path), member.offset, member.size)
        else:
            data = self._bytes_at(member.offset, member.size)
        if len(data) < member.size:
            raise BadRow(f"{member.name} is cut short")
        return data

    def recording(self, member: Member, reading: Reading) -> Recording:
        """Where to find a member later, or its bytes if they will be gone by then."""
        is_opaque = not is_audio_file(member.name)
        if member.size < 0 or (self.compressed and reading.wants_audio_in(self.path)):
            return Opaque.if_text(self.read(member)) if is_opaque else self.read(member)
        return Span(str(self.path), member.offset, member.size, is_opaque=is_opaque)
