"""The parts of an open store, which every operation uses."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from typing import ClassVar, Protocol

import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.coordination.answers import Answers, MemoryBoard
from hedgerow.engine.coordination.delegation import Delegates
from hedgerow.engine.coordination.lease import Running
from hedgerow.engine.data.bundles import Bundles
from hedgerow.engine.data.compacted import Compacted
from hedgerow.engine.data.memo import Facts, Serials
from hedgerow.engine.data.recall import Lookups, Recall
from hedgerow.engine.data.segment_log import Fence, Log, Upstream
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.data.sequencer import Sequencer
from hedgerow.engine.data.times import Times
from hedgerow.engine.graph.commits import Commits, Packs
from hedgerow.engine.graph.version import Version
from hedgerow.engine.identity import BoundRefs, Identity, Incarnation, open_store
from hedgerow.engine.landing.batch import Proposal
from hedgerow.engine.landing.queue import Queues
from hedgerow.engine.landing.reservation import Errands
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.claims import claim_keys
from hedgerow.format.records import Epoch, decode
from hedgerow.format.segment import Segment
from hedgerow.index.interface import Index
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import BULK_KEYS, Entry, Life, OnDisk, Refs, Verifiable
from hedgerow.util.tasks import Cache, abandon

_MERGES_REMEMBERED = 256
_LANDMARKS_REMEMBERED = 4096
_WRITERS_REMEMBERED = 1 << 18
_DERIVATIONS_REMEMBERED = 1024
_PINS_REMEMBERED = 4096
_SEARCH_BYTES = 384 << 20
"""The memory for `Engine.searches`, which is enough for a billion rows that have all changed."""


class Committer(Protocol):
    """Reaches the one place where appends to the log, or changes to a branch, are batched."""

    async def append(self, segment: Segment, fence: Fence) -> int | None: ...

    async def land(self, proposal: Proposal) -> Commit | None: ...


class LocalCommitter:
    """Commits in this process."""

    def __init__(
        self, refs: BoundRefs, commits: Commits, recall: Recall | None = None, errands: Errands | None = None
    ) -> None:
        self.incarnation = refs.name
        self.sequencer = Sequencer(refs)
        self.queues = Queues(refs, commits, recall or Recall(), errands or Errands())

    async def append(self, segment: Segment, fence: Fence) -> int | None:
        return await self.sequencer.append(segment, fence)

    async def land(self, proposal: Proposal) -> Commit | None:
        return await self.queues.land(proposal)


async def _own_clock() -> datetime:
    return datetime.fromtimestamp(time.time(), UTC)


async def _nothing() -> None:
    pass


@dataclass(frozen=True)
class Engine:
    store: Incarnation
    refs: Refs
    """The metadata store, bound to this incarnation of the store."""
    objects: Objects
    log: Log
    index: Index
    commits: Commits
    segments: Segments
    committer: Committer
    bundles: Bundles
    views: Cache[Version]
    leaves: Serials
    states: Facts
    """The segments' states that views have checked, by the serial of their leaf and their place in it."""
    tables: SortedTables
    merged: Cache[Fence]
    """The lines that this process has lately merged into their origins, by line and head, and in which epoch."""
    answers: Answers
    role: bytes = b""
    """The store's role, such as being restored, as it was at the opening. A process opens the store again when that
    changes."""
    now: Callable[[], Awaitable[datetime]] = _own_clock
    """The time for commits and refs. In a cluster, no minority of the nodes decides it."""
    running: Running = field(default_factory=Running)
    reading_ahead: set[asyncio.Task[None]] = field(default_factory=set)
    recall: Recall = field(default_factory=Recall)
    errands: Errands = field(default_factory=Errands)
    lookups: Lookups = field(default_factory=Lookups)
    reverts: Cache[str] = field(default_factory=lambda: Cache(_WRITERS_REMEMBERED))
    """By a segment's number, the op ids of the reverts of merges that made its removals, joined by tabs."""
    revert_ids: Cache[str] = field(default_factory=lambda: Cache(_WRITERS_REMEMBERED))
    """The ids of those reverts, by their op ids."""
    reverted_merges: Cache[str] = field(default_factory=lambda: Cache(_WRITERS_REMEMBERED))
    witnesses: Cache[int] = field(default_factory=lambda: Cache(_WRITERS_REMEMBERED))
    """What `notes.reverted` has found out about each reverted merge: its id, and a segment that its source saw."""
    overlays: Cache[tuple[list[int], list[int]]] = field(default_factory=lambda: Cache(_WRITERS_REMEMBERED))
    """The segments of revisions that `known_reverts` has found in each."""
    landmarks: Cache[str] = field(default_factory=lambda: Cache(_LANDMARKS_REMEMBERED))
    """What `descent` has found behind the oldest line that a commit names."""
    declared: Cache[bool] = field(default_factory=lambda: Cache(_DERIVATIONS_REMEMBERED))
    """The producers, keys and inputs that are known to be in a `Derived` record."""
    searches: Cache[object] = field(default_factory=lambda: Cache(_SEARCH_BYTES))
    """What searches for stale values, and reviews of merges, keep between their pages."""
    pinned: Cache[bool] = field(default_factory=lambda: Cache(_PINS_REMEMBERED))
    """Commits that a pin is known to name, and which are therefore never collected."""
    lives: Callable[[], Awaitable[list[Life | None]]] | None = None
    """`OnDisk.lives`, if the refs have it."""
    verify_refs: Callable[[], Awaitable[None]] = _nothing
    """`Verifiable.verify`. Whatever takes an absent key for garbage, or vouches for the store, calls it first."""
    delegates: Delegates | None = None
    """Other processes that can share long work."""
    is_scratch: ClassVar[bool] = False
    """Whether nothing that it does reaches the store. See `scratch`."""

    @classmethod
    async def open(
        cls,
        refs: Refs,
        objects: Objects,
        cache_bytes: int,
        index: Callable[[Identity, Log], Index],
        committer: Callable[[LocalCommitter], Committer] = lambda local: local,
        upstream: Upstream | None = None,
    ) -> "Engine":
        identity = await open_store(refs, objects)
        lives = refs.lives if isinstance(refs, OnDisk) else None
        verify_refs = refs.verify if isinstance(refs, Verifiable) else _nothing
        refs = BoundRefs(refs, identity.record)
        log = Log(refs, objects, cache_bytes // 8, upstream)
        commits = Commits(Packs(refs, objects), cache_bytes // 8)
        segments = Segments(log, objects, cache_bytes * 9 // 16, Compacted(refs, objects, cache_bytes // 16))
        return cls(
            identity.store,
            refs,
            objects,
            log,
            opened := index(identity, log),
            commits,
            segments,
            committer(LocalCommitter(refs, commits, recall := Recall(), errands := Errands())),
            Bundles(refs, objects, segments, cache_bytes * 3 // 32),
            Cache(cache_bytes // 32),
            Serials(cache_bytes // 32),
            Facts(np.int64, cache_bytes // 8),
            SortedTables(objects, cache_bytes // 16),
            Cache(_MERGES_REMEMBERED),
            Answers(MemoryBoard(0), cache_bytes // 32),
            role=identity.role,
            lives=lives,
            verify_refs=verify_refs,
            recall=recall,
            errands=errands,
            lookups=Lookups(opened.gathering_seconds),
        )

    @cached_property
    def times(self) -> Times:
        return Times(self.segments, self.read_settled)

    async def read(
        self, keys: list[str], settled: list[str]
    ) -> tuple[Fence, list[Entry | None], list[bytes | None]]:
        """Read the epoch, some keys, and some `settled` keys that may be in the archive, all at one instant.

        A settled key leaves the ref store only once every epoch that began before it was archived has closed.
        So one that is absent here cannot be written and archived unnoticed while the fence holds.
        """
        return (await self.read_with_epoch(keys, settled))[1:]

    async def read_with_epoch(
        self, keys: Sequence[str], settled: Sequence[str]
    ) -> tuple[Epoch, Fence, list[Entry | None], list[bytes | None]]:
        """`read`, which also gives the epoch.

        To save a trip, a lone settled key, such as an op id, is looked for in the archive meanwhile, as far as the last
        read said that the archive went.
        """
        guessed = self.lookups.evicted if len(settled) == 1 else 0
        early = [self.lookups.start(self.read_archive, settled[0], guessed)] if guessed else []
        try:
            current, *found = await self.refs.get(records.EPOCH, *keys, *settled)
            assert current
            epoch = decode(current.value, type=Epoch)
            self.lookups.evicted = upto = epoch.archived if epoch.evicted is None else epoch.evicted
            stored = [entry and entry.value for entry in found[len(keys) :]]
            if upto and None in stored:
                if len(settled) == 1:
                    is_enough = guessed >= upto
                    stored[0] = await (
                        early[0] if is_enough else self.lookups.start(self.read_archive, settled[0], upto)
                    )
                else:
                    absent = [key for key, value in zip(settled, stored, strict=True) if value is None]
                    archived = await self.read_archive(absent, upto)
                    stored = [archived.get(key, value) for key, value in zip(settled, stored, strict=True)]
        finally:
            abandon(early)
        self.recall.saw_epoch(fence := Fence(epoch.number, current.revision), epoch.archived)
        return epoch, fence, found[: len(keys)], stored

    async def read_settled(self, keys: list[str]) -> list[bytes | None]:
        found: list[bytes | None] = []
        for start in range(0, len(keys), BULK_KEYS):
            found += (await self.read([], keys[start : start + BULK_KEYS]))[2]
        return found

    async def read_archive(self, keys: list[str], upto: int) -> dict[str, bytes]:
        index = await self.index.of_archive(self.refs, upto)
        matches = await index.probe(claim_keys(self.store.archive_secret, keys), upto)
        if len(matches.lacking):
            for each in (await self.log.get(matches.lacking.tolist())).values():
                if each.producer == records.ARCHIVE_PRODUCER:
                    raise Unavailable(f"object {each.object} of the archive is lost: run `hedgerow check`")
        if not len(matches.addresses):
            return {}
        found = await self.segments.take(
            np.unique(matches.spread().addresses), {"key": pa.string(), "value": pa.binary()}
        )
        return dict(zip(found["key"].to_pylist(), found["value"].to_pylist(), strict=True))
