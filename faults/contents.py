"""Replays every commit in the model, and holds counts, refusals and reads to it."""

import itertools
from collections import Counter
from collections.abc import Iterator
from graphlib import TopologicalSorter
from typing import Any, NamedTuple

from audit.cells import Moment, value
from audit.model import NOTHING, Change, Model, Outcome
from audit.races import Races
from audit.states import ROW, State, shown
from faults import samples
from faults.history import MOVES, SNAPSHOTS, History, Operation
from faults.record import Block, Reply

LISTED_CONFLICTS = 1000
CHECKED_SIDES_STEP = 7
MOST_DOUBTS = 12


def check_contents(history: History) -> None:
    model, races = _replay(history)
    for op in history.reads:
        reply = op.reply
        if op.request.kind in SNAPSHOTS and reply.id and reply.id in model.commits:
            _check_read(history, op, model.commits[reply.id].state)
        elif op.request.kind == "diff" and not reply.error:
            _check_diff(history, op, model)
        elif op.request.kind == "dry run" and not reply.error:
            _check_dry_run(history, op, model)
    for op in [*history.operations.values(), *history.reads]:
        if op.request.kind == "result":
            continue
        if op.reply.error == "NotFound" and not _may_be_missing(history, op, model):
            history.blame(6, f"{op} did not find what was there: {op.reply.message}")
        if op.reply.error == "Conflict":
            races.note(fits := [each for each in _outcomes(history, op, model) if _names(op, each)])
            if not fits:
                named = f"{op.reply.total} conflicts that no state of its refs had: {op.reply.cells[:4]}"
                history.blame(5, f"{op} named {named}")
    for op in history.denials:
        if not any(each.error == "InvalidInput" for each in _outcomes(history, op, model)):
            history.blame(5, f"{op} was denied, though its branch had the whole commit: {op.reply.message}")
    if circle := races.circle():
        history.blame(4, f"the merges that these calls met agree on no order of them: {circle}")


def _change(op: Operation) -> Change:
    """A row's one variant decides all of its columns."""
    request = op.request
    return Change(
        request.kind,
        Moment(request.op_id or "", op.start, op.end),
        {block: {"payload": v} if request.kind == "import" else v for block, v in request.blocks},
        [f"{request.producer}/{key}" for key in request.keys],
        request.force,
        request.prefer,
    )


def _rests_on(op: Operation) -> list[str]:
    return [*op.reply.parents, *([op.request.source or ""] if op.request.kind == "revert" else [])]


def _misfit(outcome: Outcome, reply: Reply) -> tuple[bool, list[str]]:
    counts = reply.added, reply.removed, reply.suppressed, reply.unchanged
    return bool(outcome.error), outcome.counts.errors(*counts)


def _fitting(model: Model, op: Operation) -> list[Outcome]:
    """The outcomes that the model allows and that fit a commit's counts, or else the nearest."""
    outcomes = sorted(model.outcomes(_change(op), *_rests_on(op)), key=lambda each: _misfit(each, op.reply))
    return [each for each in outcomes if not any(_misfit(each, op.reply))] or outcomes[:1]


class _Replay(NamedTuple):
    model: Model
    blames: list[tuple[str, int, str]]
    """Each with its commit and its promise."""
    doubts: list[tuple[str, int]]
    """The commits whose counts fit another outcome too, which left other hidden values, and that outcome's place."""
    races: Races


def _replay(history: History) -> tuple[Model, Races]:
    """If a commit does not fit, an earlier one may have had another of the outcomes that its counts allow."""
    picks: dict[str, int] = {}
    best = _replay_with(history, picks)
    behind = {each for commit, _, _ in best.blames[:MOST_DOUBTS] for each in _behind(best.model, commit)}
    for commit, place in [doubt for doubt in reversed(best.doubts) if doubt[0] in behind][:MOST_DOUBTS]:
        if not best.blames:
            break
        if len((trial := _replay_with(history, picks | {commit: place})).blames) < len(best.blames):
            best, picks[commit] = trial, place
    for _, promise, what in best.blames:
        history.blame(promise, what)
    return best.model, best.races


def _behind(model: Model, commit: str) -> set[str]:
    return model.commits.ancestors(commit) if commit in model.commits else set()


def _replay_with(history: History, picks: dict[str, int]) -> _Replay:
    model, blames, doubts, races = replay = _Replay(Model(lambda block: block.size), [], [], Races())
    for line in history.lines.values():
        if line.heads and not line.created.request.source:
            model.add_root(line.heads[0], line.created.request.ref)
    for commit in TopologicalSorter({id: _rests_on(op) for id, op in history.commits.items()}).static_order():
        op = history.commits.get(commit)
        if op is None:
            if commit not in model.commits:
                blames.append((commit, 2, f"no operation returned {commit}, and yet it has children"))
            continue
        request, reply = op.request, op.reply
        if any(parent not in model.commits for parent in _rests_on(op)):
            continue
        races.note(fits := _fitting(model, op))
        outcome = fits[min(picks.get(commit, 0), len(fits) - 1)]
        doubts += [(commit, at) for at, each in enumerate(fits) if at and _differ(each.state, fits[0].state)]
        state = model.commits[reply.parents[0]].state if outcome.error else outcome.state
        model.add(
            commit, reply.parents, state, request.source and request.source.partition("#")[0], request.ref
        )
        promise = 3 if request.kind == "attach" else 5
        if outcome.error:
            rivals = (outcome.rivals or [])[:4]
            blames.append((commit, promise, f"{op} should have been {outcome.error}: {rivals}"))
        elif errors := _misfit(outcome, reply)[1]:
            blames.append((commit, promise, f"{op} miscounts: {errors}"))
        if reply.op_id != request.op_id:
            blames.append((commit, 2, f"{op} got the commit of {reply.op_id}"))
    return replay


def _differ(one: State, other: State) -> bool:
    return any(one[block] != other[block] for block in one.differences(other))


def _check_dry_run(history: History, op: Operation, model: Model) -> None:
    if model.commits.keys() >= {*op.reply.parents} and any(_misfit(_fitting(model, op)[0], op.reply)):
        history.blame(5, f"{op} foretold {op.reply}, which a merge would not give")


def _variant(key: str, content: Any) -> Any:
    return content if key else dict(content)["payload"]


def _columns(state: State) -> set[tuple[str, int, int]]:
    counts, sums = Counter[str](), Counter[str]()
    for block, found in state.scan():
        for key, content in found.items():
            counts[key or samples.ROW] += block.size
            sums[key or samples.ROW] += samples.checksum(block, key or samples.ROW, _variant(key, content))
    return {(name, count, sums[name] % samples.WORD) for name, count in counts.items()}


def _check_read(history: History, op: Operation, state: State) -> None:
    for flaw in op.reply.flaws:
        history.blame(4, f"{op}: {flaw}")
    if op.reply.rows != (rows := sum(block.size for block in state if value(state[block][ROW]) is not None)):
        history.blame(5, f"{op} counted {op.reply.rows} rows in {op.reply.id}, not {rows}")
    elif op.request.kind != "head":
        for column in {name for name, _, _ in set(op.reply.columns) ^ _columns(state)}:
            history.blame(5 if column == samples.ROW else 3, f"{op} read a wrong {column} in {op.reply.id}")


def _diff(op: Operation, old: State, new: State) -> Iterator[tuple[str, str, str]]:
    for block in {*old.differences(new), *new.differences(old)}:
        before, after = ({slot.key: v for slot, v in shown(side[block]).items()} for side in (old, new))
        for key in {key for key, _ in before.items() ^ after.items()}:
            change = "added" if key not in before else "changed" if key in after else "removed"
            yield from ((change, key or samples.ROW, id) for id in _ids(op, block))


def _check_diff(history: History, op: Operation, model: Model) -> None:
    """Both sides are pins, so each has one state."""
    sides = (_candidates(history, ref, op, model) for ref in (op.request.source or "", op.request.ref))
    for old, new in itertools.product(*sides):
        changes = _diff(op, model.commits[old].state, model.commits[new].state)
        if op.reply.columns != (expected := samples.sum_up_changes(changes)):
            history.blame(4, f"{op} found {op.reply.columns}, not {expected}")


def _ids(op: Operation, block: Block) -> dict[str, int]:
    """A block's ids, each with its sample's number."""
    numbers = samples.numbers_of(block)
    return dict(zip(samples.ids_of(op.request.space, numbers).to_pylist(), numbers.tolist(), strict=True))


def _candidates(history: History, ref: str, op: Operation, model: Model) -> list[str]:
    """The heads that a ref can have had during an operation."""
    line = history.lines.get(ref)
    if line is None:
        heads = [history.pins[ref].reply.id if ref in history.pins else ref]
    elif line.heads:
        window = line.window(op)
        heads = line.heads[window.start : window.stop]
    elif line.created.request.source:
        return _candidates(history, line.created.request.source, line.created, model)
    else:
        return [NOTHING]
    return [head for head in heads if head in model.commits]


def _outcomes(history: History, op: Operation, model: Model) -> Iterator[Outcome]:
    refs = [ref for ref in (op.request.ref, op.request.source) if ref]
    for heads in itertools.product(*(_candidates(history, ref, op, model) for ref in refs)):
        yield from model.outcomes(_change(op), *heads)


def _names(op: Operation, outcome: Outcome) -> bool:
    """Whether a refusal names exactly these conflicts, with the values of both sides."""
    if outcome.was_reverted:
        return (op.reply.total, op.reply.cells) == (1, (("", samples.ROW),))
    if outcome.rivals is None:
        return outcome.error == "Conflict"
    rivals: list[Any] = outcome.rivals
    if op.reply.total != sum(block.size for block, *_ in rivals):
        return False
    cells: dict[tuple[str, str], list[tuple[int, list[int | None]]]] = {}  # An id has keys for each payload.
    for block, key, *variants in rivals:
        for id, number in _ids(op, block).items():
            cells.setdefault((id, key or samples.ROW), []).append((number, variants))
    named = set(op.reply.cells)
    if not (named and named <= cells.keys() and len(named) >= min(len(cells), LISTED_CONFLICTS)):
        return False
    # Values become text where types vary. All keys here have one type, so that takes a row among the cells.
    may_be_text = any(column == samples.ROW for _, column in named)
    of_keys = [
        pair for pair in zip(op.reply.cells, op.reply.sides, strict=False) if pair[0][1] != samples.ROW
    ]
    for cell, sides in of_keys[::CHECKED_SIDES_STEP]:
        expected = [tuple(samples.value_of(cell[1], n, v) for v in variants) for n, variants in cells[cell]]
        as_text = [tuple(None if value is None else str(value) for value in pair) for pair in expected]
        if sides not in expected and not (may_be_text and sides in as_text):
            return False
    return True


def _may_be_missing(history: History, op: Operation, model: Model) -> bool:
    request = op.request
    needed = [request.source, None if request.kind in ("create", "pin", "ensure") else request.ref]
    if any(_may_be_gone(history, ref, op) for ref in needed if ref):
        return True
    return request.kind in MOVES and any(o.error == "NotFound" for o in _outcomes(history, op, model))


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
