"""Jobs that run on the old release, as `old_jobs.py JOB FOLDER URL TRUNK`. Each checks its own answers."""

import io
import json
import subprocess
import sys
import wave
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow


def clip(number):
    """Large enough to be stored apart from its row."""
    with wave.open(sound := io.BytesIO(), "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(number.to_bytes(2, "little") * (8000 + number))
    return sound.getvalue()


def cycle(store, trunk, job, rows=100):
    ids = [f"{job}-{row}" for row in range(rows)]
    work = store.create_branch(job, source=trunk, op_id=f"{job}/branch")
    table = pa.table({"id": ids, "payload": [it.encode() for it in ids], "n": range(rows)})
    commits = [
        work.import_rows(table, op_id=f"{job}/rows"),
        work.attach("pitch", {"id": ids, "f0": [row / 2 for row in range(rows)]}, op_id=f"{job}/pitch"),
        store.merge(job, into=trunk, op_id=f"{job}/merge"),
    ]
    store.delete_branch(job, op_id=f"{job}/delete")
    assert [it.added for it in commits] == [rows, rows, 2 * rows]
    return [it.id for it in commits]


def command(*words):
    done = subprocess.run(
        [sys.executable, "-m", "hedgerow", *map(str, words)], stdout=subprocess.PIPE, check=True
    )
    return done.stdout.decode()


def cycles(store, folder, main):
    first = cycle(store, main, f"{main}-a", rows=10_000)
    assert cycle(store, main, f"{main}-a", rows=10_000) == first
    assert store.result(f"{main}-a/merge").id == first[2]
    assert [it.id for it in store.log(main, limit=1, since=datetime(2020, 1, 1, tzinfo=UTC))] == first[2:]
    assert store.snapshot(main, at=next(store.log(main)).time).id == first[2]
    with pytest.raises(hedgerow.OpIdReused):
        store.create_branch(f"{main}-other", op_id=f"{main}-a/branch")

    id = f"{main}-a-7"
    for side, value in ("left", 1.0), ("right", 2.0):
        store.create_branch(f"{main}-{side}", source=main).attach("rival", {"id": [id], "x": [value]})
    store.merge(f"{main}-left", into=main)
    with pytest.raises(hedgerow.Conflict) as refusal:
        store.merge(f"{main}-right", into=main)
    assert (refusal.value.total, refusal.value.cells["id"].to_pylist()) == (1, [id])
    with pytest.raises(hedgerow.NotMerged):
        store.delete_branch(f"{main}-right")
    store.merge(f"{main}-right", into=main, prefer="source")

    trunk = store.branch(main)
    assert trunk.import_rows({"id": [id], "n": [-1]}, replace=True).added == 1
    assert trunk.detach("pitch", ids=[id]).removed == 1
    removal = trunk.remove([id])
    assert store.revert(removal.id, on=main).added == removal.removed
    assert store.snapshot(main).get([id], ["n", "pitch/f0", "rival/x"]).to_pylist() == [
        {"n": -1, "pitch/f0": None, "rival/x": 2.0}
    ]
    assert len(store.history(main, id)) >= 5
    assert pa.table(store.diff(first[2], main)).num_rows == 3
    assert main in [it.name for it in store.refs()]
    assert len(store.status()["nodes"]) == 3


def poller(store, folder, main):
    """Each log starts where the last began, beside writers."""

    def write(number):
        return store.branch(main).import_rows({"id": [f"{main}-{number}"]}).id

    seen, since, is_last = set(), datetime.now(UTC), False
    with ThreadPoolExecutor(3) as threads:
        writes = [threads.submit(write, number) for number in range(30)]
        while not is_last:
            is_last, began = all(it.done() for it in writes), datetime.now(UTC)
            seen.update(commit.id for commit in store.log(main, since=since))
            since = began
    assert seen == {it.result() for it in writes}


def reads(store, folder, main):
    cycle(store, main, f"{main}-a", rows=3000)
    pin = store.pin(main, f"{main}-pin")
    ids = [f"{main}-a-{row}" for row in range(3000)]
    assert pin.scan(["id"]).read_all()["id"].to_pylist() == ids
    shards = [pin.scan(["id"], shard=(i, 3), shuffle=5).read_all()["id"].to_pylist() for i in range(3)]
    assert sorted(id for shard in shards for id in shard) == sorted(ids)
    assert pin.take([9, 2], ["payload"])["payload"].to_pylist() == [ids[9].encode(), ids[2].encode()]
    assert pin.count(where="n < 10") == pin.count(where=pc.field("pitch/f0") < 5) == 10
    assert pin.keys() == {"pitch/f0": 3000}
    assert pin.missing("pitch", "f1", ids[:2]).read_all()["id"].to_pylist() == ids[:2]
    assert len(store.pin(main, f"{main}-subset", where="n >= 2990")) == 10
    assert pin.to_dataset().count_rows() == 3000
    assert json.loads(
        command("sql", f"{main}-pin", "select sum(n)::int as total from samples", "--json")
    ) == {"total": sum(range(3000))}
    laptop = hedgerow.connect(str(folder / "laptop"))
    assert store.copy(f"{main}-pin", laptop, "copy").digest() == pin.digest()
    assert laptop.copy("copy", store, f"{main}-back").digest() == pin.digest()


def audio(store, folder, main):
    (corpus := folder / "corpus").mkdir()
    clips = {f"{number:03}.wav": clip(number) for number in range(400)}
    for name, data in clips.items():
        (corpus / name).write_bytes(data)
    for _ in range(2):
        command("import", corpus, "--into", main)
    rows = store.snapshot(main).scan(["id", "payload"], shuffle=1).read_all()
    assert len(rows) == 400
    assert {it["id"]: it["payload"] for it in rows.to_pylist()} == clips
    recording = bytes(range(256)) * 40_000
    store.branch(main).import_rows({"id": ["long"], "payload": [recording]})
    assert store.snapshot(main).get(["long"])["payload"][0].as_py() == recording


def enrich(store, folder, main):
    def double(batch):
        return pa.table({"id": batch["id"], "twice": pc.multiply(batch["n"], 2)})

    def run():
        return store.enrich(main, "sums", ["twice"], double, ["n"], batch_size=256).committed

    cycle(store, main, f"{main}-a", rows=2000)
    assert (run(), run()) == (2000, 0)
    store.branch(main).import_rows({"id": [f"{main}-a-0"], "n": [50]}, replace=True)
    assert store.snapshot(main).stale_counts() == {"sums/twice": 1}
    assert run() == 1
    values = store.snapshot(main).scan(["sums/twice"]).read_all()[0].to_pylist()
    assert sorted(values) == sorted([100, *range(2, 4000, 2)])


def training(store, folder, main):
    from torch.utils.data import DataLoader

    from hedgerow.torch import Batches

    store.branch(main).import_rows({"id": list(map(str, range(200))), "payload": list(map(clip, range(200)))})
    batches = Batches(store.pin(main, f"{main}-run"), ["id", "payload"], batch_size=16)

    def epoch(done):
        batches.seek(1, done)
        loader = DataLoader(batches, batch_size=None, num_workers=2)
        return [dict(zip(it["id"], it["payload"], strict=True)) for it in loader]

    whole = epoch(0)
    assert {id: data for it in whole for id, data in it.items()} == {str(it): clip(it) for it in range(200)}
    assert epoch(5) == whole[5:]


def through_an_upgrade(store, folder, main):
    """Prints a line for each cycle until the file `stop` appears, and then replays them all."""
    answers = []
    for number in count():
        answers.append(cycle(store, main, f"job-{number}"))
        print(number, flush=True)
        if number == 0:
            digest = store.pin(main, "before").digest()
        if (folder / "stop").exists():
            break
    assert [cycle(store, main, f"job-{number}") for number in range(len(answers))] == answers
    assert store.snapshot(main).keys() == {"pitch/f0": 100 * len(answers)}
    assert len(store.snapshot(main)) == 100 * len(answers)
    assert store.snapshot("before").digest() == digest


if __name__ == "__main__":
    assert "old-client" in hedgerow.__file__
    job, folder, url, main = sys.argv[1:]
    store = hedgerow.connect(url)
    store.create_branch(main)
    globals()[job](store, Path(folder), main)
