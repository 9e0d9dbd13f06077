"""New rows from old ones, with few cells changed.

The order of a row's zones stays a fair shuffle, and a zone's machines share each position evenly. So disks are even
whatever k is, as far as zones are of one size.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence


def rearranged(
    rows: Sequence[Sequence[str]], zones: Mapping[str, str], takers: Sequence[str], draw: random.Random
) -> list[list[str]]:
    """Rows of the `takers` alone. `zones` is by id, and also has the machines that leave."""
    teams = defaultdict[str, list[str]](list)
    for id in takers:
        teams[zones[id]].append(id)
    found = [_with_zones(row, zones, teams, draw) for row in rows]
    loads = Counter[str]()
    for position in range(len(teams)):
        cells = defaultdict[str, list[list[str]]](list)
        for row in found:
            cells[zones[row[position]]].append(row)
        for zone, held in cells.items():
            _share(held, position, teams[zone], loads, draw)
    return found


def _with_zones(
    old: Sequence[str], zones: Mapping[str, str], teams: Mapping[str, list[str]], draw: random.Random
) -> list[str]:
    """A zone that leaves gives its position to one that comes, or else to the last.

    Any other that comes takes a position at random, and whoever had that goes to the end.
    """
    row, present = list(old), {zones[id] for id in old}
    coming = [team[0] for zone, team in teams.items() if zone not in present]
    draw.shuffle(coming)
    for position in reversed(range(len(row))):
        if zones[row[position]] not in teams:
            if coming:
                row[position] = coming.pop()
            else:
                row[position] = row[-1]
                row.pop()
    for id in coming:
        row.append(id)
        position = draw.randrange(len(row))
        row[position], row[-1] = id, row[position]
    return row


def _share(
    rows: list[list[str]], position: int, team: list[str], loads: Counter[str], draw: random.Random
) -> None:
    """Divide these rows' cells among a zone's machines. The odd ones go to those with the least `loads` so far."""
    draw.shuffle(rows)
    held = Counter(row[position] for row in rows)
    each, odd = divmod(len(rows), len(team))
    neediest = sorted(team, key=lambda id: (loads[id], -held[id]))
    room = Counter({id: each + (rank < odd) for rank, id in enumerate(neediest)})
    loads.update(room)
    surplus = []
    for row in rows:
        if room[row[position]]:
            room[row[position]] -= 1
        else:
            surplus.append(row)
    for row, id in zip(surplus, room.elements(), strict=True):
        row[position] = id
