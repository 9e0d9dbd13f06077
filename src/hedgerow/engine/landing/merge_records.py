"""Merge records: which other lines have merged a line, and how far. `writing.merged` decides what they prove."""

from collections.abc import Collection, Iterable

from hedgerow.format import records
from hedgerow.format.records import Holders, MergeRecord, decode, encode
from hedgerow.storage.refs import REIGN, Entry, Refs

MAX_HOLDERS = 64
MAX_FORKS = 8
"""A line's own forks have places apart. Any number of them may merge it, and none of them makes it merged."""
UNKNOWN = ""
"""The holder in a record of format 1, which gave only a depth."""


def stored(entry: Entry | None) -> Holders:
    return joined(decode(entry.value, type=MergeRecord)) if entry else {}


def joined(*merged: MergeRecord) -> Holders:
    """Each holder's deepest merge, for the few that reach deepest, and of those the latest.

    Forgetting one can only refuse a delete, until it merges the line again.
    """
    holders: Holders = {}
    for record in merged:
        entries: Holders = {UNKNOWN: (record, 0)} if isinstance(record, int) else record
        deeper = {line: merge for line, merge in entries.items() if merge[0] > holders.get(line, (0,))[0]}
        holders = {**deeper, **holders, **deeper}
    ranked = sorted(holders.items(), key=lambda item: -item[1][0])
    others, forks = ([item for item in ranked if len(item[1]) == length] for length in (2, 3))
    return dict(others[:MAX_HOLDERS] + forks[:MAX_FORKS])


async def stage(
    refs: Refs,
    holder: str,
    ancestors: Collection[str],
    merges: Iterable[tuple[dict[str, int], int]],
    are_new: bool,
) -> tuple[dict[str, int], dict[str, bytes]]:
    """The guards and changes that record merges into `holder`, which is a fork of the lines `ancestors`.

    Each merge gives the depths that it takes in, and its own. With `are_new` it guesses that no line was merged
    before, and the guards fail if one was.
    """
    new: dict[str, list[Holders]] = {}
    for taken, at in merges:
        for line, depth in taken.items():
            merge = (depth, at, 1) if line in ancestors else (depth, at)
            new.setdefault(records.MERGED + line, []).append({holder: merge})
    guards, changes = {}, {}
    # A stale read fails its guard, or shows a merge that was recorded.
    entries = await refs.get(*new, REIGN) if new and not are_new else [None] * len(new)
    for key, entry in zip(new, entries, strict=False):
        first, *later = new[key]
        if not (entry or later) and first[holder][0]:  # A line's first merge, as most are.
            guards[key], changes[key] = 0, encode(first)
        elif (after := joined(before := stored(entry), first, *later)) != before:
            guards[key], changes[key] = entry.revision if entry else 0, encode(after)
    return guards, changes
