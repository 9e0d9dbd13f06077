"""A request's light columns arrive as the table that was sent, and cannot make a node take much memory."""

import contextlib
import random
import struct

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from hedgerow import values
from hedgerow.engine.operations.intake import take_in
from hedgerow.errors import InvalidInput
from hedgerow.format import segment
from hedgerow.service import wire
from hedgerow.service.messages import ImportRows

ROWS = 600
IDS = [random.Random(n).randbytes(16).hex() for n in range(ROWS)]
PLAIN = pa.table(
    {"id": IDS, "lang": ["en", "de"] * (ROWS // 2), "n": np.arange(ROWS), "f": np.ones(ROWS, "f4")}
)
MIXED = PLAIN.add_column(1, "tags", [[["a"], None] * (ROWS // 2)]).add_column(
    3, "gaps", [[1, None] * (ROWS // 2)]
)
TABLES = {
    "plain": PLAIN,
    "mixed": MIXED,
    "sliced": MIXED[7:-5],
    "chunked": pa.concat_tables([MIXED[:100], MIXED[100:100], MIXED[100:]]),
    "pandas": PLAIN.append_column("__index_level_0__", PLAIN["n"]).replace_schema_metadata({"pandas": "{}"}),
}


def one_page(name, kind, rows, nbytes, page):
    return values.Placed(0, name, values.Light(kind, rows, nbytes, [0, rows], [0, len(page)], page))


def as_a_write(table):
    return wire.decode_request(wire.encode_request(ImportRows("main", op_id="op"), table), ImportRows)[1]


def body_of(*columns):
    light = msgspec.msgpack.encode(columns)
    return b"\1\0\0\0\xc0\0\0\0" + wire.START + len(light).to_bytes(4, "little") + light


@pytest.mark.parametrize("name", TABLES)
def test_the_table_and_its_hash_are_those_that_were_sent(name):
    table = TABLES[name]
    body = wire.encode_request("hello", table)
    message, arrived = wire.decode_request(body, str)
    assert len(body) < 0.7 * len(wire.encode("hello", table))
    assert message == "hello" and arrived.equals(table, check_metadata=True)
    assert values.as_table(as_a_write(as_a_write(table))).equals(table, check_metadata=True)


@pytest.mark.parametrize("name", TABLES)
def test_pages_as_sent_give_the_digest_and_the_segment_that_arrays_do(name):
    def stored(data):
        intake = take_in(bytes(16), data, None)
        made = segment.encode(
            1, "op", None, tuple(intake.columns), intake.columns, intake.claims, nonce=bytes(8)
        )
        return intake[2:], made

    assert stored(as_a_write(TABLES[name])) == stored(values.Sent([], TABLES[name]))


def test_a_pages_form_changes_no_digest_and_hides_no_rerun(store):
    def sent(ids):
        text = "".join(ids).encode()
        page = struct.pack(f"<{4 + ROWS}I", 3, ROWS, 0, *range(0, len(text) + 1, 32)) + text
        return values.Sent([one_page("id", "string", ROWS, 36 * ROWS, page)], None)

    def send(branch, op_id, ids=IDS):
        return store.session.call(ImportRows(branch.name, op_id=op_id), sent(ids))

    main = store.create_branch(name := f"forms-{random.random()}")
    other, doubled = (store.create_branch(name + end, name) for end in "ab")
    first = main.import_rows({"id": IDS}, op_id=name)
    assert send(main, name) == first
    assert send(main, name + "again").unchanged == ROWS
    assert send(other, name + "beside").added == ROWS
    assert store.snapshot(other.name).digest() == store.snapshot(name).digest()
    assert store.merge(other.name, name).unchanged == ROWS
    assert send(doubled, name + "twice", IDS[: ROWS // 2] * 2).added == ROWS // 2


@pytest.mark.parametrize("width", range(0, 256, 5))
def test_a_client_never_sends_what_would_expand_too_far(width):
    table = pa.table({"id": IDS, "same": ["x" * width] * ROWS})
    assert wire.decode_request(wire.encode_request(None, table), None)[1] == table


@pytest.mark.parametrize(
    "page",
    [
        struct.pack("<3I", 1, 1 << 22, 0),
        struct.pack("<3I", 4, 1 << 22, 1) + bytes(1 << 19) + struct.pack("<3I", 1, 1, 500) + bytes(500),
    ],
    ids=["empty values", "one long value"],
)
def test_a_page_that_stands_for_too_much_is_refused(page):
    with pytest.raises(InvalidInput, match="too many bytes"):
        wire.decode_request(body_of(one_page("id", "string", 1 << 22, 4 << 22, page)), None)
    with pytest.raises(InvalidInput, match="malformed"):
        wire.decode_request(body_of(one_page("id", "string", 1 << 22, len(page), page)), None)


def test_columns_share_one_limit():
    column = one_page("c", "string", 1000, 4000, struct.pack("<3I", 1, 1000, 0))
    ballast = one_page("b", "int8", 1000, 1000, struct.pack("<3I", 1, 1000, 1) + bytes(1000))
    assert wire.decode_request(body_of(ballast, column), None)[1].num_columns == 2
    with pytest.raises(InvalidInput, match="too many bytes"):
        wire.decode_request(body_of(ballast, *[column] * 3), None)


def test_a_column_may_list_only_as_many_pages_as_it_could_have():
    column = values.Light("string", 1, 5, [-32] * 1000, [0, 13], b"")
    with pytest.raises(msgspec.ValidationError, match="length"):  # Before it has made a number of each.
        wire.decode_light(msgspec.msgpack.encode([values.Placed(0, "id", column)]), None)
    most = pa.table({"v": [b"", random.Random(0).randbytes(values.PAGE_BYTES - 7)] * 63 + [b""]})
    assert len(as_a_write(most).light[0].column.starts) == 128


def test_columns_of_different_lengths_are_refused():
    long, short = (values.Sent.of(MIXED[:rows]) for rows in (ROWS, ROWS - 1))
    for sent in values.Sent(long.light, short.rest), values.Sent(long.light[:1] + short.light[1:], None):
        with pytest.raises(InvalidInput, match="differ in length"):
            as_a_write(sent)


def uncut_body(rows, *columns):
    light = msgspec.msgpack.encode([rows, columns])
    return b"\1\0\0\0\xc0\0\0\0" + wire.UNCUT_START + len(light).to_bytes(4, "little") + light


def test_the_uncut_pages_of_older_clients_are_read_within_the_same_limit():
    column = [0, "c", "string", struct.pack("<3I", 1, 1000, 0)]
    ballast = [0, "b", "int8", struct.pack("<3I", 1, 1000, 1) + bytes(1000)]
    table = wire.decode_request(uncut_body(1000, ballast, column), None)[1]
    assert table.to_pydict() == {"c": [""] * 1000, "b": [0] * 1000}
    empty = [0, "id", "string", struct.pack("<3I", 1, 1 << 22, 0)]
    for body in uncut_body(1000, ballast, *[column] * 3), uncut_body(1 << 22, empty):
        with pytest.raises(InvalidInput, match="too many bytes"):
            wire.decode_request(body, None)


@pytest.mark.parametrize("spell", ["{:032x}".format, "talks/{}.wav".format, lambda n: "ab"[n % 2] * (n + 1)])
@pytest.mark.parametrize("last", ["0" * 31 + "x", "talks/7.wav@1+2"])
def test_pages_name_the_recordings_that_their_array_does(spell, last):
    ids = pa.chunked_array([[*map(spell, range(3000)), last]])
    assert segment.listed_recordings(values.Light.of(ids)) == segment.listed_recordings(ids.chunk(0))


def test_damage_is_refused_as_bad_input():
    rng, body = random.Random(0), bytes(wire.encode_request(None, TABLES["pandas"].select([1, 3, 4])))
    for _ in range(3000):
        damaged = bytearray(body[: rng.choice([len(body), len(body), rng.randrange(1, len(body))])])
        damaged[rng.randrange(min(len(damaged), rng.choice([60, 300, 10**6])))] = rng.randrange(256)
        with contextlib.suppress(InvalidInput):
            table = wire.decode_request(bytes(damaged), None)[1]
            assert table is None or table.get_total_buffer_size() <= 8 * len(damaged)
