"""How far a check has come, so that the next can go on from there if it is interrupted.

It is saved only while nothing is wrong. So a check that resumes meets every finding again.
"""

import time
from contextlib import suppress
from itertools import accumulate

import msgspec

from hedgerow.collect import keys
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format.records import encode
from hedgerow.storage.refs import Refs

SAVE_SECONDS = 30.0
FRESH_SECONDS = 86400
"""A check that has stood still for longer starts again."""
_MOST_BYTES = 2 << 20


class Progress(msgspec.Struct, frozen=True, array_like=True):
    first: int = 0
    stop: int = 0
    """The epochs between these two are checked."""
    counts: list[int] = msgspec.field(default_factory=lambda: [0, 0, 0])
    """Their objects, those that are short of copies, and their orphans."""
    packs: list[str] = []
    segments: list[int] = []
    """What they link to in earlier epochs."""
    saved: float = 0
    orphans: dict[int, bytes] = {}
    """Their hashes, by epoch."""


def oldest(orphans: dict[int, bytes]) -> dict[int, bytes]:
    """As many as can be saved. A commit that is yet to be followed names no part that is much newer than itself."""
    sizes = accumulate(len(orphans[epoch]) for epoch in sorted(orphans))
    return {
        epoch: orphans[epoch]
        for epoch, size in zip(sorted(orphans), sizes, strict=True)
        if size <= _MOST_BYTES // 4
    }


async def load(refs: Refs) -> Progress:
    found, _ = await keys.load(refs, keys.CHECKING, Progress())
    return found if abs(time.time() - found.saved) < FRESH_SECONDS else Progress()


async def save(refs: Refs, progress: Progress | None) -> None:
    """A backup, or a folder that is read-only, keeps none."""
    value = encode(progress) if progress else None
    if len(value) <= _MOST_BYTES if value else (await refs.get(keys.CHECKING))[0]:
        with suppress(Unauthorized, Unavailable):
            await refs.commit({}, {keys.CHECKING: value})
