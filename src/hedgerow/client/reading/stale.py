"""Asking for a commit's stale values."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from hedgerow.api.limits import key_column, keys_by_producer
from hedgerow.client.session import Session
from hedgerow.enrich.protocol import FindStale, Stale


def reads_may_note(session: Session) -> bool:
    """On a folder, a write would wait for the writers, and take their turn from another host."""
    return session.is_remote


def pages(
    session: Session,
    commit: str,
    producer: str,
    keys: Sequence[str],
    *,
    with_ids: bool = False,
    is_run: bool = False,
) -> Iterator[tuple[Stale, pa.Table]]:
    may_note = is_run or reads_may_note(session)
    start: int | None = 0
    while start is not None:
        page, rows = session.exchange(FindStale(commit, producer, tuple(keys), start, with_ids, may_note))
        assert rows is not None
        yield page, rows
        start = page.rest


def counts(session: Session, commit: str, columns: Iterable[str]) -> dict[str, int]:
    """For those of these "producer/key"s that have any."""
    found = Counter[str]()
    for producer, keys in keys_by_producer(sorted(columns)).items():
        for page, _ in pages(session, commit, producer, keys):
            found.update({key_column(producer, key): count for key, count in page.counts.items() if count})
    return dict(found)
