"""The last step before a machine leaves that was given up, or may have last copies.

No list shows an object of which the others have nothing. So each that the store has published is looked for by name.
"""

from collections.abc import AsyncIterator, Callable, Collection
from typing import NamedTuple, TypeAlias

from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.repair import plans
from hedgerow.cluster.replicas.repair.making import Maker, Sighting
from hedgerow.cluster.replicas.repair.placing import Placer
from hedgerow.storage.objects import Lost

Published: TypeAlias = Callable[[], AsyncIterator[str]]

_NAMES_A_LOOK = 1024


class Missed(NamedTuple):
    """Counts of objects."""

    stuck: int = 0
    stranded: int = 0
    """All that stay have answered, and only an operator can give these up."""


def is_due(map: Map) -> bool:
    return any(
        it.state == "retiring" and (it.is_given_up or it.may_have_last_copies)
        for it in map.machines
        if it.storage
    )


async def call_roll(
    map: Map, team: Collection[str], published: Published, maker: Maker, placer: Placer
) -> Missed:
    """It places what it can, since a leaver may have come back."""
    stuck, stranded, names = set[str](), set[str](), list[str]()

    async def look_for() -> None:
        for name, sighting in (await maker.look(map, names)).items():
            if not _is_accounted_for(map, sighting):
                left = await placer.place(map, team, {name: sighting}, are_published=True)
                stuck.update(left.unread, left.deferred)
                stranded.update(left.stranded)
        names.clear()

    lost_records = 0
    try:
        async for name in published():
            names.append(name)
            if len(names) == _NAMES_A_LOOK:
                await look_for()
    except Lost:
        lost_records = 1
    await look_for()
    return Missed(len(stuck), max(len(stranded), lost_records))


def _is_accounted_for(map: Map, sighting: Sighting) -> bool:
    if not plans.decoding(sighting.holdings):
        return sighting.is_deleted
    staying = {id: held for id, held in sighting.holdings.items() if id in map.layout.machines}
    return bool(plans.decoding(staying)) and not sighting.traces
