"""Which sources a branch refuses, because a merge of their work stands reverted there."""

from dataclasses import dataclass

from .cells import Choose
from .reverts import UNDONE, History


@dataclass
class Refusals:
    history: History
    head: str
    choose: Choose

    def cover(self, source: str) -> bool:
        return any(
            self._refuses(source, merge, revert)
            for merge, revert in self.history[self.head].standing.items()
            if revert and revert != self.history[source].standing.get(merge)
        )

    def _has(self, commit: str, earlier: str) -> bool:
        """Behind a subset lie commits of which it has all, a part or nothing."""
        if earlier not in self.history.ancestors(commit):
            return False
        revert = self.history[commit].had.get(earlier)
        if earlier in self.history.ancestors(commit, whole=True) or (revert and revert.is_idle):
            return True
        return bool(self.choose(("has its subset that work?", commit, earlier), (False, True)))

    def _refuses(self, source: str, merge: str, revert: str) -> bool:
        history = self.history
        target, merged = history[merge].parents
        work = history.last_change(merged)
        if (
            not self._has(source, work)
            or self._has(source, revert)
            or self._has_earlier_revert(source, merge)
        ):
            return False
        if history.last_change(source) == work:
            return True
        if not self._continues(source, merge) and self._has(target, work):
            return False
        return self._is_direct(source, work, merge, revert)

    def _has_earlier_revert(self, source: str, merge: str) -> bool:
        """A revert that was undone and made again is the same to a source that has neither of those steps."""
        history = self.history
        for commit in history.first_parents(self.head):
            if (undoing := history[commit].reverted) and len(history[undoing].parents) == 1:
                earlier = history[history[undoing].parents[0]].standing.get(merge)
                is_undone = history[undoing].standing.get(merge) == UNDONE
                if earlier and is_undone and self._has(source, earlier) and not self._has(source, undoing):
                    return True
        return False

    def _continues(self, commit: str, merge: str) -> bool:
        """Whether it is the source of that merge, with further commits of the branch that was named."""
        history = self.history
        (_, merged), name = history[merge].parents, history[merge].source
        commit = history.last_change(commit)
        while commit != merged and name and history[commit].name == name:
            commit = history[commit].parents[0]
        return commit == merged

    def _is_direct(self, commit: str, work: str, merge: str, revert: str) -> bool:
        """Follows the work back, each time to the first parent that has it. It may come from the reverting branch."""
        history, own = self.history, self.history.line(revert)
        while commit not in own and merge not in (line := history.line(commit)):
            if work in line:
                return True
            *others, last = history[commit].parents
            has_work = (
                each for each in others if work not in history.ancestors(last) or self._has(each, work)
            )
            commit = next(has_work, last)
        return False
