"""Chooses the members of a cold start from their reports.

Every committed write is in the folders of a majority of the zones, even during a rejoin, since a node discards its
folder only after such a majority has committed its new member. So if the old, empty and damaged folders are a
minority, the best log holds them all. Where the reports show that they are not a minority, nothing starts.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from hedgerow.cluster.config import Node, majority
from hedgerow.cluster.supervisor.etcd import peer_url
from hedgerow.cluster.supervisor.protocol import Report, Waiting
from hedgerow.cluster.supervisor.wal import Identity, Log


class LineUp(NamedTuple):
    ranked: list[str]
    """The members that can be started, in order. The first has the best log."""
    blank: dict[str, Identity]
    """Those of them that first need an empty log, under the id of the voter that they lost."""


def usable_logs(reports: Mapping[str, Report], crashing: Collection[str]) -> dict[str, Log]:
    return {name: report.log for name, report in reports.items() if report.log and name not in crashing}


def voting_logs(logs: Mapping[str, Log]) -> dict[str, Log]:
    """Those that may be the best. A learner has nothing committed that the voters lack."""
    return {name: log for name, log in logs.items() if not log.learner}


def line_up(
    members: list[Node],
    reports: Mapping[str, Report],
    failures: Counter[str],
    crashing: Collection[str],
    blanked: Collection[str],
) -> LineUp:
    """Members with fewer `failures` come first. Those that are `blanked` already get no second empty log."""
    quorum, logs = majority(members), usable_logs(reports, crashing)
    best = max(voting_logs(logs).values(), key=lambda each: (each.position, len(each.voters)), default=None)
    # A learner can vote, if its promotion is in the best log.
    current = [name for name, each in logs.items() if best and each.member_id in best.voters]
    current.sort(key=lambda name: (failures[name], [-part for part in logs[name].position]))
    blank: dict[str, Identity] = {}
    if best and len(current) == quorum - 1 and len(best.voters) < len(members):
        # A node that is rejoining has no vote, and its folder is not a bad one. So a voter's may be.
        others = [node for node in members if node.name in reports and node.name not in current]
        seats = {node.name: best.seats.get(peer_url(node)) for node in others}
        if any(seat is None and reports[name].joined for name, seat in seats.items()):
            lost = [(name, seat) for name, seat in seats.items() if seat and name not in blanked]
            blank = dict(lost[:1])
    if best is None or len(current) + len(blank) < quorum:
        raise Waiting(
            f"{quorum} nodes with an intact and current copy of the refs, but "
            f"{'only ' + ', '.join(current) if current else 'none'} can show one; put the original disks back"
        )
    # A log of an earlier term may be from before a salvage. One that was tried may have marked its own promotion.
    ahead = [
        each
        for name, report in reports.items()
        if (each := report.log) and each.position > best.position
        if name not in crashing or each.member_id in best.voters
    ]
    first = next((name for name in current if logs[name].position == best.position), None)
    if first is None or any(each.committed > best.position[1] for each in ahead):
        raise Waiting("a current member with the newest log of the refs; put the original disks back")
    return LineUp([first, *(name for name in current if name != first), *blank], blank)
