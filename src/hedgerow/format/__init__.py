"""The stored format of docs/reference/format.md: encoding and decoding, with no I/O."""

from hedgerow.errors import HedgerowError

VERSION = 6
"""What this release writes. It reads every earlier format as it is."""


def check_version(version: int) -> None:
    if not 1 <= version <= VERSION:
        raise HedgerowError(
            f"the store holds data of format {version}; this release reads formats 1 to {VERSION}"
        )
