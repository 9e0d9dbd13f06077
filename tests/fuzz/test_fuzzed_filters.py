"""A filter, as text or as data, is evaluated or else refused in a few words, without using much memory."""

import contextlib
import os
import random
import tracemalloc
from datetime import UTC, date, datetime
from decimal import Decimal

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import InvalidInput, NotFound
from hedgerow.filters import steps, text
from hedgerow.filters.filter import Filter

ROUNDS = int(os.environ.get("HEDGEROW_FUZZ_ROUNDS", "2000"))
TABLE = pa.table(
    {
        "id": ["a", "b", "c"],
        "n": [-(2**63), 0, None],
        "x": [float("nan"), 1.5, None],
        "b": [b"\xff", b"", None],
        "t": [datetime(2020, 1, 1, tzinfo=UTC), None, datetime(1, 1, 1, tzinfo=UTC)],
        "d": [Decimal("1.50"), None, Decimal("-2")],
        "s": [{"k": [1]}, None, {"k": None}],
    }
)
GOOD = [
    "id in ['a', None] and not (n > -1 or 0.5 <= x < 2) or b == b'x' or field('t') is None",
    pc.field("t") >= datetime(2020, 1, 1, tzinfo=UTC),
    pc.field("t").cast(pa.date32()).isin([date(2020, 1, 1)]),
    (pc.field("d") > Decimal("1.25")) | pc.field("x").is_null(nan_is_null=True),
    pc.match_substring_regex(pc.utf8_upper(pc.field("id")), "^a+", ignore_case=True),
    pc.list_value_length(pc.field("s", "k")) * 2 == pc.field("x").cast(pa.int8(), safe=False),
]
TYPES = """null bool int8 uint64 halffloat double string string_view large_binary date32 date64 time32[s] time64[ns]
timestamp[ns] duration[s] month_day_nano_interval decimal list"""
WORDS = r"""id n x t field( 'id' ) ( [ ] , == < in not and or is None True 1 -1 1e999 9999999999999999999999 1j 'a'
b'a' '\ud800' '\d' f'{n}' ... {} lambda: * . __import__('os') # \ """
VALUES = [None, True, 0, -1, 2**63 - 1, 2**64 - 1, 1e308, "", "a", "(", "1e999999999", "NaN", b"\xff", [], {}]


def is_accepted(make):
    try:
        filter = make()
        filter.check(TABLE.schema)
        assert len(filter.mask(TABLE)) == len(TABLE)
        assert filter.ids is None or filter.ids.type == pa.string()
    except (InvalidInput, NotFound) as refusal:
        assert "where" in str(refusal) and len(str(refusal)) < 600
        return False
    return True


@pytest.mark.parametrize("where", GOOD, ids=range(len(GOOD)))
def test_damaged_data(where):
    rng, encoded = random.Random(0), Filter(where).encode()
    assert Filter.decode(encoded).mask(TABLE).tolist() == Filter(where).mask(TABLE).tolist()
    for _ in range(ROUNDS // 4):
        damaged, at = bytearray(encoded), rng.randrange(len(encoded))
        damaged[at : at + rng.choice([0, 1, 1, 4])] = rng.randbytes(rng.choice([0, 1, 1, 2]))
        is_accepted(lambda: Filter.decode(bytes(damaged)))  # noqa: B023


def test_random_steps():
    rng = random.Random(0)

    def type():
        zone = rng.choice(["UTC", "Mars", "../x", "+99:99"]) if rng.random() < 0.1 else ""
        return [rng.choice(TYPES.split()), zone, [rng.choice([0, 1, 38]), rng.choice([0, 2, 38])]]

    def constant():
        for _ in range(20):
            with contextlib.suppress(InvalidInput):
                step = ["constant", type(), [rng.choice(VALUES)]]
                steps.decode(packed(step))
                break
        return step

    def term(depth):
        match rng.randrange(7 if depth else 2):
            case 0:
                return [
                    ["column", rng.choice([[name] for name in TABLE.column_names] + [["s", "k"], ["n", ""]])]
                ]
            case 1:
                return [constant()]
            case 2:
                return [*term(depth - 1), ["among", *constant()[1:], rng.random() < 0.5]]
            case 3:
                return [*term(depth - 1), ["cast", type(), rng.random() < 0.5]]
        name = rng.choice(list(steps.FUNCTIONS))
        options = {"pattern": rng.choice(["", "(", "%a_", "\\", True])} if steps.FUNCTIONS[name] else {}
        operands = [step for _ in range(steps.arity(name)) for step in term(depth - 1)]
        return [*operands, ["call", name, options]]

    programs = ([*term(rng.randrange(1, 3)), ["call", "is_valid", {}]] for _ in range(3 * ROUNDS))
    accepted = sum(is_accepted(lambda: Filter.decode(msgspec.msgpack.encode(each))) for each in programs)  # noqa: B023
    assert ROUNDS // 20 < accepted < 2 * ROUNDS


def test_random_text():
    rng = random.Random(0)
    words = [*WORDS.split(), "\0", "\ud800"]
    texts = (" ".join(rng.choices(words, k=rng.randrange(1, 6))) for _ in range(5 * ROUNDS))
    assert sum(is_accepted(lambda: Filter(each)) for each in texts) > 5  # noqa: B023


def packed(*listed):
    return msgspec.msgpack.encode(listed)


N, ONE = ["column", ["n"]], ["constant", ["int8"], [1]]
HUGE = {
    "bytes": lambda: bytes(steps.MAX_BYTES + 1),
    "steps": lambda: packed(N, *[["call", "abs", {}]] * steps.MAX_STEPS),
    "values": lambda: packed(N, ["among", ["int8"], [1] * 15_000_000, False]),
    "lists": lambda: packed(N, *[["among", ["bool"], [True] * 900_000, False]] * 15),
    "nesting": lambda: packed(N, ["among", ["int8"], msgspec.Raw(b"\x91" * 1_000_000 + b"\1"), False]),
    "a false length": lambda: b"\xdd\x7f\xff\xff\xff",
    "a growing function": lambda: packed(["column", ["id"]], ONE, ["call", "binary_repeat", {}]),
    "a copied constant": lambda: packed(
        N, *[["constant", ["string"], ["x" * 10**6]]] * 2, ["call", "if_else", {}]
    ),
    "a pattern": lambda: packed(["column", ["id"]], ["call", "match_like", {"pattern": "%a" * 10**6}]),
    "repeats": lambda: packed(
        ["column", ["id"]], ["call", "match_substring_regex", {"pattern": "(.{30}){30}" * 90}]
    ),
    "work on a constant": lambda: packed(
        ["constant", ["string"], ["x" * 10**7]],
        *[["call", "utf8_upper", {}]] * 1000,
        ["column", ["id"]],
        ["call", "equal", {}],
    ),
    "doubling lists": lambda: "(" * 60 + "n" + " in [1])" * 60,
    "doubling chains": lambda: "(n < " * 60 + "n" + " < n)" * 60,
    "text": lambda: "n" + " " * text.MAX_CHARACTERS,
    "a chain": lambda: " or ".join(["n"] * 20_000),
    "comparisons": lambda: "<".join(["1"] * 60_000),
    "brackets": lambda: "(" * 60_000 + "n" + ")" * 60_000,
    "negations": lambda: "not " * 30_000 + "n",
    "sums": lambda: "+".join(["1"] * 60_000),
    "digits": lambda: "n > " + "9" * 100_000,
}


@pytest.mark.parametrize("kind", HUGE)
def test_huge_filters_are_refused_in_little_memory(kind):
    given = HUGE[kind]()
    with contextlib.ExitStack() as stack:
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        assert not is_accepted(lambda: Filter(given) if isinstance(given, str) else Filter.decode(given))
        assert tracemalloc.get_traced_memory()[1] < 100 << 20


def test_the_deepest_filter_is_evaluated():
    assert is_accepted(lambda: Filter.decode(packed(N, *[["call", "is_valid", {}]] * (steps.MAX_STEPS - 1))))
