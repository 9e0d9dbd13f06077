"""What undoing asks about a cell as two versions have it. Each answer is yes or no, or some times."""

from itertools import chain

from hedgerow.engine.rules.merge_rules import Cell, Namer, are_equal


def _standing(cell: Cell) -> list[bytes]:
    return list(chain(*cell.standing.values()))


def are_alike(one: Cell, other: Cell, _: Namer) -> bool:
    return are_equal(one.content, other.content)


def share_a_put(one: Cell, other: Cell, _: Namer) -> bool:
    return any(are_equal(ours, theirs) for ours in _standing(one) for theirs in _standing(other))


def stands_anew(now: Cell, then: Cell, _: Namer) -> bool:
    """Whether it has content, and by no put that was known then."""
    return bool(now.content) and not any(are_equal(it, known) for it in _standing(now) for known in then.puts)


def has_puts_of(one: Cell, other: Cell, _: Namer) -> bool:
    """Two writes of one content may know its type unequally well."""
    return all(any(are_equal(name, own) for own in one.puts) for name in other.puts)


def times_of_new_puts(one: Cell, other: Cell, _: Namer) -> list[int]:
    return sorted(put.time for name, put in one.puts.items() if name not in other.puts)


def times_of_content(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those of its puts, live or not, that have the other's content."""
    return sorted(put.time for put in one.puts.values() if are_equal(put.content, other.content))


def times_of_writes(one: Cell, _: Cell, __: Namer) -> list[int]:
    return sorted(put.time for put in one.puts.values() if put.time)


def has_superseded(one: Cell, other: Cell, _: Namer) -> bool:
    return any(map(one.has_superseded, _standing(other)))


def would_take(one: Cell, other: Cell, _: Namer) -> bool:
    """Whether the other's content is news to it, and would stand in their union, if only as a rival."""
    stands = any(are_equal(each, other.content) for each in (one | other).standing)
    return stands and not are_equal(one.content, other.content)


def has_undone(one: Cell, other: Cell, name: Namer) -> bool:
    return not (would_take(one, other, name) or are_alike(one, other, name))


def puts_of_content(one: Cell, other: Cell, _: Namer) -> int:
    """How many puts of the other's content only this one has."""
    return sum(
        are_equal(put.content, other.content) for name, put in one.puts.items() if name not in other.puts
    )


def removals_of_content(one: Cell, other: Cell, _: Namer) -> list[int]:
    return [each.time for each in one.keeping_out(other.content)] if other.content else []


def removals_of_restored(now: Cell, then: Cell, _: Namer) -> list[int]:
    """The lasting removals of what was kept out then, and has been restored since."""
    since = (put for name, put in now.puts.items() if name not in then.puts)
    restored = [put.content for put in since if not then.in_force.keys().isdisjoint(put.restores)]
    later = (each for name, each in now.lasting().items() if name not in then.removals)
    return [each.time for each in later if any(are_equal(each.content, it) for it in restored)]


def withdrawals_beyond(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those that keep its id out, and that the other lacks."""
    names = one.withdrawals() - other.withdrawals() if one.is_withdrawn() else ()
    return sorted(one.removals[name].time for name in names)


def withdrawals_ended(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those that keep its id out, and that the other knows and no longer heeds."""
    names = one.withdrawals() & other.removals.keys() if one.is_withdrawn() else ()
    return sorted(one.removals[name].time for name in names if other.content or name in other.past)


def later_withdrawals(now: Cell, then: Cell, _: Namer) -> list[int]:
    return sorted(now.removals[name].time for name in now.withdrawals() - then.removals.keys())
