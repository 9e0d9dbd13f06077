"""An engine for many small operations at once, which share their calls to storage and decide as they would alone.

Every call waits for a shared one that starts after it does, which keeps it linearizable.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from math import inf
from typing import TypeAlias

from hedgerow.engine.core import Engine
from hedgerow.storage.refs import BULK_KEYS, LEADER_TERM, Entry, Guard, Refs
from hedgerow.util.tasks import Batcher, Waiting, map_limited

AT_ONCE = 250
"""How many operations one such engine should run at a time."""

_Get: TypeAlias = Waiting[tuple[str, ...], list[Entry | None]]
_Commit: TypeAlias = Waiting[tuple[Mapping[str, Guard], Mapping[str, bytes | None]], int | None]


def pooled(engine: Engine) -> Engine:
    return replace(engine, refs=PooledRefs(engine.refs))


class PooledRefs:
    def __init__(self, refs: Refs) -> None:
        self._refs = refs
        self._gets = Batcher(self._get_all)
        self._commits = Batcher(self._commit_all)

    async def get(self, *keys: str) -> list[Entry | None]:
        return await self._gets.submit(keys)

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        return await self._refs.scan(start, end, limit, most_bytes)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        return await self._commits.submit((guards, changes))

    async def _get_all(self, waiting: list[_Get]) -> None:
        """One caller's keys stay together, since they must be of one instant. `LEADER_TERM` may make only its own
        stale.
        """
        groups: list[tuple[dict[str, None], list[_Get]]] = []
        for each in sorted(waiting, key=lambda each: LEADER_TERM in each.item):
            last = groups[-1][0] if groups else None
            if (
                last is None
                or len(last) + len(each.item) > BULK_KEYS
                or (LEADER_TERM in last) != (LEADER_TERM in each.item)
            ):
                groups.append(({}, []))
            groups[-1][0].update(dict.fromkeys(each.item))
            groups[-1][1].append(each)
        await map_limited(lambda group: self._get(*group), groups)

    async def _get(self, keys: dict[str, None], members: list[_Get]) -> None:
        found = dict(zip(keys, await self._refs.get(*keys), strict=True))
        for each in members:
            each.answer.set_result([found[key] for key in each.item])

    async def _commit_all(self, waiting: list[_Commit]) -> None:
        groups = [_Group()]
        for each in waiting:
            if not groups[-1].admit(each):
                groups.append(_Group())
                groups[-1].admit(each)
        await map_limited(self._commit, [group.members for group in groups])

    async def _commit(self, members: Sequence[_Commit]) -> None:
        """If a guard fails, each half tries again, until the commit that has it is alone."""
        guards = {key: guard for each in members for key, guard in each.item[0].items()}
        changes = {key: value for each in members for key, value in each.item[1].items()}
        if (revision := await self._refs.commit(guards, changes)) or len(members) == 1:
            for each in members:
                each.answer.set_result(revision)
        else:
            await map_limited(self._commit, [members[: len(members) // 2], members[len(members) // 2 :]])


@dataclass
class _Group:
    """Commits that give the same result together as one after another, in any order."""

    members: list[_Commit] = field(default_factory=list)
    guards: dict[str, Guard] = field(default_factory=dict)
    changed: set[str] = field(default_factory=set)

    def admit(self, commit: _Commit) -> bool:
        guards, changes = commit.item
        keys = max(len(self.guards) + len(guards), len(self.changed) + len(changes))
        if self.members and keys > BULK_KEYS:
            return False
        if any(key in self.changed or self.guards.get(key, at) != at for key, at in guards.items()):
            return False
        if any(key in self.changed or key in self.guards for key in changes):
            return False
        self.members.append(commit)
        self.guards.update(guards)
        self.changed.update(changes)
        return True
