"""Writes histories of which their writer recorded too little. Run it under the release that wrote the format named."""

import os
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import wave
from contextlib import closing
from importlib.metadata import version
from pathlib import Path

import hedgerow

MANY = [f"many{number}" for number in range(40)]


def path_of(name):
    return Path(__file__).parent / f"fixtures/{name}.tar.gz"


def write_twins(store):
    store.branch("main").attach("p", {"id": ["a"], "k": [0]})
    for name in "one", "other":
        store.create_branch(name, source="main").attach("p", {"id": ["a"], "k": [1]}, replace=True)


LINES = {"1": [1], "12": [1, 2], "12-again": [1, 2], "123": [1, 2, 3], "101": [1, 0, 1], "213": [2, 1, 3]}


def write_lines(store):
    store.branch("main").attach("p", {"id": ["a"], "k": [0]})
    for name, line in LINES.items():
        branch = store.create_branch(f"line-{name}", source="main")
        for value in line:
            branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)


def write_untyped(store):
    """The rows of `integer` and `float` have the same bits."""
    for name, value in ("integer", 0), ("float", 0.0):
        store.create_branch(name).import_rows({"id": ["a"], "n": [value]})
    store.create_branch("removed", source="integer").remove(["a"])
    store.create_branch("replaced", source="integer").import_rows(
        {"id": ["a"], "text": ["new"]}, replace=True
    )
    store.merge("float", into=store.create_branch("kept-out", source="removed").name)


def write_worded(store):
    """Each branch `back-...` gets a value again, after `gone` has detached it."""
    store.branch("main").attach("p", {"id": ["a"], "k": [1]})
    store.create_branch("gone", source="main").detach("p")
    for name in "short", "branch", "merge", "attach":
        branch = store.create_branch(f"back-{name}", source="main")
        if name == "merge":
            store.create_branch("job", source="main").detach("p")
        id = (store.merge("job", into=branch.name) if name == "merge" else branch.detach("p")).id
        if name == "attach":
            branch.attach("p", {"id": ["a"], "k": [1]}, replace=True, message="Put it back")
        else:
            spelled = {"short": f"{id[:18]}.{id[-2:]}", "branch": branch.name, "merge": id[:20]}[name]
            store.revert(spelled, on=branch.name, message="Put it back")


def write_subset(store):
    job = store.create_branch("job", source="main")
    job.attach("p", {"id": ["a"], "k": [1]})
    store.create_branch("part", source="job")
    job.import_rows({"id": ["b"], "v": [0]})
    store.create_branch("team", source="main")
    store.revert(store.merge("job", into="team").id, on="team")
    store.create_branch("whole", source="main").attach("p", {"id": ["a"], "k": [2]})
    store.merge("team", into="whole")
    store.pin("whole", "subset", where="v == 0")


def write_missed(store):
    """The subset `part` has a alone. It lacks the removal of `gone`, and each undo on its branches misses b."""
    main = store.branch("main")
    main.import_rows({"id": ["b", "gone"], "v": [1, 0]})
    wrong = main.attach("p", {"id": ["a", "b", "gone"], "k": [1, 2, 3]})
    store.pin("main", "older")
    main.remove(["gone"])
    store.pin("main", "part", where="v == 0")
    store.revert(wrong.id, on=store.create_branch("revert", source="part").name)
    store.create_branch("detach", source="part").detach("p")
    for name in "part", "revert", "detach":
        store.pin(name, f"digest/{name}/{store.snapshot(name).digest()}")


def write_again(store):
    """A revert took both rows, and a `remove` then named x."""
    main = store.branch("main")
    store.revert(main.import_rows({"id": ["x", "y"]}).id, on="main")
    main.remove(["x"])


def write_elsewhere(store):
    """`taken` reverts a removal that it never had."""
    (other := store.create_branch("other")).import_rows({"id": ["y"]})
    store.revert(other.remove(["y"]).id, on=store.create_branch("taken").name)


def write_withdrawals(store):
    """`many` have one shape, and are ruled on together."""
    main = store.branch("main")
    main.import_rows({"id": ["removed", "back", "kept"], "text": ["old"] * 3})
    store.create_branch("typos", "main").import_rows({"id": ["removed"], "text": ["fixed"]}, replace=True)
    many = [f"many{number}" for number in range(80)]
    main.import_rows({"id": many[:40]})
    job = main.import_rows({"id": ["reverted", "again", "taken-back", *many[40:]]})
    store.revert(job.id, "main", message="A bad job")
    store.create_branch("consent", "main").remove(["removed", "back", "again", *many[:40]])
    store.merge("consent", "main")
    store.revert(main.remove(["taken-back"]).id, "main")
    main.import_rows({"id": ["back"], "text": ["new"]})
    store.pin("main", f"digest/main/{store.snapshot('main').digest()}")

    clips = store.create_branch("clips")
    clips.import_rows({"id": ["moved", "fixed"], "payload": [b"R"] * 2, "payload_start": [1.0, 2.0]})
    clips.attach("p", {"id": ["moved", "fixed"], "k": [1, 2]})
    store.create_branch("job", "clips").attach("q", {"id": ["moved", "fixed"], "k": [3, 4]})
    clips.import_rows({"id": ["fixed"], "text": ["fixed"]}, replace=True)
    clips.import_rows({"id": ["moved"], "payload_start": [9.0]}, replace=True, op_id="move")
    store.pin("clips", f"digest/clips/{store.snapshot('clips').digest()}")


def write_notes(store):
    """Each `remove` finds its row reverted already."""
    main = store.branch("main")
    job = main.import_rows({"id": ["x", "y"], "text": ["wrong"] * 2})
    store.revert(job.id, "main", op_id="revert")
    consent = store.create_branch("consent", "main")
    consent.remove(["x"], op_id="remove")
    store.create_branch("twice", "consent").remove(["x", "y"])
    store.revert(store.create_branch("regretted", "main").remove(["x"]).id, "regretted")
    store.create_branch("rerun", "main").import_rows({"id": ["x"], "text": ["right"]})


def write_forked(store):
    """A fork reverts the import of x and y, and removes z. Its merge stores those removals again."""
    main = store.branch("main")
    main.import_rows({"id": ["z"], "text": ["wrong"]})
    job = main.import_rows({"id": ["x", "y"], "text": ["wrong"] * 2})
    fork = store.create_branch("fork", source="main")
    store.revert(job.id, on="fork")
    fork.remove(["z"])
    store.merge("fork", into="main")


def write_regrets(store):
    """On each branch a removal of `MANY` is reverted, or else overruled."""
    store.create_branch("before", "main")
    job = store.branch("main").import_rows({"id": MANY, "text": ["wrong"] * len(MANY)}, op_id="import")
    consent = store.create_branch("consent", "main").remove(MANY)
    for name in "undone", "gone", "redone", "twins", "restored":
        branch = store.create_branch(name, "main")
        if name == "restored":
            store.merge(consent.id, name)
            flag = "replace" if version("hedgerow") == "0.6.0" else "restore"
            branch.import_rows({"id": MANY}, op_id="restore", **{flag: True})
        removal = branch.remove(MANY)
        if name == "twins":
            store.merge(consent.id, name)
        undone = store.revert(removal.id, name)
        if name in ("gone", "redone"):
            store.revert((job if name == "gone" else undone).id, name)
    store.revert(store.merge(consent.id, store.create_branch("merged", "main").name).id, "merged")


def write_lengths(store):
    """The command imports one clip twice. Another process attaches a length to a third row, and `main` gets both."""
    with tempfile.TemporaryDirectory() as scratch:
        with wave.open(f"{scratch}/x.wav", "wb") as clip:
            clip.setparams((1, 1, 8000, 0, "NONE", ""))
            clip.writeframes(bytes(2000))
        for name in "wrong", "right":
            Path(scratch, "t.csv").write_text(f"id,wav,text\nx,x.wav,{name}\n")
            command = "import", f"{scratch}/t.csv", "--into", name
            subprocess.run([sys.executable, "-m", "hedgerow", *command], check=True)
    program = "import sys, hedgerow; hedgerow.connect(sys.argv[1]).branch('wrong').import_rows({'id': ['y']})"
    subprocess.run([sys.executable, "-c", program, os.environ["HEDGEROW_STORE"]], check=True)
    store.branch("wrong").attach("import", {"id": ["y"], "duration": [9.0]})
    store.merge("wrong", "main", op_id="merge")


def main(name):
    with tempfile.TemporaryDirectory() as scratch:
        folder, refs = Path(scratch, "store"), Path(scratch, "refs.sqlite")
        store, os.environ["HEDGEROW_STORE"] = hedgerow.connect(folder), str(folder)
        store.create_branch("main").import_rows({"id": ["a"], "v": [0]})
        writers = write_twins, write_lines, write_untyped, write_worded, write_subset
        writers += write_missed, write_again, write_elsewhere, write_withdrawals, write_notes, write_forked
        writers += write_regrets, write_lengths
        {each.__name__: each for each in writers}[f"write_{name.partition('-')[2]}"](store)
        with closing(sqlite3.connect(folder / "refs.sqlite")) as database:
            database.execute("VACUUM INTO ?", (str(refs),))
        with tarfile.open(path_of(name), "w:gz") as packed:
            packed.add(refs, refs.name)
            packed.add(folder / "objects", "objects")


if __name__ == "__main__":
    main(sys.argv[1])
