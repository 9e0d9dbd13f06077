"""Decimals from text. Arrow looks up a power of ten by the text's exponent, unchecked, and so may crash."""

from decimal import Context, Decimal, Inexact, InvalidOperation

import pyarrow as pa


def as_decimal(text: str, type: pa.DataType) -> Decimal:
    """With the scale of the type, so that Arrow need not rescale it. Raises ValueError."""
    exact = Context(type.precision, traps=[Inexact, InvalidOperation])
    try:
        return exact.quantize(Decimal(text), Decimal((0, (1,), -type.scale)))
    except ArithmeticError:
        raise ValueError(f"{text!r:.80} is not a {type}") from None
