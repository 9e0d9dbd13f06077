"""No part of an upheaval is exempt from every limit."""

import pytest

from faults import pace
from faults.nemesis import RESTART, Episode, Fault
from faults.record import Call, Reply, Request
from faults.report import Verdict
from faults.trial import _summarise


def merge(start, end):
    return Call(Request("merge", "run/bulk/main", op_id=str(start)), start, end, Reply())


def retirement(*faults):
    return [Episode([Fault("retire", 1, start=0, lifted=90), *faults], 0, 100, "retire")]


def kill(start, node=2):
    return Fault("kill", node, start=start, lifted=start + 1)


@pytest.mark.parametrize(
    ("faults", "gap", "slow"),
    [
        ([], (10, 12.9), []),
        ([], (10, 13.1), ["retire"]),
        ([kill(10)], (10, 13.1), ["retire"]),
        ([kill(10), kill(12, 3)], (10, 14.9), []),
        ([kill(10), kill(11), kill(12, 3)], (10, 15.1), [pace.FEW]),
        ([kill(10), kill(10, 3), kill(15, 4)], (10, 27), []),
        ([kill(10), kill(10, 3), kill(15, 4)], (10, 29), [pace.AMID]),
        ([kill(10), kill(15)], (30, 34), ["retire"]),
        ([Fault(RESTART, 0, start=10, lifted=11)], (10, 37), []),
    ],
)
def test_a_gap_is_held_to_what_the_faults_near_it_explain(faults, gap, slow):
    verdict = Verdict([merge(at, at) for at in gap], [], [])
    assert _summarise(retirement(*faults), verdict, []).slow() == slow


def test_the_p99_is_of_merges_in_a_change_with_no_fault_near():
    calls = [merge(5, 5.5), merge(12, 15), merge(40, 42), merge(95, 99)]
    assert pace.merge_p99(retirement(kill(10)), calls) == [2]
    assert pace.merge_p99([], calls) == []
    assert pace.merge_p99([Episode(name=pace.CALM)], calls)[0] > pace.P99_LIMIT_S
