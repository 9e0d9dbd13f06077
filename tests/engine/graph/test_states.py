"""However many states are looked up at once, and in whichever tree, each is the one that was stored."""

import asyncio

import numpy as np
import pytest

from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.version import Version
from hedgerow.format import pack, tree
from hedgerow.format.pack import Base, Manifest


@pytest.mark.parametrize("count", [1, 9, 500, 20_000])
def test_states_of_leaves_gaps_and_tails(count):
    async def check(commits, rng):
        numbers = [leaf << tree.LEAF_BITS | at for leaf in (0, 2, 3, 70, 2050) for at in range(0, 4096, 3)]
        stored = dict(zip(numbers, rng.integers(1, 1000, len(numbers)).tolist(), strict=True))
        tail = {0: 1999, 3: 2000, 5000: 2001, 20_000: 2002}
        root, _ = await tree.rewrite(commits, None, stored, {}, nodes := [])
        name = commits.prepare(1, [], nodes).name
        version = Version(commits, Manifest(states=tail), Base(pack.pointer(name, int(root, 16))), Base())
        wanted = np.append(list(tail), rng.integers(0, 6 << tree.LEAF_BITS, count))
        wanted = np.append(wanted, rng.choice(numbers, count // 4))
        both = stored | tail
        assert (await version.states(wanted)).tolist() == [both.get(n, 0) for n in wanted.tolist()]

    commits = Commits(None, 64 << 20)
    for seed in range(2):
        asyncio.run(check(commits, np.random.default_rng(seed)))
