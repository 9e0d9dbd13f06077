"""A holder keeps each thing under a *key*: an object's name for a whole copy, and with k and number for a fragment."""

import re
from typing import NamedTuple

from hedgerow.storage.objects import NAME, NAME_LENGTH, Bytes

KEY = re.compile(NAME.pattern + "(?:[0-9a-f]{4})?")


class Held(NamedTuple):
    """A fragment. With k = 1 it is a whole copy, and its number says nothing."""

    k: int
    number: int


WHOLE = Held(1, 0)


class Read(NamedTuple):
    """A range of a body. That of a whole copy is the object."""

    key: str
    start: int
    stop: int | None
    """None for all of it."""


class Given(NamedTuple):
    """The answer to a `Read`. A holder that lacks the key gives the same range of another of the object's."""

    held: Held
    size_bytes: int
    """Of the object, if this is a fragment."""
    data: Bytes


def key_of(name: str, held: Held) -> str:
    return name if held.k == 1 else name + bytes(held).hex()


def name_of(key: str) -> str:
    return key[:NAME_LENGTH]


def held_of(key: str) -> Held:
    return Held(*bytes.fromhex(key[NAME_LENGTH:])) if len(key) > NAME_LENGTH else WHOLE
