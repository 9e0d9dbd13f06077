"""Whose the disk is."""

import asyncio
import json
import os
from itertools import permutations

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main as command
from hedgerow.engine.branching import naming
from hedgerow.engine.reading.shown_bytes import ShownBytes
from hedgerow.folder.opening import open_folder

MB = 1_000_000


def clips(ids):
    return {"id": list(ids), "payload": [os.urandom(MB // 10) for _ in ids]}


def sizes(store, by):
    table = store.usage(by)
    assert table["bytes"].to_pylist() == sorted(table["bytes"].to_pylist(), reverse=True)
    return dict(zip(*table.to_pydict().values(), strict=True))


def in_mb(store, by):
    return {name: round(size / MB, 1) for name, size in sizes(store, by).items()}


@pytest.fixture
def alone(tmp_path):
    return hedgerow.connect(tmp_path)


def test_a_ref_counts_what_it_shows(alone, tmp_path):
    (main := alone.create_branch("main")).import_rows(clips("abcdefghij"))
    main.attach("p", {"id": list("abcdefghij"), "k": [os.urandom(MB // 5) for _ in range(10)]})
    alone.pin("main", "all")
    alone.pin("main", "two", where="id < 'c'")
    alone.create_branch("empty")
    alone.create_branch("bare", source="main").detach("p")
    main.remove(list("abcde"))
    assert in_mb(alone, "ref") == {"all": 3.0, "main": 1.5, "bare": 1.0, "two": 0.6, "empty": 0}

    async def in_every_order():
        """Each ref is measured by its difference from the last, and their order is that of their hashes."""
        engine = await open_folder(tmp_path)
        for order in permutations(await naming.list_refs(engine, "", with_state=False)):
            shown = ShownBytes(engine)
            assert {it.name: await shown.of(await engine.commits.version(it.head)) for it in order} == exact

    exact = sizes(alone, "ref")
    asyncio.run(in_every_order())


def test_audio_counts_once_and_collected_garbage_not_at_all(alone):
    rows = clips("abcdefghij")
    for name in "main", "twin":
        alone.create_branch(name).import_rows(rows)
    (mistake := alone.create_branch("mistake")).import_rows(clips("klmno"))
    mistake.attach("p", {"id": ["k"], "k": [os.urandom(2 * MB)]})
    assert in_mb(alone, "producer") == {"p": 2.0, "/payloads": 1.5, "/rows": 0}

    alone.delete_branch("mistake", force=True)
    alone.gc()
    assert {name: mb for name, mb in in_mb(alone, "producer").items() if mb} == {"/payloads": 1.0}
    assert in_mb(alone, "token") == {"": 1.0}


def test_a_backup_has_the_same_sums(alone, tmp_path_factory):
    alone.create_branch("main").import_rows(clips("ab"))
    copy = tmp_path_factory.mktemp("copy")
    done = CliRunner().invoke(command, ["backup", "--store", alone.session.target, "--to", str(copy)])
    assert done.exit_code == 0, done.output
    assert sizes(hedgerow.connect(copy), "producer") == sizes(alone, "producer")


def test_the_command_and_a_wrong_argument(alone, tmp_path):
    alone.create_branch("main").import_rows(clips("ab"))
    shown = CliRunner().invoke(command, ["du", "--by", "ref", "--store", str(tmp_path)]).stdout
    assert shown.split()[:3] == ["REF", "SIZE", "main"]
    assert shown.split()[-1] == "kB"
    listed = CliRunner().invoke(command, ["du", "--json", "--store", str(tmp_path)]).stdout
    assert json.loads(listed) == alone.usage().to_pylist()
    with pytest.raises(hedgerow.InvalidInput, match="'token', 'producer' or 'ref'"):
        alone.usage("team")
