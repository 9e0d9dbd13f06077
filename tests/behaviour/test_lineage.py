"""How a ref was made: its imports, producers and filters."""

import pickle
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from lab import table

import hedgerow
from hedgerow import InvalidInput, NotFound
from hedgerow.client import lineage
from hedgerow.client.session import signed
from hedgerow.corpus import import_corpus
from hedgerow.service import messages, questions

NOTHING = {"imports": [], "producers": {}, "filters": [], "is_complete": True}


def letters(rows):
    return {"id": rows["id"], "letters": pc.utf8_length(rows["lang"])}


class Model:
    def __call__(self, rows):
        return letters(rows)


def import_from(branch, ids, *sources, op_id=None):
    request = messages.ImportRows(branch.name, sources=sources, **signed(op_id))
    return branch.store.session.operate(request, table(ids))


def sources(store, ref):
    return [each["source"] for each in store.snapshot(ref).lineage()["imports"]]


def test_a_pin_shows_its_sources_functions_and_filters(store, n, tmp_path):
    assert store.snapshot(store.create_branch(n.main).name).lineage() == NOTHING
    (path := tmp_path / "rows.csv").write_text("id,lang,votes\na,en,1\nb,fr,2\nc,en,3\n")
    job = store.create_branch(n.job, source=n.main)
    import_corpus(store, path, n.job)
    job.attach("review", table("a", ok=[True], by=["x"]), message="batch 1")
    store.merge(n.job, into=n.main)
    store.delete_branch(n.job)
    store.enrich(n.main, "count@1", ["letters"], letters, ["lang"], where="votes > 1", message="rev 7")
    store.pin(n.main, n.clean, where="votes > 1")
    pin = store.pin(n.clean, n.english, where=pc.field("lang") == "en")
    store.branch(n.main).import_rows(table("d"))

    function = f"{__name__}:letters"
    assert pickle.loads(pickle.dumps(pin)).lineage() == {
        "imports": [{"source": str(path)}],
        "producers": {
            "count@1": {"keys": ["letters"], "inputs": ["lang"], "function": function, "messages": ["rev 7"]},
            "review": {"keys": ["by", "ok"], "inputs": [], "function": None, "messages": []},
        },
        "filters": ["votes > 1", '(lang == "en")'],
        "is_complete": True,
    }
    assert (sources(store, n.main), store.snapshot(n.main).lineage()["filters"]) == ([None, str(path)], [])
    assert [commit.message for commit in store.log(n.main, limit=2)] == ["", "rev 7"]


def test_a_changed_function_under_one_producer_shows(store, n, main):
    store.enrich(n.main, "p", ["letters"], partial(letters), ["lang"], message="one")
    main.import_rows(table("d", lang=["ga"]))
    store.enrich(n.main, "p", ["letters"], Model(), ["lang"], message="two")
    producer = store.snapshot(n.main).lineage()["producers"]["p"]
    assert producer["function"] == f"{__name__}:Model, {__name__}:letters"
    assert producer["messages"] == ["one", "two"]


def test_undone_work_is_listed_and_refused_or_unmerged_work_is_not(store, n, main, fork):
    import_from(job := fork(n.job), "d", "bad")
    job.attach("p", table("a", k=[1]))
    job.detach("p")
    store.revert(store.merge(n.job, into=n.main).id, n.main)
    import_from(fork(n.other), "e", "unmerged")
    with pytest.raises(NotFound):
        main.attach("refused", table("z", k=[1]))
    assert sources(store, n.main) == [None, "bad"]
    assert list(store.snapshot(n.main).lineage()["producers"]) == ["p"]


def test_a_source_changes_no_digest_and_no_rerun(store, n, main, fork):
    first = import_from(one := fork(n.one), "de", "/here", op_id=n.op)
    assert import_from(one, "de", "/moved", op_id=n.op) == first
    assert sources(store, n.one) == [None, "/here"]
    import_from(fork(n.two), "de", "/there")
    assert store.snapshot(n.one).digest() == store.snapshot(n.two).digest()
    merged = store.merge(n.two, into=n.one)
    assert (merged.added, merged.unchanged, sources(store, n.one)) == (0, 2, [None, "/here", "/there"])


def test_many_sources_come_in_pages_and_through_merges(store, n, main, fork):
    paths = [f"/corpus/shard-{number:05}.tar" for number in range(6000)]
    import_from(fork(n.one), "d", *paths[:4000])
    import_from(two := fork(n.two), "e", *paths[3000:5000])
    import_from(two, "f", *paths[3000:])
    store.merge(n.one, into=n.main)
    merged = store.merge(n.two, into=n.main)
    assert store.session.call(questions.GetLineage(merged.id, [])).rest
    assert store.session.call(questions.GetLineage(merged.id, [99, 1])) == questions.Facts([], [])
    assert sources(store, n.main) == [None, *paths]


def test_a_copy_does_not_claim_to_know_its_making(store, n, main, tmp_path):
    store.pin(n.main, n.pin)
    assert not store.copy(n.pin, hedgerow.connect(tmp_path / "other")).lineage()["is_complete"]


def test_a_long_filter_is_cut_short(store, n, main):
    where = f"lang in ({', '.join(repr(str(number)) for number in range(2000))})"
    assert store.pin(n.main, n.pin, where=where).lineage()["filters"] == [where[:4093] + "..."]


@pytest.mark.parametrize(
    "message", [7, b"x", "x" * 4097, "\ud800"], ids=["number", "bytes", "long", "surrogate"]
)
def test_a_bad_message_is_refused_before_any_work(store, n, main, message):
    with pytest.raises(InvalidInput, match="the message must be text"):
        store.enrich(n.main, "p", ["k"], lambda rows: pytest.fail("fn ran"), message=message)


@pytest.mark.parametrize(
    ("given", "recorded"),
    [
        ("s3://bucket/a@b/c:d", "s3://bucket/a@b/c:d"),
        ("s3://KEY:se/cr@et@bucket/corpus", "s3://bucket/corpus"),
        ("https://token@host/x.tar?X-Amz-Signature=secret", "https://host/x.tar"),
        ("https://host/x.tar?user=a@b&key=secret", "https://host/x.tar"),
        ("https://host?user=a@b&key=secret", "https://host"),
        ("https://host:9000/x.tar?user=a@b&key=secret", "https://host:9000/x.tar"),
        ("../what? a:b@c.csv", "../what? a:b@c.csv"),
        ("caf\udce9.csv", "caf\\udce9.csv"),
    ],
    ids=range(8),
)
def test_a_source_has_no_credentials(given, recorded):
    assert lineage.source_text(given) == recorded


def test_large_payloads_keep_their_source(store, n, main):
    main.import_rows(table("d", payload=pa.array([bytes(range(256)) * 20_000])))
    assert store.snapshot(n.main).lineage() == NOTHING | {"imports": [{"source": None}]}
