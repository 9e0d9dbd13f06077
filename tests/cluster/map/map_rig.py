from functools import cache
from pathlib import Path

from msgspec.structs import replace

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.record import Machine, Share
from hedgerow.cluster.settings import config


def cluster_file(count, top="", extra=lambda at: ""):
    nodes = (f'[[nodes]]\nhost = "m{at}"\n{extra(at)}\n' for at in range(count))
    return config.parse(f"{top}\n" + "".join(nodes), Path("/"))


def map_of(cluster, declared=False):
    return first_map(replace(cluster, zones_are_declared=declared))


def machine(at, zone=""):
    return Machine(f"m{at}", f"m{at}", f"m{at}", 7000, zone)


def settled(map):
    """As when the move has ended, with one voter in each zone."""
    staying = [it for it in map.machines if it.state in ("active", "dead")]
    wanted = {it.zone: it.id for it in reversed(staying)}.values()
    for id in [*sorted(set(wanted) - set(map.voters)), *sorted(set(map.voters) - set(wanted))]:
        map = changes.with_voters(map, set(map.voters) ^ {id})
    return changes.finished(changes.with_index(map, [Share(1, (staying[0].id,))]))


@cache
def grown(count):
    """From three machines, at once."""
    return settled(changes.reshaped(map_of(cluster_file(3)), [machine(at) for at in range(3, count)]))


@cache
def zoned(count, zones):
    cluster = cluster_file(count, extra=lambda at: f'zone = "z{at % zones}"')
    return settled(changes.reshaped(map_of(cluster, declared=True)))
