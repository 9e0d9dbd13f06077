"""Puts and reads of fragments. No keeper runs, so the promise must hold from the acknowledgement on."""

import asyncio
import os
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest
from msgspec import msgpack
from replica_storm import Broken
from replica_world import SMALL_PIECES, simulate

from hedgerow.cluster.replicas import messages, rounds, writing
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair.keeper import Keeper
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import WHOLE, Held, held_of, key_of, name_of
from hedgerow.storage.coding.pieces import FULL_BYTES, Cut
from hedgerow.storage.copies import secure
from hedgerow.storage.objects import Absent, Damaged, Lost, Span, object_name

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 2))
FIVE, NINE, FIFTEEN = (" ".join("abcdefghijklmno"[:count]) for count in (5, 9, 15))
CLIP_BYTES = 128_000


async def only_be_whole(keeper):
    with keeper._disk.declared_whole():
        await asyncio.Event().wait()


def without_repair(seed, names, story, settings=SMALL_PIECES):
    return simulate(seed, names, story, [*settings, (Keeper, "run", only_be_whole)], is_coded=True)


async def put(world, machine, size_bytes):
    data = world.random.randbytes(size_bytes)
    await machine.objects.put(name := object_name(1, data), data)
    return name, data


def span_of(data, start, stop, guess=0):
    return Span(start, stop - start, lambda read: bytes(read) == data[start:stop], guess)


def row_of(world, name):
    return [world.machines[id] for id in world.map.layout.row(slot_of(name))]


def held_by_all(world, name):
    keys = (key for machine in world.machines.values() for key in machine.held_keys())
    return sorted(held_of(key) for key in keys if name_of(key) == name)


def overwrite(machine, old, new):
    with open(machine.disk.objects.log_file(1), "r+b") as log:
        os.pwrite(log.fileno(), new, log.read().index(old))


async def lose_a_minority_under_load(world):
    draw, machines, stored = world.random, list(world.machines.values()), {}

    async def write():
        while True:
            with suppress(Unavailable):
                stored.update([await put(world, draw.choice(machines), draw.choice([40, 150, 3000]))])
            await asyncio.sleep(0.2)

    await world.start()
    world.loss, writers = 0.003, [asyncio.ensure_future(write()) for _ in range(3)]
    for machine in draw.sample(machines, 3):
        machine.save_disk()
        fault = draw.choice(["paused_until", "cut_until", "puts_wait_until"])
        setattr(machine, fault, world.loop.now + draw.uniform(0, 5))
        await asyncio.sleep(draw.uniform(1, 3))
    for writer in writers:
        assert writer.cancel(), writer.exception()
    world.loss, zones = 0, draw.sample(sorted({it.node.zone for it in machines}), world.map.f)
    for machine in (it for it in machines if it.node.zone in zones):
        if (fault := draw.choice(["gone", "gone", "old", "rot"])) == "gone":
            await machine.crash()
        elif fault == "old":
            machine.lose_disk(to_old=True)
        else:
            for key in sorted(key for key in machine.held_keys() if name_of(key) in stored):
                [kept] = fragments.stored(name_of(key), stored[name_of(key)], [held_of(key)])
                at = draw.randrange(len(kept))
                overwrite(machine, kept, kept[:at] + bytes([kept[at] ^ 1]))
    await asyncio.sleep(6)
    assert stored
    for name, data in stored.items():
        start, stop = sorted(draw.sample(range(len(data) + 1), 2))
        span = span_of(data, start, stop, draw.choice([0, len(data), FULL_BYTES]))
        objects = draw.choice([it for it in machines if it.node.zone not in zones]).objects
        try:
            assert await objects.get(name, span) == data[start:stop]
            assert await objects.get_many([(name, None), (name, span)]) == [data, data[start:stop]]
        except Unavailable as error:
            raise Broken(error) from error


@pytest.mark.parametrize("seed", range(3 * SEEDS))
@pytest.mark.parametrize("names", ["a b c", FIVE, "a1 a2 b c d1 d2 e", NINE, FIFTEEN])
def test_every_acknowledged_byte_is_read_back_without_a_largest_minority(names, seed):
    without_repair(seed, names, lose_a_minority_under_load)


def ends_one_early(self, parcel, note=writing.Try.note):
    note(self, parcel)
    if len(self.holders) == self._needed - 1 and not self.ended.done():
        self.ended.set_result(None)


def repeats_a_number(self, node):
    return self._fragments[self._numbers[node.zone] % self._needed]


def counts_holders(map, zones, holders):
    return len(holders) >= min(holders.values()).k + map.layout.f


PLANTED = {
    "it acknowledges one fragment early": [(writing.Try, "note", ends_one_early)],
    "a number counts twice": [
        (writing.Try, "_fragment", repeats_a_number),
        (writing, "covers", counts_holders),
    ],
}


@pytest.mark.parametrize("fault", PLANTED)
def test_a_planted_fault_is_caught(fault):
    for seed in range(40):
        try:
            without_repair(seed, FIVE, lose_a_minority_under_load, SMALL_PIECES + PLANTED[fault])
        except Broken:
            return without_repair(seed, FIVE, lose_a_minority_under_load)
    pytest.fail("no seed caught it")


@pytest.mark.parametrize("is_fenced", [True, False])
def test_a_writer_that_slept_through_a_move_keeps_the_new_promise(is_fenced):
    async def story(world):
        world.map_lag = 10**9
        await world.start()
        await world.add("d e f g")
        await world.until(world.has_moved)
        name, data = await put(world, world.machines["a"], 1000)
        for id in "abc":
            await world.machines[id].crash()
        await (reader := world.machines["d"]).objects._peers.live.fresh()
        with suppress(Unavailable):
            return await reader.objects.get(name) == data
        return False

    planted = [] if is_fenced else [(messages.Taken, "check", lambda taken, since: taken)]
    assert simulate(0, "a b c", story, SMALL_PIECES + planted, is_coded=True) == is_fenced


@pytest.mark.parametrize(("away", "k"), [(0, 4), (1, 4), (2, 3), (3, 2), (4, 1)])
@pytest.mark.parametrize("fault", ["paused_until", "puts_wait_until"])
def test_a_spare_steps_in_and_then_k_gives_way(fault, away, k):
    async def story(world):
        await world.start()
        writer, *others = world.machines.values()
        for machine in others[:away]:
            setattr(machine, fault, 10**6)
        async with asyncio.timeout(3):
            name, _ = await put(world, writer, 3000)
        assert [held.k for held in held_by_all(world, name)].count(k) == k + 4
        await asyncio.sleep(2)
        async with asyncio.timeout(0.2):
            name, _ = await put(world, writer, 3000)
        assert [held.k for held in held_by_all(world, name)] == [k] * (k + 4)

    without_repair(0, NINE, story)


@pytest.mark.parametrize(("names", "size_bytes"), [("a b c", 40), (FIVE, 40), (FIVE, 3000)])
@pytest.mark.parametrize("fault", ["cut off", "restarted"])
def test_a_put_beside_hung_disks_turns_to_a_machine_that_is_back(fault, names, size_bytes):
    async def story(world):
        await world.start()
        row = row_of(world, name := object_name(1, data := world.random.randbytes(size_bytes)))
        for machine in row[1 : 1 + world.map.f]:
            machine.puts_wait_until = 10**6
        if fault == "restarted":
            await row[-1].crash()
            world.loop.call_later(4, row[-1].start)
        else:
            row[-1].cut_until = world.loop.now + 4
        await asyncio.wait_for(row[0].objects.put(name, data), 10)
        assert held_by_all(world, name).count(WHOLE) == world.map.f + 1

    without_repair(0, names, story)


def test_a_put_is_refused_without_a_majority():
    async def story(world):
        await world.start()
        for id in "cde":
            await world.machines[id].crash()
        with pytest.raises(Unavailable, match="too few zones"):
            await put(world, world.machines["a"], 3000)

    without_repair(0, FIVE, story)


@pytest.mark.parametrize("is_known_to_be_down", [False, True])
def test_a_hung_disk_does_not_keep_another_zone_from_its_stand_in(is_known_to_be_down):
    async def story(world):
        await world.start()
        name = object_name(1, data := world.random.randbytes(40))
        writer, hung, down = row_of(world, name)
        hung.puts_wait_until = 10**6
        await down.crash()
        with patch.object(rounds.Post, "lags", lambda _, node: is_known_to_be_down and node == down.node):
            await asyncio.wait_for(writer.objects.put(name, data), 1)
        assert len({it.node.zone for it in world.machines.values() if name in it.held()}) == 2

    without_repair(0, "a a2 b b2 c c2", story)


def test_earlier_refusals_do_not_make_a_put_wait_longer_for_a_hung_disk():
    async def story(world):
        await world.start()
        name = object_name(1, data := world.random.randbytes(40))
        writer, *others = row_of(world, name)
        await asyncio.gather(*(it.crash() for it in others))
        refusals = await asyncio.gather(*(put(world, writer, 40) for _ in range(9)), return_exceptions=True)
        assert all(isinstance(it, Unavailable) for it in refusals)
        for machine in others:
            machine.start()
        await asyncio.sleep(60)
        others[0].puts_wait_until = 10**6
        await asyncio.wait_for(writer.objects.put(name, data), 1)

    without_repair(0, NINE, story)


@pytest.mark.parametrize("fault", ["dead", "hung"])
def test_a_clip_comes_from_one_machine_or_else_from_the_same_range_of_k(fault):
    async def story(world):
        async def read(start, stop):
            """How many machines were asked, and how many times the bytes came."""
            for machine in row:
                machine.received.clear()
            async with asyncio.timeout(0.5):
                assert (
                    await reader.objects.get(name, span_of(data, start, stop, FULL_BYTES)) == data[start:stop]
                )
            return sum("read" in it.received for it in row[:-1]), round(
                reader.received["read"] / (stop - start)
            )

        await world.start()
        name, data = await put(world, world.machines["a"], 4_100_000)
        reader = (row := row_of(world, name))[-1]
        assert await read(1000, 1000 + CLIP_BYTES) == (1, 1)
        assert await read(0, len(data)) == (4, 1)
        if fault == "dead":
            await row[0].crash()
        else:
            row[0].handlers["read"] = lambda _: asyncio.Event().wait()
        assert await read(1000, 1000 + CLIP_BYTES) == (5, 4)
        await asyncio.sleep(2)
        assert (await read(0, len(data)))[1] == 1

    without_repair(0, NINE, story, [])


@pytest.mark.parametrize("number", range(2))
def test_a_fragment_that_was_made_wrongly_is_read_around(number):
    async def story(world):
        await world.start()
        name, data = await put(world, machine := world.machines["a"], 1024)
        wrong = fragments.Fragment(name, Cut(1024, 2), number).header(bytes(512)) + bytes(512)
        overwrite(row_of(world, name)[number], *fragments.stored(name, data, [Held(2, number)]), wrong)
        assert await machine.objects.get(name) == data
        assert await machine.objects.get(name, span_of(data, 500, 600)) == data[500:600]

    without_repair(0, FIVE, story)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_the_clips_of_a_bad_fragment_do_not_each_fetch_the_whole_object(is_sealed):
    async def story(world):
        async def report_late(body):
            await asyncio.sleep(0.03)
            return await report(body)

        await world.start()
        name, data = await put(world, world.machines["a"], 1 << 20)
        reader, zeros = (row := row_of(world, name))[-1], bytes(len(data) // 4)
        [kept] = fragments.stored(name, data, [Held(4, 0)])
        header = fragments.Fragment(name, Cut(len(data), 4), 0).header(zeros) if is_sealed else kept
        overwrite(row[0], kept, header[: fragments.HEADER_BYTES] + zeros)
        report, row[0].handlers["report"] = row[0].handlers["report"], report_late
        wanted = [(name, span_of(data, at, at + 1000, len(data))) for at in range(0, 30_000, 1000)]
        assert b"".join(await reader.objects.get_many(wanted)) == data[:30_000]
        assert reader.received.get("fetch", 0) <= 2.1 * len(data) * is_sealed

    without_repair(0, NINE, story, [])


def test_reuse_with_a_machine_down_stores_only_the_fragments_that_are_lacking():
    async def story(world):
        await world.start()
        name, data = await put(world, world.machines["a"], 3000)
        objects = (row := row_of(world, name))[0].objects
        await row[1].crash()
        [kept] = fragments.stored(name, data, [Held(2, 2)])
        overwrite(row[2], kept, bytes(len(kept)))
        assert await secure(objects, [name]) == {}
        assert (await objects.verify_copies([name]))[name].is_covered
        assert [len(it.disk.objects.list_kept(1)) for it in row] == [1, 1, 2, 1, 1]

    without_repair(0, FIVE, story)


def test_an_object_that_moves_between_looks_is_found_though_machines_are_not_whole():
    async def story(world):
        async def miss_once(machine, report, _):
            machine.handlers["report"] = report
            return msgpack.encode(messages.Reports(None, [messages.Found([], [], False, False)]))

        await world.start()
        name, _ = await put(world, writer := world.machines["a"], 3000)
        for machine in row_of(world, name)[1:]:
            machine.handlers["report"] = partial(miss_once, machine, machine.handlers["report"])
        assert (await writer.objects.verify_copies([name]))[name].is_covered

    without_repair(0, FIVE, story)


def test_absent_and_lost_are_said_only_when_proved():
    async def story(world):
        async def state():
            return (await objects.verify_copies([name]))[name].state

        def spoil(number):
            [kept] = fragments.stored(name, data, [Held(2, number)])
            overwrite(row[number], kept, bytes(len(kept)))

        await world.start()
        name, data = await put(world, world.machines["a"], 1000)
        objects = (row := row_of(world, name))[0].objects
        assert (await state(), await objects.names(1)) == ("covered", [name])
        for number in 0, 1:
            spoil(number)
            assert (await state(), await objects.get(name)) == ("readable", data)
        spoil(2)
        row[4].cut_until = world.loop.now + 60  # The spare may have a fragment.
        with pytest.raises(Unavailable) as raised:
            await objects.get(name)
        assert await state() == "unknown" and not isinstance(raised.value, Lost)
        await asyncio.sleep(60)
        with pytest.raises(Damaged):
            await objects.get(name)
        assert await state() == "lost"
        lost, (name, _) = name, await put(world, row[0], 1000)
        await objects.delete([name])
        with pytest.raises(Absent):
            await objects.get(name)
        assert (await state(), await objects.names(1), held_by_all(world, name)) == ("absent", [lost], [])

    without_repair(0, FIVE, story)


@pytest.mark.parametrize("left_over", ["a fragment", "a damaged copy"])
def test_what_is_left_of_another_k_does_not_make_a_read_wait_for_a_hung_disk(left_over):
    async def story(world):
        await world.start()
        row = row_of(world, name := object_name(1, data := world.random.randbytes(3000)))
        held = [Held(4, 1) if left_over == "a fragment" else WHOLE, *(Held(3, n) for n in range(2, 9))]
        for machine, each, kept in zip(row[1:], held, fragments.stored(name, data, held), strict=True):
            await machine.disk.objects.put(key_of(name, each), bytes(len(kept)) if each is WHOLE else kept)
        for number in (2, 3) * (left_over == "a fragment"):
            [kept] = fragments.stored(name, data, [Held(4, number)])
            await row[number].disk.objects.put(key_of(name, Held(4, number)), kept)
        row[0].handlers = dict.fromkeys(row[0].handlers, lambda _: asyncio.Event().wait())
        assert await asyncio.wait_for(row[1].objects.get(name, span_of(data, 0, 3000)), 3) == data

    without_repair(0, NINE, story)


def test_what_is_left_of_a_damaged_part_can_be_read_for_patching_and_a_put_mends_it():
    async def story(world):
        await world.start()
        name, data = await put(world, machine := world.machines["a"], 1024)
        for number, holder in enumerate(row_of(world, name)[:4]):
            [kept] = fragments.stored(name, data, [Held(2, number)])
            overwrite(holder, kept, kept[:-8] + bytes(8))
        left = await machine.objects.get(name, Span(0, 1024, lambda _: True))
        assert left == data[:504] + bytes(8) + data[512:1016] + bytes(8)
        await machine.objects.put(name, data)
        assert (await machine.objects.verify_copies([name]))[name].is_covered
        assert await machine.objects.get(name, span_of(data, 500, 600)) == data[500:600]

    without_repair(0, FIVE, story)
