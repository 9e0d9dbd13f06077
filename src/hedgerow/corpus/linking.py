"""Giving rows links in the place of the payloads that were just read for them."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import lru_cache

import pyarrow as pa

from hedgerow.client.links import sources
from hedgerow.client.links.buckets import SCHEME
from hedgerow.corpus.mirror import Mirror
from hedgerow.corpus.model import Chunk, Problem, Span
from hedgerow.errors import InvalidInput
from hedgerow.format.links import LINK, Link
from hedgerow.format.payloads import KEY_BYTES

_UNKNOWN = bytes(KEY_BYTES)


class Linker:
    def __init__(self, mirror: Mirror) -> None:
        if not mirror.places():
            raise InvalidInput(
                "the store has no place to link to: name one with `hedgerow link add NAME PLACE`"
            )
        self._mirror, self._real = mirror, lru_cache(4096)(os.path.realpath)
        self._roots = {
            name: root if root.startswith(SCHEME) else self._real(root)
            for name, root in mirror.places().items()
        }

    def placed(self, items: Iterable[Chunk | Problem]) -> Iterator[Chunk | Problem]:
        """Gives each origin as a place's name and a path in that. A row whose file is in no place is left out."""
        for item in items:
            if isinstance(item, Problem):
                yield item
                continue
            origins, causes = list(item.origins), {}
            for row, origin in enumerate(item.origins):
                if not origin:
                    continue
                if found := sources.place_of(location := self._location(origin.path), self._roots):
                    origins[row] = Span("/".join(found), origin.offset, origin.size)
                else:
                    causes[row] = (
                        f"its audio has no plain path in a named place: {location}; see `hedgerow link add`"
                    )
            yield from replace(item, origins=origins).without(causes) if item else [item]

    def _location(self, path: str) -> str:
        if url := self._mirror.url(path):
            return url
        folder, name = os.path.split(path)
        return os.path.realpath(path) if os.path.islink(path) else os.path.join(self._real(folder), name)


def with_links(chunk: Chunk) -> Chunk:
    """For a chunk that was `placed`. The upload, which hashes the payloads, fills in the keys."""
    links = [
        each and Link(_UNKNOWN, *each.path.partition("/")[::2], each.offset).encode()
        for each in chunk.origins
    ]
    if not any(links) or "payload" not in chunk.table.column_names:
        return chunk
    return replace(chunk, table=chunk.table.append_column(LINK, pa.array(links, pa.binary())))
