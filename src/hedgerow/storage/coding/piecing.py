"""Pieces an object together from copies or fragments that fail their checksums, each for damage in another place.

A checksum does not say where the damage is, but the code does. If all bodies but one agree on some *columns*, a range
of each, then those give the object's bytes there. Where no such bodies are found, the columns are halved.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

from hedgerow.storage.coding.fragments import HEADER_BYTES, Fragment
from hedgerow.storage.coding.keys import WHOLE, held_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import Bytes, Damaged


def can_outvote(k: int, count: int) -> bool:
    """Whether so many bodies can show which one is wrong: without it, one must be left to check the other k."""
    return count >= k + 2


def piecings(kept: Sequence[tuple[str, Bytes]]) -> Iterator[Bytes]:
    """What an object may be, given each holder's key and bytes. The caller compares each with its name."""
    bodies, cuts = defaultdict[int, dict[int, Bytes]](dict), set[Cut]()
    for at, (key, data) in enumerate(kept):
        if (held := held_of(key)) is WHOLE:
            bodies[1][at] = data
            cuts.add(Cut(len(data), 1))
        else:
            bodies[held.k][held.number] = memoryview(data)[HEADER_BYTES:]
            with suppress(Damaged):
                cuts.add(Fragment.parse(key, data).cut)
    for cut in sorted(cuts):
        full = {n: body for n, body in bodies[cut.k].items() if len(body) == cut.body_bytes(n)}
        if can_outvote(cut.k, len(full)):
            with suppress(Damaged):
                stretches = list(_stretches(cut, full, 0, cut.piece_bytes))
                yield b"".join(part for piece in zip(*stretches, strict=True) for part in piece)


def _stretches(cut: Cut, bodies: Mapping[int, Bytes], start: int, stop: int) -> Iterator[list[Bytes]]:
    """For each part of these columns in turn, what the k pieces have there."""
    for suspect in bodies:
        others = {n: memoryview(body)[start:stop] for n, body in bodies.items() if n != suspect}
        if pieces := _agreed(cut, others, start, stop):
            yield pieces
            return
    if stop - start == 1:
        raise Damaged(f"several bodies are damaged at byte {start}")
    yield from _stretches(cut, bodies, start, middle := (start + stop) // 2)
    yield from _stretches(cut, bodies, middle, stop)


def _agreed(cut: Cut, columns: Mapping[int, Bytes], start: int, stop: int) -> list[Bytes] | None:
    if cut.k == 1:
        return [*distinct] if len(distinct := {bytes(it) for it in columns.values()}) == 1 else None
    spare = sorted(columns)[cut.k :]
    made = zip(spare, cut.rebuild(columns, spare, start, stop), strict=True)
    if all(bytes(body) == bytes(columns[n]) for n, body in made):
        return cut.rebuild(columns, range(cut.k), start, stop)
    return None
