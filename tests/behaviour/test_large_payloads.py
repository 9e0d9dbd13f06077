"""Payloads that lie apart from their rows: what is sent, what is stored, and that nobody can tell otherwise."""

import asyncio
import os
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import msgspec
import pyarrow as pa
import pytest
from lab import column, counts, scan, table

import hedgerow
from hedgerow import Conflict, InvalidInput, NotFound, OpIdReused, Unavailable, values
from hedgerow.client import uploads
from hedgerow.client.session import Session
from hedgerow.engine.coordination import lease
from hedgerow.engine.payloads import parts
from hedgerow.format import keyed_rows, payloads
from hedgerow.service import tokens
from hedgerow.service.audio import HoldUpload, ImportKeyed, PutPart
from hedgerow.service.messages import ImportRows
from hedgerow.util.tasks import map_limited

CLIP = 128 << 10


def clips(count, size=CLIP):
    return table([f"c{i}" for i in range(count)], payload=[os.urandom(size) for _ in range(count)])


def with_text(rows, text):
    return rows.append_column("text", pa.array([text] * len(rows)))


@pytest.fixture
def sent(monkeypatch):
    """The bytes of each part that was sent, or that a folder took from what it was lent."""
    sizes, call, store = [], Session.call, parts.store

    def counting(session, request, data=None):
        if isinstance(request, PutPart):
            sizes.append(data.nbytes - 8 * len(data))
        return call(session, request, data)

    def storing(engine, fence, token, chunks, **options):
        if uploads.lent:
            sizes.append(sum(map(len, chunks.values())))
        return store(engine, fence, token, chunks, **options)

    monkeypatch.setattr(Session, "call", counting)
    monkeypatch.setattr(parts, "store", storing)
    return sizes


@pytest.fixture
def folder(tmp_path):
    return hedgerow.connect(tmp_path / "own")


def stored_bytes(store):
    store.gc()
    walk = os.walk(os.path.join(store.session.target, "objects"))
    return sum(os.path.getsize(os.path.join(at, name)) for at, _, names in walk for name in names)


def as_format_2(monkeypatch, write):
    """With no payload large, a write is hashed and stored as it was before there were parts."""
    with monkeypatch.context() as patch:
        patch.setattr(payloads, "LARGE_BYTES", 1 << 40)
        return write()


def test_payloads_of_every_size_read_back(store, n):
    edge, part = payloads.LARGE_BYTES, payloads.PART_BYTES
    sizes = [0, 1, edge - 1, edge, edge + 1, CLIP, part, part + 1, 2 * part + 100, 40]
    given = [*map(os.urandom, sizes), None]
    given += [given[5], given[8]]
    rows = table([f"r{i}" for i in range(len(given))], payload=given)
    store.create_branch(n.main).import_rows(rows)
    snapshot, hasher = store.snapshot(n.main), values.Hasher(rows.schema)
    hasher.update(rows)

    assert scan(store, n.main).equals(rows)
    assert snapshot.digest() == hasher.hexdigest()
    assert snapshot.schema.names == ["id", "payload"] and snapshot.count("payload") == len(rows)
    assert snapshot.scan(shuffle=1).read_all().sort_by("id").equals(rows.sort_by("id"))
    picked = [8, 10, 0, 5, 5, 3]
    assert snapshot.get([f"r{i}" for i in picked]).equals(rows.take(picked))


@pytest.mark.parametrize(
    "recast",
    [
        lambda column: column.cast(pa.large_binary()),
        lambda column: column.cast(pa.binary_view()),
        lambda column: column.dictionary_encode(),
        lambda column: pa.chunked_array([column.chunk(0)[:0], column.chunk(0)[:7], column.chunk(0)[7:]]),
    ],
)
def test_data_is_the_same_request_however_it_is_sent(store, n, sent, recast):
    rows, branch = clips(40), store.create_branch(n.main)
    whole = store.session.call(ImportRows(n.main, op_id=n.op), rows)

    assert branch.import_rows(rows.set_column(1, "payload", recast(rows["payload"])), op_id=n.op) == whole
    with pytest.raises(OpIdReused):
        branch.import_rows(clips(40), op_id=n.op)
    assert not sent


def test_what_is_refused_anyway_is_not_uploaded(store, n, sent):
    store.create_branch(n.main).import_rows(table("a", text=[1]))
    with pytest.raises(NotFound):
        hedgerow.Branch(store, n.absent).import_rows(clips(40))
    with pytest.raises(InvalidInput, match="text"):
        store.branch(n.main).import_rows(with_text(clips(40), "words"))
    assert not sent


def test_a_rerun_and_a_correction_store_no_audio(folder, sent):
    rows = with_text(clips(120), "helo")
    folder.create_branch("main")
    for name, step in ("first", 60), ("rerun", 40), ("small", 7):
        branch = folder.create_branch(name, "main")
        for start in range(0, len(rows), step):
            branch.import_rows(rows.slice(start, step))
    merges = [counts(folder.merge(name, "main")) for name in ("first", "rerun", "small")]
    main = folder.branch("main")
    main.attach("p", table(["c0"], k=[1]))
    main.import_rows(with_text(rows.select(["id", "payload"]), "hello"), replace=True)
    main.import_rows(with_text(rows.select(["id"]), "hullo"), replace=True)

    assert merges == [(120, 0), (0, 120), (0, 120)]
    assert sum(sent) == 120 * CLIP and max(sent) <= payloads.PART_BYTES
    assert stored_bytes(folder) < 1.02 * 120 * CLIP
    assert scan(folder, "main", rows.column_names).equals(with_text(rows.select(["id", "payload"]), "hullo"))
    assert column(folder, "main", "p/k")["c0"] == 1


def test_only_a_folder_is_lent_the_chunks_and_only_during_the_call(store, n, monkeypatch):
    rows, seen, call = clips(40), [], Session.call

    def noting(session, request, data=None):
        seen.append((type(request), bool(uploads.lent)))
        return call(session, request, data)

    branch = store.create_branch(n.main)
    with monkeypatch.context() as patch:
        patch.setattr(Session, "call", noting)
        branch.import_rows(rows)
        with pytest.raises(Conflict):
            branch.import_rows(clips(40))

    sends = {(ImportKeyed, False), (PutPart, False)} if store.session.is_remote else {(ImportKeyed, True)}
    assert {it for it in seen if it[0] in (ImportKeyed, PutPart)} == sends and not uploads.lent
    assert scan(store, n.main).equals(rows)


@pytest.mark.parametrize(
    ("bounds", "count"),
    [
        ([], 0),
        ([(0, 3), (3, 9)], 1),
        ([(0, 3), (4, 9)], 2),
        ([(3, 9), (0, 3)], 2),
        ([(0, 2), (2, 3), (0, 3)], 2),
    ],
)
def test_a_part_has_its_chunks_wherever_they_lie(bounds, count):
    chunks = [memoryview(b"abcdefghi")[start:stop] for start, stop in bounds]

    assert len(runs := payloads.runs(chunks)) == count and b"".join(runs) == b"".join(chunks)
    assert uploads.as_part(chunks)["chunk"].to_pylist() == chunks


@pytest.mark.parametrize("lends", [False, True])
def test_reruns_in_step_keep_one_copy(folder, monkeypatch, lends):
    rows, barrier, call = clips(128), Barrier(2), Session.call
    branches = folder.create_branch("a"), folder.create_branch("b")

    def in_step(session, request, data=None):
        if isinstance(request, ImportKeyed):
            barrier.wait(30)
        return call(session, request, data)

    async def storing_in_step(work, groups, at_once):
        await asyncio.to_thread(barrier.wait, 30)
        stored = await map_limited(work, groups, at_once)
        await asyncio.to_thread(barrier.wait, 30)
        return stored

    monkeypatch.setattr(Session, "call", in_step)
    if lends:
        monkeypatch.setattr("hedgerow.engine.payloads.uploads.map_limited", storing_in_step)
    else:
        monkeypatch.setattr(uploads, "lent", {})
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(hedgerow.Branch.import_rows, branches, [rows, rows.slice(10)]))

    assert stored_bytes(folder) < 1.02 * 128 * CLIP
    assert scan(folder, "a").equals(rows) and scan(folder, "b").equals(rows.slice(10))


def crash_after_two_parts(branch, rows, monkeypatch):
    call, left = Session.call, [None] * 2

    def failing(session, request, data=None):
        if isinstance(request, PutPart):
            if not left:
                raise Unavailable("cut off")
            left.pop()
        return call(session, request, data)

    with monkeypatch.context() as patch, pytest.raises(Unavailable) as raised:
        patch.setattr(uploads, "PARTS_AT_ONCE", 1)
        patch.setattr(uploads, "lent", {})  # The engine does not see this one, so a folder is sent parts too.
        patch.setattr(Session, "call", failing)
        branch.import_rows(rows, op_id=branch.name + "/crashed")
    assert raised.value.op_id == branch.name + "/crashed"


def test_a_rerun_after_a_crash_sends_what_is_missing(store, n, sent, monkeypatch):
    rows, branch = clips(100), store.create_branch(n.main)
    crash_after_two_parts(branch, rows, monkeypatch)

    assert branch.import_rows(rows.slice(3)).added == 97
    assert sum(sent) == 100 * CLIP
    assert scan(store, n.main).equals(rows.slice(3))


def test_a_crashed_upload_and_a_dead_branch_are_collected(folder, monkeypatch):
    monkeypatch.setattr(lease, "LAPSE_SECONDS", 0.5)
    kept = clips(64)
    crash_after_two_parts(folder.create_branch("crashed"), clips(100), monkeypatch)
    folder.create_branch("dead").import_rows(pa.concat_tables([kept, clips(128).slice(64)]))
    folder.create_branch("main").import_rows(kept)
    folder.delete_branch("dead", force=True)

    assert stored_bytes(folder) < 1.02 * 64 * CLIP
    assert scan(folder, "main").equals(kept)
    assert (folder.check().orphaned, folder.check().findings) == (0, [])


def test_rows_that_differ_show_their_payloads(store, n):
    ours, theirs = clips(1, 9000), clips(1, 9000)
    store.create_branch(n.main).import_rows(ours)
    store.create_branch(n.other).import_rows(theirs)

    for write in lambda: store.merge(n.other, n.main), lambda: store.branch(n.main).import_rows(theirs):
        with pytest.raises(Conflict) as raised:
            write()
        [cell] = raised.value.cells.to_pylist()
        assert [cell["into_value"], cell["source_value"]] == [
            *ours.select(["payload"]).to_pylist(),
            *theirs.select(["payload"]).to_pylist(),
        ]
    assert store.diff(n.main, n.other).read_all()["change"].to_pylist() == ["changed"]


def test_rows_of_format_2_equal_the_same_rows_by_hash(folder, sent, monkeypatch):
    rows = with_text(clips(40), "helo")
    old, new = folder.create_branch("old"), folder.create_branch("new")
    first = as_format_2(monkeypatch, lambda: old.import_rows(rows, op_id="first"))
    old.attach("q", table(["c2"], k=[1]))  # The next request starts from a guess of the branch.
    assert old.import_rows(rows, op_id="first") == first and not sent
    new.import_rows(rows)
    new.attach("q", table(["c2"], k=[1]))

    assert folder.snapshot("old").digest() == folder.snapshot("new").digest()
    assert not len(folder.diff("old", "new").read_all())
    assert counts(old.import_rows(rows)) == (0, 40)
    assert counts(folder.merge("new", "old", dry_run=True)) == (0, 41)
    as_format_2(monkeypatch, lambda: old.remove(["c0"]))
    assert folder.merge("new", "old").suppressed == 1
    new.attach("p", table(["c1"], k=[1]))
    folder.merge("new", "old")
    old.import_rows(with_text(rows.select(["id", "payload"]).slice(1, 1), "hello"), replace=True)
    assert column(folder, "old", "p/k")["c1"] == 1


def test_correcting_rows_of_format_2_moves_no_audio(folder, monkeypatch):
    sizes = random.Random(0).choices([10, 9000, 30000, CLIP], k=100)
    given = [*map(os.urandom, sizes), b"0123abcd" * 2000, None]
    rows, main = table([f"c{i}" for i in range(102)], payload=given), folder.create_branch("main")
    for part in rows[:50], rows[50:]:
        as_format_2(monkeypatch, lambda part=part: main.import_rows(with_text(part, "helo")))
    before = stored_bytes(folder)
    for text in "hello", "hullo":
        main.import_rows(with_text(rows.select(["id"]), text), replace=True)

    assert stored_bytes(folder) - before < 0.02 * before
    assert scan(folder, "main").equals(with_text(rows, "hullo"))
    assert counts(main.import_rows(with_text(rows, "hullo"))) == (0, 102)


def test_backups_copies_and_subsets_have_the_audio(folder, tmp_path):
    rows = with_text(clips(40), "helo")
    folder.create_branch("main").import_rows(rows)
    pin = folder.pin("main", "some", where="id != 'c0'")
    folder.delete_branch("main", force=True)
    folder.gc()
    folder.backup(tmp_path / "backup")
    hedgerow.restore(tmp_path / "backup", tmp_path / "restored")
    restored, copy = hedgerow.connect(tmp_path / "restored"), hedgerow.connect(tmp_path / "copy")
    folder.copy("some", copy)

    for each in folder, restored, copy:
        assert scan(each, "some").equals(rows.slice(1)) and each.snapshot("some").digest() == pin.digest()
        assert not each.check().findings


@pytest.mark.parametrize("is_lost", [True, False])
def test_check_finds_a_lost_or_damaged_part(folder, tmp_path, is_lost):
    folder.create_branch("main").import_rows(rows := clips(4))
    part = max((tmp_path / "own" / "objects").glob("0*/*"), key=lambda path: path.stat().st_size)
    data = bytearray(part.read_bytes())
    data[1000] ^= 1
    part.unlink() if is_lost else part.write_bytes(data)

    assert [(each.problem, each.object) for each in folder.check().findings] == [
        ("missing" if is_lost else "damaged", part.name)
    ]
    with pytest.raises(Unavailable):
        hedgerow.connect(tmp_path / "own", timeout=0).snapshot("main").get(["c0"])
    folder.create_branch("again").import_rows(rows)
    assert scan(folder, "again").equals(rows)


def keyed(branch, rows, token):
    data, promises, chunks = keyed_rows.divide(rows, token)
    return ImportKeyed(branch, op_id=os.urandom(8).hex(), upload="0" * 16, promises=promises), data, chunks


def test_a_hash_alone_gains_no_upload_of_another_token(shared_cluster, n):
    root = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    secret = os.urandom(16).hex()
    root.session.call(tokens.CreateToken(name := "t" + secret[:8], 0, tokens.digest_of(secret), "write"))
    other, rows = hedgerow.connect(shared_cluster["url"], secret), clips(2)
    other.create_branch(n.main)
    owner = root.session.call(PutPart(n.main), uploads.as_part(rows["payload"].to_pylist()))
    overheard, data, _ = keyed(n.main, rows, owner)

    with pytest.raises(InvalidInput, match="proof"):
        other.session.call(overheard, data)
    assert other.session.call(keyed(n.main, rows, name)[0], data).added == 2


def test_the_store_believes_no_hash(store, n):
    store.create_branch(n.main)
    call = store.session.call
    token = call(HoldUpload(n.main, "0" * 16))
    request, data, chunks = keyed(n.main, clips(1, 2 * payloads.PART_BYTES), token)
    [(key, promise)] = request.promises.items()
    call(PutPart(n.main), uploads.as_part([os.urandom(payloads.PART_BYTES)]))
    assert call(request, data).keys == list(chunks)
    for chunk in chunks.values():
        call(PutPart(n.main), uploads.as_part([chunk]))

    for cut in promise.chunks[::-1], promise.chunks[:1], [], [b""]:
        with pytest.raises(InvalidInput):
            call(
                msgspec.structs.replace(request, promises={key: keyed_rows.Promise(promise.proof, cut)}), data
            )
    for payload in b"", b"\2", b"\1short", b"\1" + bytes(40), b"\0" + bytes(payloads.LARGE_BYTES):
        with pytest.raises(InvalidInput):
            call(request, table("a", payload=[payload]))
    for part in [b""], [bytes(payloads.PART_BYTES), b"x"], []:
        with pytest.raises(InvalidInput):
            call(PutPart(n.main), uploads.as_part(part))
    assert call(request, data).added == 1
