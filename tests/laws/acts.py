"""Who said what about a cell, and what the laws then allow.

An act is a change that was seen to happen. Nothing here names revisions or predicts a result: where the acts leave a
value's fate open, both answers pass, and only the comparisons of orders, directions and retries judge it.
"""

from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Act:
    old: object
    new: object
    by: str
    """"write", "remove", "revert" or "prefer"."""
    turn: int
    knew: frozenset
    """The acts on this cell in its history."""
    is_sure: bool = True
    """If not, it excuses an answer and demands none."""

    @property
    def removes(self):
        return self.old is not None and (self.new is None or self.by == "revert")

    def may_repeat(self, other):
        """Law 4: the same change, made twice, can be one revision."""
        return self.new == other.new and (self.old == other.old or not (self.is_sure and other.is_sure))


def writes(acts, value):
    return [act for act in acts if act.new == value]


def removals(acts, value):
    return [act for act in acts if act.old == value and act.removes]


def redone(then, now, change):
    """The later writes of the value that a change gave, or else of the one that it took."""
    old, new = change
    return [
        act for act in writes(now - then, old if new is None else new) if new is None or act.by == "write"
    ]


def unsuperseded_writes(acts, value):
    """Those that nobody has superseded for certain."""
    said = [act for act in acts if act.old == value and act.is_sure]
    return [write for write in writes(acts, value) if not any(write in act.knew for act in said)]


def may_stand(acts, value):
    """Laws 2 and 6: not if all its writes were superseded, or if no write that is left restored it."""
    left, cuts = unsuperseded_writes(acts, value), [cut for cut in removals(acts, value) if cut.is_sure]
    return bool(left) and all(any(cut in write.knew for write in left) for cut in cuts)


def untouched_writes(acts, value):
    """Those that nobody superseded, nor anything that could be the same revision."""
    met = {earlier for act in acts if act.old == value for earlier in act.knew}
    return [w for w in writes(acts, value) if w.is_sure and not any(map(w.may_repeat, met))]


def must_stand(acts, value):
    """Law 2: a value gives way only to someone who had it and said so."""
    return any(write.knew.issuperset(removals(acts, value)) for write in untouched_writes(acts, value))


def may_be_late(side, other, value):
    """Whether one side wrote a value after a removal that the write did not know of."""
    cuts = removals(side | other, value)
    return any(w.turn > cut.turn and cut not in w.knew for w in writes(side - other, value) for cut in cuts)


def is_late(side, other, value):
    """The same for certain, and no such work was left out before."""
    last = max((write.turn for write in writes(other, value)), default=0)
    own = [write for write in untouched_writes(side, value) if write.by == "write"]
    cuts = [cut for cut in removals(other - side, value) if cut.is_sure]
    return any(write.turn > cut.turn > last for write in own for cut in cuts)
