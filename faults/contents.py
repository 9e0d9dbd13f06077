"""Replays every commit in the model, and holds counts, refusals and reads to it."""

import itertools
from collections.abc import Iterator
from dataclasses import replace
from graphlib import TopologicalSorter

from faults import model, samples
from faults.history import MOVES, SNAPSHOTS, History, Operation
from faults.model import Outcome, State
from faults.record import Block, Reply

LISTED_CONFLICTS = 1000
CHECKED_SIDES_STEP = 7


def check_contents(history: History) -> None:
    states = _replay(history)
    for op in history.reads:
        if op.request.kind in SNAPSHOTS and op.reply.id in states:
            _check_read(history, op, states[op.reply.id])
        elif op.request.kind == "diff" and not op.reply.error:
            _check_diff(history, op, states)
        elif op.request.kind == "dry run" and not op.reply.error and states.keys() >= {*op.reply.parents}:
            outcome = _outcome(history, op, states, *(states[parent] for parent in op.reply.parents))
            if outcome.conflicts or outcome.was_reverted or outcome.added != op.reply.added:
                history.blame(5, f"{op} foretold {op.reply.added} added, which a merge would not give")
    for op in [*history.operations.values(), *history.reads]:
        if op.request.kind == "result":
            continue
        if op.reply.error == "NotFound" and not _may_be_missing(history, op, states):
            history.blame(6, f"{op} did not find what was there: {op.reply.message}")
        if op.reply.error == "Conflict" and not any(_names(op, o) for o in _outcomes(history, op, states)):
            history.blame(
                5,
                f"{op} named {op.reply.total} conflicts that no state of its refs had: {op.reply.cells[:4]}",
            )


def _outcome(history: History, op: Operation, states: dict[str, State], *sides: State) -> Outcome:
    if op.request.kind in ("merge", "dry run"):
        return model.merge(sides[0], sides[-1], op.request)
    if op.request.kind == "revert":
        reverted = _reverted(history, op)
        return model.revert(sides[0], states[reverted.parents[0]], states[reverted.id], op.request)
    return model.write(sides[0], op.request)


def _reverted(history: History, op: Operation) -> Reply:
    return history.commits[op.request.source or ""].reply


def _rests_on(op: Operation) -> list[str]:
    return [*op.reply.parents, *([op.request.source or ""] if op.request.kind == "revert" else [])]


def _replay(history: History) -> dict[str, State]:
    states = {
        line.heads[0]: State(id=line.heads[0])
        for line in history.lines.values()
        if line.heads and not line.created.request.source
    }
    for commit in TopologicalSorter({id: _rests_on(op) for id, op in history.commits.items()}).static_order():
        op = history.commits.get(commit)
        if op is None:
            if commit not in states:
                history.blame(2, f"no operation returned {commit}, and yet it has children")
            continue
        reply = op.reply
        if any(parent not in states for parent in _rests_on(op)):
            continue
        outcome = _outcome(history, op, states, *(states[parent] for parent in reply.parents))
        states[commit] = state = states[reply.parents[0]].updated(outcome, commit)
        if op.request.kind == "revert":
            reverted = _reverted(history, op)
            reverts = {source: by for source, by in state.reverts.items() if by != reverted.id}
            states[commit] = replace(state, reverts=reverts | dict.fromkeys(reverted.parents[1:], commit))
        promise = 3 if op.request.kind == "attach" else 5
        if outcome.conflicts or outcome.is_missing or outcome.was_reverted:
            history.blame(promise, f"{op} should have been refused: {list(outcome.conflicts)[:4]}")
        elif reply.added != outcome.added:
            history.blame(promise, f"{op} added {reply.added}, not {outcome.added}")
        elif reply.removed != outcome.removed:
            history.blame(promise, f"{op} removed {reply.removed}, not {outcome.removed}")
        elif reply.suppressed > outcome.out_of_sight:
            history.blame(promise, f"{op} suppressed {reply.suppressed}, of only {outcome.out_of_sight}")
        elif op.request.kind not in ("merge", "revert") and reply.unchanged != outcome.unchanged:
            history.blame(promise, f"{op} found {reply.unchanged} unchanged, not {outcome.unchanged}")
        if reply.op_id != op.request.op_id:
            history.blame(2, f"{op} got the commit of {reply.op_id}")
    return states


def _check_read(history: History, op: Operation, state: State) -> None:
    for flaw in op.reply.flaws:
        history.blame(4, f"{op}: {flaw}")
    if op.reply.rows != state.rows():
        history.blame(5, f"{op} counted {op.reply.rows} rows in {op.reply.id}, not {state.rows()}")
    elif op.request.kind != "head":
        for column in {name for name, _, _ in set(op.reply.columns) ^ set(state.columns())}:
            history.blame(5 if column == samples.ROW else 3, f"{op} read a wrong {column} in {op.reply.id}")


def _check_diff(history: History, op: Operation, states: dict[str, State]) -> None:
    """Both sides are pins, so each has one state."""
    sides = (_candidates(history, ref, op, states) for ref in (op.request.source or "", op.request.ref))
    for old, new in itertools.product(*sides):
        changes = (
            (change, column, id) for change, (block, column) in model.diff(old, new) for id in _ids(op, block)
        )
        if op.reply.columns != (expected := samples.sum_up_changes(changes)):
            history.blame(4, f"{op} found {op.reply.columns}, not {expected}")


def _ids(op: Operation, block: Block) -> dict[str, int]:
    """A block's ids, each with its sample's number."""
    numbers = samples.numbers_of(block)
    return dict(zip(samples.ids_of(op.request.space, numbers).to_pylist(), numbers.tolist(), strict=True))


def _candidates(history: History, ref: str, op: Operation, states: dict[str, State]) -> list[State]:
    """What a ref can have held during an operation."""
    line = history.lines.get(ref)
    if line is None:
        heads = [history.pins[ref].reply.id if ref in history.pins else ref]
    elif line.heads:
        window = line.window(op)
        heads = line.heads[window.start : window.stop]
    elif line.created.request.source:
        return _candidates(history, line.created.request.source, line.created, states)
    else:
        return [State()]
    return [states[head] for head in heads if head in states]


def _outcomes(history: History, op: Operation, states: dict[str, State]) -> Iterator[Outcome]:
    refs = [ref for ref in (op.request.ref, op.request.source) if ref]
    choices = itertools.product(*(_candidates(history, ref, op, states) for ref in refs))
    return (_outcome(history, op, states, *choice) for choice in choices)


def _names(op: Operation, outcome: Outcome) -> bool:
    """Whether a refusal names exactly these conflicts, with the values of both sides."""
    if outcome.was_reverted:
        return (op.reply.total, op.reply.cells) == (1, (("", samples.ROW),))
    if op.reply.total != sum(block.size for block, _ in outcome.conflicts):
        return False
    cells = {
        (id, column): (number, variants)
        for (block, column), variants in outcome.conflicts.items()
        for id, number in _ids(op, block).items()
    }
    named = set(op.reply.cells)
    if not (named and named <= cells.keys() and len(named) >= min(len(cells), LISTED_CONFLICTS)):
        return False
    # Values become text where types vary. All keys here have one type, so that takes a row among the cells.
    may_be_text = any(column == samples.ROW for _, column in named)
    of_keys = [
        pair for pair in zip(op.reply.cells, op.reply.sides, strict=False) if pair[0][1] != samples.ROW
    ]
    for cell, sides in of_keys[::CHECKED_SIDES_STEP]:
        number, variants = cells[cell]
        expected = tuple(samples.value_of(cell[1], number, variant) for variant in variants)
        as_text = tuple(None if value is None else str(value) for value in expected)
        if sides != expected and not (may_be_text and sides == as_text):
            return False
    return True


def _may_be_missing(history: History, op: Operation, states: dict[str, State]) -> bool:
    request = op.request
    needed = [request.source, None if request.kind in ("create", "pin", "ensure") else request.ref]
    if any(_may_be_gone(history, ref, op) for ref in needed if ref):
        return True
    return request.kind in MOVES and any(outcome.is_missing for outcome in _outcomes(history, op, states))


def _may_be_gone(history: History, ref: str, op: Operation) -> bool:
    if ref in history.pins:
        return history.pins[ref].end > op.start
    if line := history.lines.get(ref):
        return line.created.end > op.start or (line.deleted is not None and line.deleted.start < op.end)
    return ref in history.commits and ref not in _surely_reachable(history, op)


def _surely_reachable(history: History, op: Operation) -> set[str]:
    """The commits that some one ref held for the whole of an operation."""
    todo = [pin.reply.id for pin in history.pins.values() if pin.end < op.start]
    for line in history.lines.values():
        if line.heads and line.created.end < op.start and not (line.deleted and line.deleted.start < op.end):
            todo.append(line.heads[line.window(op).start])
    return history.reach(todo)
