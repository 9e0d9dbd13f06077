"""The rules of merging and undoing. This is their one home, and docs/reference/promises.md has the laws they obey.

A *cell* is an id's row, or one key of an id and a payload. It holds three sets that only grow, so a merge is their
union, needs no base, and ends the same in any order:

- **puts**, each of which gives the cell some content,
- **removals**, each of which keeps some content out,
- the **past**: the names of the puts that were superseded, and of the withdrawals that were reverted.

| what | rule | law |
| --- | --- | --- |
| A put is live | unless it is in the past. | 2 |
| A removal is in force | unless a live put restores it. | 3, 6 |
| Content stands | if it has a live put, and no removal of it is in force. | 2 |
| A put | supersedes what stands, and restores every removal of its content that it knows. | 2 |
| Its name | comes from its content and from what it supersedes and restores. | 4 |
| An untyped replacement | is named as if it had the type of what it replaces. | 4, 7 |
| A removal | supersedes what it removes, and has a name of its own. | 4, 6 |
| A withdrawal | is a removal that `remove` made of a row, or any later removal in its cell. | 2, 3 |
| A revert of it | puts it in the past. Any other withdrawal of that id stays. | 2, 4 |
| A copied removal | has the name of its name in the past. It conflicts with any write that its side lacks. | 3 |
| A cell is withdrawn | if it has a withdrawal, and no content stands. | 2 |
| A write | does as `_WRITES` says, and nothing if its content stands. | 4 |
| A merge | is refused in the six cases of `_objection`, unless it prefers a side. | 3, 8 |
| Contents are equal | if one's name begins the other's. A name ends with as much of its type as is known. | 7 |

No rule asks whether the cell shows (law 1), or where it is stored. Format 2 ended a removal by putting it in the past.
"""

from collections.abc import Callable, Collection, Mapping
from itertools import chain, repeat
from typing import Literal, NamedTuple, TypeAlias

from blake3 import blake3
from msgspec import Struct

Policy: TypeAlias = Literal[
    "attach", "replace", "restore", "fill", "undo", "withdraw", "unwithdraw", "merge", "into", "source"
]
Refusal: TypeAlias = Literal[
    "differs", "removed", "withdrawn", "late", "copied", "revives", "returns", "vanishes"
]
Namer: TypeAlias = Callable[..., bytes]
MERGES = ("merge", "into", "source")
UNDOS = ("undo", "withdraw", "unwithdraw")
NAME_BYTES = 16
"""Those of a name that is not a content's, and of a content's without its type."""

_WRITES: dict[Policy, tuple[str, str, str]] = {
    # If other content stands, if a removal keeps the offered content out, and if the cell is withdrawn.
    "attach": ("refuse", "refuse", "refuse"),
    "replace": ("put", "put", "refuse"),
    "restore": ("put", "put", "put"),
    "fill": ("leave", "put", "refuse"),
    "undo": ("remove", "put", "put"),
    "withdraw": ("remove", "refuse", "refuse"),
}


def are_equal(one: bytes | None, other: bytes | None) -> bool:
    return one == other or (one is not None and other is not None and one[: len(other)] == other[: len(one)])


class Put(Struct, frozen=True, order=True, gc=False):
    content: bytes
    time: int
    """The time of the latest import or attach that made it, or 0."""
    restores: tuple[bytes, ...] = ()


class Removal(Struct, frozen=True, order=True, gc=False):
    content: bytes
    time: int
    withdraws: bool = False


class Cell(Struct, gc=False):
    """It never changes. One is made for each step of each ruling, so the loops here are written out."""

    puts: Mapping[bytes, Put]
    removals: Mapping[bytes, Removal]
    past: frozenset[bytes]
    in_force: Mapping[bytes, Removal] = {}
    standing: dict[bytes, tuple[bytes, ...]] = {}
    """The live names of each content that stands, in order. Only a refused union has more than one content."""
    content: bytes | None = None

    def __post_init__(self) -> None:
        live, ended = [], self.past
        for name in self.puts.keys() - self.past:
            if not self.has_superseded(name):
                put = self.puts[name]
                live.append((-len(put.content), name, put.content))
                ended = ended.union(put.restores) if put.restores else ended
        self.in_force = self.removals
        if not ended.isdisjoint(self.removals):
            self.in_force = {name: each for name, each in self.removals.items() if name not in ended}
        live.sort()  # Of equal contents, the one whose type is best known names them.
        for _, name, content in live:
            if not (self.in_force and self.keeping_out(content)):
                for other in self.standing:
                    content = other if are_equal(other, content) else content
                self.standing[content] = (*self.standing.get(content, ()), name)
                self.content = content

    @classmethod
    def first(cls, content: bytes | None, time: int) -> "Cell":
        """What a write makes of an empty cell. Its put has the name of its content."""
        return cls({content: Put(content, time)}, EMPTY.removals, EMPTY.past) if content else EMPTY

    def has_superseded(self, name: bytes) -> bool:
        if len(name) == NAME_BYTES or not self.past:
            return name in self.past
        return any(map(are_equal, self.past, repeat(name)))

    def keeping_out(self, content: bytes) -> list[Removal]:
        return [each for each in self.in_force.values() if are_equal(content, each.content)]

    def withdrawals(self) -> set[bytes]:
        return {name for name, each in self.removals.items() if each.withdraws and name not in self.past}

    def bare_withdrawals(self) -> set[bytes]:
        """Those that found no row."""
        return {name for name in self.withdrawals() if self.removals[name].content == name}

    def is_copied(self, removal: bytes, name: Namer) -> bool:
        return name(removal) in self.past

    def is_withdrawn(self) -> bool:
        return self.content is None and bool(self.withdrawals())

    def lasting(self) -> dict[bytes, Removal]:
        """The removals that nobody ever restored."""
        restored = set(chain.from_iterable(put.restores for put in self.puts.values()))
        return {name: each for name, each in self.in_force.items() if name not in restored}

    def __or__(self, other: "Cell") -> "Cell":
        puts, removals = {**self.puts, **other.puts}, {**self.removals, **other.removals}
        for name in self.puts.keys() & other.puts.keys():
            puts[name] = max(self.puts[name], other.puts[name])
        for name in self.removals.keys() & other.removals.keys():
            # Those of earlier formats may be known unequally well.
            one, two = self.removals[name], other.removals[name]
            content, time = max(one.content, two.content), min(one.time, two.time)
            removals[name] = Removal(content, time, one.withdraws or two.withdraws)
        return Cell(puts, removals, self.past | other.past)


EMPTY = Cell({}, {}, frozenset())


def name_of(content: bytes, *sets: Collection[bytes]) -> bytes:
    """`run_by_shape` relies on this being all that the rules do with names, besides comparing them."""
    return digest(b"".join([content, *chain.from_iterable(map(sorted, sets))]))


def digest(data: bytes) -> bytes:
    return blake3(data).digest(NAME_BYTES)


class Occasion(NamedTuple):
    """An operation's time, which is a place in the log, and bytes that no other operation has."""

    time: int
    salt: bytes
    name: Namer = name_of
    is_untyped: bool = False
    """Whether it writes values whose type is open, and could be that of those which they replace."""
    is_copied: bool = False
    """Whether it repeats what was undone in another store, at a time that this log cannot tell."""
    is_late: bool = False
    """Whether a merge has found that a copied removal meets a write which its side lacks."""


def rule(ours: Cell, theirs: Cell, policy: Policy, now: Occasion) -> Cell | Refusal:
    """What our cell becomes. A write offers just the content of `theirs`, and an undo may offer none.

    A revert also offers withdrawals: with a row, those that it takes back, and without one, those that it goes back to.
    """
    if policy in MERGES:
        return _merge(ours, theirs, policy, now)
    if policy == "unwithdraw":
        # This lets no content stand: one that took a row is taken back only while another keeps the id out.
        cell = _taken_back(ours, theirs.withdrawals())
        return (
            cell if cell.is_withdrawn() else _taken_back(ours, theirs.withdrawals() & ours.bare_withdrawals())
        )
    if policy == "undo" and now.is_copied and not ours.content:
        return _without_copied_withdrawals(ours, now) if ours.withdrawals() else _removed_again(ours, now)
    if policy == "undo" and ours.content and theirs.is_withdrawn():
        policy = "withdraw"
    result = write(ours, theirs.content, policy, now)
    if policy == "undo" and theirs.removals and theirs.content and not ours.content:
        assert isinstance(result, Cell)
        return _taken_back(result, theirs.withdrawals())
    return result


def _taken_back(cell: Cell, withdrawals: set[bytes]) -> Cell:
    return Cell(cell.puts, cell.removals, cell.past | (cell.withdrawals() & withdrawals))


def _without_copied_withdrawals(cell: Cell, now: Occasion) -> Cell:
    """Their sender has reverted them. A row that they took stays out, as after a revert of its import."""
    copied = {name for name in cell.withdrawals() if cell.is_copied(name, now.name)}
    for name in copied & cell.in_force.keys() - cell.bare_withdrawals():
        cell = _with_removal(
            cell, now.name(name, [now.salt]), Removal(cell.removals[name].content, now.time), now
        )
    return _taken_back(cell, copied)


def _removed_again(cell: Cell, now: Occasion) -> Cell:
    """Its sender had a removal of its own, which must stay if this store undoes the one that it had."""
    for content in dict.fromkeys(each.content for each in cell.in_force.values()):
        cell = _with_removal(cell, now.name(content, [now.salt]), Removal(content, now.time), now)
    return cell


def _with_removal(
    cell: Cell, name: bytes, removal: Removal, now: Occasion, over: Collection[bytes] = ()
) -> Cell:
    past = cell.past.union(over, [now.name(name)] if now.is_copied else ())
    return Cell(cell.puts, {**cell.removals, name: removal}, past)


def write(cell: Cell, content: bytes | None, policy: Policy, now: Occasion) -> Cell | Refusal:
    if policy == "withdraw" and not cell.content:
        return _with_removal(cell, now.salt, Removal(now.salt, now.time, True), now)
    if are_equal(other := cell.content, content):
        return cell
    if_other, if_removed, if_withdrawn = _WRITES[policy]
    if other and if_other == "refuse":
        return "differs"
    if other and if_other == "leave":
        return cell
    if other and if_other == "remove":
        cell = _remove(cell, other, now, withdraws=policy == "withdraw")
    if content is None:
        return cell
    if if_withdrawn == "refuse" and cell.is_withdrawn():
        return "withdrawn"
    if if_removed == "refuse" and cell.keeping_out(content):
        return "removed"
    return _put(cell, content, 0 if policy == "undo" else now.time, now, is_plain=policy == "attach")


def _merge(ours: Cell, theirs: Cell, policy: Policy, now: Occasion) -> Cell | Refusal:
    both = ours | theirs
    if not (objection := _objection(ours, theirs, both, now.is_late)):
        return both
    if policy == "merge":
        return objection
    preferred = (side := ours if policy == "into" else theirs).content
    if preferred and not (len(both.standing) == 1 and are_equal(both.content, preferred)):
        return _put(both, preferred, 0, now, is_plain=False)
    for content in () if preferred else both.standing:
        both = _remove(both, content, now, side.is_withdrawn())
    return both


def _objection(ours: Cell, theirs: Cell, both: Cell, is_late: bool) -> Refusal | None:
    if _returning(ours, theirs, both):
        return "returns"
    if len(both.standing) > 1:
        return "differs"
    if both.content and (_misses_a_withdrawal(ours, theirs) or _misses_a_withdrawal(theirs, ours)):
        return "revives"
    if ours.content and theirs.content and not both.content:
        return "vanishes"
    if both.in_force and (_loses_late_work(ours, theirs, both) or _loses_late_work(theirs, ours, both)):
        return "late"
    return "copied" if is_late else None


def meets_copied_removal(side: Cell, other: Cell, both: Cell, name: Namer) -> bool:
    """Whether a side has content that the other does not show, and lacks a copied removal that would be in force."""
    if side.content is None or are_equal(side.content, other.content):
        return False
    if other.past <= other.puts.keys():  # It has no marks, so no name need be made.
        return False
    return any(other.is_copied(each, name) for each in both.in_force if each not in side.removals)


def _misses_a_withdrawal(side: Cell, other: Cell) -> bool:
    """A side that knows of a withdrawal can have a row only because someone who saw it said so."""
    return other.content is None and not other.withdrawals() <= side.removals.keys()


def is_withdrawn_since(now: Cell, then: Cell) -> bool:
    """Whether a revert may not undo the removal that led to `then`."""
    return now.content is None and not now.withdrawals() <= then.withdrawals()


def _returning(ours: Cell, theirs: Cell, both: Cell) -> list[bytes]:
    """What neither side shows and their union would, because each has restored what the other's removal kept out."""
    return [
        each
        for each in both.standing
        if not (are_equal(each, ours.content) or are_equal(each, theirs.content))
    ]


def _loses_late_work(side: Cell, other: Cell, both: Cell) -> bool:
    """Whether an earlier removal takes what a side wrote without knowing of it, and had not left that out before.

    A superseded put counts while its content stands: a late write can have the name of one that was since made anew.
    Once the other side has left the content out, a rerun of any put that it knows is no news.
    """
    standing = [side.puts[name] for names in side.standing.values() for name in names]
    for name, removal in both.in_force.items():
        if any(are_equal(put.content, removal.content) and name not in put.restores for put in standing):
            late = {
                each
                for each in _late(side, name, removal)
                if are_equal(side.puts[each].content, side.content)
            }
            if late and not (late <= other.puts.keys() and _late(other, name, removal)):
                return True
    return False


def _late(cell: Cell, name: bytes, removal: Removal) -> list[bytes]:
    """The puts of a removal's content that were written after it, and without knowing of it."""
    return [
        each
        for each, put in cell.puts.items()
        if put.time > removal.time and are_equal(put.content, removal.content) and name not in put.restores
    ]


def _put(cell: Cell, content: bytes, time: int, now: Occasion, is_plain: bool) -> Cell:
    restores, contents, over = [], {content}, set[bytes]().union(*cell.standing.values())
    for name, removal in cell.removals.items():
        if are_equal(content, removal.content):
            restores.append(name)
            contents.add(removal.content)
    for name, put in cell.puts.items():
        if any(map(are_equal, contents, repeat(put.content))):
            over.add(name)
    restores.sort()
    is_first = not (over or restores or cell.has_superseded(content)) and (is_plain or cell == EMPTY)
    typed = content + cell.content[len(content) :] if now.is_untyped and cell.content else content
    name = content if is_first else now.name(typed, over, restores)
    return Cell({**cell.puts, name: Put(content, time, tuple(restores))}, cell.removals, cell.past | over)


def _remove(cell: Cell, content: bytes, now: Occasion, withdraws: bool = False) -> Cell:
    """Whatever takes the row of an id that was withdrawn and restored withdraws it again."""
    removal = Removal(content, now.time, withdraws or bool(cell.withdrawals()))
    return _with_removal(cell, now.name(content, [now.salt]), removal, now, cell.standing[content])


def supersedes(ours: Cell, theirs: Cell, result: Cell) -> bool:
    """Whether a ruling takes the right to replace: it supersedes, removes or restores something (law 5)."""
    if not result.removals.keys() <= ours.removals.keys():
        return True
    if ours.is_withdrawn() and not result.is_withdrawn():
        return True
    if any(
        not put.time and put.content != name for name, put in theirs.puts.items() if name not in ours.puts
    ):
        return True  # `prefer` made it, over a rival that this side may yet be offered.
    if not are_equal(ours.content, content := result.content):
        return bool(ours.content or (content and ours.keeping_out(content)))
    return any(theirs.has_superseded(name) for names in ours.standing.values() for name in names)
