"""A restore that stops leaves a store that either serves, or says that it is being restored."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from itertools import count

import pytest
from history import History
from test_backups import FolderRefs, back_up, beside, exchange
from test_collector_races import Lab
from world import _Link, simulate

from hedgerow.api.access import OWNER
from hedgerow.backup import protocol, restoring
from hedgerow.errors import AlreadyExists, Unavailable, WrongStore
from hedgerow.format import marks, records
from hedgerow.format.marks import HISTORY
from hedgerow.service import messages
from hedgerow.service.registry import serve
from hedgerow.storage.copies import Copies

NONCE = "0" * 16


@pytest.mark.parametrize("is_overtaken", [False, True], ids=["alone", "just after a write"])
def test_it_stops_at_each_call_of_its_beginning(is_overtaken):
    async def story(world, stop_at):
        restorer, writer, calls = await world.start(), await world.start(), count()
        commit = world.refs.commit

        def commit_after_a_write(guards, changes):
            if any(key.startswith(records.OPEN) for key in changes):
                world.refs.commit = commit
                commit({}, late)
            return commit(guards, changes)

        if is_overtaken:
            empty = dict(world.refs.entries)
            await (history := History(world, [writer])).branch("late")
            late = {key: entry.value for key, entry in world.refs.entries.items() if key not in empty}
            world.refs.entries, world.refs.commit = empty, commit_after_a_write

        async def stop(*_):
            restorer.alive = next(calls) < stop_at

        restorer.before_call = stop
        with suppress(Unavailable, AlreadyExists):
            await restoring.begin(restorer.engine, NONCE, b"cut")
        await asyncio.sleep(1)
        assert bool(world.refs.under(records.OPEN)) != bool(*world.refs.get(records.ROLE))
        again = (await world.start()).engine
        if is_overtaken:
            with pytest.raises(AlreadyExists, match="late"):
                await restoring.begin(again, NONCE, b"cut")
            history.processes = [await world.start()]
            assert (await history.add("late", {"a": 1})).added == 1
        else:
            assert await restoring.begin(again, NONCE, b"cut")
            with pytest.raises(WrongStore, match="restore is not finished"):
                await (await world.start()).request(messages.ListRefs("", False))
        return restorer.alive

    assert next(at for at in count() if simulate(0, lambda world, at=at: story(world, at))) > 5


def test_an_object_with_too_few_copies_is_sent_again_though_its_other_owners_are_away():
    class FiveZones:
        async def verify_copies(self, names):
            return {
                "cut short": Copies("readable", ["a"], unreachable=["b", "c"]),
                "on spares": Copies("covered", ["a", "d", "e"], unreachable=["b", "c"]),
            }

    async def story(world):
        engine = replace((await world.start()).engine, objects=FiveZones())
        assert await restoring.lacking(engine, ["cut short", "on spares"]) == [True, False]

    simulate(0, story)


def test_it_ends_though_its_process_does_as_soon_as_the_history_changes():
    async def story(world):
        lab, folder, target = await Lab.open(world), beside(world, FolderRefs), beside(world)
        await back_up(lambda: lab.subject, folder)
        reader, histories = await folder.start(), []

        def history():
            return records.decode(target.refs.entries[HISTORY].value, type=marks.History).mark.history

        async def send(request, data):
            for _ in range(5):
                front = await target.start()
                histories.append(history())

                async def watch(*_, front=front):
                    front.alive = history() == histories[-1]

                front.before_call = watch
                with suppress(Unavailable):
                    return await serve(front.engine, None, OWNER, request, data)
            raise Unavailable("every front has ended")

        objects = _Link(reader, folder.objects)
        await restoring.restore(
            exchange(lambda: reader), objects, send, lambda: asyncio.sleep(0), lambda _: None
        )
        assert len(set(histories)) == 2
        lab.history.world = target
        await lab.history.verify()

    simulate(0, story)


def test_a_rerun_asks_for_no_more_reading_than_fits_in_a_request():
    async def story(world):
        lab, folder, target = await Lab.open(world), beside(world, FolderRefs), beside(world)
        for step in range(100):
            await lab.history.add("main", {f"more{step}": step})
        await back_up(lambda: lab.subject, folder)
        await (front := await target.start()).request(protocol.BeginRestore(NONCE, b"cut"))
        target.objects.stored = dict(folder.objects.stored)
        reader, front, link = await folder.start(), await target.start(), asyncio.Lock()

        async def read_slowly(method, *args):
            if method == "get" and args[0] in target.objects.stored:
                async with link:
                    await asyncio.sleep(1)

        async def send(request, data):
            return await asyncio.wait_for(exchange(lambda: front)(request, data), 60)

        front.before_call, objects = read_slowly, _Link(reader, folder.objects)
        copied = await restoring.restore(
            exchange(lambda: reader), objects, send, lambda: asyncio.sleep(0), lambda _: None
        )
        assert copied.objects == 0

    simulate(0, story)
