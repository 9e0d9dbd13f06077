"""A `width` of 0 means text or bytes, which have `offsets`. Each raises `ValueError` for what does not fit."""

def encode(
    offsets: object, data: object, width: int, first: int, count: int, page_bytes: int, /
) -> tuple[int, list[int], list[int], memoryview]:
    """The bytes of these values in an array, then the starts, offsets and bytes of their pages."""

def expand(
    pages: object,
    starts: list[int],
    offsets: list[int],
    width: int,
    count: int,
    nbytes: int,
    page_bytes: int,
    /,
) -> tuple[bytes, bytes, bool]:
    """The offsets and data of an array, and whether it is ASCII text.

    The pages may have any form, but must be cut as `encode` cuts them, and be no larger than their plain form.
    """

def gather(offsets: bytes, data: bytes, width: int, order: object, /) -> tuple[bytes, bytes]: ...
def length_range(offsets: object, /) -> tuple[int, int]: ...
def may_contain(pages: memoryview, offsets: list[int], byte: bytes, /) -> bool: ...
