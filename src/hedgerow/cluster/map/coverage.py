"""Whether an object is safe. Puts, repair, the mover, `check` and the collector must all ask here."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

from hedgerow.cluster.map.record import Map
from hedgerow.storage.coding.fragments import Held


class Report(NamedTuple):
    """One machine's word on one object."""

    sound: Collection[Held] = ()
    """What it has verified, and synced."""
    whole_at: int | None = None
    """If it was whole, the version of the map that it had throughout its look.

    A whole machine has each fragment that it ever acknowledged and still should have, or a trace of it.
    """
    has_trace: bool = False
    """Whether it has a damaged fragment, or knows that it has lost one."""
    is_deleted: bool = False


class Coverage(NamedTuple):
    state: Literal["covered", "readable", "absent", "lost", "unknown"]
    """
    covered     It is as safe as a put must make it: the last layout's machines alone survive that layout's f.
    readable    It is not, but it decodes.
    absent      It was never acknowledged, or was deleted. A torn put may have left a few fragments.
    lost        It does not decode, and no machine can have more of it, but silent ones that an operator has given up.
    unknown     It does not decode from those that answered. That is `Unavailable`.
    """
    spare_failures: int = -1
    """It decodes after the loss of any so many more zones. It is -1 if it does not decode now."""


def coverage(map: Map, epoch: int, reports: Mapping[str, Report]) -> Coverage:
    """`reports` are by id, from those that answered. A mover passes only the fragments that it means to keep.

    The mover drops nothing without a new version of the map, so reports of one version cannot miss what it moves.
    A spare does, once the owners have theirs. So for "absent" or "lost", ask the owners last.
    """
    zones = map.zones()
    sound = {id: report.sound for id, report in reports.items() if id in zones}
    if (spare := _spare_failures(sound, zones)) >= 0:
        placed = {id: sound[id] for id in map.layout.machines if id in sound}
        is_covered = (spare if placed == sound else _spare_failures(placed, zones)) >= map.layout.f
        return Coverage("covered" if is_covered else "readable", spare)
    whole = {id for id in sound if reports[id].whole_at == map.version}
    denying = {id for id in whole if not (sound[id] or reports[id].has_trace)}
    # No machine's word is needed for what the collector deleted, or for epoch 0, which has no objects.
    is_known = not epoch or any(reports[id].is_deleted for id in denying)
    is_known = is_known or all(it.id in whole for it in map.possible_holders())
    # Whatever its k, an acknowledged object is in more than f zones of some layout.
    if is_known and all(
        len({zones[id] for id in it.machines if id not in denying}) <= it.f for it in map.layouts_of(epoch)
    ):
        return Coverage("absent")
    given_up = {it.id for it in map.machines if it.is_given_up} - reports.keys()
    return Coverage("lost" if whole == zones.keys() - given_up else "unknown")


def covers(map: Map, zones: Mapping[str, str], holders: Mapping[str, Held]) -> bool:
    """Whether the state is "covered", if each of these has one sound fragment.

    `zones` are those of the last layout's machines, by id.
    """
    return _spare_failures({id: (it,) for id, it in holders.items() if id in zones}, zones) >= map.layout.f


def _spare_failures(sound: Mapping[str, Collection[Held]], zones: Mapping[str, str]) -> int:
    """How many zones can fail and leave the object readable, or -1 if it is not readable now.

    Each k counts apart, and each zone and fragment's number once. The result may be too low where either repeats, but
    never too high.
    """
    if len(held := {it for fragments in sound.values() for it in fragments}) > 1:
        ks, holders = {k for k, _ in held}, [zones[id] for id, fragments in sound.items() for _ in fragments]
        if len(ks) == 1 and len(held) == len(holders) == len(set(holders)):  # As a put leaves them.
            return max(len(held) - min(ks), -1)
    copies, coded = set[str](), defaultdict[int, dict[int, set[str]]](dict)
    for id, fragments in sound.items():
        for k, number in fragments:
            (copies if k == 1 else coded[k].setdefault(number, set())).add(zones[id])
    spares = [max(_matched(holders) - k, 0) for k, holders in coded.items() if len(holders) >= k]
    return max([len(copies) - 1, *spares])


def _matched(holders: Mapping[int, set[str]]) -> int:
    """How many numbers can each be given a zone of its own, among those that hold it."""
    given: dict[str, int] = {}

    def give(number: int, tried: set[str]) -> bool:
        for zone in holders[number]:
            if zone not in tried:
                tried.add(zone)
                if zone not in given or give(given[zone], tried):
                    given[zone] = number
                    return True
        return False

    return sum(give(number, set()) for number in holders)
