"""Which holder a client asks for which range of a chunk."""

import pytest

from hedgerow.client.http.holders import PlanReader, _Wanted
from hedgerow.client.http.nodes import Nodes
from hedgerow.service.audio import ASK, GRANT_BYTES
from hedgerow.storage.coding.pieces import FULL_BYTES, Cut

PIECE = Cut(FULL_BYTES, 3).piece_bytes


def divided(offset, size, down=(), cut=None):
    """Each range's offset and length, and its holder's position in the row."""
    nodes = Nodes([("127.0.0.1", port) for port in range(5)], None)
    reader, usable = (
        PlanReader(nodes),
        [None if at in down else it for at, it in enumerate(nodes.all.values())],
    )
    reader._cuts.update({b"part": cut} if cut else {})
    wanted = _Wanted(b"part", bytes(GRANT_BYTES), range(5), offset, memoryview(bytearray(size)))
    shares = reader._divide([wanted], usable, 3, is_last=False)
    return shares and sorted(
        (*ASK.unpack(ask.packed)[1:3], node.address[1]) for node in shares for ask in shares[node]
    )


def test_a_chunk_is_divided_where_its_pieces_end():
    assert divided(PIECE - 10, PIECE + 30) == [(PIECE - 10, 10, 0), (PIECE, PIECE, 1), (2 * PIECE, 20, 2)]
    assert divided(60, 100, cut=Cut(256, 2)) == [(60, 68, 0), (128, 32, 1)]


def test_a_range_is_asked_of_k_others_if_so_many_are_up():
    assert divided(5, 10, down={0, 2}) == [(5, 10, 1), (5, 10, 3), (5, 10, 4)]


def test_the_range_of_a_holder_that_is_down_goes_to_another():
    assert divided(5, 10, down={0, 1, 2, 4}) == [(5, 10, 3)]
    assert divided(5, 10, down=range(5)) is None


@pytest.mark.parametrize("size_bytes", [0, 1, 20_000])
def test_a_whole_copy_is_asked_for_in_one_range_though_a_holders_is_cut_short(size_bytes):
    assert divided(100, 9000, down={0, 2}, cut=Cut(size_bytes, 1)) == [(100, 9000, 1)]
