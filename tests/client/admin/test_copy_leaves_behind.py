"""The command ends with status 1 where a copy leaves a removal or a correction behind, and only there."""

import warnings

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main as command


class Stores:
    def __init__(self, folder):
        self.folder = folder
        self.lab, self.laptop, self.third = (hedgerow.connect(folder / n) for n in ("lab", "laptop", "third"))
        self.main = self.lab.create_branch("main")
        self.main.import_rows({"id": list("abcd"), "payload": [b"1"] * 4, "lang": ["en", "en", "de", "de"]})
        self.main.attach("p", {"id": list("abcd"), "k": [1] * 4})

    def copy(self, name, source="lab", to="laptop"):
        """What it left behind, if anything."""
        stores = ["--store", str(self.folder / source), "--to", str(self.folder / to)]
        result = CliRunner().invoke(command, ["copy", name, *stores])
        assert getattr(self, to).snapshot(name).digest() == getattr(self, source).snapshot(name).digest()
        assert result.exit_code == ("left behind" in result.stderr)
        return result.stderr.partition("left behind")[2]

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


def test_a_withdrawn_samples_removal_is_named_again_by_a_rerun_and_by_a_relay(stores):
    assert not stores.send("first") and not stores.copy("first", "laptop", "third")
    stores.main.import_rows(row("x"))
    stores.main.remove(["x"])
    stores.main.import_rows(row("y"))
    for left in stores.send("next"), stores.copy("next"), stores.copy("next", "laptop", "third"):
        assert "added and removed" in left
    stores.main.remove(["a", "y"])
    assert not stores.send("last")


@pytest.mark.parametrize("first", ["main", "job"])
@pytest.mark.parametrize("is_corrected", [False, True])
def test_an_older_pin_or_a_fork_names_what_lies_between_it_and_one_that_went_first(
    stores, first, is_corrected
):
    stores.lab.create_branch("job", "main")
    stores.main.import_rows(row("x"))
    stores.lab.branch("job").import_rows(row("y"))
    if is_corrected:
        stores.main.remove(["a"])
    assert not stores.send("one", first)
    left = stores.send("other", "job" if first == "main" else "main")
    assert ("between it and 'one', such as for 'a'" in left, bool(left)) == (is_corrected, is_corrected)


def test_a_hidden_value_that_a_revert_changed_is_named(stores):
    job = stores.lab.create_branch("job", "main")
    stores.send("first")
    job.attach("p", {"id": ["a"], "k": [2]}, replace=True)
    stores.main.import_rows(row("a", b"2"), replace=True)
    merge = stores.lab.merge("job", "main")
    assert not stores.send("before")
    stores.lab.revert(merge.id, "main")
    assert "hidden values, such as p/k of 'a'" in stores.send("after")


def test_a_restore_that_no_twin_can_take_is_named(stores):
    lab, laptop = stores.lab, stores.laptop
    for id in "ab":
        stores.send(f"only-{id}", where=f"id == '{id}'")
    stores.send("none", "only-b", "id == 'a'", "laptop", "lab")
    lab.merge("none", "main")
    stores.main.detach("p", ids=["b"])
    stores.send("detached", where="id == 'b'")
    stores.main.attach("p", {"id": ["b"], "k": [1]}, replace=True)
    laptop.merge("only-b", laptop.create_branch("both", "only-a").name)
    stores.send_back("joined", "both")
    lab.merge("joined", "main")
    assert "subsets went both ways, such as for 'b'" in stores.send("next")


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


def test_a_detach_comes_back_with_a_new_sample_whose_label_was_corrected(stores):
    stores.send("first")
    work, job = stores.laptop.create_branch("work", "first"), stores.lab.create_branch("job", "first")
    work.import_rows(row("x"))
    work.attach("p", {"id": ["x"], "k": [1]})
    work.detach("p", ids=["x"])
    work.import_rows(row("x", lang="de"), replace=True)
    assert not stores.send_back("done", "work")
    stores.lab.merge("done", "main")
    job.import_rows(row("x", lang="de"))
    job.attach("p", {"id": ["x"], "k": [1]})
    with pytest.raises(hedgerow.Conflict):
        stores.lab.merge("job", "main")


def test_a_withdrawal_comes_back_by_way_of_a_store_that_never_had_the_sample(stores):
    stores.send("first")
    stores.copy("first", "laptop", "third")
    for branch in stores.main, (work := stores.third.create_branch("work", "first")):
        branch.import_rows(row("x"))
    work.remove(["x"])
    assert not stores.send("done", "work", source="third") and not stores.copy("done", "laptop", "lab")
    stores.lab.merge("done", "main")
    assert ids(stores.lab, "main") == list("abcd")


def test_a_program_is_warned_of_what_the_command_says(stores, recwarn):
    stores.send("first")
    stores.main.import_rows(row("x"))
    stores.main.remove(["x"])
    pin = stores.lab.pin("main", "next")
    for _ in "copy", "rerun":
        with pytest.warns(UserWarning, match="the copy 'next' .* left behind the removals") as caught:
            assert stores.lab.copy("next", stores.laptop).digest() == pin.digest()
        assert [each.filename for each in caught] == [__file__]
    assert stores.copy("next") in f"{caught[0].message}\n"
    stores.main.remove(["a"])
    stores.lab.pin("main", "last")
    stores.lab.copy("last", stores.laptop)
    assert not [each for each in recwarn if "left behind" in str(each.message)]


def test_a_loop_is_warned_of_each_store_by_name(stores):
    assert not stores.send("first") and not stores.copy("first", to="third")
    stores.main.import_rows(row("x"))
    stores.main.remove(["x"])
    stores.lab.pin("main", "next")
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("default", UserWarning)  # It drops a repeat of the same text.
        for target in stores.laptop, stores.third:
            stores.lab.copy("next", target)
    said = [str(each.message) for each in caught if each.category is UserWarning]
    assert [each.partition(" is pinned")[0] for each in said] == [
        f"the copy 'next' in {str(stores.folder / name)!r}" for name in ("laptop", "third")
    ]
