"""Withdrawals that a branch has by another route than a reverted merge. The revert does not speak for those."""

from .cells import EMPTY, Cell, Cut, is_withdrawn, value, withdrawals
from .reverts import History
from .states import ROW, Block


class Routes:
    def __init__(self, history: History, block: Block) -> None:
        self._history, self._block = history, block

    def _cell(self, commit: str) -> Cell:
        return self._history[commit].state[self._block].get(ROW, EMPTY)

    def _brought(self, merge: str) -> set[Cut]:
        cell, parents = self._cell(merge), self._history[merge].parents
        if len(parents) < 2 or not is_withdrawn(cell):
            return set()
        return withdrawals(cell) - withdrawals(self._cell(parents[0]))

    def _comes_from(self, commit: str, branch: str | None) -> bool:
        history = self._history
        behind = (history[each].parents[0] for each in history.first_parents(commit))
        return any(history[each].branch == branch for each in (commit, *behind))

    def _is_settled(self, head: str, then: Cell) -> bool:
        """Whether the id was since withdrawn by a merge, or else withdrawn and restored."""
        later = withdrawals(cell := self._cell(head)) - then.cuts
        if not later or value(cell) is not None:
            return bool(later)
        return any(
            (later & self._cell(each).cuts).difference(*(self._cell(parent).cuts for parent in parents))
            for each in self._history.ancestors(head)
            if len(parents := self._history[each].parents) == 2
        )

    def held_apart(self, head: str, merge: str, searched: str) -> set[Cut]:
        history, found = self._history, set[Cut]()
        if not (brought := self._brought(merge)):
            return found
        _, source = history[merge].parents
        merged = history[source].branch
        is_down = self._comes_from(history[merge].parents[0], merged)
        is_down |= searched != merge and not self._comes_from(source, history[merge].branch)
        met, todo = history.line(merge) | history.line(searched) | (set() if is_down else {source}), [head]
        while todo:
            if (commit := todo.pop()) not in met and (cuts := brought & self._cell(commit).cuts):
                met.add(commit)
                todo += (parents := history[commit].parents)
                if is_down or history[commit].branch != merged:
                    found |= cuts.difference(*(self._cell(each).cuts for each in parents))
        return found

    def is_renewed(self, side: str, other: str, is_source: bool) -> bool:
        history, cell = self._history, self._cell(side)
        for revert in history[other].had.keys() - history[side].had.keys() if is_withdrawn(cell) else ():
            then = self._cell(revert)
            ended = withdrawals(cell) & (then.taken_back if value(then) is None else then.cuts)
            if then == self._cell(history[revert].parents[0]) or not ended or self._is_settled(other, then):
                continue
            for merge, by in history[other].had[revert].merges.items():
                if by == revert and (held := ended & self._brought(merge)):
                    merged = history[merge].parents[1]
                    yields = not is_source and self._comes_from(merged, history[merge].branch)
                    through = {merge, merged} if yields else {merge}
                    if through.isdisjoint(history.ancestors(side)) or held & self.held_apart(
                        side, merge, revert
                    ):
                        return True
        return False
