"""The journal's members in the simulator, as they are, and with each of their rules taken out."""

import inspect

import pytest
from journal_world import World

from hedgerow.cluster.journal.consensus import election, key_map, leadership, member, replica

STORM_MILLISECONDS = 20_000

MUTATIONS = {
    "votes at once after a restart": (
        replica,
        "self._seat = self._witness.seat",
        "self._seat = standing.seats.get(me) if standing.is_sound else None",
    ),
    "any term makes a voter": (replica, "self.known_seat(self.me).life == self._life and ", ""),
    "votes without the opening batch": (replica, " and end.term == append.term", ""),
    "follows an older term": (replica, "if term < self.standing.promise:", "if False:"),
    "a better journal gives its vote": (replica, "self.chain.tail <= request.tail or", "True or"),
    "acknowledges before the sync": (
        replica,
        "self._held.append((receiver, message))",
        "self._held.append((receiver, message)); self._letters.append((receiver, message))",
    ),
    "any snapshot is taken": (
        replica,
        "(snapshot.life, snapshot.replaces) == (self._life, self.chain.committed)",
        "True",
    ),
    "a majority starts cold": (election, "names.issuperset(needed)", "self._is_enough(names)"),
    "another store's journal counts": (
        election,
        "return bool(store and other and store != other)",
        "return False",
    ),
    "serves before its opening batch": (leadership, "self._chain.committed.term == self.term", "True"),
    "reads are not confirmed": (member, "reads[0].round <= confirmed", "True"),
    "failed guards are not confirmed": (member, " and flights[0].round <= confirmed", ""),
    "guards ignore what is in flight": (key_map, "drafted.get(key) or stored(key)", "stored(key)"),
}


def storm(seed):
    world = World(seed, (3, 3, 5, 5, 1)[seed % 5])
    world.storm(STORM_MILLISECONDS)
    return world


def plant(monkeypatch, module, old, new):
    """Swap the code of the module's functions and methods for that of its source with one edit."""
    source = inspect.getsource(module)
    assert source.count(old) == 1
    edited = {"__name__": module.__name__}
    exec(source.replace(old, new), edited)
    for name, value in edited.items():
        if inspect.isclass(value) and value.__module__ == module.__name__:
            for method, function in vars(value).items():
                real = vars(getattr(module, name))[method]
                function, real = (getattr(each, "fget", each) for each in (function, real))
                if inspect.isfunction(function) and function.__globals__ is edited:
                    monkeypatch.setattr(real, "__code__", function.__code__)
        elif inspect.isfunction(value) and value.__globals__ is edited:
            monkeypatch.setattr(getattr(module, name), "__code__", value.__code__)


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_members_keep_one_history_and_recover_by_themselves(first):
    seen = [storm(seed).seen for seed in range(first, first + 50)]
    for kind in ("writes", "reads", "terms", "snapshots", "old", "empty", "damaged", "foreign"):
        assert sum(each[kind] for each in seen) >= 50, f"the storms had few {kind}"


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_storms_notice_when(mutation, monkeypatch):
    plant(monkeypatch, *MUTATIONS[mutation])
    with pytest.raises((AssertionError, ValueError)):  # The second is the chain's own check.
        for seed in range(400):
            storm(seed)
