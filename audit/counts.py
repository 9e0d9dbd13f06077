"""Law 5: what a commit must count, and whether a protected branch takes it from a plain writer."""

from collections.abc import Mapping
from dataclasses import dataclass

from .cells import EMPTY, Cell, Content, in_force, is_withdrawn, names, value
from .reverts import Due
from .states import ROW, Sample, Slot, payload_of, shown


@dataclass
class Counts:
    added: int = 0
    removed: int = 0
    suppressed: int = 0
    unchanged: int | None = None
    doubtful: int = 0  # reruns whose source has had the first run too, which may count as suppressed
    needs_right: bool = False
    may_need_right: bool = False
    needs_right_for_rows: bool = False
    changes_keys: Due = Due.NOT

    def add(
        self,
        before: Sample,
        after: Sample,
        source: Sample | None,
        size: int,
        kept_out: Mapping[Slot, Due],
        is_protected: bool,
    ) -> None:
        showed, shows = shown(before), shown(after)
        for slot, cell in after.items():
            earlier, due = before.get(slot, EMPTY), kept_out.get(slot, Due.NOT)
            old, new = value(earlier), value(cell)
            arrives_hidden = new is not None and new != old and slot not in shows
            if slot in shows:
                self.added += size * (showed.get(slot) != new)
            elif slot in showed or (old is not None and new is None):
                self.removed += size
            if source is None:
                self.added += size * arrives_hidden
            else:
                theirs = source.get(slot, EMPTY)
                is_hidden = slot != ROW and slot in shown(source) and not _has_payload(shows, slot)
                left_out = _left_out(earlier, theirs, cell, is_hidden, is_protected)
                due = Due.MUST if arrives_hidden else max(due, left_out)
            self.suppressed += size * (due is Due.MUST)
            self.doubtful += size * (due is Due.MAY)
            is_restored = new != old and bool(in_force(earlier, new))
            is_restored |= is_withdrawn(earlier) and not is_withdrawn(cell)
            needs_right = old not in (None, new) or cell.cuts != earlier.cuts or is_restored
            self.needs_right |= needs_right
            if slot == ROW:
                self.needs_right_for_rows |= needs_right
            elif needs_right or new != old:
                self.changes_keys = Due.MUST
            elif cell != earlier:  # It may have learnt of a rerun, or may have stored the cell as it was.
                self.changes_keys = max(self.changes_keys, Due.MAY)

    def errors(self, added: int, removed: int, suppressed: int, unchanged: int) -> list[str]:
        """What is wrong with a commit's counts."""
        counts = {
            "added": (added, self.added),
            "removed": (removed, self.removed),
            "suppressed": (
                suppressed,
                min(max(suppressed, self.suppressed), self.suppressed + self.doubtful),
            ),
            "unchanged": (unchanged, unchanged if self.unchanged is None else self.unchanged),
        }
        return [f"{name} is {found}, not {due}" for name, (found, due) in counts.items() if found != due]


def _has_payload(shows: Mapping[Slot, Content], key: Slot) -> bool:
    return ROW in shows and payload_of(shows[ROW]) == key.payload


def _left_out(ours: Cell, theirs: Cell, both: Cell, is_hidden: bool, is_protected: bool) -> Due:
    """Whether the source's row or value is news to the target, and is kept out or hidden there."""
    content = value(theirs)
    loses = is_protected and value(both) not in (None, content)
    if content is None or not (is_hidden or loses or value(both) is None or in_force(both, content)):
        return Due.NOT
    copies = {w for w in theirs.writings if w.how != "merge" and w.put in names(theirs, content)}
    # The same `prefer` or restore, done on both sides, is one revision (law 4).
    known = {writing.put for writing in ours.writings}
    is_news = any(
        w.put not in known or w.how == "write" or (w.how == "revert" and w.put.is_first)
        for w in copies - ours.writings
    )
    # Equal rows are kept once, so the source may hold only the copy that this branch has had.
    return Due.NOT if not is_news else Due.MAY if copies & ours.writings else Due.MUST
