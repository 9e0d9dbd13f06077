"""What a lost pack may reach, told from the op records. So a full collection can keep that, and free the rest."""

from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import pyarrow as pa

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.collect import epochs, keys, logparts, mark
from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.format.records import OpRecord, decode
from hedgerow.storage.objects import Lost, epoch_of
from hedgerow.util.tasks import map_limited

_TREE_PACK = records.OP + "\t"
"""With its name, the key of the record of a pack that has no commit."""


class Trace(NamedTuple):
    parents: Sequence[Pointer] = ()
    packs: Sequence[str] = ()
    segments: Sequence[int] = ()


class Tracer:
    """Reads packs for a `Tally`. It goes through all op records once for each epoch that has a lost one."""

    def __init__(self, engine: Engine, plain: Engine) -> None:
        self._engine = engine
        self._plain = plain
        """The same without retries."""
        self.objects = plain.objects
        self._epoch: _Epoch | None = None

    def forget(self) -> None:
        """Before it is asked for packs that may be newer than the records that it has read."""
        self._epoch = None

    async def read(self, names: Sequence[str]) -> dict[str, Sequence[mark.Links]]:
        """It leaves out those that are lost."""
        found = await mark.read_quickly(self.objects, names)
        others = [name for name in names if name not in found]
        read = zip(others, await map_limited(self._read, others), strict=True)
        return {**found, **{name: commits for name, commits in read if commits is not None}}

    async def _read(self, name: str) -> Sequence[mark.Links] | None:
        try:
            return await mark.read_commits(self._engine, name)
        except Unavailable as error:
            if not isinstance(error, Lost) and not await mark.is_lost(self._plain, name):
                raise
        return None

    async def trace(self, name: str) -> Sequence[mark.Links]:
        """All that a lost pack may link to."""
        if not (found := self._epoch) or found.number != epoch_of(name):
            found = self._epoch = await _Epoch.read(self._engine, epoch_of(name))
        return await found.trace(name)


class _Epoch:
    """What the op records say of one epoch's packs."""

    def __init__(self, engine: Engine, number: int) -> None:
        self.number = number
        self._engine = engine
        self._commits: dict[Pointer, Trace] = {}
        self._lengths: defaultdict[str, int] = defaultdict(int)
        """How many commits each pack is known to have."""
        self._tree_packs: set[str] = set()
        """Those of this epoch and all before it."""
        self._reverted: defaultdict[str, set[str]] = defaultdict(set)
        """The packs of the commits that each pack's have reverted."""
        self._unrecorded: set[int] = set()
        """The segments that no record names. Earlier releases could lose a record."""

    @classmethod
    async def read(cls, engine: Engine, number: int) -> "_Epoch":
        self = cls(engine, number)
        async for at, segment in logparts.entries(engine, 1):
            if segment and segment.producer != records.PART_PRODUCER and epoch_of(segment.object) <= number:
                self._unrecorded.add(at)
        async for key, value in _op_records(engine):
            self._take(key, decode(value, type=OpRecord))
        return self

    async def trace(self, name: str) -> list[Trace]:
        """Without a commit's record, as for a root or a subset, it may reach any pack up to its own epoch."""
        if name in self._tree_packs:
            return []
        found = [self._commits.get(pack.pointer(name, at)) for at in range(max(1, self._lengths[name]))]
        packs = self._tree_packs | self._reverted[name]
        if None in found:
            async for published in epochs.read_ledgers(self._engine, range(1, self.number + 1)):
                packs |= published.packs()
        gone = await self._engine.read_settled([records.GONE + each for each in packs])
        kept = [each for each, note in zip(packs, gone, strict=True) if note is None]
        return [*filter(None, found), Trace((), kept, sorted(self._unrecorded))]

    def _take(self, key: str, record: OpRecord) -> None:
        self._unrecorded.difference_update(record.segments)
        named: Sequence[Pointer] = ()
        match record.outcome:
            case RefOutcome(head=head) if key.startswith(_TREE_PACK):
                if epoch_of(head) <= self.number:
                    self._tree_packs.add(pack.split(head)[0])
            case RefOutcome(head=head):
                named = (head,)
            case Commit(id=commit_id, parents=parents, reverted=reverted):
                named = (commit_id, *parents)
                if epoch_of(commit_id) == self.number:
                    self._commits[commit_id] = Trace(parents, (), record.segments)
                    if reverted:
                        self._reverted[pack.split(commit_id)[0]].add(pack.split(reverted)[0])
        for name, position in map(pack.split, named):
            if epoch_of(name) == self.number:
                self._lengths[name] = max(self._lengths[name], position + 1)


async def _op_records(engine: Engine) -> AsyncIterator[tuple[str, bytes]]:
    """The ref store comes first, since a record is in the archive before it leaves."""
    async for page in keys.pages(engine.refs, records.OP):
        for key, entry in page:
            yield key, entry.value
    async for _, segment in logparts.entries(engine, 1):
        if segment and segment.producer == records.ARCHIVE_PRODUCER:
            found = await engine.segments.read(segment, {"key": pa.string(), "value": pa.binary()})
            for key, value in zip(found["key"].to_pylist(), found["value"].to_pylist(), strict=True):
                if key.startswith(records.OP):
                    yield key, value
