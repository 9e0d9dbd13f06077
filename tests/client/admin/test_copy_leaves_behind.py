"""A copy is refused where it cannot carry the withdrawal of a sample that another copied pin shows."""

import json
import pickle
from unittest.mock import patch

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main as command
from hedgerow.client.session import Session


class Stores:
    def __init__(self, folder):
        self.folder = folder
        self.lab, self.laptop, self.third = (hedgerow.connect(folder / n) for n in ("lab", "laptop", "third"))
        self.main = self.lab.create_branch("main")
        self.main.import_rows({"id": list("abcd"), "payload": [b"1"] * 4, "lang": ["en", "en", "de", "de"]})
        self.main.attach("p", {"id": list("abcd"), "k": [1] * 4})

    def copy(self, name, source="lab", to="laptop"):
        """What it would leave behind, if anything. It is then refused, and copied as stored."""
        arguments = ["copy", name, "--store", str(self.folder / source), "--to", str(self.folder / to)]
        before, result = getattr(self, to).refs(), CliRunner().invoke(command, arguments)
        assert result.exit_code == ("leave behind" in result.stderr)
        if result.exit_code:
            assert getattr(self, to).refs() == before and "--as-stored" in result.stderr
            forced = CliRunner().invoke(command, [*arguments, "--as-stored"])
            assert forced.exit_code == 0 and "Left behind by the copy: the" in forced.stderr
        assert getattr(self, to).snapshot(name).digest() == getattr(self, source).snapshot(name).digest()
        return result.stderr.partition("leave behind")[2]

    def send(self, name, ref="main", where=None, source="lab", to="laptop"):
        getattr(self, source).pin(ref, name, where=where)
        return self.copy(name, source, to)

    def send_back(self, name, ref):
        return self.send(name, ref, source="laptop", to="lab")


@pytest.fixture
def stores(tmp_path):
    return Stores(tmp_path)


def row(id, payload=b"1", lang="en"):
    return {"id": [id], "payload": [payload], "lang": [lang]}


def ids(store, ref):
    return sorted(store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist())


def test_an_idle_branch_of_an_older_pin_stops_no_restore(stores):
    stores.send("first")
    for id in "ba":
        removal = stores.main.remove([id])
        assert not stores.send(f"without-{id}")
        stores.laptop.create_branch(f"idle-{id}", "first" if id == "a" else "without-b")
        stores.lab.revert(removal.id, "main")
    assert not stores.send("restored")


def test_an_older_subset_may_follow_a_disjoint_one_and_gets_its_removals(stores):
    stores.lab.pin("main", "english", where="lang == 'en'")
    stores.main.remove(["a"])
    assert not stores.send("german", where="lang == 'de'") and not stores.copy("english")
    stores.laptop.create_branch("work", "english")
    assert not stores.send("whole")
    stores.laptop.merge("whole", "work")
    assert ids(stores.laptop, "work") == list("bcd")


def test_a_side_release_does_not_stop_the_trunks_pins(stores):
    stores.send("first")
    stores.main.import_rows(row("x"))
    stores.lab.create_branch("side", "main").remove(["a", "x"])
    stores.send("release", "side")
    assert not stores.send("next")


def test_other_audio_may_come_back_under_an_id_that_was_withdrawn(stores):
    stores.send("first")
    (work := stores.laptop.create_branch("work", "first")).import_rows(row("x", b"bad"))
    work.remove(["x"])
    stores.laptop.create_branch("again", "first").import_rows(row("x", b"good"))
    for name in "work", "again":
        assert not stores.send_back(f"{name}-1", name)
        stores.lab.merge(f"{name}-1", "main")
    assert stores.lab.snapshot("main").get(["x"])["payload"].to_pylist() == [b"good"]


def release_and_withdraw(stores, gone=("x",), to=("laptop",)):
    """The trunk withdraws what only a side release has brought to the other stores."""
    for each in to:
        stores.lab.pin("main", f"first-{each}")
        stores.copy(f"first-{each}", to=each)
    stores.main.import_rows({"id": list(gone)})
    stores.lab.create_branch("side", "main").import_rows(row("y"))
    stores.lab.pin("side", "release")
    for each in to:
        stores.copy("release", to=each)
    stores.main.remove(gone)
    return stores.lab.pin("main", "next")


def test_a_withdrawal_that_a_side_release_misses_is_named_until_a_pin_carries_it(stores):
    release_and_withdraw(stores)
    for left in stores.copy("next"), stores.copy("next"):
        assert "the withdrawal of 'x'" in left and "'release'" in left
    [message] = (ref.message for ref in stores.laptop.refs() if ref.name == "next")
    assert "Left behind by the copy: the withdrawal of 'x'" in message
    assert not stores.copy("next", "laptop", "third")
    assert "'x'" not in "".join(ref.message for ref in stores.third.refs())
    stores.lab.merge("release", "main")
    assert not stores.send("last")
    stores.laptop.merge("last", stores.laptop.create_branch("work", "release").name)
    assert "x" not in ids(stores.laptop, "work")


def test_a_subset_of_the_side_release_lets_the_next_copy_carry_the_withdrawal(stores):
    release_and_withdraw(stores)
    stores.lab.merge(stores.lab.pin("release", "only-x", where="id == 'x'").id, "main")
    assert not stores.send("last")
    stores.laptop.merge("last", stores.laptop.create_branch("work", "release").name)
    assert (ids(stores.lab, "main"), ids(stores.laptop, "work")) == (list("abcd"), list("abcdy"))


def test_a_sample_that_came_by_a_relay_is_named(stores):
    stores.send("first", to="third")
    stores.third.create_branch("work", "first").import_rows(row("y"))
    stores.send("relayed", "work", source="third")
    stores.main.remove(["a"])
    assert "the withdrawal of 'a'" in stores.send("next")


def test_nothing_is_said_of_a_sample_that_no_copied_pin_shows_or_that_only_a_revert_took(stores):
    stores.send("first")
    stores.laptop.create_branch("own").import_rows(row("x"))
    stores.laptop.pin("own", "private")
    stores.main.import_rows(row("x"))
    stores.main.remove(["x"])
    mistake = stores.main.import_rows(row("y"))
    stores.lab.create_branch("side", "main").import_rows(row("z"))
    stores.send("release", "side")
    stores.lab.revert(mistake.id, "main")
    assert not stores.send("next")


def test_the_message_names_a_few_and_json_lists_all(stores):
    release_and_withdraw(stores, gone := [f"x{number:02}" for number in range(25)])
    assert "'x19' and 5 more" in stores.copy("next")
    places = ["--store", str(stores.folder / "lab"), "--to", str(stores.folder / "laptop")]
    result = CliRunner().invoke(command, ["copy", "next", *places, "--json"])
    assert (result.exit_code, json.loads(result.stdout.splitlines()[0])["left_behind"]) == (1, gone)


def test_a_program_gets_the_ids_and_may_copy_as_stored(stores):
    pin = release_and_withdraw(stores)
    with pytest.raises(hedgerow.LeftBehind) as refusal:
        stores.lab.copy("next", stores.laptop)
    sent = pickle.loads(pickle.dumps(refusal.value))
    assert isinstance(sent, hedgerow.InvalidInput) and (sent.ids, sent.detached) == (["x"], {})
    assert stores.lab.copy("next", stores.laptop, as_stored=True).digest() == pin.digest()


def letters(rows):
    return {"id": rows["id"], "letters": [len(text) for text in rows["lang"].to_pylist()]}


def go_stale(stores):
    stores.lab.enrich("main", "q", ["letters"], letters, columns=["lang"])
    stores.main.import_rows({"id": ["b"], "lang": ["welsh"]}, replace=True)


@pytest.mark.parametrize("is_first", [True, False])
def test_stale_values_are_refused_until_they_are_computed_again(stores, is_first):
    is_first or stores.send("first")
    go_stale(stores)
    stores.lab.pin("main", "stale")
    for _ in "before it is pinned", "and after":
        before = stores.laptop.refs()
        with pytest.raises(hedgerow.InvalidInput, match=r"stale values \(1 of 'q/letters'\).*--as-stored"):
            stores.lab.copy("stale", stores.laptop)
        assert stores.laptop.refs() == before
        stores.lab.copy("stale", stores.laptop, as_stored=True)
    assert not stores.send("others", where="id != 'b'")
    stores.lab.enrich("main", "q", ["letters"], letters, columns=["lang"])
    assert not stores.send("fresh")
    assert stores.laptop.snapshot("fresh").get(["b"])["q/letters"].to_pylist() == [5]


def test_a_first_copy_is_refused_for_every_cause_before_it_sends_a_row(stores):
    stores.send("first", to="third")
    stores.send("relayed", "first", source="third")
    other = stores.lab.create_branch("other")
    other.import_rows(
        {"id": ["a", "b"], "lang": ["en", "en"], "recording_id": ["r", "r"], "custom": ["1", "2"]}
    )
    stores.lab.enrich("other", "q", ["letters"], letters, columns=["lang"])
    other.import_rows({"id": ["b"], "lang": ["welsh"], "text": ["new"]}, replace=True)
    other.remove(["a"])
    stores.lab.pin("other", "all")
    with (
        patch.object(Session, "operate", pytest.fail),  # Even a branch would raise an older store's format.
        pytest.raises(hedgerow.LeftBehind, match=r"words of 'b'.*stale values.*withdrawal of 'a'"),
    ):
        stores.lab.copy("all", stores.laptop, progress=pytest.fail)
