"""Memory for clips is used again only once nothing can read it."""

import pyarrow as pa

from hedgerow.client.http.holders import Rooms


def test_a_room_comes_back_with_the_last_view_of_it():
    rooms, size = Rooms(), 2 << 20
    whole = pa.py_buffer(rooms.take(size)[8:])
    address, part = whole.address - 8, pa.Array.from_buffers(pa.uint8(), 4, [None, whole]).slice(1)
    del whole
    other = pa.py_buffer(rooms.take(size))
    assert other.address != address
    del part
    again = pa.py_buffer(rooms.take(size - 1000))
    assert (again.address, again.size) == (address, size - 1000)
