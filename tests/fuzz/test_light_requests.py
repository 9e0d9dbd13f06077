"""A request's light columns arrive as the table that was sent, and cannot make a node take much memory."""

import contextlib
import random
import struct

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from hedgerow.engine.operations.intake import take_in
from hedgerow.errors import InvalidInput
from hedgerow.service import light_columns, wire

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


def body_of(rows, *columns):
    light = msgspec.msgpack.encode([rows, columns])
    return b"\1\0\0\0\xc0\0\0\0" + light_columns.START + len(light).to_bytes(4, "little") + light


@pytest.mark.parametrize("name", TABLES)
def test_the_table_and_its_hash_are_those_that_were_sent(name):
    table = TABLES[name]
    body = wire.encode_request("hello", table)
    message, arrived = wire.decode_request(body, str)
    assert len(body) < 0.7 * len(wire.encode("hello", table))
    assert message == "hello" and arrived.equals(table, check_metadata=True)
    assert take_in(bytes(16), arrived, None)[2:] == take_in(bytes(16), table, None)[2:]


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
        wire.decode_request(body_of(1 << 22, [0, "id", "string", page]), None)


def test_columns_share_one_limit():
    column = [0, "c", "string", struct.pack("<3I", 1, 1000, 0)]
    ballast = [0, "b", "int8", struct.pack("<3I", 1, 1000, 1) + bytes(1000)]
    assert wire.decode_request(body_of(1000, ballast, column), None)[1].num_columns == 2
    with pytest.raises(InvalidInput, match="too many bytes"):
        wire.decode_request(body_of(1000, ballast, *[column] * 3), None)


def test_damage_is_refused_as_bad_input():
    rng, body = random.Random(0), bytes(wire.encode_request(None, TABLES["pandas"].select([1, 3, 4])))
    for _ in range(3000):
        damaged = bytearray(body[: rng.choice([len(body), len(body), rng.randrange(1, len(body))])])
        damaged[rng.randrange(min(len(damaged), rng.choice([60, 300, 10**6])))] = rng.randrange(256)
        with contextlib.suppress(InvalidInput):
            table = wire.decode_request(bytes(damaged), None)[1]
            assert table is None or table.get_total_buffer_size() <= 8 * len(damaged)
