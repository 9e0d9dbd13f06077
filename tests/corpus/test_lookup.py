"""An import that fails closes its maps while threads that read ahead may still use them."""

import sqlite3
import threading

import pytest

from hedgerow.corpus.lookup import Lookup


@pytest.mark.parametrize(
    "use",
    [
        lambda it: it.add("b", 2),
        lambda it: it.put("a", 2),
        lambda it: it.get("a"),
        lambda it: it.starting("a"),
        lambda it: next(it.items()),
    ],
)
def test_a_map_is_not_closed_under_a_statement(use):
    """That would crash the interpreter, so here the end only takes note."""

    def begin_to_close(_statement):
        closer.start()
        closer.join(0.2)
        events.append("used")

    class Watched:
        execute = property(lambda _: db.execute)

        def close(self):
            events.append("closed")

    (lookup := Lookup()).add("a", 1)
    db, lookup._db, events = lookup._db, Watched(), []
    closer = threading.Thread(target=lookup.__exit__)
    db.set_trace_callback(begin_to_close)
    use(lookup)
    closer.join()
    db.close()
    assert events == ["used", "closed"]
    with pytest.raises(sqlite3.ProgrammingError):
        use(lookup)
