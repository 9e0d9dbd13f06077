"""Names the archives and compression that are not read, so that none is mistaken for damage or an encoding."""

from __future__ import annotations

import re
from pathlib import Path

from hedgerow.errors import InvalidInput

_CAUSES = {
    rb"PK\x03\x04": "a zip archive or a spreadsheet; unpack it, or save it as CSV",
    rb"\x1f\x8b": "compressed with gzip; unpack it, or give it one .gz at the end of its name",
    rb"BZh[1-9]1AY&SY": "compressed with bzip2; unpack it, or use gzip",
    rb"\xfd7zXZ\x00": "compressed with xz; unpack it, or use gzip",
    rb"\x28\xb5\x2f\xfd": "compressed with zstd; unpack it, or use gzip",
    rb"\x04\x22\x4d\x18": "compressed with lz4; unpack it, or use gzip",
    rb"7z\xbc\xaf": "a 7z archive; unpack it",
}


def refuse_packed(path: Path, start: bytes) -> None:
    """`start` is the first 16 bytes or more of what is about to be read as text or as a tar."""
    for magic, cause in _CAUSES.items():
        if re.match(magic, start):
            raise InvalidInput(f"{path}: {cause}")
