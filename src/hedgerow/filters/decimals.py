"""Keeps Arrow within its table of powers of ten, which it reads unchecked when it rescales a decimal."""

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from hedgerow.errors import InvalidInput
from hedgerow.filters.comparisons import call, is_text

_DIGITS = {32: 9, 64: 18, 128: 38, 256: 76}
"""For each width, the largest power in its table."""


def require_usual_scale(type: pa.DataType) -> None:
    if types.is_decimal(type) and abs(type.scale) > _DIGITS[256]:
        raise InvalidInput(f"where cannot compute with {type}: its scale is beyond {_DIGITS[256]}")


def require_near_scales(old: pa.DataType, new: pa.DataType) -> None:
    """Of a cast. Any other type has the scale 0."""
    widths = [each.bit_width for each in (old, new) if types.is_decimal(each)]
    if widths and not (types.is_floating(old) or types.is_floating(new) or is_text(new)):
        most = _DIGITS[max(widths)]
        if abs(getattr(old, "scale", 0) - getattr(new, "scale", 0)) > most:
            raise InvalidInput(f"where cannot cast {old} to {new}: their scales are over {most} apart")


def readable(text: pc.Expression, type: pa.DataType) -> pc.Expression:
    """With words in the place of each number that Arrow cannot safely read as this type. The cast refuses those.

    It has `text` twice.
    """
    most = _DIGITS[type.bit_width] + min(type.scale, 0)
    half = most // 2
    exponents = "|".join(map(str, range(half + 1)))
    number = rf"[+-]?0*\.?((\d\.?){{0,{most}}}|(\d\.?){{0,{half}}}[eE][+-]?0*({exponents}))"
    words = f"a number with over {most} digits, or with an exponent and over {half} of either"
    text = text.cast(pa.binary())
    is_safe = pc.match_substring_regex(text, rf"^({number}|\D*)$")
    return call("if_else", is_safe, text, pc.scalar(words.encode()))
