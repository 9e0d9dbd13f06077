"""Divides the tests into two lanes, which `scripts/test` runs on separate cores.

A test is *live* if it starts processes or watches a real clock, so that busy cores can fail it. Those that use the
shared cluster are, and `live_tests.txt` lists the others. All the rest are *plain*, and only take longer under load.
"""

import faulthandler
import multiprocessing.process
import sys
import traceback
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
LISTED = tuple(Path(__file__).with_name("live_tests.txt").read_text().split())
"""Folders, files and test functions."""
EXIT_SECONDS = 300

_OURS = str(ROOT / "src"), str(ROOT / "tests")
_starts = []


def pytest_addoption(parser):
    parser.addoption("--lane", choices=["plain", "live"], help="run only the tests of this lane")
    parser.addoption("--repeat", type=int, default=1, help="run each test this many times")


def is_listed(node_id):
    return node_id.startswith(LISTED)


def is_live(item):
    parameters = getattr(getattr(item, "callspec", None), "params", {})
    asks_for_a_cluster = any(isinstance(it, str) and it == "cluster" for it in parameters.values())
    return is_listed(item.nodeid) or asks_for_a_cluster or "shared_cluster" in item.fixturenames


def pytest_ignore_collect(collection_path, config):
    """Spares the plain lane the imports of files that are wholly live."""
    if config.getoption("--lane") == "plain" and is_listed(str(collection_path.relative_to(ROOT))):
        return True
    return None


@pytest.fixture
def repetition():
    pass


def pytest_generate_tests(metafunc):
    if (times := metafunc.config.getoption("--repeat")) > 1:
        metafunc.fixturenames.append("repetition")
        metafunc.parametrize("repetition", range(times), indirect=True)


def pytest_collection_modifyitems(config, items):
    if lane := config.getoption("--lane"):
        items[:] = [item for item in items if is_live(item) == (lane == "live")]


def _note_start(event, _):
    """Libraries run small programs, such as `uname`, in whichever test first needs them. Those do not count."""
    if event in ("subprocess.Popen", "os.fork", "multiprocessing.start"):
        files = (frame.f_code.co_filename for frame, _ in traceback.walk_stack(sys._getframe(1)))
        caller = next(
            (it for it in files if it != __file__ and ("site-packages" in it or it.startswith(_OURS))), ""
        )
        if event != "subprocess.Popen" or caller.startswith(_OURS):
            _starts.append(caller)


def pytest_configure():
    def start(process, start=multiprocessing.process.BaseProcess.start):
        _note_start("multiprocessing.start", ())
        start(process)

    multiprocessing.process.BaseProcess.start = start  # Its `spawn` raises no audit event.
    sys.addaudithook(_note_start)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup():
    _starts.clear()
    return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    result = yield
    if _starts and not is_live(item):
        pytest.fail(
            f"{_starts[0]} started a process, so add this test to tests/live_tests.txt", pytrace=False
        )
    return result


def pytest_runtest_makereport(item, call):
    if call.excinfo and "from pytest-timeout" in str(call.excinfo.value):
        item.session.shouldstop = f"{item.nodeid} hangs"


@pytest.hookimpl(tryfirst=True)
def pytest_sessionfinish():
    """No test's timeout covers a thread or a child that keeps pytest from exiting."""
    faulthandler.dump_traceback_later(EXIT_SECONDS, exit=True, file=sys.__stderr__)
