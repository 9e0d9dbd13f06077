"""On Python 3.11, `asyncio.wait_for` drops a cancellation that comes as its wait ends. The task then runs on."""

import asyncio
from pathlib import Path

import hedgerow
from hedgerow.cluster.front.clock import _offset_of


def test_a_cancellation_that_comes_with_the_answer_is_kept():
    async def wait():
        asyncio.get_running_loop().call_soon(task.cancel)
        return 0

    async def main():
        nonlocal task
        task = asyncio.create_task(run_on())
        await asyncio.wait([task])

    async def run_on():
        await _offset_of(wait)
        await asyncio.sleep(0)

    task = None
    asyncio.run(main())
    assert task.cancelled()


def test_no_module_uses_wait_for():
    sources = Path(hedgerow.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if "asyncio.wait_for(" in path.read_text()] == []
