"""A rolling upgrade: `hedgerow cluster restart` and `hedgerow cluster finalize`."""

import asyncio
from collections.abc import Callable, Sequence
from pathlib import Path
from time import monotonic

from hedgerow.api.release import RELEASE, VERSIONS
from hedgerow.cluster.local import Local
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.map.safety import spare_voters
from hedgerow.cluster.node.operator import connected
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.node.status import NodeReport, Survey
from hedgerow.cluster.settings import setup
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable

# ------------------------------------------------------------------------------------------------------------
# `hedgerow cluster restart`: restarts this machine's nodes one at a time, while the cluster serves.

_SPARE_SECONDS = 5
"""A node that has only just started, or an index under load, gets this long to count."""
_POLL_SECONDS = 0.2
_BUSY_SECONDS = 10
_WAITING_SECONDS = 20


def restart(folder: Path, names: Sequence[str], timeout_s: float, say: Callable[[str], None]) -> None:
    """The named nodes, or else all that are running. Each has `timeout_s` to become ready once it serves."""
    local = Local(folder.resolve())
    nodes = _chosen(local, names, say)
    leader = asyncio.run(_leader(local))
    # A stopped node adds to what can be spared, and a leader that goes last causes only one election.
    for node in sorted(nodes, key=lambda it: (_is_running(local, it), it.name == leader)):
        began = monotonic()
        with setup.locked(local.folder):  # Or two of these commands could both find a node to spare.
            if _is_running(local, node):
                asyncio.run(_require_spare(local, node))
                say(f"Restarting {node.name}.")
                local.stop({node.name: local.pids()[node.name]})
        try:
            if lack := local.start([node], _WAITING_SECONDS):
                raise Unavailable(f"It is waiting for {lack}")
            local.await_ready(node, timeout_s)
        except Unavailable as error:
            raise Unavailable(
                f"{node.name} did not come back, so no other node is stopped. {error}"
            ) from None
        say(f"{node.name} is ready, after {monotonic() - began:.1f} s.")


def _is_running(local: Local, node: Node) -> bool:
    return local.is_running(node.name, local.pids().get(node.name))


def _chosen(local: Local, names: Sequence[str], say: Callable[[str], None]) -> list[Node]:
    named = [local.cluster.node(name) for name in dict.fromkeys(names)]
    own = local.own_nodes() if local.runs_here() else []
    if not own or not set(named) <= set(own):
        raise InvalidInput(
            "this restarts only nodes that `cluster up` started on this machine. "
            "Restart any other by its service, and wait for its /ready before the next"
        )
    if not (running := [node for node in own if _is_running(local, node)]):
        raise InvalidInput(f"no node is running: start them with `hedgerow cluster up {local.folder}`")
    if not named and (stopped := [node.name for node in own if node not in running]):
        say(f"Not running, and left so: {', '.join(stopped)}.")
    return named or running


async def _leader(local: Local) -> str | None:
    """It also refuses nodes that could not work beside a restarted one."""
    async with Supervisors(Secrets(local.cluster.secrets).client_context(), _BUSY_SECONDS) as supervisors:
        for status in await supervisors.statuses(local.cluster.nodes):
            if status and status.wrong_release():
                raise InvalidInput(
                    f"{status.name} runs a release of hedgerow that cannot work beside this one, as 0.8.0 cannot. "
                    "Stop all nodes together, with `cluster down`, and then run `cluster up`"
                )
    async with connected(local.cluster) as (peers, _, supervisors):
        reports = (await Survey(local.cluster, peers, supervisors).status())["nodes"]
    return next((it.name for it in reports if it.refs_leading), None)


async def _require_spare(local: Local, node: Node) -> None:
    deadline = monotonic() + _SPARE_SECONDS
    async with connected(local.cluster) as (peers, _, supervisors):
        if not min(peers.live.map.f, spare_voters(len(peers.live.map.voters))):
            return
        survey = Survey(local.cluster, peers, supervisors)
        while (status := await survey.status())["spare_failures"] < 1:
            if monotonic() > deadline:
                reports: list[NodeReport] = status["nodes"]
                lacks = [f"{it.name} {lack}" for it in reports if (lack := it.lack(peers.live.map))]
                raise Unavailable(
                    f"the cluster cannot spare a node now, so {node.name} was not stopped: "
                    f"{', and '.join(lacks) or '`hedgerow status` says why'}"
                )
            await asyncio.sleep(_POLL_SECONDS)


# ------------------------------------------------------------------------------------------------------------
# `hedgerow cluster finalize`: raises the cluster's version, once every node runs this release.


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
