"""Calls that use threads of their own still work in a thread that outlives the main one."""

import subprocess
import sys

import pytest

PROGRAM = """
import json, pathlib, sys, threading, hedgerow, pyarrow as pa
from hedgerow.corpus import import_corpus

def enrich():
    report = store.enrich("main", "p", ["k"], lambda rows: rows.append_column("k", rows["id"]), ["id"], batch_size=1)
    return report.committed

def copy():
    store.pin("main", "pin")
    return store.copy("pin", hedgerow.connect(folder / "other")).count()

def corpus():
    for name in "xyz":
        (folder / f"{name}.wav").write_bytes(b"sound")
    rows = (json.dumps({"audio_filepath": f"{name}.wav"}) for name in "xyz")
    (folder / "corpus.jsonl").write_text("\\n".join(rows))
    import_corpus(store, folder / "corpus.jsonl", "corpus")
    return store.snapshot("corpus").scan(["payload"]).read_all()["payload"].to_pylist().count(b"sound")

def work():
    global store
    threading.main_thread().join()
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows(pa.table({"id": ["a", "b", "c"]}))
    print(globals()[sys.argv[2]]())

folder = pathlib.Path(sys.argv[1])
threading.Thread(target=work).start()
"""


@pytest.mark.parametrize("call", ["enrich", "copy", "corpus"])
def test_a_call_after_the_main_thread_has_ended(tmp_path, call):
    command = [sys.executable, "-c", PROGRAM, tmp_path, call]
    done = subprocess.run(command, capture_output=True, text=True, check=True, timeout=100)
    assert (done.stdout, done.stderr) == ("3\n", "")
