"""Naming places, and going through the links that commits show: to count, check or absorb them."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.outcomes import Checked, Commit, Finding
from hedgerow.client.links.fetching import Unread, fetch, listed
from hedgerow.client.links.sources import Retries
from hedgerow.client.reading.streams import Source, prefetch
from hedgerow.client.session import Session
from hedgerow.errors import NotFound, SourceChanged, Unauthorized, Unavailable
from hedgerow.format import payloads
from hedgerow.format.claims import I64
from hedgerow.format.payloads import LINK
from hedgerow.format.segment import MAX_ROWS, part_bounds
from hedgerow.service import messages
from hedgerow.service.audio import (
    Absorb,
    ListAllUnread,
    ListPlaces,
    ListUnread,
    ListUnreadIds,
    NamePlace,
    Secure,
)
from hedgerow.util.paths import absolute

_BATCH_BYTES = 24 << 20
_LEAST_BYTES = 2 * _BATCH_BYTES // MAX_ROWS
"""A smaller clip counts as this, so that a batch fits a request."""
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
    root = place.rstrip("/") if "://" in place or not place else absolute(place)
    known = session.call(ListPlaces()).get(name)
    session.call(NamePlace(name, root, known.revision if known else 0))
    return root


def absorb(
    session: Session,
    ref: str | None,
    on_problem: Callable[[SourceChanged], object],
    progress: Callable[[int], object] = lambda _: None,
) -> Absorbed:
    """A clip that cannot be had does not stop the others. `progress` gets the bytes of each batch."""
    patience = Retries(session.timeout)

    def store(batch: list[Unread]) -> tuple[list[int], list[SourceChanged]]:
        is_safe = session.fetch(Secure(), pa.table({"link": [it.link for it in batch]}))["is_safe"]
        batch = [it for it, stays in zip(batch, is_safe.to_pylist(), strict=True) if not stays]
        found = fetch(batch, patience) if batch else []
        good = [(it.link, data) for it, data in zip(batch, found, strict=True) if isinstance(data, bytes)]
        send(session, good)
        return [len(data) for _, data in good], _failures(found)

    done = Absorbed(0, 0, 0)
    for sizes, failures in prefetch(store, unabsorbed(session, ref, True), _BATCHES_AT_ONCE):
        done = Absorbed(done.clips + len(sizes), done.bytes + sum(sizes), done.left_out + len(failures))
        progress(sum(sizes))
        for failure in failures:
            on_problem(failure)
    return done


def send(session: Session, clips: Sequence[tuple[bytes, bytes]]) -> None:
    """Absorb these links, each with its bytes."""
    if clips:
        columns = [pa.array(each, pa.binary()) for each in zip(*clips, strict=True)]
        session.call(Absorb(), pa.table(columns, ["link", "payload"]))


def unabsorbed(session: Session, ref: str | None, with_absorbed: bool = False) -> Iterator[list[Unread]]:
    """In batches, the clips of a ref, or of any commit, that only their sources have."""
    pages = _unread_anywhere(session, with_absorbed) if ref is None else _unread(session, ref, with_absorbed)
    return (listed(batch["unread"]) for batch in _batches(pages))


def unabsorbed_among(session: Session, ids: pa.ChunkedArray, commit: str = "") -> Iterator[list[Unread]]:
    """The same for the rows with these ids, in a commit and its past, or else on any branch."""
    asked = (pa.table({"id": ids[at : at + MAX_ROWS]}) for at in range(0, len(ids), MAX_ROWS))
    pages = filter(None, (session.exchange(ListUnreadIds(commit), each)[1] for each in asked))
    return (listed(batch["unread"]) for batch in _batches(pages))


def mend(session: Session, request: messages.ImportRows, commit: Commit, rows: pa.Table) -> set[str]:
    """After an import by link, store the clips whose rows had an older link that is dead. Returns their ids."""
    if not (commit.unchanged or request.replace or request.restore) or LINK not in rows.column_names:
        return set()
    given, dead = {id: at for at, id in enumerate(rows["id"].to_pylist())}, set[str]()
    patience = Retries(session.timeout)

    def has_moved(old: Unread) -> bool:
        new = rows[LINK][at := given[old.id]].as_py()  # It has no key yet.
        is_elsewhere = new and new[payloads.KEY_BYTES :] != old.link[payloads.KEY_BYTES :]
        return bool(is_elsewhere) and old.link.startswith(payloads.key_of(rows["payload"][at].as_py()))

    for batch in unabsorbed_among(session, rows["id"], commit.id):
        if older := list(filter(has_moved, batch)):
            dead.update(
                it.id
                for it, data in zip(older, fetch(older, patience), strict=True)
                if not isinstance(data, bytes)
            )
    if dead:
        stored = rows.filter([id in dead for id in rows["id"].to_pylist()]).drop_columns(LINK)
        session.operate(replace(request, op_id=f"{request.op_id}/stored"), stored)
    return dead


def check(session: Session, report: Checked) -> Checked:
    """Reads the source of each clip that any commit shows, and adds to the report."""
    patience = Retries(session.timeout)
    try:
        failed = [np.zeros(0, np.int64)]
        for addresses, failures in _read_sources(_unread_anywhere(session, report=report), patience):
            report.linked += len(addresses)
            failed.append(addresses[list(failures)])
        left = np.sort(np.concatenate(failed))
        for head in _heads(session) if len(left) else ():
            with suppress(NotFound, Unauthorized):  # It was collected meanwhile, or is restricted.
                left = _report_shown(session, head, left, report, patience) if len(left) else left
        report.changed_in_history = len(left)
    except Unavailable as error:
        if not (report.missing or report.damaged):
            raise
        report.findings.append(Finding("source", "", f"not every source was read: {error}"))
    return report


def count(session: Session) -> int:
    """Of the clips that any commit shows, those that only their sources have."""
    return sum(map(len, _unread_anywhere(session)))


def left_out(count: int) -> str:
    clips = "1 linked clip, which lasts" if count == 1 else f"{count:,} linked clips, which last"
    return f"the audio of {clips} only as long as the source: `hedgerow link absorb` stores it"


def _failures(found: Iterable[bytes | SourceChanged]) -> list[SourceChanged]:
    return [each for each in found if isinstance(each, SourceChanged)]


def _read_sources(
    pages: Iterable[pa.Table], patience: Retries
) -> Iterator[tuple[I64, dict[int, SourceChanged]]]:
    """The addresses of each batch, and its failures by their indexes."""

    def read(batch: pa.Table) -> tuple[I64, dict[int, SourceChanged]]:
        found = enumerate(fetch(listed(batch["unread"]), patience))
        return batch["address"].to_numpy(), {at: it for at, it in found if isinstance(it, SourceChanged)}

    return prefetch(read, _batches(pages), _BATCHES_AT_ONCE)


def _report_shown(session: Session, head: str, failed: I64, report: Checked, patience: Retries) -> I64:
    """Reports those of these ascending addresses that the commit shows, and returns the others.

    Their sources are tried again, since the errors of a whole corpus would not have fitted in memory.
    """
    is_shown = np.zeros(len(failed), bool)
    for ranges in filter(None, Source(session, head, session.call(messages.Describe(head)).rows).linked()):
        for start, stop in zip(
            failed.searchsorted(ranges["start"]), failed.searchsorted(ranges["stop"]), strict=True
        ):
            is_shown[start:stop] = True
    for _, failures in _read_sources(_unread_at(session, head, failed[is_shown]), patience):
        report.changed_sources += len(failures)
        room = max(_MOST_FINDINGS - len(report.findings), 0)
        report.findings += [Finding("source", each.place, str(each)) for each in failures.values()][:room]
    return failed[~is_shown]


def _heads(session: Session) -> set[str]:
    heads, after = set[str](), ""
    while page := session.call(messages.ListRefs(after, False)):
        heads.update(ref.head for ref in page)
        after = page[-1].name
    return heads


def _batches(pages: Iterable[pa.Table]) -> Iterator[pa.Table]:
    for page in pages:
        sizes = np.array([payloads.size_of(each.link) for each in listed(page["unread"])])
        yield from (
            page[start:stop] for start, stop in pairwise(part_bounds(sizes.clip(_LEAST_BYTES), _BATCH_BYTES))
        )


def _unread_anywhere(
    session: Session, with_absorbed: bool = False, report: Checked | None = None
) -> Iterator[pa.Table]:
    """A row comes once, however many commits show it."""
    after, has_more = 0, bool(places(session))
    while has_more:
        (after, lost), found = session.exchange(ListAllUnread(after, with_absorbed))
        has_more = after > 0
        if lost and report:
            report.findings.append(Finding("source", "", "not every source was read: some links are lost"))
        if found:
            yield found


def _unread(session: Session, ref: str, with_absorbed: bool) -> Iterator[pa.Table]:
    commit = session.call(messages.Describe(ref))
    for ranges in filter(None, Source(session, commit.id, commit.rows).linked()):
        rows = np.concatenate(list(map(np.arange, ranges["start"].to_pylist(), ranges["stop"].to_pylist())))
        yield from _unread_at(session, commit.id, rows, with_absorbed)


def _unread_at(
    session: Session, commit: str, addresses: I64, with_absorbed: bool = False
) -> Iterator[pa.Table]:
    for at in range(0, len(addresses), MAX_ROWS):
        asked = pa.table({"address": addresses[at : at + MAX_ROWS]})
        if found := session.exchange(ListUnread(commit, with_absorbed), asked)[1]:
            yield found
