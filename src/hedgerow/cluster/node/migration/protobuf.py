"""As much of protocol buffers as etcd's files need."""

from collections.abc import Iterator
from typing import Any


def encode(*values: int | bytes) -> bytes:
    """A protocol buffer whose fields are numbered from 1."""

    def varint(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)

    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in enumerate(values, start=1)
    )


def message(data: bytes) -> dict[int, Any]:
    return dict(fields(data))


def fields(data: bytes) -> Iterator[tuple[int, Any]]:
    """The numbered fields of a protocol buffer. etcd's have only integers and byte strings."""
    at = 0
    while at < len(data):
        tag = data[at]
        value = shift = 0
        while True:
            at += 1
            value |= (data[at] & 127) << shift
            if data[at] < 128:
                break
            shift += 7
            if shift > 63:
                raise ValueError("an integer is too long")
        at += 1
        if tag & 7 == 0:
            yield tag >> 3, value
        elif tag & 7 == 2:
            yield tag >> 3, data[at : at + value]
            at += value
        else:
            raise ValueError("unknown wire type")
