"""No message changes without a version, and no node drops a field that it does not know."""

import difflib

import message_list
import msgspec
import pytest
from msgspec.structs import replace

from hedgerow.api.release import RELEASE, VERSIONS
from hedgerow.cluster import upgrades
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.journal import segments
from hedgerow.cluster.map import changes, record
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.record import Map, Share, WrongVersion
from hedgerow.cluster.node.status import NodeReport
from hedgerow.cluster.settings import setup
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format.records import LogPart
from hedgerow.service import messages, wire

RECORD = ".venv/bin/python tests/compatibility/message_list.py"


def test_every_message_is_as_its_version_lists_it():
    listed, found = message_list.LIST.read_text(), message_list.everything().text()
    if listed != found:
        difference = "\n".join(difflib.unified_diff(listed.splitlines(), found.splitlines(), lineterm=""))
        advice = (
            f'{VERSIONS[-1]} is released: see "Changing a message" in docs/internals/contributing.md'
            if message_list.IS_RELEASED
            else f"{VERSIONS[-1]} is unreleased, so record the list again, and commit it: {RECORD}"
        )
        pytest.fail(f"{difference}\n\nA message or stored record has changed. {advice}", pytrace=False)


def test_a_node_refuses_unknown_fields_in_all_that_it_is_sent():
    assert message_list.lenient() == [], "give these records forbid_unknown_fields=True"


def test_a_released_versions_list_is_not_recorded_again(monkeypatch, tmp_path):
    monkeypatch.setattr(message_list, "LIST", tmp_path / "list")
    monkeypatch.setattr(message_list, "IS_RELEASED", True)
    with pytest.raises(SystemExit, match="is released"):
        message_list.record()
    assert not message_list.LIST.exists()


def test_an_answer_with_an_unknown_field_is_no_answer():
    with pytest.raises(Unavailable, match="cannot honour"):
        Method[None, Share]("home", "x").answer_in(
            msgspec.msgpack.encode({"slots": 1, "holders": [], "x": 1})
        )


def test_a_request_with_an_unknown_field_is_refused_in_the_name_of_the_release():
    with pytest.raises(InvalidInput, match=f"{RELEASE} cannot honour this GetEpoch.*only_if"):
        wire.decode_request(wire.encode({"only_if": 1}, None), messages.GetEpoch)


@pytest.fixture
def map(tmp_path):
    return first_map(setup.create(tmp_path, {}, [{"host": host} for host in "abc"]))


@pytest.fixture
def later(monkeypatch):
    for module in record, changes, upgrades:
        monkeypatch.setattr(module, "VERSIONS", (*VERSIONS, "99.0.0"))


def test_a_map_is_read_only_at_a_known_version_and_whole(map):
    fields = msgspec.msgpack.decode(map.encode())
    assert Map.decode(map.encode()).cluster_version == "0.9.0"
    with pytest.raises(WrongVersion, match=r"install 99\.0\.0"):
        Map.decode(msgspec.msgpack.encode(fields | {"finalized": "99.0.0", "quotas": []}))
    with pytest.raises(msgspec.ValidationError, match="quotas"):
        Map.decode(msgspec.msgpack.encode(fields | {"quotas": []}))


def test_a_later_version_is_had_only_once_it_is_final(map, later):
    final = Map.decode(changes.finalized(map).encode())
    assert [it.has(version) for it in (map, final) for version in (VERSIONS[0], "99.0.0")] == [1, 0, 1, 1]
    assert final == replace(map, version=map.version + 1, finalized="99.0.0")


@pytest.mark.parametrize(
    ("figures", "error", "said"),
    [
        ({"release": "0.0.1"}, InvalidInput, "c runs 0.0.1"),
        ({"release": None}, Unavailable, "c is down"),
        ({"refs_serving": False}, Unavailable, "c does not vote yet"),
        ({"whole": False}, Unavailable, "c is still repairing"),
    ],
)
def test_finalize_needs_every_node_on_the_release_and_ready(map, later, figures, error, said):
    well = {"zone": "z", "up": True, "release": RELEASE, "refs_serving": True, "whole": True}
    reports = [NodeReport(name, **well) for name in "abc"]
    upgrades.require_ready(map, reports)
    with pytest.raises(error, match=said):
        upgrades.require_ready(map, [*reports[:2], NodeReport("c", **well | figures)])


@pytest.mark.parametrize("part", [LogPart(1, [None]), LogPart(1, "object", b"pages")])
def test_a_member_reads_every_field_of_a_part_of_the_log(part):
    assert segments._PART.decode(msgspec.msgpack.encode(part)).pages == part.pages
