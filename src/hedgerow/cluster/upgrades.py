"""`hedgerow cluster finalize`: raises the cluster's version, once every node runs this release."""

from hedgerow.api.release import RELEASE, VERSIONS
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node.operator import connected
from hedgerow.cluster.node.status import NodeReport, Survey
from hedgerow.cluster.settings.config import Cluster
from hedgerow.errors import InvalidInput, Unavailable


async def finalize(cluster: Cluster) -> bool:
    """Returns whether it raised the version. A node that goes back meanwhile stops when it reads the new map."""
    async with connected(cluster) as (peers, _, supervisors):
        while True:
            map = await peers.live.fresh()
            reports = (await Survey(cluster, peers, supervisors).status())["nodes"]
            require_ready(map, reports)
            if map.has(VERSIONS[-1]):
                return False
            # It fails if the map has changed since, so no machine joins unchecked.
            if await peers.live.commit(changes.finalized(map)):
                return True


def require_ready(map: Map, reports: list[NodeReport]) -> None:
    if others := [f"{it.name} runs {it.release}" for it in reports if it.release not in (None, RELEASE)]:
        raise InvalidInput(
            f"every node must run the same release as this command, {RELEASE}, but {', and '.join(others)}"
        )
    lacks = {it.name: it.lack(map) if it.release or it.waiting_for else "is down" for it in reports}
    if any(lacks.values()) and not map.has(VERSIONS[-1]):
        said = ", and ".join(f"{name} {lack}" for name, lack in lacks.items() if lack)
        raise Unavailable(f"every node must be ready, but {said}. Retire or replace one that will not return")
