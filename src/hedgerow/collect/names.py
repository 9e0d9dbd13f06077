"""Sets of names of objects, which may be too many for memory."""

import os
import tempfile
import weakref
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from itertools import groupby
from operator import itemgetter
from typing import IO

from hedgerow.errors import HedgerowError
from hedgerow.format.published import names_from
from hedgerow.storage.objects import epoch_of, hash_of

MEMORY_BYTES = 32 << 20
_PREFIX, _HASH = itemgetter(slice(8)), itemgetter(slice(8, None))


class Names:
    """Each takes 20 bytes: in memory at first, and then in a temporary file. They are read an epoch at a time."""

    def __init__(self, *, may_spill: bool = False) -> None:
        """The collector's may not, since it is what makes room on a full disk."""
        self._may_spill = may_spill
        self._hashes: defaultdict[int, bytearray] = defaultdict(bytearray)
        self._size_bytes = 0
        self._extents: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        """Lengths and offsets in the file."""
        self._searched: dict[int, set[str]] = {}
        """The last epoch that was."""

    def add(self, name: str) -> None:
        self._extend(epoch_of(name), hash_of(name))

    def update(self, names: Iterable[str]) -> None:
        for prefix, group in groupby(names, _PREFIX):
            self._extend(epoch_of(prefix), bytes.fromhex("".join(map(_HASH, group))))

    def epochs(self) -> list[int]:
        return sorted({*self._hashes, *self._extents})

    def hashes(self, epoch: int) -> bytes:
        spilled = (os.pread(self._file.fileno(), *extent) for extent in self._extents.get(epoch, ()))
        return b"".join([*spilled, self._hashes.get(epoch, b"")])

    def of(self, epoch: int) -> set[str]:
        return names_from(epoch, self.hashes(epoch))

    def __contains__(self, name: str) -> bool:
        if (epoch := epoch_of(name)) not in self._searched:
            self._searched = {epoch: self.of(epoch)}
        return name in self._searched[epoch]

    def _extend(self, epoch: int, hashes: bytes) -> None:
        self._hashes[epoch] += hashes
        if epoch in self._searched:
            self._searched[epoch] |= names_from(epoch, hashes)
        self._size_bytes += len(hashes)
        if self._may_spill and self._size_bytes > MEMORY_BYTES:
            try:
                self._spill()
            except OSError as error:
                raise HedgerowError(f"cannot list objects in a temporary file; set TMPDIR: {error}") from None

    def _spill(self) -> None:
        for epoch, hashes in self._hashes.items():
            self._extents[epoch].append((len(hashes), self._file.tell()))
            self._file.write(hashes)
        self._file.flush()
        self._hashes.clear()
        self._size_bytes = 0

    @cached_property
    def _file(self) -> IO[bytes]:
        file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file
