"""A clip whose import was reverted is no withdrawn one, in a store that got the revert by `copy` too."""

import pytest
from corpora import wav

import hedgerow
from hedgerow.corpus import import_corpus

WHERES = pytest.mark.parametrize("where", [None, "id != 'nobody'"], ids=["whole", "subset"])


class Stores:
    """The lab has merged a clip under a mistaken id, and the laptop and a third store have a pin of that."""

    def __init__(self, folder):
        self.corpus = folder / "corpus"
        (clips := self.corpus / "clips").mkdir(parents=True)
        (clips / "one.wav").write_bytes(wav(1, 1))
        (self.corpus / "text.csv").write_text("id,text\none,hello\n")
        self.all = self.lab, self.laptop, self.third = [hedgerow.connect(folder / each) for each in "abc"]
        self.main = self.lab.create_branch("main")
        self.main.import_rows({"id": ["first"], "payload": [b"x"]})
        self.lab.create_branch("mistake", "main")
        import_corpus(self.lab, clips, "mistake")
        self.merged = self.lab.merge("mistake", "main")
        [_, self.mistaken] = ids(self.lab, "main")
        self.send("v1")

    def send(self, name, where=None):
        self.lab.pin("main", name, where=where)
        self.lab.copy(name, self.laptop)
        self.laptop.copy(name, self.third)

    def import_again(self, pin):
        """The ids that each store then has."""
        for store in self.all:
            store.create_branch("work", pin)
            import_corpus(store, self.corpus, "work")
        return [ids(store, "work") for store in self.all]


@pytest.fixture
def stores(tmp_path):
    return Stores(tmp_path)


def ids(store, ref):
    return store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist()


@WHERES
@pytest.mark.parametrize("at", [0, 1], ids=["lab", "laptop"])
def test_clips_whose_import_was_reverted_can_be_imported_rightly(stores, where, at):
    stores.lab.revert(stores.merged.id, "main", message="wrong ids")
    stores.send("v2", where)
    assert stores.import_again("v2")[at] == ["first", "one"]


def imported_after(stores, story, is_sent_between, where):
    last = None
    for number, step in enumerate(story.split()):
        if number and is_sent_between:
            stores.send(f"before-{number}")
        if step == "remove":
            last = stores.main.remove([stores.mistaken])
        else:
            last = stores.lab.revert((last if step == "undo" else stores.merged).id, "main")
    stores.send("v2", where)
    return stores.import_again("v2")


@WHERES
@pytest.mark.parametrize("is_sent_between", [False, True])
@pytest.mark.parametrize("story", ["remove", "revert remove", "remove revert", "remove undo undo"])
def test_a_withdrawn_clip_stays_out_beside_reverts(stores, story, is_sent_between, where):
    assert imported_after(stores, story, is_sent_between, where) == [["first"]] * 3


@WHERES
@pytest.mark.parametrize("is_sent_between", [False, True])
def test_one_whose_removal_was_reverted_is_not_withdrawn(stores, is_sent_between, where):
    assert imported_after(stores, "remove undo revert", is_sent_between, where) == [["first", "one"]] * 3
