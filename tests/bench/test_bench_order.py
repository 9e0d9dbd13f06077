"""Merges that race: the checker accepts the answers of every order, and no others."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from hedgerow.bench.calls import WrongAnswer
from hedgerow.bench.cycle import Rules
from hedgerow.bench.oracle import Oracle, Target
from hedgerow.bench.plan import Kind, plan_of
from hedgerow.bench.records import CYCLE, Outcome
from hedgerow.bench.review import _check_order
from hedgerow.bench.settings import MOST_ATTEMPTS, Settings, Twist

SETTINGS = Settings(run="r", base="b", mix="bad-day", rows=1000, batch_rows=100, rate=100)


def first_job(twist):
    plan = plan_of(SETTINGS)
    return int(np.flatnonzero((plan.twist == twist) & (plan.kind == Kind.IMPORT))[0])


def check(twist, log, told=None, refused=(), times=None):
    """`log` has the counts of each attempt that landed, oldest first. `told` has answers that differ."""
    cycles = np.zeros(MOST_ATTEMPTS, CYCLE)
    cycles["answered"], cycles["outcome"] = 1, Outcome.MERGED
    cycles["outcome"][list(refused)] = Outcome.REFUSED
    for attempt, counts in (log | (told or {})).items():
        cycles["added"][attempt], cycles["unchanged"][attempt] = counts
    for attempt, span in (times or {}).items():
        cycles["sent"][attempt], cycles["answered"][attempt] = span
    commits = {n: SimpleNamespace(added=added, unchanged=unchanged) for n, (added, unchanged) in log.items()}
    rules = Rules(plan_of(SETTINGS), first_job(twist))
    _check_order(rules, {n: cycles[n] for n in [*log, *refused]}, commits)


@pytest.mark.parametrize("seed", range(20))
def test_a_burst_of_reruns_may_land_in_any_order_and_stop_anywhere(seed):
    plan, job, draws = plan_of(SETTINGS), first_job(Twist.RERUNS), random.Random(seed)
    rows = [set(plan.numbers(job, attempt).tolist()) for attempt in range(17)]
    trunk, log = set(), {}
    for attempt in [0, *draws.sample(range(1, 17), draws.randint(1, 16))]:
        brought = rows[attempt] - (rows[0] if plan.script(job)[attempt].branches_late else set())
        log[attempt] = len(brought - trunk), len(brought & trunk)
        trunk |= brought
    check(Twist.RERUNS, log)

    keys = np.array([job * MOST_ATTEMPTS + attempt for attempt in log], np.uint32)
    oracle = Oracle(SETTINGS, Target("trunk", "commit", keys.tobytes()))
    assert oracle.rows == 1000 + len(trunk)
    assert oracle.checksum() == sum(n * n for n in [*range(1000), *trunk]) % 2**64

    victim = draws.choice(list(log))
    with pytest.raises(WrongAnswer, match="added and unchanged"):
        check(Twist.RERUNS, log | {victim: (log[victim][0] + 1, log[victim][1] - 1)})


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0)])
def test_either_rival_may_win(first, second):
    check(Twist.RACING_TWINS, {first: (100, 0), second: (0, 100)})
    check(Twist.RACING_CONFLICT, {first: (100, 0)}, refused=[second])


@pytest.mark.parametrize(
    ("twist", "history", "complaint"),
    [
        (Twist.RACING_TWINS, {"log": {0: (100, 0), 1: (100, 0)}}, "added and unchanged"),
        (Twist.RACING_TWINS, {"log": {0: (0, 100), 1: (100, 0)}}, "added and unchanged"),
        (Twist.RACING_TWINS, {"log": {0: (100, 0)}, "told": {0: (0, 100)}}, "added and unchanged"),
        (Twist.RACING_TWINS, {"log": {0: (100, 0), 1: (0, 100)}, "times": {0: (2, 3)}}, "after its answer"),
        (Twist.RACING_CONFLICT, {"log": {0: (100, 0), 1: (0, 100)}}, "despite a conflict"),
        (Twist.RACING_CONFLICT, {"log": {}, "refused": [0, 1]}, "no rival"),
        (Twist.RACING_CONFLICT, {"log": {0: (100, 0)}, "refused": [1], "times": {0: (2, 3)}}, "no rival"),
    ],
)
def test_answers_that_no_order_allows_are_caught(twist, history, complaint):
    with pytest.raises(WrongAnswer, match=complaint):
        check(twist, **history)
