"""Starts the long tests first, on half of the workers, so that few large clusters run at once.

`--dist worksteal` gives each worker an equal run of the list, and idle workers take from the ends of the others' runs.
`pytest --record-long` writes `long_tests.json` again. A stale one costs only time.
"""

import json
from collections import Counter
from pathlib import Path

import pytest

RECORD = Path(__file__).with_name("long_tests.json")
LONG_SECONDS = 15

_seconds = Counter()


def pytest_addoption(parser):
    parser.addoption("--record-long", action="store_true", help=f"write {RECORD.name}, after the run")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        by_id = {item.nodeid: item for item in items}
        order = dealt(list(by_id), json.loads(RECORD.read_text()), config.workerinput["workercount"])
        items[:] = [by_id[test] for test in order]


def dealt(tests, seconds, workers):
    """The tests in an order in which every other worker's run begins with its share of the long ones."""
    runs = [[] for _ in range(workers)]
    for test in sorted(seconds.keys() & tests, key=lambda test: (-seconds[test], test)):
        min(runs[::2], key=lambda run: sum(map(seconds.get, run))).append(test)
    short = [test for test in tests if test not in seconds]
    order = []
    for left, run in zip(range(workers, 0, -1), runs, strict=True):
        room = max(0, (len(tests) - len(order)) // left - len(run))
        order += run + short[:room]
        del short[:room]
    return order + short


def pytest_runtest_logreport(report):
    if report.when == "call":
        _seconds[report.nodeid] = report.duration


def pytest_terminal_summary(config):
    if config.getoption("--record-long"):
        seconds = Counter({**json.loads(RECORD.read_text()), **_seconds})  # Each lane keeps the other's.
        long = {
            test: round(took)
            for test, took in seconds.most_common()
            if took >= LONG_SECONDS and (config.rootpath / test.partition("::")[0]).exists()
        }
        RECORD.write_text(json.dumps(long, indent=0) + "\n")
