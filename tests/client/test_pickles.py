"""A pickle names only what will not move, and those of 0.8.0 still load."""

import io
import json
import pickle
import tarfile
from multiprocessing.reduction import ForkingPickler
from pathlib import Path

import pickle_story
import pytest

import hedgerow

pytestmark = pytest.mark.filterwarnings("ignore:this mix has had another order")


def modules_named(thing, protocol):
    named = set()

    class Noting(pickle.Unpickler):
        def find_class(self, module, name):
            named.add(module)
            return super().find_class(module, name)

    Noting(io.BytesIO(pickle.dumps(thing, protocol))).load()
    return {module for module in named if module.startswith("hedgerow")}


def assert_all_last(things):
    for name, thing in things.items():
        for protocol in 2, pickle.HIGHEST_PROTOCOL:
            assert modules_named(thing, protocol) <= {"hedgerow", "hedgerow.torch"}, name


@pytest.fixture
def filled(tmp_path):
    pickle_story.fill(store := hedgerow.connect(tmp_path / "store"))
    return store


@pytest.fixture(params=["0.8.0"])
def old(request, tmp_path):
    """The facts that a release recorded, and a way to load its pickles, pointed at where their store now is."""
    with tarfile.open(Path(__file__).with_name("fixtures") / f"pickles-{request.param}.tar.gz") as tar:
        tar.extractall(tmp_path)
    facts = json.loads((tmp_path / "facts.json").read_text())

    def load(name):
        paths = (path.encode() for path in (facts["store"], str(tmp_path / "store")))
        then, now = (pickle.BINUNICODE + len(path).to_bytes(4, "little") + path for path in paths)
        return pickle.loads((tmp_path / f"{name}.pickle").read_bytes().replace(then, now))

    return facts, load


def test_no_pickle_names_an_inner_module(filled, tmp_path):
    assert_all_last(pickle_story.plain_things(filled, tmp_path))


def test_nor_would_that_of_any_public_class():
    exported = {name: getattr(hedgerow, name) for name in hedgerow.__all__}
    assert_all_last({name: it for name, it in exported.items() if isinstance(it, type)})


def test_nor_that_of_a_loader_which_then_resumes(filled):
    torch = pytest.importorskip("torch")
    loaders = pickle_story.loaders(filled)
    assert_all_last(loaders | {"loader": torch.utils.data.DataLoader(loaders["mix"], None)})
    for loader in loaders.values():
        assert pickle_story.ids_of(pickle.loads(pickle.dumps(loader))) == pickle_story.ids_of(loader)
    assert_all_last(loaders)


def test_a_child_process_gets_what_a_snapshot_has_cached(filled):
    snapshot = filled.snapshot("main")
    snapshot.count(where="duration > 20")
    assert vars(pickle.loads(ForkingPickler.dumps(snapshot))).keys() == vars(snapshot).keys()
    assert vars(pickle.loads(pickle.dumps(snapshot))).keys() == {"session", "id"}


@pytest.mark.parametrize("old", ["0.5.0", "0.8.0"], indirect=True)
def test_the_pickles_of_earlier_releases_load(old):
    facts, load = old
    things = load("plain")
    store = things["store"]
    assert things["commit"] == next(store.log("main")) and things["commit"].id == facts["commit"]
    assert things["scanned"].digest() == things["listed"].digest() == facts["digest"]
    assert things["arrow"].count_rows() == 300
    passing = store.snapshot("main").count(where="duration > 20")
    assert things["filtered arrow"].count_rows() == things["scanned"].count(where="duration > 20") == passing
    assert things["refs"] == store.refs() and things["history"] == store.history("main", "main0")
    assert things["branch"].import_rows({"id": ["new"]}).added == 1
    assert things["report"] == hedgerow.EnrichmentReport(3, 2, 1) and things["checked"].objects > 0
    assert things["conflict"].cells["id"].to_pylist() == ["main0"]
    assert isinstance(things["not found"], hedgerow.NotFound) and things["unavailable"].op_id == "op-1"
    assert things["failed"].failures == {"a": "why"}
    assert_all_last(things)


def test_their_loaders_go_on_in_their_own_order(old):
    pytest.importorskip("torch")
    facts, load = old
    loaders = load("loaders")
    assert_all_last(loaders)
    for each in pickle.loads(pickle.dumps(loaders)), loaders:
        assert {name: pickle_story.ids_of(loader) for name, loader in each.items()} == facts["ids"]


@pytest.mark.parametrize(
    ("old", "name", "kind"),
    [("0.4.0", "plain", "Snapshot"), ("0.4.0", "loaders", "Snapshot"), ("0.5.0", "loaders", "Batches")],
    indirect=["old"],
)
def test_an_older_form_is_refused(old, name, kind):
    pytest.importorskip("torch")
    with pytest.raises(hedgerow.InvalidInput, match=f"this {kind} was pickled .* again from its pin"):
        old[1](name)


@pytest.mark.parametrize(
    ("module", "name"),
    [
        ("differences", "Change"),
        ("differences", "Origin"),
        ("outcomes", "Commit"),
        ("report", "EnrichmentReport"),
    ],
)
def test_an_answer_is_found_under_the_module_that_pickles_of_040_name(module, name):
    assert pickle.loads(f"chedgerow.api.{module}\n{name}\n.".encode()) is getattr(hedgerow, name)
