from typing import Any, TypeAlias

_Buffer: TypeAlias = Any

def hash_strings(secret: bytes, offsets: _Buffer, text: _Buffer, /) -> bytes: ...
