"""Merge records: which other lines have merged a line, and how far. `writing.merged` decides what they prove."""

from collections.abc import Iterable

from hedgerow.format import records
from hedgerow.format.records import Holders, MergeRecord, decode, encode
from hedgerow.storage.refs import REIGN, Entry, Refs

MAX_HOLDERS = 8
UNKNOWN = ""
"""The holder in a record of format 1, which gave only a depth."""


def stored(entry: Entry | None) -> Holders:
    return joined(decode(entry.value, type=MergeRecord)) if entry else {}


def joined(*merged: MergeRecord) -> Holders:
    """Each holder's deepest merge, for the few that reach deepest. Forgetting one can only refuse a delete."""
    holders: Holders = {}
    for record in merged:
        for line, (depth, at) in ({UNKNOWN: (record, 0)} if isinstance(record, int) else record).items():
            if depth > holders.get(line, (0, 0))[0]:
                holders[line] = depth, at
    return dict(sorted(holders.items(), key=lambda item: -item[1][0])[:MAX_HOLDERS])


async def stage(
    refs: Refs, holder: str, merges: Iterable[tuple[dict[str, int], int]], are_new: bool
) -> tuple[dict[str, int], dict[str, bytes]]:
    """The guards and changes that record merges into `holder`. Each gives the depths that it takes in, and its own.

    With `are_new` it guesses that no line was merged before, and the guards fail if one was.
    """
    new: dict[str, list[Holders]] = {}
    for taken, at in merges:
        for line, depth in taken.items():
            new.setdefault(records.MERGED + line, []).append({holder: (depth, at)})
    guards, changes = {}, {}
    # A stale read fails its guard, or shows a merge that was recorded.
    entries = await refs.get(*new, REIGN) if new and not are_new else [None] * len(new)
    for key, entry in zip(new, entries, strict=False):
        before = stored(entry)
        if (after := joined(before, *new[key])) != before:
            guards[key], changes[key] = entry.revision if entry else 0, encode(after)
    return guards, changes
