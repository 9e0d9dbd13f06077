"""Filters, shuffles, shards and resumed scans, against the plain table."""

import hashlib
import pickle

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import InvalidInput, NotFound, Unavailable, values
from hedgerow.client.reading import scans, streams
from hedgerow.client.session import Session
from hedgerow.engine.reading import reads
from hedgerow.service import messages
from hedgerow.values import row_bytes

ROWS = 9000
WHERE = (pc.field("p/score") > 0.7) & (pc.field("lang") != "fr")


def load(store, n):
    rng, main = np.random.default_rng(0), store.create_branch(n.main)
    rows = pa.table(
        {"id": [f"s{i}" for i in range(ROWS)], "lang": rng.choice(["en", "fr"], ROWS), "n": range(ROWS)}
    )
    for start, stop in (0, 1), (1, 4001), (4001, 4100), (4100, ROWS):
        main.import_rows(rows[start:stop])
    # Scores rise, so that a filter on them passes no early rows. Some rows have none.
    score = pa.array(np.linspace(0, 1, ROWS), mask=rng.random(ROWS) < 0.1)
    main.attach("p", pa.table({"id": rows["id"], "score": score}).drop_null())
    return store.pin(n.main, n.pin), rows.append_column("p/score", score)


@pytest.fixture
def loaded(store, n, monkeypatch):
    for module in streams, scans:
        monkeypatch.setattr(module, "BATCH_ROWS", 1000)
    monkeypatch.setattr(streams, "WINDOW_ROWS", 1000)
    return load(store, n)


@pytest.fixture
def embedded(tmp_path):
    return hedgerow.connect(str(tmp_path))


def test_a_filter_may_use_columns_that_are_not_read(loaded):
    pin, table = loaded
    for where in WHERE, pc.scalar(True), pc.scalar(False), pc.field("p/score").is_null():
        assert pin.scan(["id"], where=where).read_all() == table.filter(where).select(["id"])
        assert pin.count(where=where) == len(table.filter(where))


@pytest.mark.parametrize("where", [None, WHERE])
@pytest.mark.parametrize("seed", [None, 7])
def test_shards_are_even_complete_and_resumable(loaded, where, seed):
    pin, table = loaded
    wanted = table if where is None else table.filter(where)
    options = {"where": where, "shuffle": seed, "buffer_rows": 256}
    shards = [pin.scan(shard=(i, 7), **options).read_all() for i in range(7)]
    assert max(map(len, shards)) - min(map(len, shards)) <= 1
    joined = pa.concat_tables(shards)
    assert joined.sort_by("n") == wanted and (joined == wanted) == (seed is None)
    copy = pickle.loads(pickle.dumps(pin))
    for start in 1, 100, 256, len(shards[3]) - 1, len(shards[3]), 10**6:
        assert copy.scan(shard=(3, 7), start=start, **options).read_all() == shards[3][start:]


def test_a_shuffle_depends_on_the_seed_and_not_on_the_columns(loaded):
    pin, _ = loaded
    order = pin.scan(["n"], shuffle=1).read_all()["n"]
    assert pin.scan(shuffle=1).read_all()["n"] == order != pin.scan(shuffle=2).read_all()["n"]
    assert abs(np.corrcoef(order.to_numpy(), np.arange(ROWS))[0, 1]) < 0.05


def test_the_shuffle_never_changes(embedded, n):
    order = load(embedded, n)[0].scan(["n"], (1, 2), shuffle=42).read_all()["n"].to_pylist()
    assert order[:6] == [8569, 2894, 7784, 5867, 6816, 1437]
    buffer = next(scans.buffers(10**9, 42, scans.default_buffer_rows(131_072), range(10**6, 10**9), 5))
    assert hashlib.sha256(buffer.rows[buffer.order].tobytes()).hexdigest()[:16] == "28a21577970ab2a7"
    assert np.count_nonzero(np.diff(buffer.rows) != 1) < len(buffer.rows) / 15


@pytest.mark.parametrize("buffer_rows", [1, 7, 256, 300])
def test_buffers_that_are_read_together_deliver_the_same_order(buffer_rows):
    def order(skip, held_rows):
        found = scans.buffers(10**6, 3, buffer_rows, range(1001, 2100), skip, held_rows)
        return np.concatenate([buffer.rows[buffer.order] for buffer in found]).tolist()

    apart = order(0, 0)
    for skip, held_rows in (0, 512), (0, 1 << 20), (523, 1024), (1098, 1024):
        assert order(skip, held_rows) == apart[skip:]


@pytest.mark.parametrize("limit", [1, 3000, 1 << 25])
def test_sampled_sizes_are_those_of_whole_rows_read_in_turn(embedded, n, monkeypatch, limit):
    """They decide the default buffer, and so the order."""
    monkeypatch.setattr(scans, "_SAMPLE_BYTES", limit)
    main, ids = embedded.create_branch(n.main), [f"s{at}" for at in range(50)]
    main.import_rows({"id": ids, "text": ["x" * at for at in range(50)], "nothing": pa.nulls(50)})
    tensor = pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((1, 4, 5), "f4"))
    keys = {"flag": [True], "tensor": tensor, "pair": [{"a": 1, "b": 2.0}], "mixed": [{"a": 1, "b": "text"}]}
    keys |= {"list": [[1.0] * 9], "texts": pa.array([["ab", "c"]], pa.list_(pa.string(), 2))}
    for producer, at in ("first", 0), ("sampled", 6), ("unsampled", 7):
        main.attach(producer, {"id": [ids[at]], **keys})
    pin, rows = embedded.snapshot(n.main), []
    while len(rows) < 16 and np.sum(rows) < limit:
        rows.append([values.row_bytes(column)[0] for column in pin.take([50 * len(rows) // 16]).columns])
    assert list(scans.sample_bytes(pin._source, pin.schema).values()) == list(np.sum(rows, 0) // len(rows))


def test_take_answers_by_position(loaded):
    pin, table = loaded
    assert pin.take([8999, 0, 4001, 0]) == table.take([8999, 0, 4001, 0])
    assert pin.take([900, 3], where=WHERE) == table.filter(WHERE).take([900, 3])
    for positions in [ROWS], [-1], [0.5], "ab":
        with pytest.raises(InvalidInput, match="positions"):
            pin.take(positions)


@pytest.mark.parametrize(
    ("options", "error", "text"),
    [
        ({"where": 1}, InvalidInput, "Arrow expression"),
        ({"where": pc.field("nope") > 1}, NotFound, "nope"),
        ({"where": pc.field("lang") > 1}, InvalidInput, "compare 'lang'"),
        ({"where": pc.field("n") + 1}, InvalidInput, "true or false"),
        ({"where": pc.field(2) > 1}, InvalidInput, "by name"),
        ({"shuffle": True}, InvalidInput, "seed"),
        ({"start": -1}, InvalidInput, "start"),
    ],
)
def test_bad_options_are_refused_at_once(embedded, n, options, error, text):
    with pytest.raises(error, match=text):
        load(embedded, n)[0].scan(**options)


def test_an_empty_commit_scans_every_way(store, n):
    store.create_branch(n.main)
    for options in (
        {},
        {"shuffle": 1},
        {"where": pc.field("id") == "a"},
        {"where": pc.scalar(True), "shuffle": 1},
    ):
        assert len(store.snapshot(n.main).scan(**options).read_all()) == 0


def test_an_error_in_mid_scan_is_raised_as_itself(loaded, monkeypatch):
    reader, exchange = loaded[0].scan(), Session.exchange

    def failing(session, request, data=None):
        if isinstance(request, messages.Read) and request.pieces[0][2] > 4000:
            raise Unavailable("no node answers")
        return exchange(session, request, data)

    monkeypatch.setattr(Session, "exchange", failing)
    assert len(reader.read_next_batch())
    with pytest.raises(Unavailable, match="no node answers"):
        reader.read_all()


def test_large_keys_make_small_batches_and_others_do_not(embedded, n, monkeypatch):
    monkeypatch.setattr(reads, "_PIECE_BYTES", 1 << 20)
    monkeypatch.setattr(reads, "_ANSWER_BYTES", 1 << 20)
    monkeypatch.setattr(streams, "WINDOW_BYTES", 1 << 20)
    monkeypatch.setattr(scans, "_JOINED_BYTES", 1 << 20)
    _, table = load(embedded, n)
    blobs = pa.array([bytes([i % 256]) * 10_000 if 5000 <= i < 5500 else None for i in range(ROWS)])
    keys = pa.table({"id": table["id"], "blob": blobs, "name": table["id"]}).drop_null()
    embedded.branch(n.main).attach("q", keys)
    snapshot, ids = embedded.snapshot(n.main), table["id"][::-1]
    scanned = snapshot.scan(["q/blob"]).read_all()
    passed = snapshot.scan(["q/blob"], where=pc.field("n") >= 0).read_all()
    mixed = snapshot.scan(["q/blob", "n"], shuffle=1).read_all()
    got = snapshot.get(ids, ["q/blob"])
    for result in scanned, passed, mixed, got:
        assert max(batch.nbytes for batch in result.to_batches()) < 1.1 * 2**20
    assert scanned[0] == passed[0] == mixed.sort_by("n")[0] == got[0][::-1] == pa.chunked_array([blobs])
    assert len(list(snapshot.scan(["q/name"]))) == 1
    batches = scanned.to_batches()
    assert list(snapshot.scan(["q/blob"], start=len(batches[0]) + len(batches[1]))) == batches[2:]


@pytest.mark.parametrize(
    "absent", [[], [8999], range(8900, 9000), [0, 8999], range(0, 9000, 7), [8700, 8990]]
)
def test_missing_finds_gaps_wherever_they_are(embedded, n, absent):
    _, table = load(embedded, n)
    embedded.branch(n.main).attach(
        "q", table.select(["id", "n"]).take(np.setdiff1d(range(ROWS), absent).astype(int))
    )
    assert embedded.snapshot(n.main).missing("q", "n").read_all()["id"].to_pylist() == [
        f"s{i}" for i in absent
    ]


def test_duckdb_reads_a_snapshot(embedded, n):
    pin, table = load(embedded, n)
    duckdb = pytest.importorskip("duckdb")
    for _ in range(2):
        assert duckdb.sql('select count("p/score") from pin').fetchall() == [(len(table.drop_null()),)]
    assert duckdb.sql("select count(*) from pin a join pin b using (id)").fetchall() == [(pin.count(),)]


def test_polars_and_pandas_read_a_snapshot(embedded, n):
    pin, table = load(embedded, n)
    assert pytest.importorskip("polars").DataFrame(pin).to_dict(as_series=False) == table.to_pydict()
    assert pytest.importorskip("pandas").DataFrame.from_arrow(pin).equals(table.to_pandas())


def test_sampled_sizes_are_those_of_single_rows(embedded, n):
    """They decide a shuffle's default buffer, and so its order."""
    nulls = np.arange(40) % 3 == 0
    columns = {"t": np.array(["x" * at for at in range(40)]), "i": np.arange(40), "b": np.arange(40) > 9}
    data = {name: pa.array(column, mask=nulls) for name, column in columns.items()}
    embedded.create_branch(n.main).import_rows({"id": list(map(str, range(40))), "z": pa.nulls(40), **data})
    snapshot = embedded.snapshot(n.main)
    rows = [snapshot.take([40 * at // 16]) for at in range(16)]
    singly = {name: sum(row_bytes(row[name])[0] for row in rows) // 16 for name in snapshot.schema.names}
    assert scans.sample_bytes(snapshot._source, snapshot.schema) == singly
