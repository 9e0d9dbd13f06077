"""Chosen names. A name decides where a cluster keeps the copies, so a choice of names is a choice of machines."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

from blake3 import blake3

from hedgerow.storage.objects import Bytes, Objects, epoch_prefix, hash_of, object_name

MOST_CHOICES = 512
SALT_BYTES = 2
_SALTS = [number.to_bytes(SALT_BYTES) for number in range(MOST_CHOICES)]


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
    if not (isinstance(objects, Choosing) and (is_good := objects.good_names(sum(map(len, parts))))):
        return object_name(epoch, data := b"".join(parts)), data  # BLAKE3 is quicker on one long input.
    hasher = blake3()
    for part in parts:
        hasher.update(part)
    for salt in _SALTS:
        if is_good(hasher.copy().update(salt).digest(2)):
            break
    return epoch_prefix(epoch) + hasher.update(salt).hexdigest(20), b"".join([*parts, salt])
