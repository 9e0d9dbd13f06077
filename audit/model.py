"""What a commit must hold, by the rules of docs/concepts.md and docs/undoing.md.

A state maps cells to their contents. A row's cell is (block,), and a value's is (block, payload, key), since keys
belong to an id with a given payload.
"""

from typing import NamedTuple

from .samples import KEYS, NULL


class Revision(NamedTuple):
    value: int
    names: frozenset  # a first value is named by its content, and any other by its op id
    past: frozenset  # the names of all that it superseded


class Removal(NamedTuple):
    name: str
    value: int
    past: frozenset


class Cell(NamedTuple):
    now: Revision | None = None
    removals: frozenset = frozenset()


class Refused(Exception):
    """args: the error's name, and for a conflict the cells."""


EMPTY = Cell()


def value(state, cell):
    now = state.get(cell, EMPTY).now
    return now and now.value


def in_sight(state, cell):
    row = value(state, cell[:1])
    return row is not None and (len(cell) == 1 or row // 2 == cell[1])


def visible(state):
    """The values of the cells that a reader sees."""
    return {c: held.now.value for c, held in state.items() if held.now and in_sight(state, c)}


def scanned(seen):
    """What samples.summary gives for these visible cells."""
    blocks, seen = sorted(c[0] for c in seen if len(c) == 1), {c[::2]: v for c, v in seen.items()}
    return [
        [b, seen.get((b,)), *(None if seen.get((b, k)) == NULL else seen.get((b, k)) for k in KEYS)]
        for b in blocks
    ]


def lineage(revision):
    return revision.names | revision.past if revision else frozenset()


def superseded(held, new, op):
    lifted = {r for r in held.removals if r.value == new}
    past = lineage(held.now).union(*({r.name} | r.past for r in lifted))
    past = past.union(*(r.past for r in held.removals if new in r.past))
    return Cell(Revision(new, frozenset([op if past else new]), past), held.removals - lifted)


def removed(held, op):
    return (
        Cell(None, held.removals | {Removal(f"removal by {op}", held.now.value, lineage(held.now))})
        if held.now
        else held
    )


def write(state, cells, new, replace, op):
    after, clashes = dict(state), []
    for cell in cells:
        held = state.get(cell, EMPTY)
        if held.now and held.now.value == new:
            if not replace:
                after[cell] = held._replace(
                    now=held.now._replace(names=held.now.names | ({new} - held.now.past))
                )
        elif not replace and (held.now or any(r.value == new for r in held.removals)):
            clashes.append(cell)
        else:
            after[cell] = superseded(held, new, op)
    if clashes:
        raise Refused("Conflict", clashes)
    return after


def key_cells(state, blocks, keys):
    if any(value(state, (b,)) is None for b in blocks):
        raise Refused("NotFound")
    return [(b, value(state, (b,)) // 2, key) for b in blocks for key in keys]


def remove(state, cells, op):
    return state | {cell: removed(state[cell], op) for cell in cells if cell in state}


def survives(revision, removals):
    return revision and not any(
        r.name not in revision.past and (r.value == revision.value or revision.names & r.past)
        for r in removals
    )


def merge(into, source, prefer, op):
    after, clashes = dict(into), []
    for cell in sorted(source, key=len):  # rows first, since they decide which keys are in sight
        ours, theirs = into.get(cell, EMPTY), source[cell]
        if ours is theirs:
            continue
        removals = ours.removals | theirs.removals
        x, y = (side.now if survives(side.now, removals) else None for side in (ours, theirs))
        if not (x and y):
            now = x or y
        elif x.value == y.value:
            past = x.past | y.past
            now = Revision(x.value, (x.names - y.past) | (y.names - x.past) or x.names | y.names, past)
        elif bool(x.names & y.past) != bool(y.names & x.past):
            now = y if x.names & y.past else x
        elif not prefer and len(cell) > 1 and not in_sight(after, cell):
            names = x.names - y.past or frozenset([op])
            now = Revision(x.value, names, (lineage(x) | lineage(y)) - names)
        elif prefer:
            now = Revision((y if prefer == "source" else x).value, frozenset([op]), lineage(x) | lineage(y))
        else:
            now = x
            clashes.append(cell)
        lifted = lineage(now).union(*(r.past for r in removals))
        after[cell] = Cell(now, frozenset(r for r in removals if r.name not in lifted))
    if clashes:
        raise Refused("Conflict", clashes)
    return after


def revert(state, parent, commit, op):
    after, clashes = dict(state), []
    for cell in sorted(commit, key=len):
        before, made, now = value(parent, cell), value(commit, cell), value(state, cell)
        if before == made or now == before:
            continue
        if now != made:  # as in a merge, a key that is out of sight refuses nothing
            clashes += [cell] * (len(cell) == 1 or in_sight(after, cell))
            continue
        held = removed(state.get(cell, EMPTY), op)
        if before is not None:
            held = superseded(held._replace(now=state.get(cell, EMPTY).now), before, op)
        after[cell] = held
    if clashes:
        raise Refused("Conflict", clashes)
    return after


def subset(state, version):
    return {
        c: Cell(held.now)
        for c, held in state.items()
        if value(state, c[:1]) == version and in_sight(state, c)
    }


def apply(request, op, state, others):
    """The state after a request. `others` are a merge's source, or a reverted commit's parent and itself."""
    match request:
        case {"do": "import", "blocks": blocks}:
            return write(state, [(b,) for b in blocks], request["value"], request["replace"], op)
        case {"do": "attach", "blocks": blocks, "keys": keys}:
            return write(state, key_cells(state, blocks, keys), request["value"], request["replace"], op)
        case {"do": "remove", "blocks": blocks}:
            if any((b,) not in state for b in blocks):
                raise Refused("NotFound")
            return remove(state, [(b,) for b in blocks], op)
        case {"do": "detach", "blocks": blocks, "keys": keys}:
            if not set(keys) <= {cell[2] for cell in state if len(cell) == 3}:
                raise Refused("NotFound")  # no such column
            return remove(state, key_cells(state, blocks, keys), op)
        case {"do": "merge"}:
            return merge(state, *others, request["prefer"], op)
        case {"do": "revert"}:
            return revert(state, *others, op)
