"""Names what a file really is, so that it is mistaken neither for audio, nor for damage or an encoding."""

from __future__ import annotations

import codecs
import re
from pathlib import Path

from hedgerow.errors import InvalidInput

START_BYTES = 512
POINTER = "a Git LFS pointer; fetch the file with git lfs pull"
_POINTER = rb"version https?://(git-lfs|hawser)\.github\.com/spec/"
# Quiet G.711 with no header is full of brackets, so JSON needs a key or a value, or else is a few brackets alone.
_JSON = rb'[\[\s]*\{\s*"|\[[\[\s]*("|-?\d|true|false|null)|[\[{][][{},\s]{1,15}\Z'
_BLANK = re.compile(rb"(\xef\xbb\xbf)?\s*")
_TEXTS = {
    POINTER: re.compile(_POINTER),
    "HTML or XML, such as a server's error page": re.compile(rb"<([!?]|[A-Za-z][\w:.-]*[\s/>])"),
    "JSON, such as a server's error message": re.compile(_JSON),
}
_CONTROL = re.compile(rb"[\0-\x08\x0e-\x1a\x1c-\x1f]")
_CAUSES = {
    _POINTER: POINTER,
    rb"PK\x03\x04": "a zip archive or a spreadsheet; unpack it, or save it as CSV",
    rb"\x1f\x8b": "compressed with gzip; unpack it, or give it one .gz at the end of its name",
    rb"BZh[1-9]1AY&SY": "compressed with bzip2; unpack it, or use gzip",
    rb"\xfd7zXZ\x00": "compressed with xz; unpack it, or use gzip",
    rb"\x28\xb5\x2f\xfd": "compressed with zstd; unpack it, or use gzip",
    rb"\x04\x22\x4d\x18": "compressed with lz4; unpack it, or use gzip",
    rb"7z\xbc\xaf": "a 7z archive; unpack it",
}


def refuse_packed(path: Path, start: bytes) -> None:
    """`start` is the first `START_BYTES` of what is about to be read as text or as a tar."""
    for magic, cause in _CAUSES.items():
        if re.match(magic, start):
            raise InvalidInput(f"{path}: {cause}")


def is_pointer(data: bytes) -> bool:
    return _TEXTS[POINTER].match(data) is not None


def kind_of_text(data: bytes | memoryview) -> str | None:
    """What these bytes are, if they are text that a failed download leaves in the place of a file."""
    first = blank.end() if (blank := _BLANK.match(data)) else 0
    start = bytes(data[first : first + START_BYTES])
    if start.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        start = start.decode("utf-16", "replace").encode()
    if _CONTROL.search(start):  # Samples with no header may begin with any character.
        return None
    start = start.removeprefix(codecs.BOM_UTF8).lstrip()
    return next((kind for kind, pattern in _TEXTS.items() if pattern.match(start)), None)
