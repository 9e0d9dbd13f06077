"""What an operator can do when the supervisors will not go on by themselves."""

from collections.abc import Collection

from hedgerow.cluster.config import Cluster, majority
from hedgerow.cluster.secrets import Secrets
from hedgerow.cluster.supervisor.cold_start import ColdStart
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.cluster.supervisor.protocol import Supervisors, Waiting
from hedgerow.errors import InvalidInput, Unavailable

_ATTEMPTS = 8


async def recover(cluster: Cluster, without: Collection[str], salvage: bool = False) -> None:
    """Lead a cold start that leaves out the members `without`, which must be a minority, and stopped.

    With `salvage`, if too few folders are left for that, start from the best one alone.
    """
    members = cluster.members()
    absent = {cluster.node(name).name for name in without}
    present = [node for node in members if node.name not in absent]
    quorum = majority(members)
    if len(present) < quorum:
        raise InvalidInput(f"at least {quorum} of the {len(members)} members of the refs must be present")
    context = Secrets(cluster.secrets).client_context()
    async with Supervisors(context) as supervisors, Connections(context) as etcds:
        statuses = await supervisors.statuses(members)
        if any(status and status.has_leader for status in statuses):
            raise InvalidInput("the refs have a quorum, and need no recovery")
        for node, status in zip(members, statuses, strict=True):
            if status and node.name in absent:
                raise InvalidInput(f"{node.name} is running, and cannot be left out")
            if not status and node.name not in absent:
                raise Unavailable(f"{node.name} does not answer: start it, or leave it out too")
        cold_start = ColdStart(cluster, supervisors, etcds, absent)
        for attempts_left in reversed(range(_ATTEMPTS)):
            try:
                return await _start(cold_start, salvage)
            except Waiting as waiting:
                raise Unavailable(f"the refs are waiting for {waiting}") from None
            except Unavailable:
                if not attempts_left:
                    raise


async def _start(cold_start: ColdStart, salvage: bool) -> None:
    try:
        await cold_start.attempt()
    except Waiting:
        if not salvage:
            raise
        await cold_start.salvage()
