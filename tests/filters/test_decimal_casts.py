"""Arrow rescales a decimal by a table that it reads unchecked. Without the guards, these tests crash their process."""

from decimal import Decimal

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import InvalidInput
from hedgerow.corpus.json_values import from_json
from hedgerow.filters import parse, steps

X = pc.field("x")
MONEY = pa.decimal128(18, 6)
UNSAFE = ["1e-999999999", "1e-60", "1e0xFFFFFF00", "0." + "0" * 5000 + "1", str(2**128 + 1)]


def passes(where, **columns):
    return parse(where).mask(pa.table(columns)).tolist()


@pytest.mark.parametrize("text", UNSAFE, ids=range(len(UNSAFE)))
@pytest.mark.parametrize("type", [pa.string(), pa.binary()])
@pytest.mark.parametrize("safe", [True, False])
def test_text_that_no_decimal_holds_is_refused(text, type, safe):
    with pytest.raises(InvalidInput, match="over 38 digits"):
        passes(X.cast(MONEY, safe) > 0, x=pa.array(["1", text], type))
    with pytest.raises(InvalidInput, match="over 38 digits"):
        passes(pc.scalar(pa.scalar(text, type)).cast(MONEY, safe) < X, x=[1])


def test_ordinary_text_is_cast():
    texts = ["0.5", "-1", None, "+.25", "007.", "1.5e-05", "2E+3", "0", "1." + "0" * 30]
    assert passes(X.cast(MONEY) > 0, x=texts) == [each is not None and Decimal(each) > 0 for each in texts]
    with pytest.raises(InvalidInput, match="'NA'"):
        passes(X.cast(MONEY) > 0, x=["NA"])


def test_casts_within_each_other_do_not_double_without_end():
    where = X
    for _ in range(100):
        where = where.cast(MONEY).cast(pa.string())
    with pytest.raises(InvalidInput, match="within each other"):
        passes(where == "1", x=["1"])


@pytest.mark.parametrize("scale", [10**9, -(10**9)])
@pytest.mark.parametrize("where", [X > 0, X.isin([1]), pc.field("y") == X, X.cast(pa.int64()) > 0])
def test_a_column_of_an_absurd_scale_is_refused(scale, where):
    x = pa.array([1], pa.decimal128(38)).view(pa.decimal128(38, scale))
    with pytest.raises(InvalidInput, match="scale is beyond 76"):
        passes(where, x=x, y=[1.0])
    assert passes(X.is_valid(), x=x) == [True]


@pytest.mark.parametrize(("scale", "type"), [(60, pa.int64()), (-2, pa.decimal128(38, 38))])
def test_a_cast_between_distant_scales_is_refused(scale, type):
    x = pa.array([1], pa.decimal128(38)).view(pa.decimal128(38, scale))
    with pytest.raises(InvalidInput, match="over 38 apart"):
        passes(X.cast(type, safe=False) > 0, x=x)
    assert passes(X.cast(pa.float64()) > 0, x=x) == [True]


@pytest.mark.parametrize("text", ["1e-999999999", "1e999999999", "1e-7"])
def test_a_decimal_that_is_sent_or_imported_as_text_must_fit_its_type(text):
    constant = steps.Constant(steps.describe(MONEY), msgspec.Raw(msgspec.msgpack.encode([text])))
    with pytest.raises(InvalidInput, match="is not a decimal128"):
        steps.decode(msgspec.msgpack.encode([constant]))
    with pytest.raises(ValueError, match="is not a decimal128"):
        from_json([text], MONEY)


def test_an_imported_duration_is_not_written_out_in_a_million_digits():
    with pytest.raises(ValueError, match="is not a"):
        from_json(["PT1e999990S"], pa.duration("s"))
