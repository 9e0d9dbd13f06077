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

    def held_apart(self, head: str, merge: str, searched: str) -> set[Cut]:
        history, found = self._history, set[Cut]()
        if not (brought := self._brought(merge)):
            return found
        _, source = history[merge].parents
        merged = history[source].branch
        is_down = any(
            history[history[each].parents[0]].branch == merged for each in history.first_parents(merge)
        )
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
            if then == self._cell(history[revert].parents[0]) or withdrawals(self._cell(other)) - then.cuts:
                continue
            for merge, by in history[other].had[revert].merges.items():
                if by == revert and (held := ended & self._brought(merge)):
                    through = {merge} if is_source else {merge, history[merge].parents[1]}
                    if through.isdisjoint(history.ancestors(side)) or held & self.held_apart(
                        side, merge, revert
                    ):
                        return True
        return False
