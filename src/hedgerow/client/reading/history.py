"""Reading a log. A commit names only its parents, so a long log is read in stretches, from several commits at once."""

import sys
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from itertools import chain, dropwhile, islice, pairwise, takewhile

from hedgerow.api.outcomes import Commit
from hedgerow.client.reading.streams import StaysFailed, prefetch
from hedgerow.client.session import Session
from hedgerow.errors import InvalidInput
from hedgerow.service.messages import (
    Describe,
    FindCommit,
    ListCommits,
    ListSampleCommits,
    ListWaypoints,
    LogPage,
)

_FIRST_PAGES = 32, 128, 512
"""Most callers want only the newest commits."""
_PAGE = 2000
_END = datetime.max.replace(tzinfo=UTC)
_STRETCHES_AT_ONCE = 16
_MOST_AHEAD = 8192
"""The most commits of one stretch that are read before their turn."""


def log(
    session: Session,
    ref: str,
    limit: int | None,
    merged: bool,
    since: datetime | None,
    until: datetime | None,
    sample_id: str | None,
) -> Iterator[Commit]:
    if limit is not None and (not isinstance(limit, int) or limit < 0):
        raise InvalidInput(f"limit must be a whole number, not {limit!r}")
    first = datetime.min.replace(tzinfo=UTC) if since is None else instant("since", since)
    last = _END if until is None else instant("until", until)
    limit = sys.maxsize if limit is None else min(limit, sys.maxsize)
    commits: Iterable[Commit]
    head, has_passed = None, last <= (now := datetime.now(UTC))
    if since or until:  # From now on, nothing lands with a stamp that this covers and that has passed.
        head = session.call(FindCommit(ref, last) if has_passed else FindCommit(ref, _END, now))
    if sample_id is not None:
        commits = session.call(ListSampleCommits(ref, sample_id, merged))
    elif until is None:
        commits = _walk(session, head or session.call(Describe(ref)).id, limit, merged)
    elif merged:  # A commit of that time may have been merged at any time since.
        commits = _walk(session, session.call(Describe(ref)).id, sys.maxsize, merged)
    else:
        commits = _walk(session, head, limit if has_passed else sys.maxsize, merged) if head else ()
        last = _END if has_passed else last  # They were made by then, whatever a fast clock has stamped.
    commits = dropwhile(lambda commit: _is_after(commit, last), commits)
    return StaysFailed(islice(takewhile(lambda commit: commit.stamp >= first, commits), limit))


def _is_after(commit: Commit, until: datetime) -> bool:
    if commit.time <= until < commit.stamp:
        raise InvalidInput(
            f"the clocks disagreed about {until}: the commit {commit.id} is stamped {commit.stamp}, "
            f"but its writer's clock read {commit.time}. Give the id of the commit that you mean"
        )
    return commit.stamp > until


def commit_at(session: Session, ref: str, at: datetime) -> str | None:
    """To the store the last time of all means now, so the one before it is asked for."""
    return session.call(FindCommit(ref, min(instant("at", at), _END - datetime.resolution)))


def instant(what: str, given: object) -> datetime:
    """A time without a zone is local, as it is to `datetime` itself."""
    if not isinstance(given, datetime):
        raise InvalidInput(f"{what} must be a datetime, not {given!r:.80}")
    try:
        return datetime.combine((utc := given.astimezone(UTC)).date(), utc.timetz())  # Not pandas' subclass.
    except (ValueError, OverflowError, OSError) as error:
        raise InvalidInput(f"{what} is out of range: {error}") from None


def _walk(session: Session, head: str, limit: int, merged: bool) -> Iterator[Commit]:
    frontier = [head]

    def passing(pages: Iterator[LogPage]) -> Iterator[Commit]:
        nonlocal frontier, limit
        for page in pages:
            yield from page.commits
            frontier, limit = page.frontier, limit - len(page.commits)

    for size in _FIRST_PAGES:
        yield from passing(_pages(session, frontier, min(size, limit), merged))
    if frontier and limit > _PAGE and not merged:
        yield from passing(_stretched(session, frontier[0], limit))
    yield from passing(_pages(session, frontier, limit, merged))


def _pages(session: Session, frontier: list[str], count: int, merged: bool = False) -> Iterator[LogPage]:
    while frontier and count:
        page = session.call(ListCommits(frontier, min(count, _PAGE), merged))
        yield page
        frontier, count = page.frontier, count - len(page.commits)


def _stretched(session: Session, start: str, limit: int) -> Iterator[LogPage]:
    """Some of the pages from `start`. A stretch counts only if it begins where the last one led."""

    def read(stretch: tuple[str, int]) -> tuple[list[LogPage], int]:
        first, count = stretch
        return list(_pages(session, [first], min(count, _MOST_AHEAD))), max(count - _MOST_AHEAD, 0)

    frontier = [start]
    for pages, unread in prefetch(read, _stretches(session, start, limit), _STRETCHES_AT_ONCE):
        if [pages[0].commits[0].id] != frontier:
            return
        for page in chain(pages, _pages(session, pages[-1].frontier, unread)):
            yield page
            frontier = page.frontier


def _stretches(session: Session, start: str, limit: int) -> Iterator[tuple[str, int]]:
    """The first commit and the length of each."""
    while limit and len(waypoints := session.call(ListWaypoints(start))) > 1:
        for (first, depth), (_, next_depth) in pairwise(waypoints):
            if count := min(depth - next_depth, limit):
                yield first, count
                limit -= count
        start = waypoints[-1][0]
    if limit:
        yield start, limit
