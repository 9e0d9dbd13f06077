"""A read costs what it meets, however long the log is."""

import asyncio
import gc
import weakref

import numpy as np
import pytest

import hedgerow
from hedgerow.engine.data import memo
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing import batch
from hedgerow.engine.reading.scan_order import View, addresses_at
from hedgerow.folder.opening import open_folder
from hedgerow.format import pack, tree
from hedgerow.format.claims import POSITION_BITS
from hedgerow.format.states import LIVE


@pytest.mark.parametrize("seed", range(4))
def test_facts_are_right_and_within_their_budget(seed, monkeypatch):
    monkeypatch.setattr(memo, "_LEAST_BYTES", 0)
    random, facts, sizes = np.random.default_rng(seed), memo.Facts(np.uint32, 1 << 20), []

    async def find(numbers):
        await asyncio.sleep(0)
        return {number: number % 1009 for number in numbers}

    async def read():
        for _ in range(40):
            numbers = random.integers(0, 1 << random.integers(1, 60), random.integers(0, 3000))[::-1]
            assert (await facts.get(numbers, find) == numbers % 1009).all()
            sizes.append(facts.nbytes)

    async def work():
        await asyncio.gather(read(), read(), read())

    asyncio.run(work())
    assert 1 << 19 < max(sizes) <= 1 << 20 and sizes != sorted(sizes)


def test_facts_outlive_the_growth_of_their_table():
    facts, asked, numbers = memo.Facts(np.int64), [], np.arange(5000) * 2_000_003

    async def find(numbers):
        asked.extend(numbers)
        return {number: number for number in numbers}

    async def work():
        for stop in range(100, 5001, 100):
            assert (await facts.get(numbers[:stop], find) == numbers[:stop]).all()

    asyncio.run(work())
    assert asked == numbers.tolist() and facts.nbytes < 1 << 20


def test_a_fact_that_two_reads_found_otherwise_is_one_or_the_other():
    """As a leaf's serial is, if it was forgotten between them. A blend would name some other leaf's states."""
    facts, serials = memo.Facts(np.int64), iter([0, 1, 7, 7])

    async def work():
        async def start(numbers):
            async def find(unknown):
                await may_end.wait()
                return dict.fromkeys(unknown, serial)

            serial, may_end = next(serials), asyncio.Event()
            read = asyncio.create_task(facts.get(numbers, find))
            await asyncio.sleep(0)
            return lambda: may_end.set() or read

        first, second, large = [await start(it) for it in (np.arange(1), np.arange(1), np.arange(1, 2000))]
        await first()
        waiting = await start(np.arange(2000))
        await second()
        await large()
        assert (await waiting())[0] in (0, 1)

    asyncio.run(work())


def test_commits_share_the_checks_of_a_leaf_and_a_dropped_view_is_freed_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(tree, "LEAF_BITS", 2)
    monkeypatch.setattr(tree, "LEAF_MASK", 3)
    monkeypatch.setattr(tree, "EMPTY_LEAF", tree.EMPTY_LEAF._replace(states=np.zeros(4, np.int64)))
    monkeypatch.setattr(batch, "SHARED_TAIL", 2)
    monkeypatch.setattr(batch, "PRIVATE_TAIL", 2)
    main = hedgerow.connect(str(tmp_path)).create_branch("main")
    commits = [main.import_rows({"id": [str(at)]}).id for at in range(60)]
    numbers, checked, entries = np.arange(1, 60), [], Segments.entries

    async def work():
        engine = await open_folder(tmp_path)
        monkeypatch.setattr(
            engine.segments,
            "entries",
            lambda some: checked.append(len(some)) or entries(engine.segments, some),
        )
        for commit in commits[:-4:-1]:
            view, plain = await View.at(engine, commit), await engine.commits.version(commit)
            assert (await view.states(numbers) == await plain.states(numbers)).all()
        assert checked[0] == 59 and max(checked[1:]) < 12
        for commit in commits:
            view, plain = await View.at(engine, commit), await engine.commits.version(commit)
            assert (await view.states(numbers) == await plain.states(numbers)).all()
        gc.disable()
        try:
            engine.views.discard(commit)
            view = weakref.ref(view)
            assert view() is None
        finally:
            gc.enable()

    asyncio.run(work())


class Nodes(list):
    opened = 0

    async def inner(self, pointer):
        self.opened += 1
        return self._at(pointer) if pointer else pack.Inner()

    async def find_leaf(self, root, index):
        pointer = await tree.leaf_pointer(self, root, index)
        return tree.decode_leaf(self._at(pointer)) if pointer else tree.EMPTY_LEAF

    async def find_leaves(self, root, indexes):
        return [await self.find_leaf(root, index) for index in indexes]

    def _at(self, pointer):
        return self[int(pointer, 16)]


@pytest.mark.parametrize("seed", range(4))
def test_positions_are_found_among_ten_billion_segments_by_opening_few_nodes(seed):
    random, nodes = np.random.default_rng(seed), Nodes()

    def draw(count):
        return (10 ** random.uniform(0, 10, count)).astype(int).tolist()

    stored = {number: int(random.integers(1, 9)) for number in draw(600)}
    tail = dict.fromkeys(list(stored)[:3], 0) | dict.fromkeys(draw(3), 5)
    wanted = np.array(
        [n << POSITION_BITS | at for n, rows in sorted((stored | tail).items()) for at in range(rows)]
    )

    def states(sizes):
        return {number: rows and rows | LIVE for number, rows in sizes.items()}

    async def work():
        root, _ = await tree.rewrite(nodes, None, states(stored), {}, nodes)
        manifest = pack.Manifest(None, len(wanted), max(stored | tail), states(tail))
        version = Version(nodes, manifest, pack.Base(root), pack.Base())
        for count in len(wanted), 50, 1:
            nodes.opened, positions = 0, np.sort(random.choice(len(wanted), count, replace=False))
            assert (await addresses_at(version, positions) == wanted[positions]).all()
        assert nodes.opened < 50

    asyncio.run(work())
