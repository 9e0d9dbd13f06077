"""What a commit remembers of reverts, detaches and repeated merges, where the states of segments cannot say it.

Formats 2 to 4 kept all of it in one map of text. Only `from_text` knows that form.

A subtree has the depth of the commit that stored it, and the greatest `merged_at` and least `reach` under it,
or 0. These are the stored kinds, each with its keys and then its values.

`standing`: the ids of a reverted merge's source and of the merge, with a space between. `[op_id, merged_at,
earlier]`. The revert's op id is empty if that was reverted too. `merged_at` is in Unix seconds, and not
before the source's time. `earlier` has `[commit, op_id]` for each undoing of a revert that was itself
reverted.

`reverts`: the op id of each revert of a merge in the history, on any branch. The keys of `standing` that it
set.

`detaches`: a line. `[removals, op_id]` of its last detach in the history. A merge keeps the later.

`merged`: `LINE/` or `LINE/OP_ID`. `[commit, before, depth]`: the last commit of that line whose merge brought
part of a segment, or counted what that revert keeps out. It has the head that it was merged into, with the
note before it, and the greatest depth of those notes' commits. Up to format 5, the former has neither. A
subset starts with none.

`joined`: a line. A depth up to which its `reverts`, `detaches` and `taken_back` are all here. Readers can
ignore it.

`missed`: JSON. A count that is odd while an undo of format 4 stands which missed what a subset left out. The
JSON is `[[whole, then, last, before, column, subset], op_id]`: the subset's source, the reverted commit (for
a detach, that source) and its `last`, then a reverted commit's first parent, or else the detached key and the
line of the branch's nearest subset. A merge keeps the greater count, if its target comes from a subset of
that source's line.

`taken_back`: a segment's number. A count that is odd if a revert took back that segment of format 4's
`/removed`.

`reach`: the op id of a revert in `reverts`. The least depth at which a fork of the first parents may have
what that revert keeps out or ends, or -1 for any source. A revert with no such fork has no note.

`witnesses`: the last segment of a reverted merge's source, in decimal. 0. The empty key has the depth from
which this kind and `reach` are complete. Merges pass on neither, and readers can ignore both.

In `old_notes`, fields have spaces between them, and a count has a tab before it. A branch's next base moves
them to its trees. These are the keys and values of each kind there.

`standing`: as now, or with `/` and a commit of `earlier` appended. the op id.

`reverts`: `/revert OP_ID`. the op id.

`detaches`: `/detached LINE`. both fields, the first in 20 digits.

`merged`: `/merged KEY`. one field or all three. A subset has its parent's empty.

`missed`, `taken_back`: `/missed` or `/removal reverted`, a tab and the key. the count.

Nothing reads the keys `/newer LINE`.
"""

from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

T = TypeVar("T")
ANY_TIME = 1 << 62
SCREENED_SINCE = ""


class Standing(NamedTuple):
    """Of a merge that was reverted."""

    op_id: str
    """That of the revert, or empty if that was undone."""
    merged_at: float = ANY_TIME
    """In seconds, no earlier than the merged commit's time."""
    earlier: tuple[tuple[str, str], ...] = ()
    """Each commit that undid a revert of it and was itself reverted, with that revert's op id."""


class Merged(NamedTuple):
    commit: str
    before: str = ""
    """The head that it was merged into, which has the note before this one."""
    depth: int = 0
    """How deep in their line the commit of any of those notes lies."""


class LastDetach(NamedTuple):
    removals: int
    """Its manifest's count. Along a line that only rises, so the later of two notes is the greater."""
    op_id: str


class Notes(msgspec.Struct, array_like=True):
    """Some notes of each kind: those of a change, of a manifest's tail, or of a leaf."""

    standing: dict[str, Standing] = {}
    """By the ids of the merge's source and of the merge, with a space between. Format 2 has only the first."""
    reverts: dict[str, tuple[str, ...]] = {}
    """By op id, each revert of a merge on any branch, with the keys of `standing` that it set."""
    detaches: dict[str, LastDetach] = {}
    """By line."""
    merged: dict[str, Merged] = {}
    """By a line, a slash and perhaps a revert's op id. See `repeats`."""
    joined: dict[str, int] = {}
    """For a line with many notes, a depth up to which they have all been taken in."""
    missed: dict[str, int] = {}
    taken_back: dict[str, int] = {}
    """These two are format 4's `Switches`."""
    reach: dict[str, int] = {}
    """By op id, the least depth from which a revert may concern a fork of this branch. See `revert_screen`."""
    witnesses: dict[str, int] = {}
    """0 by the number of the last segment of each reverted merge's source.

    By `SCREENED_SINCE`, the depth from which this and `reach` have been kept for every revert that came.
    """
    facts: dict[str, int] = {}
    """0 by each fact. Only the leaves of a commit's `Lineage` have these."""

    def __len__(self) -> int:
        return sum(map(len, msgspec.structs.astuple(self)))

    def __or__(self, later: "Notes") -> "Notes":
        return Notes(*(kind.of(self) | kind.of(later) for kind in KINDS))


@dataclass(frozen=True)
class Kind(Generic[T]):
    """One field of `Notes`."""

    name: str

    def of(self, notes: Notes) -> dict[str, T]:
        found: dict[str, T] = getattr(notes, self.name)
        return found


STANDING: Kind[Standing] = Kind("standing")
REVERTS: Kind[tuple[str, ...]] = Kind("reverts")
DETACHES: Kind[LastDetach] = Kind("detaches")
MERGED: Kind[Merged] = Kind("merged")
JOINED: Kind[int] = Kind("joined")
MISSED: Kind[int] = Kind("missed")
TAKEN_BACK: Kind[int] = Kind("taken_back")
REACH: Kind[int] = Kind("reach")
WITNESSES: Kind[int] = Kind("witnesses")
FACTS: Kind[int] = Kind("facts")
KINDS: list[Kind[Any]] = [Kind(name) for name in Notes.__struct_fields__]


def from_text(text: dict[str, str]) -> Notes:
    """The notes that a `reverts` map stands for. Formats 2 and 3 listed only the reverts that stood."""
    notes, earlier = Notes(), dict[str, list[tuple[str, str]]]()
    for key, value in text.items():
        if (name := key.removeprefix("/detached ")) != key:
            removals, _, op_id = value.partition(" ")
            notes.detaches[name] = LastDetach(int(removals), op_id)
        elif (name := key.removeprefix("/merged ")) != key and value:
            commit, *more = value.split(" ")
            notes.merged[name] = Merged(commit, more[0], int(more[1])) if more else Merged(commit)
        elif (name := key.removeprefix("/missed\t")) != key:
            notes.missed[name] = int(value)
        elif (name := key.removeprefix("/removal reverted\t")) != key:
            notes.taken_back[name] = int(value)
        elif key.startswith("/revert ") and value:
            notes.reverts.setdefault(value, ())
        elif "/" not in key:
            notes.standing[key] = Standing(value)
            if value:
                notes.reverts[value] = (*notes.reverts.get(value, ()), key)
        elif not key.startswith("/"):
            entry, _, undoing_id = key.partition("/")
            earlier.setdefault(entry, []).append((undoing_id, value))
    for entry, undone in earlier.items():
        notes.standing[entry] = Standing(text.get(entry, ""), earlier=tuple(undone))
    return notes
