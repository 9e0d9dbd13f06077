"""A job links a clip and is deleted by force. A backup that is made while `gc` runs is whole, and fails its `check`.

It needs strace, which only slows the syncs of `gc`. With --lost no `gc` runs, and the job's last commit is lost.
Then the restore fails too. --control stores the clip.
"""

import itertools
import os
import subprocess
import sys
import tempfile
import traceback
import warnings
import wave
from pathlib import Path

import hedgerow
from hedgerow.corpus import import_corpus


def abandon_a_job(store):
    Path("c").mkdir(exist_ok=True)
    with wave.open("c/a.wav", "wb") as file:
        file.setparams((1, 2, 16000, 0, "NONE", ""))
        file.writeframes(os.urandom(32000))
    store.create_branch(job := f"job-{os.urandom(4).hex()}", "main")
    import_corpus(store, "c", job, link="--control" not in sys.argv)
    return store.delete_branch(job, force=True)


def fails(store, *words):
    return subprocess.call(["hedgerow", *words, "--store", store, "--timeout", "5"]) != 0


def story():
    subprocess.run(["hedgerow", "link", "add", "lab", ".", "--store", "./store"], check=True)
    store, names = hedgerow.connect("./store"), (f"./backup{number}" for number in itertools.count())
    store.create_branch("main")
    if "--lost" in sys.argv:
        commit = abandon_a_job(store)
        Path("store/objects", commit[:8], commit[:48]).unlink()
        print(store.backup("./backup"))
        return sum(fails("./restored", *it.split()) for it in ("restore backup", "check", "link absorb")) > 0
    abandon_a_job(store)
    slowly = ["strace", "-fo", os.devnull, "--seccomp-bpf", "-e", "trace=fsync,fdatasync"]
    slowly += ["-e", "inject=fsync,fdatasync:delay_exit=300000"]
    with subprocess.Popen([*slowly, "hedgerow", "gc", "--store", "./store"]) as collection:
        while collection.poll() is None:
            copied = store.backup(name := next(names))
            assert not copied.lost
            try:
                hedgerow.connect(name, timeout=1).check()
            except hedgerow.Unavailable:
                return fails(name, "check")
    assert collection.returncode == 0
    return False


warnings.simplefilter("ignore")
try:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        os.chdir(folder)
        code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
