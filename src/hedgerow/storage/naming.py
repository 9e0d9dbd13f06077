"""Chosen names. A name decides where a cluster keeps the copies, so a choice of names is a choice of machines."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from io import BytesIO

import numpy as np
from blake3 import blake3

from hedgerow.storage.objects import Bytes, Objects, epoch_prefix, hash_of, object_name

MOST_CHOICES = 512
SALT_BYTES = 2
_SALTS = [number.to_bytes(SALT_BYTES) for number in range(MOST_CHOICES)]
_UNLOCKED_BYTES = 2 << 20


class Choosing(ABC):
    """Objects for which some names are better than others. Any thread may ask."""

    @abstractmethod
    def good_names(self, size_bytes: int) -> Callable[[bytes], bool] | None:
        """A test of the first two bytes of a hash, for an object of this size. None if any name will do."""


def completed(name: str, data: Bytes) -> bytes | None:
    """The object that `named` made of these bytes, if it has this name."""
    hasher = blake3(data)
    for salt in b"", *_SALTS:
        if hasher.copy().update(salt).digest(20) == hash_of(name):
            return b"".join([data, salt])
    return None


def named(objects: Objects | None, epoch: int, parts: Sequence[Bytes]) -> tuple[str, bytes]:
    """A new object's name and bytes: the parts, and perhaps two more bytes at the end, which readers must ignore."""
    size_bytes = sum(map(len, parts))
    if not (isinstance(objects, Choosing) and (is_good := objects.good_names(size_bytes))):
        return object_name(epoch, data := _joined(parts, size_bytes)), data
    # BLAKE3 is quicker on one long input. `BytesIO` takes, changes and gives its bytes without a copy.
    joined = BytesIO(b"".join([*parts, _SALTS[0]]))
    with joined.getbuffer() as view:
        hasher = blake3(view[:-SALT_BYTES])
        for salt in _SALTS:
            if is_good(hasher.copy().update(salt).digest(2)):
                break
        view[-SALT_BYTES:] = salt
    return epoch_prefix(epoch) + hasher.update(salt).hexdigest(20), joined.getvalue()


def _joined(parts: Sequence[Bytes], size_bytes: int) -> bytes:
    """`join` keeps the interpreter lock while it copies views, which would stop a folder's other threads."""
    if size_bytes < _UNLOCKED_BYTES:
        return b"".join(parts)
    joined = BytesIO(bytes(size_bytes))
    np.concatenate([np.frombuffer(it, np.uint8) for it in parts], out=np.asarray(joined.getbuffer()))
    return joined.getvalue()
