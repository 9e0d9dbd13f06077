"""A full collection costs what was dropped since the last, and still finds every old pack that has lost its ref."""

import pytest
from history import History, collect
from world import simulate

from hedgerow.collect import survivors
from hedgerow.engine.core import Engine
from hedgerow.errors import NotFound
from hedgerow.format import records
from hedgerow.service import messages


@pytest.mark.parametrize("inline_epochs", [0, 2000])
def test_it_does_not_ask_again_about_packs_that_are_gone(inline_epochs, monkeypatch):
    asked, read_settled = [], Engine.read_settled

    async def counting(self, keys):
        asked.extend(key for key in keys if key.startswith(records.GONE))
        return await read_settled(self, keys)

    async def story(world):
        process = await world.start()
        history, counts, kept = History(world, [process]), [], []
        await history.branch("main")
        for step in range(12):
            await history.branch(f"kept{step}", "main")
            kept.append(await history.add(f"kept{step}", {"k": step}))
            for job in range(3):
                await history.branch("job", "main")
                await history.add("job", {"j": job})
                await history.delete("job")
            asked.clear()
            assert (await collect(process)).packs == 3
            counts.append(len(asked))
        assert counts == [3] * 12
        await history.delete("kept2")
        assert (await collect(process)).packs == 1
        with pytest.raises(NotFound, match="was collected"):
            await process.request(messages.Describe(kept[2].id))
        await history.verify()

    monkeypatch.setattr(Engine, "read_settled", counting)
    simulate(0, story, [(survivors, "_INLINE_EPOCHS", inline_epochs)])
