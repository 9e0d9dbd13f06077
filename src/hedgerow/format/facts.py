"""The facts of a lineage: each says how some of a commit's content came about. A fact is stored as JSON text."""

from collections.abc import Iterable
from typing import TypeAlias

import msgspec


class _Fact(msgspec.Struct, frozen=True, array_like=True):
    pass


class Import(_Fact, frozen=True, tag="import"):
    source: str | None


class Production(_Fact, frozen=True, tag="keys"):
    """The last three fields are those of `enrich`."""

    producer: str
    keys: list[str]
    inputs: list[str] = []
    function: str = ""
    message: str = ""


class Filter(_Fact, frozen=True, tag="filter"):
    depth: int
    """That of the subset's commit, which orders a filter after those of its source."""
    text: str


class Gap(_Fact, frozen=True, tag="gap"):
    """Something was done and not recorded."""


Fact: TypeAlias = Import | Production | Filter | Gap
_DECODER: msgspec.json.Decoder[Fact] = msgspec.json.Decoder(Fact)


def encode(fact: Fact) -> str:
    return msgspec.json.encode(fact).decode()


def decode(facts: Iterable[str]) -> list[Fact]:
    return list(map(_DECODER.decode, facts))


GAP = encode(Gap())
