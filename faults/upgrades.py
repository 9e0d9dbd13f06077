"""Takes the nodes to a later release in turn, and some back, as the manual says, and then finalizes."""

import contextlib
import random
import signal
import subprocess
import time
from collections.abc import Iterator

from faults import later_release
from faults.clusters import HEDGEROW, Cluster, Stalled
from faults.later_release import GUARD_SEEN, LATER
from faults.nemesis import Episode, Fault
from faults.scenarios import Plan
from hedgerow.api.release import RELEASE

FORWARD, BACK, FINALIZE, FINAL = KINDS = "upgrade", "go back", "finalize", "upgraded node restarts"
GAP_LIMIT_S = 1.0
_REST_S = 1.0
"""The load runs on each mixture of releases for this long."""


class Upgrades:
    def __init__(self, cluster: Cluster, plan: Plan) -> None:
        self._cluster, self._plan, self._rng = cluster, plan, random.Random(f"upgrades/{plan.seed}")
        self._later = later_release.build(cluster.folder.with_name("later-release"))
        self.episodes: list[Episode] = []
        self.spoilt: set[str] = set()

    def run(self) -> None:
        cluster = self._cluster
        for node in cluster.nodes:
            self._restart(node, FORWARD)
        leader = cluster.leader() or cluster.nodes[0]
        back = [leader, *self._rng.sample([it for it in cluster.nodes if it != leader], cluster.minority)]
        for node in back:
            self._restart(node, BACK)
        self._expect("finalize is refused", f"runs {RELEASE}" in self._finalize())
        for node in back:
            self._restart(node, FORWARD)
        self._expect("the guard waits for finalize", not self._has_seen_guard())
        with self._episode(FINALIZE, 0):
            self._expect("finalize succeeds", f"now at version {LATER}" in self._finalize())
        self._restart(cluster.leader() or leader, FINAL)
        self._expect("the guard is used", self._has_seen_guard())
        self._expect("the load outlasts the upgrade", self._plan.running)

    def _restart(self, node: int, kind: str) -> None:
        cluster = self._cluster
        with self._episode(kind, node):
            cluster.stop(node, signal.SIGTERM)
            cluster.environments[node] = {} if kind == BACK else self._later
            cluster.start(node)
            cluster.wait_until_whole()
        runs = {it["name"]: it["release"] for it in cluster.target.status()["nodes"]}[cluster.name(node)]
        self._expect("status shows the node's release", runs == (RELEASE if kind == BACK else LATER))

    @contextlib.contextmanager
    def _episode(self, kind: str, node: int) -> Iterator[None]:
        fault = Fault(kind, node, "leader" if node == self._cluster.leader() else "any", time.monotonic())
        self.episodes.append(episode := Episode([fault]))
        yield
        time.sleep(_REST_S)
        fault.lifted = episode.end = time.monotonic()

    def _finalize(self) -> str:
        command = [*HEDGEROW, "cluster", "finalize", str(self._cluster.folder)]
        done = subprocess.run(command, env=self._later, capture_output=True, text=True)
        return done.stdout + done.stderr

    def _has_seen_guard(self) -> bool:
        return any(GUARD_SEEN in log.read_text() for log in self._cluster.folder.glob("*.log"))

    def _expect(self, what: str, holds: bool) -> None:
        if not holds:
            raise Stalled(f"it is not so that {what}")
