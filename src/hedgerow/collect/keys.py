"""The collector's own keys, and reading and changing many keys without disturbing other users of the refs.

docs/reference/format.md has the notation, and the keys that every store has. These are the others, each with
its value.

`upload/RANDOM`: an epoch. An upload began then. It rewrites this key while it moves.

`unheld/LINE`: a time. The line was deleted by force since the last full collection. A tab, `parts` and a date
stand for that day's uploads.

`published/OBJECT`: empty. The collector wrote it, in an epoch not yet swept.

`retired/OBJECT`: empty. It was dropped from a root or the log, and will be deleted.

`lease/RANDOM`, `lease/op/OP_ID`, `lease/errand/…`: an epoch. A slow operation wants it kept open. A
resubmission finds the second kind.

`collector/parked`: `[revision, epoch, replaced]`. Leaving refs and tombstones up to that revision are in the
tables, as readers know from that epoch on. `replaced` has the roots of the tables that the last one took in.

`collector/spared`: `[accepted, looked, until, lives, garbage, ahead, own_epoch, own_until]`. `until` maps
each unpublished object that may be a lost write, or the 8 digits of a whole epoch, to when it becomes
garbage, in seconds since 1970. `lives` are the random ids of the journal's processes at the last look.
`garbage` lists the objects in `until` whose epochs closed without publishing them. Unless `ahead` is absent
or 0, the whole epochs from it on spare nothing that their ledgers list. The collector's own objects up to
`own_epoch` are kept until `own_until` if they are replaced. Only releases before 0.6.0 use the first two,
which are times.

`collector/spared/OBJECT`: seconds since 1970. Such an object is kept until then, unless `collector/given-up`
was written later.

`collector/replaced/OBJECT`: seconds since 1970. When this block of the log, or object of a table, was
replaced. It is kept for older metadata while the key stays.

`collector/refused`: list of texts. The id of an `accept-refs` that a lost table or block refused, and then
the marks that the metadata did not know. Any other call is accepted while those are the same.

`collector/given-up`: list of bytes. The first 8 bytes of the hashes of up to 32,768 objects that lay in
unswept epochs at the last `accept-refs`.

`collector/unrecorded/COMMIT`: list of commit ids. `accept-refs` gave up their lost op records. The key has
the first.

`collector/compacted`: a number. The small segments of rows before it have been compacted.

`collector/unfreed`: empty. Some node missed the deletions of the last full collection, or that left old
epochs for the next.

`collector/hold/RANDOM`: an epoch. A backup's hold, rewritten while it copies.

`collector/withheld`: empty. Some garbage has been kept for a backup since the last full collection began.

`collector/unchanged`: empty. A restore writes it. A round deletes it before it archives the record of a later
operation.

`collector/full`: the bytes `undecided`, or empty. A full collection is under way. If empty, some condemned
packs may be gone already, so a successor must not spare the rest unexamined.

`collector/full-lease`: empty, or an epoch. It is rewritten while that collection is alive.

`collector/checking`: `[first, stop, counts, packs, segments, saved, orphans]`. A check has found nothing
wrong in the epochs from `first` up to `stop`, which link to those earlier packs and segments. `orphans` has
hashes by epoch, for the oldest of them.

`collector/untidy/NAME`: list of epochs. Garbage may still lie in them. A name that ends in `?` rests on no
sign of it.

`root/survivors`: `[objects, ...]`. Only formats 1 to 4 use it.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable, Mapping
from itertools import islice
from typing import TypeAlias, TypeVar

from hedgerow.engine.operations.directory import Listing
from hedgerow.format.records import decode
from hedgerow.storage.refs import BULK_KEYS, Entry, Guard, Refs, bytes_in, prefix_end
from hedgerow.util.tasks import abandon, map_limited, spawn

T = TypeVar("T")
Page: TypeAlias = list[tuple[str, Entry]]

TURN = "collector/turn"
SWEPT = "collector/swept"
ARCHIVED = "collector/archived"
PARKED = "collector/parked"
LOG_MOVED = "collector/log-moved"
"""The number of the first block of the log that is not an object yet. Every edit of the log rewrites this key."""
COMPACTED = "collector/compacted"
"""The small segments of rows before this number are compacted. Every change of the copies rewrites this key."""
FULL = "collector/full"
"""Present from the start of a full collection to its end. Its revision fences off any earlier one."""
FULL_LEASE = "collector/full-lease"
FULL_REPORT = "collector/full-report"
UNFREED = "collector/unfreed"
"""Empty. Some node missed the deletions of the last full collection, or that left old epochs for the next."""
COUNTS = "collector/counts"
"""How many packs link to each pack and segment. It can be made again."""
UNTIDY = "collector/untidy/"
"""Each lists old epochs in which garbage may still lie."""
CHECKING = "collector/checking"
"""How far a long check has come."""
HOLD = "collector/hold/"
"""An epoch. A backup is copying an instant of it, and rewrites this key meanwhile."""
WITHHELD = "collector/withheld"
"""Empty. Some garbage has been kept for a backup since the last full collection began."""
UNCHANGED = "collector/unchanged"
"""Empty. A restore writes it, and a round deletes it before it archives the record of a later operation."""
REPLACED = "collector/replaced/"
"""For each table's object or block that is kept for older refs, when it was replaced."""
REFUSED = "collector/refused"
"""The id of the call of `accept-refs` that was refused, since a table or a block is lost, and then the
marks that the refs did not know. Any other call goes through while those are the same."""
PUBLISHED = "published/"
"""An empty value for each object of the collector's own, until its epoch is swept."""

LANES = 8
"""Calls that a collection has under way at once. With one, each waits behind every writer, and it falls behind."""
_FIRST_PAGE_KEYS = 32
_PAGE_KEYS = 20_000
_PAGE_BYTES = 4 << 20
_REST_SECONDS = 0.005


class Overtaken(Exception):
    """A guard failed, because another has done the work. It is no `Unavailable`: nothing failed to answer."""

    def __init__(self) -> None:
        super().__init__("another collection came first")


async def load(refs: Refs, key: str, default: T) -> tuple[T, int]:
    """A record, and the revision that guards it."""
    (entry,) = await refs.get(key)
    return (decode(entry.value, type=type(default)), entry.revision) if entry else (default, 0)


async def swap(refs: Refs, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int:
    if (revision := await refs.commit(guards, changes)) is None:
        raise Overtaken
    return revision


async def pages(refs: Refs | Listing, prefix: str, start: str = "") -> AsyncIterator[Page]:
    """Every key under `prefix` that stays throughout, in pages that are bounded in keys and in bytes."""
    start, limit = max(start, prefix), _FIRST_PAGE_KEYS
    while page := await refs.scan(start, prefix_end(prefix), limit, _PAGE_BYTES):
        yield page
        if len(page) < limit and bytes_in(page) < _PAGE_BYTES:
            return
        start, limit = page[-1][0] + "\0", min(_PAGE_KEYS, 4 * len(page))


async def pages_ahead(refs: Refs, prefix: str) -> AsyncIterator[Page]:
    """As `pages`, in pieces. The next page is on its way while the caller works on these."""
    source = pages(refs, prefix)

    async def read() -> Page:
        return await anext(source, [])

    reading = spawn(read())
    try:
        while page := await reading:
            reading = spawn(read())
            for start in range(0, len(page), BULK_KEYS):
                yield page[start : start + BULK_KEYS]
                await asyncio.sleep(0)
    finally:
        abandon([reading])


async def suffixes(refs: Refs, prefix: str) -> dict[str, Entry]:
    """The keys under a prefix that has few, without the prefix."""
    return {key.removeprefix(prefix): entry async for page in pages(refs, prefix) for key, entry in page}


async def write_paced(
    refs: Refs, changes: Iterable[tuple[str, bytes | None]], guards: Mapping[str, int] = {}
) -> None:
    """Apply changes in their order, resting between transactions."""
    waiting = iter(changes)
    while batch := dict(islice(waiting, BULK_KEYS)):
        await swap(refs, guards, batch)
        if len(batch) == BULK_KEYS:
            await asyncio.sleep(_REST_SECONDS)


async def write_in_lanes(
    refs: Refs, changes: Iterable[tuple[str, bytes | None]], guards: Mapping[str, int] = {}
) -> None:
    """Apply changes in any order."""
    shared = iter(changes)
    await map_limited(lambda _: write_paced(refs, shared, guards), range(LANES))


async def delete_paced(refs: Refs, keys: Iterable[str], guards: Mapping[str, int] = {}) -> None:
    await write_paced(refs, ((key, None) for key in keys), guards)
