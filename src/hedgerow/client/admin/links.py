"""Naming places, and going through the links that refs show: to count, check or absorb them."""

import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Checked, Finding
from hedgerow.client.links.fetching import Unread, fetch, listed
from hedgerow.client.reading.streams import Source, prefetch
from hedgerow.client.session import Session
from hedgerow.errors import NotFound, SourceChanged, Unavailable
from hedgerow.format import payloads
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.links import LINK
from hedgerow.format.segment import MAX_ROWS, part_bounds
from hedgerow.service import messages
from hedgerow.service.links import Absorb, ListPlaces, ListUnread, NamePlace

_BATCH_BYTES = 24 << 20
_BATCHES_AT_ONCE = 4
_MOST_FINDINGS = 1000


class LinksLeftOut(UserWarning):
    """A backup has links, and not their audio."""


class Absorbed(NamedTuple):
    clips: int
    bytes: int
    left_out: int


def places(session: Session) -> dict[str, str]:
    return {name: place.root for name, place in session.call(ListPlaces()).items()}


def add(session: Session, name: str, place: str) -> str:
    """Returns the place as it is kept."""
    root = place.rstrip("/") if "://" in place or not place else os.path.abspath(place)
    known = session.call(ListPlaces()).get(name)
    session.call(NamePlace(name, root, known.revision if known else 0))
    return root


def absorb(
    session: Session,
    ref: str,
    on_problem: Callable[[SourceChanged], object],
    progress: Callable[[int], object] = lambda _: None,
) -> Absorbed:
    """A clip that cannot be had does not stop the others. `progress` gets the bytes of each batch."""

    def store(batch: list[Unread]) -> tuple[list[int], list[SourceChanged]]:
        found = fetch(batch)
        good = [(it.link, data) for it, data in zip(batch, found, strict=True) if isinstance(data, bytes)]
        if good:
            columns = [pa.array(each, pa.binary()) for each in zip(*good, strict=True)]
            session.call(Absorb(), pa.table(columns, ["link", "payload"]))
        return [len(data) for _, data in good], _failures(found)

    done = Absorbed(0, 0, 0)
    for sizes, failures in prefetch(store, unabsorbed(session, ref), _BATCHES_AT_ONCE):
        done = Absorbed(done.clips + len(sizes), done.bytes + sum(sizes), done.left_out + len(failures))
        progress(sum(sizes))
        for failure in failures:
            on_problem(failure)
    return done


def unabsorbed(session: Session, ref: str) -> Iterator[list[Unread]]:
    """In batches, the clips of a ref that only their sources have."""
    return _batches(_unread(session, ref, defaultdict(int)))


def check(session: Session, report: Checked) -> Checked:
    """Reads the source of each clip that a branch or pin shows, and adds to the report."""

    def read(batch: list[Unread]) -> tuple[int, list[SourceChanged]]:
        return len(batch), _failures(fetch(batch))

    try:
        for clips, failures in prefetch(read, _batches(_unread_anywhere(session)), _BATCHES_AT_ONCE):
            report.linked += clips
            report.changed_sources += len(failures)
            room = max(_MOST_FINDINGS - len(report.findings), 0)
            report.findings += [Finding("source", each.place, str(each)) for each in failures[:room]]
    except Unavailable as error:
        if not (report.missing or report.damaged):
            raise
        report.findings.append(Finding("source", "", f"not every source was read: {error}"))
    return report


def count(session: Session) -> int:
    """Of the clips that branches and pins show, those that only their sources have."""
    return sum(map(len, _unread_anywhere(session)))


def left_out(count: int) -> str:
    clips = "1 linked clip, which lasts" if count == 1 else f"{count:,} linked clips, which last"
    return f"the audio of {clips} only as long as the source: `hedgerow link absorb REF` stores it"


def _failures(found: Iterable[bytes | SourceChanged]) -> list[SourceChanged]:
    return [each for each in found if isinstance(each, SourceChanged)]


def _batches(pages: Iterable[pa.ChunkedArray]) -> Iterator[list[Unread]]:
    for unread in map(listed, pages):
        sizes = np.array([payloads.size_of(each.link) for each in unread])
        yield from (unread[start:stop] for start, stop in pairwise(part_bounds(sizes, _BATCH_BYTES)))


def _unread_anywhere(session: Session) -> Iterator[pa.ChunkedArray]:
    """A row comes once, however many refs show it."""
    heads, after, has_places = set[str](), "", bool(places(session))
    while has_places and (page := session.call(messages.ListRefs(after, False))):
        heads.update(ref.head for ref in page)
        after = page[-1].name
    seen = defaultdict[int, int](int)
    for head in heads:
        with suppress(NotFound):  # Its branch was deleted and collected meanwhile.
            yield from _unread(session, head, seen)


def _unread(session: Session, ref: str, seen: defaultdict[int, int]) -> Iterator[pa.ChunkedArray]:
    commit = session.call(messages.Describe(ref))
    for ranges in Source(session, commit.id, commit.rows).linked():
        new = _unseen(ranges, seen)
        for at in range(0, len(new), MAX_ROWS):
            asked = pa.table({"address": new[at : at + MAX_ROWS]})
            if found := session.exchange_links(ListUnread(commit.id), asked)[1]:
                yield found[LINK]


def _unseen(ranges: pa.Table, seen: defaultdict[int, int]) -> I64:
    """`seen` has a bit for each position, by segment."""
    found = [np.zeros(0, np.int64)]
    for start, stop in zip(ranges["start"].to_pylist(), ranges["stop"].to_pylist(), strict=True):
        number, first = divmod(start, 1 << POSITION_BITS)
        if new := ((1 << stop - start) - 1) & ~(seen[number] >> first):
            seen[number] |= new << first
            bits = np.frombuffer(new.to_bytes((stop - start + 7) // 8, "little"), np.uint8)
            found.append(start + np.flatnonzero(np.unpackbits(bits, bitorder="little")))
    return np.concatenate(found)
