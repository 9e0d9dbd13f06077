"""Writes the stored forms that format 6 added, which the story is too small for. Run it under 0.9.0.

The first fixture is a folder. The second is a cluster of one node that was restored from it, and then gained what
only a cluster has: tokens, and the index's stored runs. The fixture of a released version stays as it is.
"""

import asyncio
import json
import os
import sqlite3
import tarfile
import tempfile
import time
from contextlib import closing
from datetime import datetime, timedelta
from pathlib import Path
from unittest.mock import Mock, patch

from make_fixture import FIXTURES
from msgspec import json as wide_json

import hedgerow
from hedgerow.cluster import local
from hedgerow.collect import archive, compaction, keys, logparts
from hedgerow.collect.routine import Collector
from hedgerow.engine import core
from hedgerow.engine.data.segment_log import BLOCK
from hedgerow.folder.opening import open_folder
from hedgerow.format import shelves
from hedgerow.format.index_runs import StoredRun
from hedgerow.format.records import LOG_END, LogPart, decode, encode, log_key
from hedgerow.service.tokens import CreateToken, GetTokenRevision, Restrict, digest_of

FOLDER, CLUSTER = FIXTURES / "v6-forms.tar.gz", FIXTURES / "v6-cluster-forms.tar.gz"
IDS = [f"talks/{number // 10}.wav@{number % 10}" for number in range(160)]
TEAM_TOKEN, QUOTA = "7" * 64, 1 << 30
"""The token is of the stored cluster alone."""


async def fill_a_shelf(engine) -> None:
    """Lengthen the log by collected entries, and shelve it."""
    end, _ = await keys.load(engine.refs, LOG_END, 0)
    changes = {}
    for last in range(BLOCK - 1, shelves.ENTRIES, BLOCK):
        changes[log_key(last)], end = encode(LogPart(end + 1, [None] * (last - end))), last
    await engine.refs.commit({}, changes | {LOG_END: encode(end)})
    await logparts.move_out(engine, shelves.ENTRIES)
    await logparts.shelve(engine, 2 * shelves.ENTRIES)


def doubled(rows):
    return {"id": rows["id"], "twice": [2 * n for n in rows["n"].to_pylist()]}


def tell(store: hedgerow.Store) -> None:
    main = store.create_branch("main")
    for start in range(0, len(IDS), 2):
        main.import_rows({"id": IDS[start : start + 2], "n": [start, start + 1]}, op_id=f"rows/{start}")
    store.enrich("main", "math", ["twice"], doubled, ["n"], message="Double it")
    main.attach("vad", {"id": IDS, "speech": [True] * len(IDS)})
    main.detach("vad", op_id="detach")
    for number in range(40):  # Too many facts for a lineage's tail.
        main.attach(f"p{number}", {"id": IDS[:1], "k": [number]})
    for day in range(3):
        main.remove(IDS[-1:], op_id=f"day/{day}")

    store.create_branch("early", "main").import_rows({"id": ["early"], "n": [-1]})
    store.create_branch("job", "main").remove(IDS[1:2])
    store.revert(store.merge("job", "main").id, "main")
    store.pin("main", "all")
    store.pin("main", "few", where="n < 10")

    late = store.create_branch("clocks")
    for minutes in 1, 2:
        behind = datetime.now().astimezone() - timedelta(minutes=minutes)
        with patch.object(core, "datetime", Mock(fromtimestamp=Mock(return_value=behind))):
            late.import_rows({"id": [f"behind by {minutes}"]})

    store.session.call(Restrict("ldc/"))
    store.create_branch("ldc/main", "main").import_rows({"id": ["licensed"], "n": [-3]}, op_id="licensed")


async def grow_old(folder: Path) -> None:
    engine = await open_folder(folder)
    await fill_a_shelf(engine)
    with patch.object(archive, "LEAST_KEYS", 1):
        for _ in range(4):
            await Collector(engine).round()
    await compaction.compact(engine)


def answers(store: hedgerow.Store) -> dict:
    """What every later release must answer too, in a form that JSON keeps."""
    refs = {name: store.snapshot(name) for name in (*store.branches(), *store.pins())}
    fields = "id", "op_id", "time", "stamp", "added", "unchanged", "removed", "token"
    found = {
        "digests": {name: it.digest() for name, it in refs.items()},
        "lineages": {name: it.lineage() for name, it in refs.items()},
        "logs": {name: [[getattr(it, field) for field in fields] for it in store.log(name)] for name in refs},
        "usage": {by: store.usage(by).to_pylist() for by in ("token", "producer")},
    }
    return wide_json.decode(wide_json.encode(found))


def lasting(found: dict) -> dict:
    """Those answers without the usage that the collector may change at any time, as by archiving."""
    rows = [row for rows in found["usage"].values() for row in rows if row["name"] in ("team", "math", "vad")]
    return found | {"usage": rows}


def write_folder(folder: Path) -> None:
    tell(store := hedgerow.connect(folder))
    asyncio.run(grow_old(folder))
    then, refs = folder.with_name("then.json"), folder.with_name("refs.sqlite")
    then.write_text(json.dumps(answers(store)))
    with closing(sqlite3.connect(folder / "refs.sqlite")) as database:
        database.execute("VACUUM INTO ?", (str(refs),))
    with tarfile.open(FOLDER, "w:gz") as packed:
        for path in then, refs, folder / "objects":
            packed.add(path, path.name)


def stored_runs(store: hedgerow.Store, backup: Path) -> set[str]:
    """The kinds of the index's complete runs, as a backup shows them."""
    store.backup(backup)
    with closing(sqlite3.connect(backup / "refs.sqlite")) as refs:
        values = refs.execute("SELECT value FROM refs WHERE key LIKE 'root/index/%'").fetchall()
    runs = [decode(value, type=StoredRun) for (value,) in values]
    return {"of the archive" if it.of_archive else "of rows" for it in runs if it.is_complete}


def write_cluster(folder: Path, backup: Path) -> None:
    try:
        cluster = local.up(folder, 1, cores=1)
        hedgerow.restore(backup, cluster["url"], cluster["token"])
        store = hedgerow.connect(cluster["url"], cluster["token"])
        revision, digest = store.session.call(GetTokenRevision("team")), digest_of(TEAM_TOKEN)
        store.session.call(CreateToken("team", revision, digest, "write", quota=QUOTA, reads=("ldc/",)))
        team = hedgerow.connect(cluster["url"], TEAM_TOKEN)
        team.branch("ldc/main").import_rows({"id": ["by the team"], "n": [-4]}, op_id="team")
        while stored_runs(store, backup.with_name("of-the-cluster")) != {"of rows", "of the archive"}:
            time.sleep(2)
        (folder / "then.json").write_text(json.dumps(answers(store)))
        assert local.await_whole(folder) == []
    finally:
        local.down(folder)
    with tarfile.open(CLUSTER, "w:gz") as packed:
        for name in "then.json", "node1":
            packed.add(folder / name, name, filter=lambda it: None if it.name == "node1/index" else it)


if __name__ == "__main__" and not CLUSTER.exists():
    os.environ["HEDGEROW_AUTHOR"] = "ada@lab"
    with tempfile.TemporaryDirectory() as scratch:
        write_folder(store := Path(scratch, "store"))
        hedgerow.connect(store).backup(backup := Path(scratch, "backup"))
        write_cluster(Path(scratch, "cluster"), backup)
