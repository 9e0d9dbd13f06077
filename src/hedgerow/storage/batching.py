"""Refs that send many callers' reads, or commits, to the store as one."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

from hedgerow.errors import InvalidInput
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Entry, Guard, Refs
from hedgerow.tasks import Batcher, Waiting, map_limited

_BATCH_BYTES = 256 << 10


class _Commit(NamedTuple):
    guards: Mapping[str, Guard]
    changes: Mapping[str, bytes | None]


class BatchingRefs:
    """One read and one commit are in flight at a time, so the busier the store is, the larger they grow.

    Every call waits for a batch that starts after it does, which keeps it linearizable.
    """

    def __init__(self, refs: Refs) -> None:
        self._refs = refs
        self._gets: Batcher[tuple[str, ...], list[Entry | None]] = Batcher(self._get_all)
        self._commits: Batcher[_Commit, int | None] = Batcher(self._commit_all)

    async def get(self, *keys: str) -> list[Entry | None]:
        return await self._gets.submit(keys)

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        return await self._refs.scan(start, end, limit)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        return await self._commits.submit(_Commit(guards, changes))

    async def _get_all(self, waiting: list[Waiting[tuple[str, ...], list[Entry | None]]]) -> None:
        groups: list[tuple[set[str], list[Waiting[tuple[str, ...], list[Entry | None]]]]] = []
        for each in waiting:
            if not groups or len(groups[-1][0]) + len(each.item) > MAX_TRANSACTION_KEYS:
                groups.append((set(), []))
            groups[-1][0].update(each.item)
            groups[-1][1].append(each)

        async def read(at: int) -> None:
            keys, members = groups[at]
            with _failing_only(members):
                found = dict(zip(keys, await self._refs.get(*keys), strict=True))
                for member in members:
                    member.answer.set_result([found[key] for key in member.item])

        await map_limited(read, range(len(groups)), 4)

    async def _commit_all(self, waiting: list[Waiting[_Commit, int | None]]) -> None:
        groups = [_Group()]
        for each in waiting:
            if not groups[-1].admit(each):
                groups.append(_Group())
                groups[-1].admit(each)
        await map_limited(self._commit_group, groups, 4)

    async def _commit_group(self, group: "_Group") -> None:
        with _failing_only(group.members):
            revision = await self._refs.commit(group.guards, group.changes)
            if revision is None and len(group.members) > 1:
                await map_limited(self._commit_group, map(_Group, group.members), 16)
                return
            for member in group.members:
                member.answer.set_result(revision)


@contextmanager
def _failing_only(members: Sequence[Waiting[Any, Any]]) -> Iterator[None]:
    """Keep one caller's mistake from the other groups, whose commits may be applied. An outage ends them all."""
    try:
        yield
    except (InvalidInput, ValueError) as error:
        for member in members:
            member.answer.set_exception(error)


class _Group:
    """Commits that give the same result together as one after another."""

    def __init__(self, first: Waiting[_Commit, int | None] | None = None) -> None:
        self.members: list[Waiting[_Commit, int | None]] = []
        self.guards: dict[str, Guard] = {}
        self.changes: dict[str, bytes | None] = {}
        self._size_bytes = 0
        if first:
            self.admit(first)

    def admit(self, waiting: Waiting[_Commit, int | None]) -> bool:
        guards, changes = waiting.item
        size_bytes = sum(len(value) for value in changes.values() if value)
        if self.members and (
            self._size_bytes + size_bytes > _BATCH_BYTES
            or max(len(self.guards) + len(guards), len(self.changes) + len(changes)) > MAX_TRANSACTION_KEYS
            or any(key in self.changes or self.guards.get(key, at) != at for key, at in guards.items())
            or any(key in self.changes or key in self.guards for key in changes)
        ):
            return False
        self.members.append(waiting)
        self.guards.update(guards)
        self.changes.update(changes)
        self._size_bytes += size_bytes
        return True
