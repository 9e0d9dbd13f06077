"""How `hedgerow enrich` looks after its workers."""

import subprocess
import sys

import hedgerow

WORKS_ONCE = """
import os, pathlib, time
import hedgerow

if pathlib.Path("broken").exists():
    os._exit(9)

def fn(rows, seen=[]):
    if seen:
        while not hedgerow.connect("store").snapshot("main").count("p/y"):
            time.sleep(0.05)
        pathlib.Path("broken").touch()
        os._exit(9)
    seen.append(rows)
    return rows.select(["id"]).append_column("y", rows["id"])
"""


def test_it_gives_up_on_workers_that_keep_dying_after_some_progress_with_no_terminal(tmp_path):
    hedgerow.connect(tmp_path / "store").create_branch("main").import_rows({"id": list("abcdef")})
    (tmp_path / "works_once.py").write_text(WORKS_ONCE)
    arguments = "enrich main --store store --producer p --keys y --fn works_once:fn --batch-size 1"
    done = subprocess.run(
        [sys.executable, "-m", "hedgerow", *arguments.split()],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert done.returncode == 1
    assert "26 workers in a row died, the last with status 9" in done.stderr


def test_it_speaks_of_a_filter_only_if_there_is_one(tmp_path):
    hedgerow.connect(tmp_path / "store").create_branch("main").import_rows({"id": list("abc")})
    (tmp_path / "echo.py").write_text("def fn(rows):\n    return {'id': rows['id'], 'y': rows['id']}\n")

    def enrich(*more):
        arguments = "enrich main --store store --producer p --keys y --fn echo:fn"
        command = [sys.executable, "-m", "hedgerow", *arguments.split(), *more]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True).stdout

    assert enrich("--where", "id=='a'") == "Enriched 1 samples. Nothing is missing where the filter passes.\n"
    assert enrich() == "Enriched 2 samples. Nothing is missing.\n"


def test_it_counts_what_came_during_the_run_and_passes_the_filter(tmp_path):
    hedgerow.connect(tmp_path / "store").create_branch("main").import_rows({"id": ["a"], "n": [1]})
    (tmp_path / "adding.py").write_text(
        "import hedgerow\n"
        "def fn(rows):\n"
        "    hedgerow.connect('store').branch('main').import_rows({'id': list('bcd'), 'n': [1, 1, 2]})\n"
        "    return {'id': rows['id'], 'y': rows['id']}\n"
    )
    arguments = "enrich main --store store --producer p --keys y --fn adding:fn --where n==1"
    said = subprocess.check_output(
        [sys.executable, "-m", "hedgerow", *arguments.split()], cwd=tmp_path, text=True
    )
    assert "2 were added or detached during the run, and are missing where the filter passes" in said
