"""Prometheus metrics. Each front counts its requests, and hands the counts to its node's home every second."""

import asyncio
import os
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import accumulate
from time import monotonic
from typing import TypeAlias

import msgspec
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric

from hedgerow.api.release import RELEASE
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.node.status import NodeReport, Survey
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable

_BUCKET_SECONDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30)
_REPORT_SECONDS = 1.0
_RECENT_SECONDS = 3600
"""A client is recent for this long after its last request."""
_KEPT_SECONDS = 24 * 3600
"""Counts that have stood still for this long are dropped, since tokens come and go."""
_CLIENTS_SECONDS = 1.0
_GAUGES = {
    "rss_bytes": "Memory of the node's processes, without mapped files.",
    "stored_bytes": "Objects, index and journal on the node's disk.",
    "disk_free_bytes": "Free space on the node's disk.",
    "disk_total_bytes": "The size of the node's disk.",
    "objects": "Copies on the node's disk.",
    "missing_copies": "Copies that the node knows it lacks, or holds damaged.",
    "beyond_repair": "Those of its missing copies of which no node has an intact one.",
    "misplaced_copies": "Copies that the node keeps until their owner has them.",
    "whole": "1 once the node's copies have caught up with the other zones.",
    "full": "1 while the node's disk takes no more objects.",
    "refs_serving": "1 while the node's member of the journal counts in quorums, under a leader.",
    "refs_leading": "1 while it is that leader.",
    "refs_revision": "The last revision that it knows to be committed.",
    "refs_keys": "The keys that it holds in memory.",
    "refs_held_seconds": "The longest that one piece of work has kept the member from its calls.",
    "reaches_bucket": "1 while the bucket answers the node's reads and writes.",
    "index_position": "The last segment of the log that the node's index has read.",
}

Labels: TypeAlias = tuple[str, str, str, str]
"""The request, its outcome, its token's name, and its client's release."""


class _Tally(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    buckets: list[int] = msgspec.field(default_factory=lambda: [0] * (len(_BUCKET_SECONDS) + 1))
    seconds: float = 0
    received_bytes: int = 0
    sent_bytes: int = 0

    def add(self, other: "_Tally") -> None:
        self.buckets = [ours + theirs for ours, theirs in zip(self.buckets, other.buckets, strict=True)]
        self.seconds += other.seconds
        self.received_bytes += other.received_bytes
        self.sent_bytes += other.sent_bytes


class _Report(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    pid: int
    made_at: float
    waiting: int
    tallies: dict[Labels, _Tally]
    """Since the last report."""


_COUNT = Method[_Report, None]("home", "count")
_TEXT = Method[None, bytes]("home", "metrics")
_CLIENTS = Method[None, list[tuple[str, str]]]("home", "clients")
"""The token and the release of each recent client."""


class FrontMetrics:
    def __init__(self, me: Node, peers: Peers, waiting: Callable[[], int]) -> None:
        self._me = me
        self._peers = peers
        self._waiting = waiting
        self._tallies: dict[Labels, _Tally] = {}

    def count(self, labels: Labels, seconds: float, received_bytes: int, sent_bytes: int) -> None:
        if (tally := self._tallies.get(labels)) is None:
            tally = self._tallies[labels] = _Tally()
        tally.buckets[bisect_left(_BUCKET_SECONDS, seconds)] += 1
        tally.seconds += seconds
        tally.received_bytes += received_bytes
        tally.sent_bytes += sent_bytes

    async def report_forever(self) -> None:
        """A report is sent again until the home answers, since it may be starting, or slow."""
        report = None
        while True:
            await asyncio.sleep(_REPORT_SECONDS)
            if not report and (self._tallies or self._waiting()):
                tallies, self._tallies = self._tallies, {}
                report = _Report(os.getpid(), monotonic(), self._waiting(), tallies)
            if report:
                with suppress(Unavailable):
                    await _COUNT.call(self._peers, self._me, report)
                    report = None

    async def text(self) -> bytes:
        return await _TEXT.call(self._peers, self._me, None)

    async def clients(self) -> dict[str, list[str]]:
        """The releases of recent clients, by token, as far as the nodes that answer have heard of them."""
        seen = {(token, release) for _, _, token, release in self._tallies if release}

        async def ask(node: Node) -> None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_CLIENTS_SECONDS):
                    seen.update(await _CLIENTS.call(self._peers, node, None))

        await asyncio.gather(*map(ask, self._peers.live.nodes.values()))
        releases = defaultdict(list)
        for token, release in sorted(seen):
            releases[token].append(release)
        return dict(releases)


class NodeMetrics:
    def __init__(self, me: Node, survey: Survey) -> None:
        self._me = me
        self._survey = survey
        self._tallies: dict[tuple[str, str, str], _Tally] = {}
        self._heard: dict[Labels, float] = {}
        """When each last came in a report, oldest first."""
        self._waiting: dict[int, tuple[float, int]] = {}
        self._counted: dict[int, float] = {}
        """When each front made the last report that was counted."""
        self._surveyed: tuple[float, asyncio.Task[NodeReport]] | None = None

    def handlers(self) -> Mapping[str, Handler]:
        return {
            **_COUNT.served_by(self._count),
            **_TEXT.served_by(self._text),
            **_CLIENTS.served_by(self._clients),
        }

    async def _count(self, report: _Report) -> None:
        if report.made_at <= self._counted.get(report.pid, 0):
            return
        self._counted[report.pid] = report.made_at
        self._waiting[report.pid] = (now := monotonic()), report.waiting
        if now - next(iter(self._heard.values()), now) > _KEPT_SECONDS:
            self._heard = {labels: at for labels, at in self._heard.items() if now - at < _KEPT_SECONDS}
            self._tallies = {labels[:3]: self._tallies[labels[:3]] for labels in self._heard}
        for labels, tally in report.tallies.items():
            self._tallies.setdefault(labels[:3], _Tally()).add(tally)
            self._heard.pop(labels, None)
            self._heard[labels] = now

    async def _clients(self, _: None) -> list[tuple[str, str]]:
        since = monotonic() - _RECENT_SECONDS
        return [
            *{
                (token, release)
                for (_, _, token, release), at in self._heard.items()
                if release and at > since
            }
        ]

    async def _text(self, _: None) -> bytes:
        now = monotonic()
        if self._surveyed is None or now - self._surveyed[0] > _REPORT_SECONDS:
            self._surveyed = now, asyncio.create_task(self._survey.report(self._me))
        self._waiting = {pid: it for pid, it in self._waiting.items() if now - it[0] < 3 * _REPORT_SECONDS}
        report = await asyncio.shield(self._surveyed[1])
        return generate_latest(_Families([*_of_node(report), *self._of_requests()]))

    def _of_requests(self) -> Iterator[Metric]:
        labels = "request", "outcome", "token"
        times = HistogramMetricFamily("hedgerow_request_seconds", "Time to answer clients.", labels=labels)
        received = CounterMetricFamily("hedgerow_received_bytes", "Bodies of requests.", labels=labels)
        sent = CounterMetricFamily("hedgerow_sent_bytes", "Bodies of answers.", labels=labels)
        bounds = [*(str(float(bound)) for bound in _BUCKET_SECONDS), "+Inf"]
        for values, tally in sorted(self._tallies.items()):
            times.add_metric(values, list(zip(bounds, accumulate(tally.buckets), strict=True)), tally.seconds)
            received.add_metric(values, tally.received_bytes)
            sent.add_metric(values, tally.sent_bytes)
        waiting = sum(count for _, count in self._waiting.values())
        yield from (times, received, sent)
        yield GaugeMetricFamily("hedgerow_waiting_requests", "Requests that wait for admission.", waiting)


def _of_node(report: NodeReport) -> Iterator[Metric]:
    for name, meaning in _GAUGES.items():
        if (value := getattr(report, name)) is not None:
            yield GaugeMetricFamily(f"hedgerow_{name}", meaning, value)
    release = GaugeMetricFamily(
        "hedgerow_release", "1, for the release that the node runs.", labels=["release"]
    )
    release.add_metric([RELEASE], 1)
    yield release
    if report.queues is not None:
        yield GaugeMetricFamily(
            "hedgerow_queued_commits", "Commits that wait to land.", sum(report.queues.values())
        )
    if report.cpu_seconds is not None:
        yield CounterMetricFamily(
            "hedgerow_cpu_seconds", "CPU time of the node's processes.", report.cpu_seconds
        )
        yield CounterMetricFamily("hedgerow_written_bytes", "What they wrote to disk.", report.written_bytes)
    restarts = CounterMetricFamily("hedgerow_restarts", "Processes that were started again.", labels=["role"])
    for role, count in (report.restarts or {}).items():
        restarts.add_metric([role], count)
    yield restarts


@dataclass
class _Families:
    families: list[Metric]

    def collect(self) -> list[Metric]:
        return self.families
