"""Shortening an operation's first read: what a process recalls of the refs, and its look-ups of archived op ids."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TypeAlias

import msgspec

from hedgerow.engine.data.segment_log import Fence
from hedgerow.format.records import LAST_REMOVAL, LAST_RIVAL_WRITE
from hedgerow.format.restrictions import Restrictions
from hedgerow.storage.refs import Entry
from hedgerow.util.tasks import Cache, spawn

# ------------------------------------------------------------------------------------------------------------
# What a process recalls of the refs, so that an operation on a branch that it has just changed need not read them.
#
# The front that made a branch usually serves its write, its merge and its delete. What it recalls is only a *guess*,
# which the operation's transaction checks: see `operations.operation`.

RECALL_SECONDS = 2.0
"""For how long a cluster's front guesses. A wrong guess costs a write its segment, and an older guess is likelier to be
wrong."""
LANDINGS = LAST_REMOVAL, LAST_RIVAL_WRITE
_REMEMBERED = 4096
_ABSENT = Entry(b"", 0)


class Guess(msgspec.Struct, frozen=True):
    fence: Fence
    archived: int
    """How far op records had been archived in the fence's `Epoch`."""
    entries: dict[str, Entry | None]
    names: Sequence[str]
    """The names whose entries are guessed. Any others were read for this operation, in the leader's term
    `leader_term`.
    """
    leader_term: int = 0


class Recall:
    def __init__(self) -> None:
        self.seconds = 0.0
        """For how long it guesses. A folder does not, since its reads cost next to nothing."""
        self.landings: dict[str, Entry] = {}
        """What it last read of the keys that order landings."""
        self.restrictions = Restrictions(), 0
        """The restricted prefixes as last read, with their revision. A transaction that rests on them is guarded by
        that."""
        self._epoch: tuple[Fence, int, float] | None = None
        self._refs: Cache[tuple[Entry, float | None]] = Cache(_REMEMBERED)
        """Each ref's entry, with the time at which this process wrote it, if it did and the branch has no other
        writer."""
        self._op_ids: Cache[bool] = Cache(_REMEMBERED)

    @property
    def archived(self) -> int:
        """How far op records had been archived in the newest `Epoch` that this process has read."""
        return self._epoch[1] if self._epoch else 0

    def saw_epoch(self, fence: Fence, archived: int) -> None:
        if not self._epoch or fence >= self._epoch[0]:
            self._epoch = fence, archived, time.monotonic()

    def saw(self, entries: Mapping[str, Entry | None]) -> None:
        for name, entry in entries.items() if self.seconds else ():
            if not (entry and entry.value and entry.revision):
                self._refs.discard(name)
            elif not (known := self._refs.get(name)) or known[0].revision < entry.revision:
                self._refs.put(name, (entry, None), 1)

    def saw_landings(self, entries: Mapping[str, Entry | None]) -> None:
        for key in LANDINGS:
            if key in entries:
                self.landings[key] = entries[key] or _ABSENT

    def wrote(self, name: str, value: bytes | None, revision: int, is_shared: bool = False) -> None:
        if value and self.seconds:
            self._refs.put(name, (Entry(value, revision), None if is_shared else time.monotonic()), 1)
        else:
            self._refs.discard(name)

    def share(self, name: str) -> None:
        """Note that the branch has been changed elsewhere."""
        if known := self._refs.get(name):
            self._refs.put(name, (known[0], None), 1)

    def may_guess(self, op_id: str) -> bool:
        """Whether to try an operation on a guess. Each op id gets one, since one that comes again is likely to have an
        outcome."""
        if not self.seconds or self._op_ids.get(op_id):
            return False
        self._op_ids.put(op_id, True, 1)
        return True

    def guess(self, names: Sequence[str]) -> Guess | None:
        """A guess of these refs, if this process has lately written the first of them and knows the others."""
        if not (self._epoch and names and (first := self._refs.get(names[0])) and first[1] is not None):
            return None
        fence, archived, read_at = self._epoch
        if time.monotonic() - min(read_at, first[1]) > self.seconds:
            return None
        entries: dict[str, Entry | None] = {names[0]: first[0]}
        for name in names[1:]:
            if not (known := self._refs.get(name)):
                return None
            entries[name] = known[0]
        return Guess(fence, archived, entries, names)


# ------------------------------------------------------------------------------------------------------------
# Looking up op ids in the archive. Every operation must do that, and nearly all find nothing.

Read: TypeAlias = Callable[[list[str], int], Awaitable[dict[str, bytes]]]
"""Finds keys in the archive's segments up to a number."""


class Lookups:
    """Those that start in one turn of the loop share a probe, and in a busy cluster those of one beat.

    None waits for an earlier probe, which may be stuck.
    """

    def __init__(self, beat_seconds: Callable[[], float] = lambda: 0) -> None:
        self._beat_seconds = beat_seconds
        self._looked_at = 0.0
        self.evicted = 0
        """How far the last read of the epoch said to look."""
        self._gathered: list[tuple[str, asyncio.Future[bytes | None]]] = []
        self._upto = 0

    def start(self, read: Read, key: str, upto: int) -> asyncio.Future[bytes | None]:
        """A settled key never changes, so it does no harm to look further than was asked."""
        found: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        if not upto:
            found.set_result(None)
            return found
        if not self._gathered:
            spawn(self._look(read))
        self._gathered.append((key, found))
        self._upto = max(self._upto, upto)
        return found

    async def _look(self, read: Read) -> None:
        if beat := self._beat_seconds():
            now = asyncio.get_running_loop().time
            await asyncio.sleep(self._looked_at + beat - now())
            self._looked_at = now()
        gathered, upto = self._gathered, self._upto
        self._gathered, self._upto = [], 0
        try:
            values = await read(list({key: None for key, _ in gathered}), upto)
        except Exception as error:
            for _, found in gathered:
                if not found.done():
                    found.set_exception(error)
        else:
            for key, found in gathered:
                if not found.done():
                    found.set_result(values.get(key))
