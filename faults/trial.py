"""One whole test: a new cluster, load, faults, the check, and a summary that can be added to others."""

import itertools
import math
import subprocess
import time
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec

import hedgerow
from faults import pace, provenance, upgrades, upheavals
from faults.census import Census
from faults.clusters import Cluster, IsolatedCluster, Stalled
from faults.holds import logged_holds
from faults.inquest import REPAIR_LIMIT_S
from faults.loads import Loads
from faults.nemesis import MAJORITY, PAIRS, Episode, Nemesis
from faults.report import Verdict

GAP_LIMIT_S = 3.0
WARM_UP_S = 3.0
BETWEEN_LOOKS_S = 2.0
SEVERAL = "several at once or in a row"


class Summary(msgspec.Struct):
    faults: dict[str, int] = {}
    aims: dict[str, int] = {}
    gaps: dict[str, list[float]] = {}  # for each kind, the longest gap between merges in each of its episodes
    calls: int = 0
    failures: list[str] = []
    holds: list[str] = []
    censuses: list[str] = []
    merge_p99s: list[float] = []  # during changes of machines

    def add(self, other: "Summary") -> None:
        for mine, theirs in ((self.faults, other.faults), (self.aims, other.aims)):
            mine.update({name: mine.get(name, 0) + count for name, count in theirs.items()})
        self.gaps.update({kind: self.gaps.get(kind, []) + gaps for kind, gaps in other.gaps.items()})
        self.calls += other.calls
        self.failures += other.failures
        self.holds += other.holds
        self.censuses += other.censuses
        self.merge_p99s += other.merge_p99s

    def slow(self) -> list[str]:
        """The kinds of fault on a single node, and of upheaval, that held up merges for too long."""
        return [
            kind
            for kind, gaps in self.gaps.items()
            if kind not in (SEVERAL, MAJORITY, *PAIRS)
            and not kind.startswith("restart")
            and max(gaps) > _gap_limit(kind)
        ] + ["merge p99"] * (max(self.merge_p99s, default=0) > pace.P99_LIMIT_S)

    def __str__(self) -> str:
        lines = [f"{'fault':32}{'made':>6}{'timed':>7}{'median gap':>12}{'longest':>9}"]
        for kind in sorted({*self.faults, *self.gaps}):
            gaps = sorted(self.gaps.get(kind, []))
            timing = f"{len(gaps):7}{gaps[len(gaps) // 2]:10.2f} s{gaps[-1]:7.2f} s" if gaps else ""
            lines.append(f"{kind:32}{self.faults.get(kind, ''):>6}{timing}")
        lines.append(f"{sum(self.faults.values())} faults, aimed at {self.aims}; {self.calls} calls")
        lines += [f"merge p99 while machines changed, with no fault: {it:.2f} s" for it in self.merge_p99s]
        if not self.merge_p99s and self.faults.keys() & upheavals.CHANGES:
            lines.append(
                f"merge p99 NOT JUDGED, since faults were always near: use --only '{upheavals.CALM}'"
            )
        lines.append(f"{len(self.failures)} failures; too slow: {self.slow()}")
        lines += [f"{len(self.holds)} holds of the journal's loop", *(f"  {hold}" for hold in self.holds)]
        return "\n".join(lines + self.censuses)


def _gap_limit(kind: str) -> float:
    return (
        upgrades.GAP_LIMIT_S
        if kind in upgrades.KINDS
        else GAP_LIMIT_S + pace.RECOVERY_S * (kind == pace.AMID)
    )


def _longest_gaps(episodes: list[Episode], gaps: list[tuple[float, float]]) -> list[float]:
    """A gap that spans two episodes counts whole in the one that has most of it, and in part in the other.

    An episode answers for all the time until the next begins, so that no stall falls between two.
    """
    longest = [0.0] * len(episodes)
    periods = list(itertools.pairwise([*(episode.start for episode in episodes), math.inf]))
    for episode in episodes:
        lost, regained = episode.no_majority
        gaps = [
            part
            for start, end in gaps
            for part in ((start, min(end, lost)), (max(start, regained), end))
            if part[0] < part[1]
        ]
    for start, end in gaps:
        shares = [min(end, until) - max(start, since) for since, until in periods]
        most = max(shares, default=0.0)
        spans = [end - start if share == most > 0 else share for share in shares]
        longest = list(map(max, longest, spans))
    return longest


def _summarise(episodes: list[Episode], verdict: Verdict, stalls: list[str]) -> Summary:
    faults, aims, longest = defaultdict[str, int](int), defaultdict[str, int](int), defaultdict(list)
    gaps = defaultdict(list)
    for kind, start, end in pace.sorted_gaps(episodes, verdict.gaps()):
        gaps[kind].append((start, end))
    for episode, gap in zip(episodes, _longest_gaps(episodes, gaps.pop("", [])), strict=True):
        for fault in episode.faults:
            faults[fault.kind] += 1
            aims[fault.aim] += 1
        longest[episode.name or (episode.faults[0].kind if len(episode.faults) == 1 else SEVERAL)].append(gap)
    longest.update({kind: [*filter(None, _longest_gaps(episodes, gaps[kind]))] for kind in gaps})
    failures = stalls + verdict.violations + verdict.errors
    return Summary(dict(faults), dict(aims), dict(longest), len(verdict.calls), failures)


def _unprotected(cluster: Cluster, has_stalled: bool) -> tuple[Census, Census, set[str]]:
    """What would not survive the failures that `status` allows, in two looks, since one may catch a put half way."""

    def allowed() -> int:
        spare: int | None = cluster.target.status()["spare_failures"] if has_stalled else cluster.minority
        return -1 if spare is None else spare

    at_risk = (earlier := Census(cluster.disks())).at_risk(allowed(), cluster.damaged)
    time.sleep(BETWEEN_LOOKS_S * bool(at_risk))
    failures, census = allowed(), Census(cluster.disks())
    return earlier, census, at_risk & census.at_risk(failures, cluster.damaged)


def _identify(
    cluster: Cluster, earlier: Census, census: Census, spoilt: Collection[str], file: Path
) -> list[str]:
    """Finds out whose each short object is. A collection would remove the evidence."""
    found = provenance.ask(cluster.folder, short := earlier.short() & census.short())
    census.whose = {name: found[name] + ", and spoilt by this test" * (name in spoilt) for name in short}
    file.write_text("".join(census.account_of(name) + "\n" for name in sorted(short)))
    return [census.describe(short, f"are in {file.name}")] if short else []


def _settled(cluster: Cluster) -> tuple[Census, Census]:
    """The last two looks."""
    deadline, census = time.monotonic() + REPAIR_LIMIT_S, Census(cluster.disks())
    while True:
        time.sleep(BETWEEN_LOOKS_S)
        earlier, census = census, Census(cluster.disks())
        if not census.violations(earlier) or time.monotonic() > deadline:
            return earlier, census


def _explain_remnants(cluster: Cluster, census: Census) -> list[str]:
    """`check` reports an object that cannot be read only if the refs reach it."""
    if not (remnants := census.held.keys() - census.readable):
        return []
    try:
        named = remnants & {it.object for it in cluster.target.connect().check().findings}
    except hedgerow.Unavailable as error:
        return [f"it is not known whether the refs name those that cannot be read: {error}"]
    return [
        *census.blame(1, named, "are LOST: the refs name them"),
        *census.blame(6, remnants - named, "cannot be read, but `check` finds no ref that names them"),
    ]


def _keep_evidence(cluster: Cluster, folder: Path) -> None:
    """Disks in memory end with the run."""
    folder.mkdir()
    (folder / "status.json").write_bytes(msgspec.json.encode(cluster.target.status()))
    cluster.close()
    for node in cluster.nodes if isinstance(cluster, IsolatedCluster) else ():
        subprocess.run(["cp", "-a", "--sparse=always", cluster.data(node), folder / f"node{node}"])


def run(
    cluster: Cluster, folder: Path, only: tuple[str, ...], with_upheavals: bool, with_audit: bool, **load: Any
) -> tuple[Verdict, Summary]:
    stalls = []
    cluster.wait_until_whole()
    with Loads(cluster.target, folder / "record", with_audit, **load) as loads:
        nemesis = (
            upheavals.Upheavals(cluster, loads, only)
            if with_upheavals and isinstance(cluster, IsolatedCluster)
            else upgrades.Upgrades(cluster, loads.plan)
            if upgrades.FORWARD in only
            else Nemesis(cluster, loads.plan, loads.merges_go_on, only)
        )
        time.sleep(WARM_UP_S)
        for step in (nemesis.run, loads.wait):
            try:
                step()
            except (Stalled, TimeoutError) as error:
                stalls.append(str(error))
            timeline = {"unix_minus_monotonic": time.time() - time.monotonic(), "episodes": nemesis.episodes}
            (folder / "faults.json").write_bytes(msgspec.json.encode(timeline))
    # The inquest's `check` has them repaired.
    earlier, unchecked, at_risk = _unprotected(cluster, bool(stalls))
    short = _identify(cluster, earlier, unchecked, nemesis.spoilt, folder / "short-after-the-load.txt")
    verdict = loads.judge(cluster.members())
    earlier, census = _settled(cluster)
    short += _identify(cluster, earlier, census, nemesis.spoilt, folder / "short-at-the-end.txt")
    verdict.violations += census.violations(earlier) + _explain_remnants(cluster, census)
    kept = at_risk & census.readable
    verdict.violations += unchecked.blame(1, kept, "were at risk while `status` said that none was")
    verdict.violations += census.unevenness() if with_upheavals else []
    summary = _summarise(nemesis.episodes, verdict, stalls)
    summary.censuses = [*short, str(census)]
    summary.merge_p99s = pace.merge_p99(nemesis.episodes, verdict.calls)
    summary.holds = logged_holds(cluster.folder)
    (folder / "summary.json").write_bytes(msgspec.json.encode(summary))
    if summary.failures:
        _keep_evidence(cluster, folder / "evidence")
    return verdict, summary
