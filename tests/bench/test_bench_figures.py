"""Figures from made-up accounts, whose right values are plain."""

from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest

from hedgerow.bench.driver import _read_nodes
from hedgerow.bench.figures import Report, Wire, headline, measure, render
from hedgerow.bench.records import CYCLE, Account, NodeUsage, Outcome, Usage
from hedgerow.bench.settings import Settings

SETTINGS = Settings(run="r", base="b", rate=10, seconds=10, open_branches=0)
DUE = np.arange(100) / 10


def account(answered, overlaps=False, **fields):
    cycles = np.zeros(100, CYCLE)
    cycles["job"], cycles["outcome"] = np.arange(100), Outcome.MERGED
    cycles["due"], cycles["answered"] = DUE, answered
    cycles["overlaps"] = overlaps
    cycles["merge"] = cycles["cycle"] = answered - DUE
    return Account(cycles.tobytes(), [Usage(1, 0.5, 10), Usage(4, 1.5, 1010)], **fields)


def test_a_stall_shows_in_the_gap_and_the_tail():
    stalled = (DUE >= 4) & (DUE < 6)
    figures = measure(SETTINGS, [account(np.where(stalled, 6.0, DUE) + 0.05)])
    assert figures.whole.cycles_per_second == 10
    assert figures.longest_gap_ms == pytest.approx(2100, abs=1)
    assert figures.whole.merge.p50_ms == pytest.approx(50, abs=1)
    assert figures.whole.merge.p99_ms == pytest.approx(2050, abs=1)
    assert figures.answers_each_second == [10, 10, 10, 10, 0, 0, 30, 10, 10, 10]
    assert not figures.overloaded


def test_clean_merges_are_timed_apart_from_overlapping_ones():
    overlaps = np.arange(100) % 2 == 1
    figures = measure(SETTINGS, [account(DUE + np.where(overlaps, 0.7, 0.05), overlaps)])
    assert (figures.clean_merges.p99_ms, figures.overlapping_merges.p50_ms) == pytest.approx((50, 700))


def test_a_store_at_half_the_rate_is_overloaded():
    figures = measure(SETTINGS, [account(DUE * 2 + 0.05)])
    assert (figures.first_fifth.backlog, figures.last_fifth.backlog) == (10, 50)
    assert headline(figures).startswith("OVERLOADED: 5.0 cycles/s")


def test_costs_leave_out_the_generator_and_restarted_nodes():
    before = [NodeUsage("a", 10, 5, 1000, 100, asked=0), NodeUsage("restarted", 50, asked=0)]
    after = [NodeUsage("a", 13, 7, 9000, 600, asked=10), NodeUsage("restarted", 2, asked=10)]
    costs = measure(SETTINGS, [account(DUE + 0.05, nodes=[before, after])]).costs
    assert (costs.client_cpu_ms, costs.generator_cpu_ms, costs.sent_bytes) == pytest.approx((20, 10, 10))
    server = costs.server
    assert (server.nodes, server.cpu_ms, server.written_bytes, server.stored_bytes) == (1, 30, 80, 5)
    assert server.left_out == ["restarted"]


def test_a_late_reading_counts_its_own_cycles_and_a_silent_node_is_named():
    before = [NodeUsage("a", 1, asked=0), NodeUsage("late", 1, asked=5), NodeUsage("silent", 1, asked=0)]
    after = [NodeUsage("a", 2, asked=10), NodeUsage("late", 2, asked=10), NodeUsage("silent")]
    figures = measure(SETTINGS, [account(DUE + 0.05, nodes=[before, after])])
    assert figures.costs.server.cpu_ms == pytest.approx(10 + 20)
    assert "leave out silent," in render(Report(SETTINGS, figures, [], 0, 0, []))


def test_the_leader_is_counted_apart_and_the_wire_includes_the_clients():
    def node(name, scale, leading=False):
        sent = {"packets": 100 * scale, "bytes": 1000 * scale, "sends": 50 * scale, "round_trips": 25 * scale}
        roles = {"journal": scale, "front": 2 * scale}
        return NodeUsage(name, cpu_by_role=roles, sent=sent, refs_leading=leading, asked=10 * (scale > 1))

    nodes = [[node("a", 1), node("b", 1)], [node("a", 4, leading=True), node("b", 2)]]
    server = measure(SETTINGS, [account(DUE + 0.05, nodes=nodes)]).costs.server
    assert server.cpu_ms_by_role == {"front": 80, "leader": 30, "journal": 10}
    assert server.wire == Wire(packets=4, bytes=40 + 10, sends=2, round_trips=1)


@pytest.mark.parametrize("nodes", [[], [[NodeUsage("a")]], [[], [NodeUsage("a")]]])
def test_the_report_says_when_the_servers_were_not_measured(nodes):
    figures = measure(SETTINGS, [account(DUE + 0.05, nodes=nodes)])
    assert "server/cycle not measured" in render(Report(SETTINGS, figures, [], 0, 0, []))


@pytest.mark.parametrize(("retry_until", "late"), [(5, NodeUsage("b", 3.0, asked=2)), (1, NodeUsage("b"))])
def test_a_status_without_usage_is_asked_for_again_while_that_is_timely(retry_until, late):
    statuses = (
        {"nodes": [{"name": "a", "cpu_seconds": a}, {"name": "b", "cpu_seconds": b}]}
        for a, b in [(None, None), (1.0, None), (2.0, 3.0)]
    )
    session = SimpleNamespace(store=SimpleNamespace(status=statuses.__next__), now=count().__next__)
    assert _read_nodes(session, retry_until) == [NodeUsage("a", 1.0, asked=1), late]
