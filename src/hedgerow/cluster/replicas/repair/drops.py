"""Orders to drop fragments, which a node's `blobs` role leaves for its keeper. One that is lost is given again."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from hedgerow.storage import own_files

_ORDER = re.compile(r"[0-9]+-[0-9a-f]{16}")
"""The version of the map, and the checksum of the keys in the file."""


class Drops:
    def __init__(self, notes: Path) -> None:
        self._folder = notes / "drops"

    def order(self, version: int, keys: list[str]) -> None:
        """Several processes leave orders at once, so each draft has a name of its own."""
        self._folder.mkdir(parents=True, exist_ok=True)
        draft, data = self._folder / f"new-{os.urandom(8).hex()}", "\n".join(keys).encode()
        try:
            draft.write_bytes(data)
            draft.replace(self._folder / f"{version}-{xxh3_64_hexdigest(data)}")
        finally:
            draft.unlink(missing_ok=True)

    def take(self, version: int) -> Iterator[str]:
        """The keys to drop under this map. Under a newer map than an order's, others may have counted on them."""
        for path in own_files.files(self._folder, _ORDER):
            ordered_at, checksum = path.name.split("-")
            data = path.read_bytes()
            path.unlink()
            if is_current(int(ordered_at), version) and xxh3_64_hexdigest(data) == checksum:
                yield from data.decode().split()


def is_current(ordered_at: int, version: int) -> bool:
    return ordered_at >= version
