"""Notes in shared trees, against plain maps that are copied whole."""

import random
from datetime import UTC, datetime
from typing import NamedTuple

import pytest

from hedgerow.engine.graph.version import Notebook
from hedgerow.engine.notes import merge_notes
from hedgerow.format import pack, tree
from hedgerow.format.notes import DETACHES, LastDetach, Merged, Notes, Standing, from_text
from hedgerow.format.pack import Base, Manifest, StoredCommit


def run(coroutine):
    """Nothing here waits."""
    with pytest.raises(StopIteration) as end:
        coroutine.send(None)
    return end.value.value


class Point(NamedTuple):
    side: merge_notes.Side
    plain: dict


class Lab:
    def __init__(self):
        self.packs, self.read, self.stored_bytes = {}, set(), 0
        commit = StoredCommit((), "", "", "", datetime.now(UTC), 0, 0, "main", 0, {}, [], Manifest())
        self.root = Point(merge_notes.Side(commit, Notebook(self, {}, Notes())), {})

    async def note_node(self, pointer):
        self.read.add(pointer)
        name, position = pack.split(pointer)
        return self.packs[name].nodes[position]

    def commit(self, parent, line, changes):
        (old, notes), nodes = parent, []
        forks = old.forks if line == old.line else dict([*old.forks.items(), (old.line, old.depth)][-2:])
        commit = StoredCommit((), "", "", "", old.time, 0, 0, line, old.depth + 1, forks, [], Manifest())
        notes = Notebook(self, notes.roots, notes.tail | changes)
        if len(notes.tail) > 3:
            nodes.append(Base(notes=run(notes.flushed(commit.depth, nodes))))
            name, data = f"{len(self.packs):048x}", pack.encode([], nodes)
            self.packs[name], self.stored_bytes = pack.decode(name, data), self.stored_bytes + len(data)
            notes = Notebook(self, self.packs[name].nodes[-1].notes, Notes())
        return merge_notes.Side(commit, notes)

    def detach(self, side, line):
        return self.commit(side, line, Notes(detaches={line: LastDetach(side.commit.depth + 1, "op")}))

    def merge(self, side, line, source):
        return self.commit(side, line, run(merge_notes.merged(side, source)))


async def differences(ours, theirs):
    return sorted([each async for each in ours.side.notes.beyond(DETACHES, theirs.side.notes)])


@pytest.mark.parametrize("seed", range(10))
def test_they_are_what_whole_maps_would_be(seed, monkeypatch):
    monkeypatch.setattr(tree, "LEAF_NOTES", 2)
    monkeypatch.setattr(tree, "FANOUT", 3)
    monkeypatch.setattr(merge_notes, "MANY_NODES", 2)
    lab, rng = Lab(), random.Random(seed)
    points, heads = [lab.root], {"main": lab.root}
    for step in range(400):
        if (line := rng.choice(["main", f"job{step}", *list(heads)[-3:]])) not in heads:
            heads[line] = rng.choice(points[-30:])
        head, other = heads[line], rng.choice(points[-rng.choice([5, 400]) :])
        if rng.random() < 0.5:
            side, brought = lab.detach(head.side, line), {line: (head.side.commit.depth + 1, "op")}
        else:
            side, brought = lab.merge(head.side, line, other.side), other.plain
        later = {key: max(note, head.plain.get(key, note)) for key, note in brought.items()}
        points.append(new := Point(side, head.plain | later))
        heads[line] = new
        assert run(side.notes.all(DETACHES)) == new.plain
        beyond = sorted(other.plain.items() - new.plain.items())
        assert run(differences(other, new)) == [(key, note, new.plain.get(key)) for key, note in beyond]


@pytest.mark.parametrize("source", ["old fork", "empty", "team"])
def test_a_merge_reads_a_few_paths_however_many_notes_there_are(source):
    lab = Lab()
    main = team = lab.root.side
    for job in range(1500):
        main = lab.merge(main, "main", lab.detach(main, f"job{job}"))
        team = lab.merge(team, "team", lab.detach(team, f"task{job}"))
        if job == 700:
            old = main
    main = lab.merge(main, "main", team)
    start = {"old fork": old, "empty": lab.root.side, "team": team}[source]
    last = lab.detach(start, "last")
    lab.read.clear()
    assert run(merge_notes.merged(main, last)) == Notes(detaches={"last": (last.commit.depth, "op")})
    assert len(lab.read) < 16


def test_the_text_of_earlier_formats_is_decoded():
    text = {
        "source": "of format 2",
        "source merge": "again",
        "source merge/undoing": "first",
        "other merge": "",
        "/revert first": "first",
        "/revert again": "again",
        "/detached a/b\t0": f"{7:020} op id",
        "/merged a/b\t0/": "commit",
        "/merged a/b\t0/first": "work head 3",
        "/merged cleared\t0/": "",
        "/missed\t[]": "\t2",
        "/removal reverted\t5": "\t1",
        "/newer a\t0": "unread",
    }
    assert from_text(text) == Notes(
        standing={
            "source": Standing("of format 2"),
            "source merge": Standing("again", earlier=(("undoing", "first"),)),
            "other merge": Standing(""),
        },
        reverts={"of format 2": ("source",), "again": ("source merge",), "first": ()},
        detaches={"a/b\t0": LastDetach(7, "op id")},
        merged={"a/b\t0/": Merged("commit"), "a/b\t0/first": Merged("work", "head", 3)},
        missed={"[]": 2},
        taken_back={"5": 1},
    )
