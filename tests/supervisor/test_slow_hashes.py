"""Members can be compared even if hashing them in turn takes longer than the time between compactions."""

import asyncio
from types import SimpleNamespace

import pytest

from hedgerow.cluster.supervisor import agreement
from hedgerow.cluster.supervisor.etcd import Hash


class Members:
    """Equal members on a clock of their own. Every 10 s they compact what is 10 s old."""

    def __init__(self, now, hash_seconds):
        self.now, self.hash_seconds = now, hash_seconds
        self.hashing = self.most_hashing = 0

    def to(self, *_):
        return self

    async def commit(self, _, changes):
        [self.token], self.written_at = changes.values(), self.now

    async def peek(self, *_):
        return SimpleNamespace(value=self.token, mod_revision=1)

    async def hash(self, *_):
        began, compacted = self.now, self.now // 10 * 10 - 10
        if compacted > self.written_at:
            return None
        self.hashing += 1
        self.most_hashing = max(self.most_hashing, self.hashing)
        await asyncio.sleep(0)
        self.hashing -= 1
        self.now = began + self.hash_seconds
        return Hash(compacted, compacted)


def two_tries(monkeypatch, members):
    monkeypatch.setattr(agreement, "monotonic", lambda: members.now)
    comparer = agreement.Comparer(members, "test")
    return asyncio.run(comparer.alike("abcde")) or asyncio.run(comparer.alike("abcde"))


@pytest.mark.parametrize("hash_seconds", [1, 2, 3, 6, 12, 19])
def test_five_members_are_compared_however_long_a_hash_takes(monkeypatch, hash_seconds):
    for start in range(100, 110):
        assert two_tries(monkeypatch, Members(start, hash_seconds)) == [set("abcde")]


def test_quick_hashes_stall_one_member_at_a_time(monkeypatch):
    for start in range(100, 110):
        two_tries(monkeypatch, members := Members(start, 1))
        assert members.most_hashing == 1


def test_a_routine_comparison_gives_up_rather_than_stall_several_members(monkeypatch):
    members = Members(100, 6)
    monkeypatch.setattr(agreement, "monotonic", lambda: members.now)
    assert asyncio.run(agreement.Comparer(members, "test").alike("abcde", urgent=False)) == []
    assert members.most_hashing == 1
