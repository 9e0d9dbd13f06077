"""Giving values another type, which the caller has asked for."""

import pyarrow as pa
from pyarrow import types

from hedgerow.errors import InvalidInput
from hedgerow.values.layout import canonical
from hedgerow.values.logical import storage_type

_KINDS = (
    lambda t: types.is_integer(t) or types.is_floating(t) or types.is_decimal(t),
    lambda t: types.is_binary(t) or types.is_fixed_size_binary(t),
    lambda t: types.is_timestamp(t) and t.tz is None,
    lambda t: types.is_timestamp(t) and t.tz is not None,
    types.is_date,
    types.is_time,
    types.is_duration,
)


def converted(column: pa.ChunkedArray, type: pa.DataType) -> pa.Array:
    """The same values in a logical type. A float is rounded to a narrower float; any other change is refused."""
    try:
        _require_room(array := canonical(column), type)
        return array.cast(type, safe=False)  # The safe cast refuses large integers that a float does hold.
    except pa.ArrowException as error:
        raise InvalidInput(str(error)) from None


def _require_room(array: pa.Array, type: pa.DataType) -> None:
    """Even Arrow's safe cast parses text, drops fields, assumes zones and overflows floats."""
    import pyarrow.compute as pc  # It is slow to load.

    array, type = getattr(array, "storage", array), storage_type(type)
    own = array.type
    if own == type or types.is_null(own):
        return
    if types.is_struct(own) and types.is_struct(type) and set(own.names) <= set(type.names):
        for name, member in zip(own.names, array.flatten(), strict=True):
            _require_room(member, type.field(name).type)
    elif _is_list(own) and _is_list(type):
        _require_room(array.flatten(), type.value_type)
    elif not any(is_kind(own) and is_kind(type) for is_kind in _KINDS):
        raise InvalidInput(f"{own} is another kind of value than {type}")
    else:
        if types.is_floating(own) and types.is_floating(type):
            changed = pc.not_equal(*(pc.is_inf(it.cast(pa.float64())) for it in (array, array.cast(type))))
        else:
            array = array.cast(pa.float64()) if types.is_floating(own) else array
            is_safe = not (types.is_integer(own) and types.is_floating(type))
            changed = pc.not_equal(array, array.cast(type, safe=is_safe).cast(array.type))
        if len(unfit := array.filter(changed)):
            raise InvalidInput(f"{type} cannot hold {unfit[0]}")


def _is_list(type: pa.DataType) -> bool:
    return bool(types.is_list(type) or types.is_fixed_size_list(type))
