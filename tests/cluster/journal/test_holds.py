"""Work on the whole map does not hold the journal's loop, and work that does hold it is reported."""

import asyncio
import time

from refs_rig import with_rig

from hedgerow.cluster.journal import stalls
from hedgerow.cluster.journal.consensus.key_map import PAGE_ROWS


def test_work_is_a_hold_and_a_pause_is_none(caplog):
    async def main():
        watch = stalls.Holds()
        time.sleep(0.3)
        await asyncio.sleep(0.05)
        assert watch.longest_seconds < stalls.MOST_SECONDS and not caplog.records
        began = time.process_time()
        while time.process_time() < began + 0.3:
            pass
        await asyncio.sleep(0.05)
        assert watch.longest_seconds > 0.29 and "loop was held" in caplog.text

    asyncio.run(main())


@with_rig("a")
async def test_a_long_scan_is_of_one_instant_while_commits_go_on(rig):
    """One key hops between the two ends of the range."""
    await rig.serve()
    await rig.write()
    keys = [f"s/{number:06}" for number in range(80 * PAGE_ROWS)]
    await rig.refs.commit({}, dict.fromkeys([*keys, "s/"], b""))

    async def hop(refs, there="s/~", here="s/"):
        while True:
            await refs.commit({}, {there: b"", here: None})
            here, there = there, here

    hopping = asyncio.create_task(hop(rig.connect("a")))
    for _ in range(10):
        scanned = [key for key, _ in await rig.refs.scan("s/", "s0", 1 << 31)]
        assert scanned in (["s/", *keys], [*keys, "s/~"])
    assert [key for key, _ in await rig.refs.scan("s/0", "s0", 2 * PAGE_ROWS + 1)] == keys[
        : 2 * PAGE_ROWS + 1
    ]
    hopping.cancel()
    assert 0 < (await rig.member("a")).held_seconds < stalls.MOST_SECONDS
