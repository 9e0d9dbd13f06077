"""What this release writes is what docs/reference/format.md says, as read by code that shares nothing with it."""

import json
import re
from datetime import datetime
from pathlib import Path

import pyarrow as pa
import pytest
from blake3 import blake3
from fixture_story import PINS
from make_fixture import FIXTURES, write_store
from msgspec import msgpack
from spec_reader import Folder, siphash

from hedgerow.format.claims import claim_keys

SPECIFICATION = (Path(__file__).parents[2] / "docs" / "reference" / "format.md").read_text()


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    path = tmp_path_factory.mktemp("written")
    then = write_store(path)
    return Folder(path), then


def test_the_reference_hash_gives_the_published_vector():
    halves = siphash(bytes(range(16)), b"")
    assert b"".join(half.to_bytes(8, "little") for half in halves).hex() == "a3817f04ba25a8e66df67214c7550293"


@pytest.mark.parametrize("count", [1, 5, 8, 9, 100])
def test_ids_of_mixed_lengths_hash_together_as_each_does_alone(count):
    secret, ids = bytes(range(16)), [str(at) * (at * 7 % 23) for at in range(count)]
    claims = claim_keys(secret, ids)
    found = zip(claims.keys.tolist(), claims.details.tolist(), strict=True)
    assert list(found) == [tuple(siphash(secret, id.encode())) for id in ids]


def test_the_same_calls_give_the_fixtures_digests(written):
    assert written[1]["digests"] == json.loads((FIXTURES / "v1.json").read_text())["digests"]


@pytest.mark.parametrize("name", PINS)
def test_a_pin_reads_by_the_specification(written, name):
    folder, _ = written
    kind, head, line, updated, shared, *_ = folder.under("ref/")[name]

    assert (kind, type(updated), shared) == ("pin", datetime, False)
    assert re.fullmatch(name + "\t[0-9a-f]{16}", line)
    assert repr([sorted(row.items()) for row in folder.rows(head)]) == repr(
        [sorted(row.items()) for row in PINS[name]]
    )


def test_commits_hold_what_the_log_shows(written):
    folder, then = written
    for shown in then["log"]:
        commit, pack = folder.follow(shown["id"], None, 1)
        parents, *described, _, depth, _, segments, _, seals = commit[:13]
        parents = [parent if len(parent) > 48 else pack + parent for parent in parents]
        shown = shown | {"time": datetime.fromisoformat(shown["time"])}
        assert parents == shown["parents"]
        assert described == [
            shown[name] for name in ("op_id", "author", "message", "time", "added", "unchanged")
        ]
        assert depth == (folder.follow(parents[0], None, 1)[0][8] + 1 if parents else 0)
        said = [
            [*folder.log[number][:4], folder.log[number][8], folder.log[number][11]] for number in segments
        ]
        assert seals == [blake3(msgpack.encode(each)).digest(16) for each in said]


def test_op_records_hold_the_hash_of_the_request_and_the_outcome(written):
    folder, then = written
    stored, answers = folder.archived() | folder.refs, then["answers"]

    def outcome(op_id, kind, /, **arguments):
        request, found, _ = msgpack.decode(stored[f"op/{op_id}"])
        assert request == blake3(msgpack.encode([kind, dict(sorted(arguments.items())), ""])).digest(16)
        return found

    pinned = outcome("pin/third", "CreateRef", kind="pin", name="third", source="main")
    assert pinned == ["ref", "pin", "third", answers["late"]["id"]]
    assert (
        outcome("main/again", "CreateRef", kind="branch", name="main", source=None, exist_ok=True)[1]
        == "branch"
    )
    assert outcome("left/delete", "DeleteBranch", name="left", force=False)[:3] == ["ref", "delete", "left"]
    merged = outcome("settled", "Merge", source="left", into="main", policy="source", message="It has a hum")
    expected = answers["settled"] | {"time": datetime.fromisoformat(answers["settled"]["time"])}
    assert merged == ["commit", *expected.values(), 0, 0, "left", "", "", expected["time"]]
    *refusal, cells = outcome("refused", "Merge", source="left", into="main", policy="merge")
    assert refusal == ["failure", "Conflict", answers["refused"]["conflict"], 1]
    assert pa.ipc.open_stream(cells).read_all().to_pylist() == answers["refused"]["cells"]


def test_a_replacement_links_to_the_revision_before_it(written):
    folder, _ = written
    numbers = [msgpack.decode(folder.archived()[f"op/{op_id}"])[2][0] for op_id in ("there", "and-back")]
    there, back = (next(iter(folder.values(number).values())) for number in numbers)
    first = list(folder.values(there["f0\tlink"] >> 16).values())[there["f0\tlink"] & 0xFFFF]

    assert (first, there["f0"], back["f0\tlink"]) == ({"f0": 100.0}, 111.0, numbers[0] << 16)
    assert list(there) == list(back) == ["f0", "f0\tlink"]


def test_bundles_repeat_their_segments(written):
    folder, _ = written
    entries = list(folder.bundled("pitch"))

    assert len(entries) >= 4 and entries == sorted(entries, key=lambda entry: entry[0])
    for address, number, values in entries:
        assert values["f0"] == folder.values(number)[address]["f0"]


def test_every_key_is_specified(written):
    folder, _ = written
    forms = re.findall(
        r"^\| `([a-z/-]+)([A-Z_]*)`", SPECIFICATION.partition("## The metadata store")[2], re.MULTILINE
    )
    specified = re.compile("|".join(prefix + ".+" * bool(rest) for prefix, rest in forms))

    assert [key for key in folder.archived() | folder.refs if not specified.fullmatch(key)] == []


def test_a_fixture_has_every_part_of_the_format(stored):
    folder = Folder(stored[0])
    archived, parts = folder.archived(), [entries for _, entries, *_ in folder.under("log/").values()]
    (flushed, *_), (tail, *_) = folder.manifest(folder.under("ref/")["third"][1])

    assert "op/refused" in archived and "op/refused" not in folder.refs and "op/late" in folder.refs
    assert {key.partition("/")[0] for key in archived} == {"op", "dropped", "gone", "ledger"}
    assert {type(entries) for entries in parts} == {str, list}
    assert {number >> 12 for number in flushed} == {0, 1} and tail
    assert folder.under("bundle/")
    assert sorted(path.name for path in stored[0].glob("*") if path.is_dir()) == ["objects"]
