"""How commands and calls end while the store is silent. They would retry for an hour."""

import json
import subprocess
import sys

import pytest

import hedgerow

# Threads get no answer to the requests that `SILENT` names. With `CTRL_C`, one presses it as it retries.
OUTAGE = """
import itertools, os, signal, threading
from hedgerow import Unavailable
from hedgerow.folder.embedded import Embedded

signal.signal(signal.SIGINT, signal.default_int_handler)
os.environ.setdefault("COMMAND", str(os.getpid()))
send, tries = Embedded.send, itertools.count(1)

def sending(transport, request, *rest):
    is_main = threading.current_thread() is threading.main_thread() and "CTRL_C" in os.environ
    if is_main or not type(request).__name__.startswith(tuple(os.environ["SILENT"].split())):
        return send(transport, request, *rest)
    if "CTRL_C" in os.environ and next(tries) == 5:
        os.kill(int(os.environ["COMMAND"]), signal.SIGINT)
    raise Unavailable("it fell silent")

Embedded.send = sending

def fn(rows):
    return {"id": rows["id"], "y": rows["id"]}
"""
MAIN = "from hedgerow.cli import main; main()"
READS = "Read Take"


@pytest.fixture
def run(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(100))), "x": range(100)})
    (tmp_path / "outage.py").write_text(OUTAGE)
    (tmp_path / "rows.jsonl").write_text('{"id": "new", "x": 1}\n')
    (tmp_path / "echo.py").write_text("def fn(rows):\n    return {'id': rows['id'], 'y': rows['id']}\n")
    monkeypatch.setenv("HEDGEROW_STORE", "./store")

    def run(silent, program, *arguments):
        monkeypatch.setenv("SILENT", silent)
        command = [sys.executable, "-c", f"import outage; {program}", *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=100)

    return run


COMMANDS = {
    "export": (READS, ["export", "main", "out", "--format", "parquet"]),
    "sql": (READS, ["sql", "main", "select max(x) from samples"]),
    "import": ("Import", ["import", "rows.jsonl", "--into", "main", "--no-audio"]),
    "enrich": ("Attach", ["enrich", "main", "--producer", "p", "--keys", "y", "--fn", "outage:fn"]),
}


@pytest.mark.parametrize("command", COMMANDS)
def test_ctrl_c_ends_a_command_and_it_can_be_run_again(run, monkeypatch, tmp_path, command):
    monkeypatch.setenv("CTRL_C", "1")
    silent, arguments = COMMANDS[command]
    done = run(silent, MAIN, *arguments, "--timeout", "3600")
    assert (done.returncode, done.stderr.strip()) == (1, "Aborted!")
    done = run("", MAIN, *arguments)
    assert done.returncode == 0, done.stderr
    main = hedgerow.connect(tmp_path / "store").snapshot("main")
    assert main.count() == 100 + (command == "import")
    assert command != "enrich" or main.count("p/y") == 100


@pytest.mark.parametrize(
    ("silent", "call"),
    [(READS, "snapshot('main').scan().read_all()"), ("Attach", "enrich('main', 'p', ['y'], outage.fn)")],
)
def test_ctrl_c_ends_a_program(run, monkeypatch, silent, call):
    monkeypatch.setenv("CTRL_C", "1")
    done = run(silent, f"import hedgerow; hedgerow.connect('./store', timeout=3600).{call}")
    assert done.stderr.strip().endswith("KeyboardInterrupt")


def test_a_program_that_called_an_interrupted_command_keeps_its_timeout(run, monkeypatch):
    monkeypatch.setenv("CTRL_C", "1")
    program = """import contextlib, hedgerow, hedgerow.cli
with contextlib.suppress(SystemExit):
    hedgerow.cli.main()
hedgerow.connect('./store', timeout=5).snapshot('main').scan().read_all()"""
    done = run(READS, program, *COMMANDS["export"][1], "--timeout", "3600")
    assert done.stderr.strip().startswith("Aborted!")
    assert "no answer within 5 s" in done.stderr.splitlines()[-1]


def test_ctrl_c_cancels_a_recovery_at_its_next_wait(run):
    program = """import asyncio, signal
from hedgerow.cli import cluster, main

async def recover(*_):
    signal.raise_signal(signal.SIGINT)
    try:
        await asyncio.Event().wait()
    except asyncio.CancelledError:
        print("cancelled")
        raise

cluster.config.load, cluster.operator.recover = str, recover
main()"""
    done = run("", program, "cluster", "recover", "rows.jsonl", "--yes")
    assert (done.returncode, done.stdout, done.stderr.strip()) == (1, "cancelled\n", "Aborted!")


def test_a_program_that_ends_gives_up_what_it_read_ahead(run):
    program = """import hedgerow, threading
from hedgerow.client.reading.streams import prefetch

main, began = hedgerow.connect('./store', timeout=5).snapshot('main'), threading.Event()

def read(is_ahead):
    if not is_ahead:
        return began.wait()
    began.set()
    try:
        main.take([0])
    except hedgerow.Unavailable as error:
        print(error)

next(held := prefetch(read, [False, True]))
raise KeyboardInterrupt"""
    assert run(READS, program).stdout.startswith("given up")


def test_ctrl_c_as_a_pool_starts_its_thread_lets_the_program_end(run):
    program = """import threading
from hedgerow.util.threads import Pool

def start(thread, start=threading.Thread.start):
    start(thread)
    if threading.current_thread() is threading.main_thread():  # Ctrl-C reaches no other.
        raise KeyboardInterrupt

threading.Thread.start, pool = start, Pool(1)
pool.submit(int)"""
    assert run("", program).stderr.strip().endswith("KeyboardInterrupt")


@pytest.mark.parametrize("query", ["select max(x) from samples", "select id from samples limit 3"])
def test_sql_calls_an_outage_by_its_name(run, query):
    done = run(READS, MAIN, "sql", "main", query, "--timeout", "0.1", "--json")
    assert (done.returncode, json.loads(done.stdout)["error"]) == (4, "Unavailable")
    assert "Traceback" not in done.stdout + done.stderr


def test_a_thread_that_outlives_the_main_one_still_gets_what_was_given_up(run):
    program = """import hedgerow, os, threading
from hedgerow.client.reading.streams import prefetch

main, began = hedgerow.connect('./store', timeout=3600).snapshot('main'), threading.Event()

def read(is_ahead):
    if not is_ahead:
        return began.wait()
    began.set()
    try:
        return len(main.take([0]))
    finally:
        os.environ['SILENT'] = ''

next(held := prefetch(read, [False, True]))
threading.Thread(target=lambda: print(list(held))).start()"""
    done = run(READS, program)
    assert (done.stdout, done.stderr) == ("[1]\n", "")
