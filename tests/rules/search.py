"""Every history of one cell on three branches, on the real merge rules, held against the laws. It has no model.

`python tests/rules/search.py STEPS VALUES PROCESSES [1]` runs it at any depth, with the 1 on a row, which can be
withdrawn. States that differ only in the order of the branches, or in which value was used first,
are searched once.
"""

import sys
import time
from functools import lru_cache
from itertools import permutations, product
from multiprocessing import get_context

from hedgerow.engine.rules import stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, UNDOS, Cell, Occasion, rule

CONTENTS = [letter * 24 for letter in (b"x", b"y", b"z")]
REFUSED = -1
CELLS, NUMBERS = [], {}
cache = lru_cache(1 << 21)


def number(cell):
    if isinstance(cell, str):
        return REFUSED
    frozen = hash((frozenset(cell.puts.items()), frozenset(cell.removals.items()), cell.past))
    if (found := NUMBERS.setdefault(frozen, len(CELLS))) == len(CELLS):
        assert len(cell.standing) <= 1, "a cell has two contents"
        assert stored_cells.decode(stored_cells.encode(cell), 0) == cell
        CELLS.append(cell)
    return found


def occasion(removals, is_write):
    """Times need only tell which removals came before a write, so they count removals."""
    return Occasion(2 * removals + 2 - is_write, bytes([removals]))


def names(cell):
    return set().union(*cell.standing.values())


@cache
def written(ours, content, policy, removals):
    old, offer = CELLS[ours], Cell.first(content, 0)
    is_write = policy not in UNDOS
    new = rule(old, offer, policy, occasion(removals, is_write))
    if policy == "withdraw":
        assert new.is_withdrawn(), "law 2: it is not withdrawn"
        assert new.withdrawals() > old.withdrawals(), "law 4: a removal is not new"
        assert merged(ours, number(new)) == number(new), "law 8: a branch conflicts with its ancestor"
    elif old.content == content:
        assert new == old, "law 4: a retry changes something"
    elif old.is_withdrawn() and policy not in ("restore", "undo"):
        assert isinstance(new, str), "law 2: it comes back though nobody said so"
    elif policy == "attach" and (old.content or old.keeping_out(content)):
        assert isinstance(new, str), "law 2: a plain write displaces or restores"
    elif policy == "fill" and old.content:
        assert new == old, "law 2: enrichment displaces"
    else:
        assert new.content == content
        assert merged(ours, number(new)) == number(new), "law 8: a branch conflicts with its ancestor"
        assert stored_cells.decode(stored_cells.encode(new, old), 0, old) == new
        assert all(old.puts[n].content in (old.content, content) for n in new.past - old.past), "law 2"
        again = rule(old, offer, policy, occasion(removals + 1, is_write))
        assert names(again) == names(new), "law 4: done twice, it is two revisions"
        if policy == "undo" and old.content:
            assert new.keeping_out(old.content) and again.removals.keys() != new.removals.keys(), "laws 4, 6"
    return number(new)


@cache
def merged(ours, theirs):
    a, b = CELLS[ours], CELLS[theirs]
    both, back = (rule(*pair, "merge", Occasion(0, b"")) for pair in ((a, b), (b, a)))
    assert both == back, "law 3: the direction matters"
    if both == "differs":
        assert a.content and b.content and a.content != b.content, "law 8: there are no rivals"
    elif both == "late":
        assert any(
            put.content == removal.content == side.content and put.time > removal.time
            for side in (a, b)
            for put in side.puts.values()
            for removal in (a | b).removals.values()
        ), "law 8: nothing was written late"
    elif both == "returns":
        assert a.in_force and b.in_force, "law 8: nothing was kept out"
    elif both == "vanishes":
        assert a.content and b.content and not (a | b).standing, "law 8: nothing would be dropped"
    elif both == "revives":
        assert a.is_withdrawn() != b.is_withdrawn(), "law 8: no side has a row for a withdrawn id"
        assert (a | b).withdrawals() != (a if a.content else b).withdrawals(), (
            "law 8: it saw every withdrawal"
        )
    else:
        for side, other in (a, b), (b, a):
            if side.is_withdrawn() and both.content:
                assert side.withdrawals() <= other.removals.keys(), "law 2: it comes back unseen"
        assert both.content or not (a.content and b.content), "law 3: it drops what both sides have"
        assert both.content in (None, a.content, b.content), "law 3: it shows what neither side shows"
        assert rule(a, both, "merge", Occasion(0, b"")) == both, "law 8: merging back does not end the same"
        if a.content not in (None, both.content):
            is_removed = any(each.content == a.content for each in b.removals.values())
            assert is_removed or names(a) <= b.past, "law 2: it gives way to someone who never had it"
        for name, removal in a.removals.items():
            if removal.content == both.content:
                assert any(name in both.puts[n].restores for n in names(both)), "law 6: it returns unrestored"
    return number(both)


@cache
def preferred(ours, theirs, policy, removals):
    new = rule(CELLS[ours], CELLS[theirs], policy, occasion(removals, False))
    kept, other = (CELLS[n].content for n in ((ours, theirs) if policy == "into" else (theirs, ours)))
    assert new.content in ((kept,) if kept else (None, other)), "prefer does not keep that side"
    assert merged(number(new), theirs) == merged(number(new), ours) == number(new), "prefer does not settle"
    return number(new)


@cache
def check_orders(cells):
    ends = set()
    for a, b, c in permutations(cells):
        if (two := merged(a, b)) != REFUSED and (three := merged(two, c)) != REFUSED:
            ends.add(three)
    assert len(ends) <= 1, "law 3: the order matters"


def steps(world, values, is_row):
    """Each world after one more operation. A branch is its cell, and the changes of content that it could revert."""
    branches, removals, used = world
    for i, (cell, changes) in enumerate(branches):
        if branches[i] in branches[:i]:
            continue
        others, shown = branches[:i] + branches[i + 1 :], CELLS[cell].content
        offers = list(
            product(CONTENTS[: min(used + 1, values)], ("attach", "restore" if is_row else "fill", "replace"))
        )
        offers += [(None, "withdraw")] * (is_row and cell != number(EMPTY))
        offers += [
            (None, "undo"),
            *((before or None, "undo") for before, now in changes if now == (shown or b"")),
        ]
        results = {written(cell, content, policy, removals) for content, policy in offers}
        for other, _ in others:
            if (result := merged(cell, other)) == REFUSED:
                results.update(preferred(cell, other, policy, removals) for policy in ("into", "source"))
            results.add(result)
        for result in results - {REFUSED, cell}:
            new = CELLS[result]
            more = {(shown or b"", new.content or b"")} if new.content != shown else set()
            yield (
                tuple(sorted([*others, (result, tuple(sorted(more.union(changes))))])),
                removals + any(each.time > 2 * removals for each in new.removals.values()),
                used + (used < values and new.content == CONTENTS[used]),
            )


def search(worlds, depth, values, is_row, keep=False):
    """Returns how many steps it took, and with `keep` the worlds at that depth."""
    seen, taken = set(map(hash, worlds)), 0
    for left in reversed(range(depth)):
        following = []
        for world in worlds:
            for after in steps(world, values, is_row):
                taken += 1
                check_orders(tuple(cell for cell, _ in after[0]))
                if (left or keep) and hash(after) not in seen:
                    seen.add(hash(after))
                    following.append(after)
        worlds = following
    return taken, worlds


START = [(((number(EMPTY), ()),) * 3, 0, 0)]
_LAST_WORLDS = []


def _finish(job):
    start, stop, *how = job
    return search(_LAST_WORLDS[start:stop], 1, *how)[0]


def main(depth, values, processes, is_row=False):
    """The last step is most of the work, so processes share it. Each is new, which bounds its memory."""
    began = time.time()
    taken, _LAST_WORLDS[:] = search(START, depth - 1, values, is_row, keep=True)
    print(f"{depth - 1} steps: {len(_LAST_WORLDS):,} new states, {time.time() - began:.0f} s", flush=True)
    jobs = [(start, start + 50_000, values, is_row) for start in range(0, len(_LAST_WORLDS), 50_000)]
    with get_context("fork").Pool(processes, maxtasksperchild=1) as pool:
        taken += sum(pool.imap_unordered(_finish, jobs))
    print(f"{depth} steps, {values} values: no fault in {taken:,} operations, {time.time() - began:.0f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
