"""How a message between members travels. A batch repeats its keys and names, so LZ4 takes over half of it."""

import pyarrow as pa
from msgspec import msgpack

from hedgerow.cluster.journal.addresses import Sender
from hedgerow.cluster.journal.consensus.messages import Message

_COMPRESSED_BYTES = 8 << 10
"""A lone caller's batch is shorter."""
_MARK = b"z"
"""No MessagePack array starts so. The plain size follows, in four bytes, and then a block of LZ4."""
_LZ4 = pa.Codec("lz4_raw")
_LETTER = msgpack.Decoder(tuple[Sender, Message])


def encode(sender: Sender, message: Message) -> bytes:
    if len(plain := msgpack.encode((sender, message))) < _COMPRESSED_BYTES:
        return plain
    return b"".join((_MARK, len(plain).to_bytes(4), _LZ4.compress(plain)))


def decode(body: bytes) -> tuple[Sender, Message]:
    if body.startswith(_MARK):
        body = _LZ4.decompress(memoryview(body)[5:], int.from_bytes(body[1:5]), asbytes=True)
    return _LETTER.decode(body)
