"""Arranges a record into operations, commits and the successive heads of each branch."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from faults.record import Call, Reply, Request

MOVES = ("import", "attach", "merge", "remove", "detach", "revert")
SNAPSHOTS = ("head", "read", "study")


@dataclass(frozen=True)
class Violation:
    promise: int
    what: str

    def __str__(self) -> str:
        return f"promise {self.promise}: {self.what}"


@dataclass
class Operation:
    """A request that took effect, or was refused, at some instant between its first send and its first answer."""

    request: Request
    reply: Reply
    start: float
    end: float

    def __str__(self) -> str:
        return f"{self.request} at {self.start:.3f}..{self.end:.3f}"


@dataclass
class Line:
    """One life of a branch. Position 0 is where it was made, and position n is its nth commit."""

    created: Operation
    moves: list[Operation] = field(default_factory=list)
    deleted: Operation | None = None
    heads: list[str] = field(default_factory=list)  # empty if nobody ever saw this branch's head
    positions: dict[str, int] = field(default_factory=dict)
    _ends: list[float] = field(default_factory=list)
    _known: list[int] = field(default_factory=list)
    _earliest: list[float] = field(default_factory=list)

    def learn(self, sightings: list[tuple[Operation, str]]) -> None:
        seen = sorted((op.end, self.positions[head]) for op, head in sightings if head in self.positions)
        self._ends = [end for end, _ in seen]
        self._known = [0, *itertools.accumulate((position for _, position in seen), max)]
        self._earliest = list(itertools.accumulate((move.start for move in self.moves), max))

    def window(self, op: Operation) -> range:
        """The positions that the head can have had during an operation."""
        return range(
            self._known[bisect.bisect_left(self._ends, op.start)], bisect.bisect(self._earliest, op.end) + 1
        )


class History:
    """The calls of one space."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.violations: list[Violation] = []
        self.operations: dict[str, Operation] = {}
        self.reads: list[Operation] = []
        self.denials: list[Operation] = []
        self.lines: dict[str, Line] = {}
        self.pins: dict[str, Operation] = {}
        self.commits: dict[str, Operation] = {}
        self.sightings: dict[str, list[tuple[Operation, str]]] = defaultdict(list)
        self._find_operations()
        self._find_refs()

    def order(self) -> None:
        """Finds each branch's successive heads, and who saw which."""
        for op in [*self.operations.values(), *self.reads]:
            for ref, head in self._heads_seen(op):
                self.sightings[ref].append((op, head))
        for ref, line in self.lines.items():
            self._order(ref, line)
        for line in self.lines.values():
            if line.heads and line.created.request.source:
                self.sightings[line.created.request.source].append((line.created, line.heads[0]))
        for ref, line in self.lines.items():
            if not line.heads and self.sightings[ref]:
                self._order(ref, line)
            line.learn(self.sightings[ref])

    def reach(self, commits: Iterable[str]) -> set[str]:
        """Some commits, and all their ancestors."""
        todo, reached = list(commits), set()
        while todo:
            commit = todo.pop()
            if commit not in reached and commit in self.commits:
                todo += self.commits[commit].reply.parents
            reached.add(commit)
        return reached

    def blame(self, promise: int, what: str) -> None:
        self.violations.append(Violation(promise, what))

    def _find_operations(self) -> None:
        first: dict[str, Call] = {}
        for call in self.calls:
            request = call.request
            original = first.setdefault(request.op_id, call) if request.op_id else call
            if call.reply is None or not call.answered or request != original.request:
                continue
            op = Operation(request, call.reply, original.start, call.end)
            if call.is_denied:
                self.denials.append(Operation(request, call.reply, call.start, call.end))
            elif not request.op_id:
                self.reads.append(op)
            elif request.op_id not in self.operations or op.end < self.operations[request.op_id].end:
                self.operations[request.op_id] = op

    def _find_refs(self) -> None:
        done = [op for op in self.operations.values() if not op.reply.error]
        for op in done:
            ref = op.request.ref
            if op.request.kind in ("create", "pin") and (ref in self.lines or ref in self.pins):
                self.blame(4, f"a name was given out twice: {op}")
            elif op.request.kind == "create":
                self.lines[ref] = Line(op)
            elif op.request.kind == "pin":
                self.pins[ref] = op
        for op in done:
            if op.request.kind in ("create", "pin"):
                continue
            if (line := self.lines.get(op.request.ref)) is None:
                self.blame(4, f"a branch that was never made accepted {op}")
            elif op.request.kind == "delete":
                line.deleted = op
            elif self.commits.setdefault(op.reply.id, op) is op:
                line.moves.append(op)
            else:
                self.blame(1, f"{op} was given the commit of {self.commits[op.reply.id]}")

    @staticmethod
    def _heads_seen(op: Operation) -> Iterator[tuple[str, str]]:
        request, reply = op.request, op.reply
        if reply.error:
            return
        if request.kind in (*MOVES, *SNAPSHOTS, "listed head"):
            yield request.ref, reply.id
        if request.kind in ("log", "ancestry"):
            yield request.ref, reply.commits[0].id
        if request.kind == "dry run":
            yield request.ref, reply.parents[0]
        if request.kind in ("merge", "dry run", "pin") and request.source:
            yield request.source, reply.id if request.kind == "pin" else reply.parents[-1]

    def _order(self, ref: str, line: Line) -> None:
        """Acknowledged commits must form one chain: two with the same parent mean that one was overwritten."""
        own = {move.reply.id for move in line.moves}
        children: dict[str, Operation] = {}
        for move in sorted(line.moves, key=lambda move: -move.end):
            if children.setdefault(move.reply.parents[0], move) is not move:
                self.blame(1, f"{move} was overwritten by {children[move.reply.parents[0]]}")
        starts = [parent for parent in reversed(children) if parent not in own]
        for parent in starts[1:]:
            self.blame(2, f"{children[parent]} follows {parent}, which no operation on {ref} returned")
        line.heads = starts[:1] or [head for _, head in self.sightings[ref][:1]]
        line.moves = []
        while line.heads and line.heads[-1] in children:
            line.moves.append(children.pop(line.heads[-1]))
            line.heads.append(line.moves[-1].reply.id)
        line.positions = {head: position for position, head in enumerate(line.heads)}
