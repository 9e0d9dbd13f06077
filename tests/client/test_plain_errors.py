"""Unusual input ends in the right error of this package."""

import operator
import subprocess
import sys
from functools import reduce

import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import InvalidInput

DEEP = """
import functools, operator, os, resource, threading
import pyarrow.compute as pc
import hedgerow, hedgerow.filters.filter
where = functools.reduce(operator.or_, [pc.field("x")] * 50_000)
def read():
    try:
        hedgerow.filters.parse(where)
    except hedgerow.InvalidInput:
        os._exit(0)
    finally:
        os._exit(1)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
threading.stack_size(1 << 20)
threading.Thread(target=read).start()
"""


@pytest.fixture
def snapshot(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a", "b"], "x": [1, 2]})
    return store.snapshot("main")


def test_head_takes_any_number(snapshot):
    assert snapshot.head(10**30, where="x > 1")["id"].to_pylist() == ["b"]


@pytest.mark.parametrize("host", ["127.0.0.1..", "x" * 64 + ".invalid"])
def test_a_host_that_is_no_name_is_refused(host):
    with pytest.raises(InvalidInput, match="is not a host:port"):
        hedgerow.connect(f"hedgerow://{host}:1", token="t", timeout=1).snapshot("main")


def test_a_function_is_refused_as_a_filter_while_its_module_is_imported(tmp_path):
    (tmp_path / "job.py").write_text(
        "import hedgerow.filters\ndef keep(row): ...\nhedgerow.filters.parse(keep)"
    )
    done = subprocess.run(
        [sys.executable, "-c", "import job"], cwd=tmp_path, capture_output=True, timeout=120
    )
    assert b"where must be text" in done.stderr


def test_a_deep_expression_is_refused_as_a_column(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"], "x": [True]})
    read = (
        f"hedgerow.connect({str(tmp_path)!r}).snapshot('main').to_dataset().to_table(columns={{'y': where}})"
    )
    program = DEEP.replace("hedgerow.filters.parse(where)", read)
    assert subprocess.run([sys.executable, "-c", program], check=False, timeout=120).returncode == 0


def test_a_deep_expression_is_refused(snapshot):
    assert snapshot.count(where=reduce(operator.or_, [pc.field("x") == n for n in range(2, 2000)])) == 1
    with pytest.raises(InvalidInput, match="calls deep"):
        snapshot.count(where=reduce(operator.or_, [pc.field("x") == n for n in range(5000)]))


def test_an_expression_too_deep_for_arrow_to_show_is_refused():
    assert subprocess.run([sys.executable, "-c", DEEP], check=False, timeout=120).returncode == 0
