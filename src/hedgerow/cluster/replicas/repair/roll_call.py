"""The last step before a machine leaves that was given up, or may have last copies.

No list shows an object of which the others have nothing. So each that the store has published is looked for by name.
"""

from collections.abc import AsyncIterator, Callable, Collection
from contextlib import suppress
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Loss, Map
from hedgerow.cluster.replicas.repair import plans
from hedgerow.cluster.replicas.repair.making import Maker, Sighting
from hedgerow.cluster.replicas.repair.placing import Placer
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Lost

Published: TypeAlias = Callable[[], AsyncIterator[str]]

_NAMES_A_LOOK = 1024


class Missed(NamedTuple):
    stuck: int = 0
    stranded: int = 0
    """How many objects cannot be read though all machines that stay have answered. Only an operator can give these
    up."""
    loss: Loss = Loss()
    """The stranded objects, and those that were given up before."""


def is_due(map: Map) -> bool:
    return any(
        it.state == "retiring" and (it.is_given_up or it.may_have_last_copies)
        for it in map.machines
        if it.storage
    )


async def call_roll(
    map: Map, team: Collection[str], published: Published, maker: Maker, placer: Placer
) -> Missed:
    """Look for every published object, and count those that the move would leave behind. It places what it can, since a
    leaving machine may have come back."""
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
    loss = Loss.of(stranded)
    new = 0 if loss == map.forfeited else len(stranded.difference(map.forfeited.names))
    return Missed(len(stuck), max(new, lost_records), loss)


async def review_forfeited(live: LiveMap, maker: Maker) -> None:
    """Take objects that are back, or deleted, off the map's list of forfeited ones. One machine does this for all.

    An object that is back must not be given up again unasked.
    """
    map, left = live.map, list[str]()
    first = next((it.id for it in map.machines if it.id in map.layout.machines and not it.is_away), None)
    if not (old := map.forfeited).names or live.me.id != first:
        return
    for name, sighting in (await maker.look(map, list(old.names))).items():
        is_listed = bool(plans.decoding(sighting.holdings))
        is_back = is_listed and not sighting.traces and name in (await maker.read({name: sighting}))[0]
        if not (is_back or (sighting.is_deleted and not is_listed)):
            left.append(name)
    if len(left) < len(old.names):
        with suppress(Unavailable):
            await live.commit(replace(changes.renewed(map), forfeited=Loss.of(left)))


def _is_accounted_for(map: Map, sighting: Sighting) -> bool:
    if not plans.decoding(sighting.holdings):
        return sighting.is_deleted
    staying = {id: held for id, held in sighting.holdings.items() if id in map.layout.machines}
    return bool(plans.decoding(staying)) and not sighting.traces
