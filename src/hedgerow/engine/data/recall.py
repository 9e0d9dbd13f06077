"""What a process recalls of the refs, so that an operation on a branch that it has just changed need not read them.

The front that made a branch usually serves its write, its merge and its delete. What it recalls is only a *guess*,
which the operation's transaction checks: see `operations.operation`.
"""

import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from hedgerow.engine.data.segment_log import Fence
from hedgerow.format.records import LAST_REMOVAL, LAST_RIVAL_WRITE
from hedgerow.storage.refs import Entry
from hedgerow.util.tasks import Cache

RECALL_SECONDS = 2.0
"""In a cluster. A wrong guess costs a write its segment, and is likelier the older it is."""
LANDINGS = LAST_REMOVAL, LAST_RIVAL_WRITE
_REMEMBERED = 4096


class Guess(NamedTuple):
    fence: Fence
    archived: int
    """As in that fence's `Epoch`."""
    entries: dict[str, Entry | None]


class Recall:
    def __init__(self) -> None:
        self.seconds = 0.0
        """For how long it guesses. A folder does not, since its reads cost next to nothing."""
        self.landings: dict[str, Entry] = {}
        """What it last read of the keys that order landings."""
        self._epoch: tuple[Fence, int, float] | None = None
        self._refs: Cache[tuple[Entry, float | None]] = Cache(_REMEMBERED)
        """Each with the time at which this process wrote it, if it did and the branch has no other writer."""
        self._op_ids: Cache[bool] = Cache(_REMEMBERED)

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
        self.landings |= {key: it or Entry(b"", 0) for key, it in entries.items() if key in LANDINGS}

    def wrote(self, name: str, value: bytes | None, revision: int, is_shared: bool = False) -> None:
        if value and self.seconds:
            self._refs.put(name, (Entry(value, revision), None if is_shared else time.monotonic()), 1)
        else:
            self._refs.discard(name)

    def share(self, name: str) -> None:
        """Note that the branch has been changed elsewhere."""
        if known := self._refs.get(name):
            self._refs.put(name, (known[0], None), 1)

    def guess(self, op_id: str, names: Sequence[str]) -> Guess | None:
        """The refs, if this process has lately written the first of them and has not met the op id."""
        if not self.seconds or self._op_ids.get(op_id):
            return None
        self._op_ids.put(op_id, True, 1)
        if not self._epoch:
            return None
        known = [found for name in names if (found := self._refs.get(name))]
        fence, archived, read_at = self._epoch
        if not known or len(known) < len(names) or (written_at := known[0][1]) is None:
            return None
        if time.monotonic() - min(read_at, written_at) > self.seconds:
            return None
        return Guess(fence, archived, {name: entry for name, (entry, _) in zip(names, known, strict=True)})
