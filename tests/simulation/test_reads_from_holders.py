"""A read by a plan gives the right bytes, falls back or is refused, and a grant opens only its own range."""

import asyncio
import os
from contextlib import suppress
from itertools import product
from pathlib import Path

import pyarrow as pa
import pytest
from plan_world import GRANT_SECONDS, Broken, Client, five_nodes

from hedgerow.client.http import holders
from hedgerow.client.http.range_connection import RangeConnection
from hedgerow.cluster.front import ranges
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.service.audio import ASK, PLAN, TERMS
from hedgerow.service.messages import Take
from hedgerow.storage.coding.fragments import Held, held_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.object_logs import held
from hedgerow.storage.objects import epoch_of

SEEDS = range(int(os.environ.get("HEDGEROW_SEEDS", 1)))
DEADLINE_SECONDS = 10


class Readers:
    def __init__(self, site):
        self.site, self.world, self.random = site, site.world, site.world.random
        self.tokens = ["ada", "bob"]
        self.ahead = []
        """Batches that were planned and are not yet read, each with its client."""
        self.kept = []
        """Answers whose memory must not be used again."""

    def wait(self, seconds):
        self.site.run(asyncio.sleep(seconds))

    def stored(self):
        site, names = self.site, self.world.published
        return [at for at in range(len(site.clips)) if all(it.name in names for it in site.chunks(at))]

    def holder_of_a_piece(self):
        """Nobody would miss one that has only parity and whole copies."""
        first = [it for it in self.site.fronts if Held(2, 0) in map(held_of, it.held_keys())]
        return self.random.choice(first)

    def send(self, client, positions, is_ahead=False):
        request = Take("commit", ["payload"], is_ahead=is_ahead)
        deadline = self.world.loop.now + DEADLINE_SECONDS
        return client.send(request, pa.table({"position": positions}), deadline)[1]

    def judge(self, table, positions):
        if table.to_pydict() != {"position": positions, "payload": list(map(self.site.payload, positions))}:
            raise Broken("a read gave wrong bytes")

    def read(self, positions=None, client=None):
        positions = positions or self.random.choices(self.stored(), k=8)
        table = self.send(client or Client(self.site, self.random.choice(self.tokens)), positions)
        self.judge(table, positions)
        self.kept += [(table, positions)] * (self.random.random() < 0.3)

    def read_all(self):
        """Returns the counts of this read alone."""
        before = self.site.counts.copy()
        self.read(self.stored())
        return self.site.counts - before

    def plan_ahead(self):
        client = Client(self.site, self.random.choice(self.tokens))
        table = self.send(client, self.random.choices(self.stored(), k=18), is_ahead=True)
        self.ahead += [(client, table.slice(at, 6)) for at in (0, 6, 12) if PLAN in table.column_names]

    def read_planned(self):
        if self.ahead:
            client, planned = self.ahead.pop(self.random.randrange(len(self.ahead)))
            positions = planned["position"].to_pylist()
            if (table := client.filled(planned, self.world.loop.now + DEADLINE_SECONDS)) is None:
                return self.read(positions, client)
            self.judge(table, positions)

    def ask_amiss(self):
        """One term of a real grant or ask is changed, or none. `Site.serve` judges what is served."""
        (token, grant), ((_, offset, size), _) = self.random.choice(list(self.site.grants.items()))
        name, *_, until = TERMS.unpack_from(grant)
        other, seal = bytes.fromhex(self.random.choice(list(self.site.parts))), grant[TERMS.size :]
        for asked in [
            (token, grant, offset, size),
            (token + "2", grant, offset, size),
            (token, grant, offset + 1, size),
            (token, grant, max(offset - 1, 0), size),
            (token, TERMS.pack(other, offset, size, until) + seal, offset, size),
            (token, TERMS.pack(name, 0, offset + size, until) + seal, 0, offset + size),
            (token, TERMS.pack(name, offset, size, until + 1000) + seal, offset, size),
        ]:
            self.ask(self.random.choice(list(self.site.nodes.all.values())), *asked)

    def ask_for_any_summands(self):
        """Every holder is asked for each, whether or not the fragments can give the range."""
        (token, grant), ((name, offset, size), _) = self.random.choice(list(self.site.grants.items()))
        piece = Cut(len(self.site.parts[name]), self.random.choice([1, 2, 2, 2, 3])).piece_bytes
        numbers = self.random.sample(range(5), self.random.choice([1, 2, 2, 2, 3]))
        for node, number in product(self.site.nodes.all.values(), {*numbers, 0}):
            self.ask(node, token, grant, offset, size, (piece, sum(1 << n for n in numbers), number))

    def ask(self, node, token, grant, offset, size, rest=(0, 0, 0)):
        rooms, deadline = [memoryview(bytearray(size))], self.world.loop.now + DEADLINE_SECONDS
        with suppress(Unauthorized, Unavailable, OSError):
            self.site.run(
                RangeConnection(node).read(token, ASK.pack(grant, offset, size, *rest), rooms, deadline)
            )


class Storm(Readers):
    """Any machine may pause or be cut off. Only two victims die or lose data, so nothing is lost for good."""

    def __init__(self, site):
        super().__init__(site)
        self.victims, self.away = self.random.sample(list(site.fronts), 2), set()

    def run(self, faults, steps=50):
        uses = [self.read, self.read, self.plan_ahead, self.read_planned, self.read_planned, self.ask_amiss]
        self.read_all()
        self.world.loss = 0.005
        for _ in range(steps):
            with suppress(Unavailable):
                if self.random.random() < 0.4:
                    self.random.choice(faults)()
            self.site.open_fronts()
            try:
                self.random.choice(uses)()
            except Unavailable:
                self.site.counts["refused"] += 1
            except Unauthorized as error:
                assert "revoked" in str(error)
            self.wait(self.random.expovariate(10))
        self.world.loss = 0
        self.wait(8)
        self.read_all()
        for answer in self.kept:
            self.judge(*answer)

    def soon(self, work, *arguments):
        """Often in the middle of the next read."""
        self.world.loop.call_later(self.random.uniform(0, 0.02), work, *arguments)

    def stall(self):
        until = self.world.loop.now + self.random.choice([0.3, 2, 5])
        machine = self.random.choice(list(self.site.fronts))
        self.soon(setattr, machine, self.random.choice(["paused_until", "cut_until"]), until)

    def kill(self, is_emptied=False):
        async def restart():
            await machine.crash()
            if is_emptied:
                machine.lose_disk(to_old=False)
            await asyncio.sleep(self.random.choice([0, 1, 4]))
            machine.start()
            self.away.remove(machine)

        if (machine := self.random.choice(self.victims)) not in self.away:
            self.away.add(machine)
            self.soon(self.world.spawn, restart())

    def empty(self):
        self.kill(is_emptied=True)

    def files(self):
        self.site.has_damage = True
        objects = (machine := self.random.choice(self.victims)).disk.objects
        paths = {
            objects.file(it) if objects.has_file(it) else objects.log_file(epoch_of(it))
            for it in machine.held_keys()
        }
        return [Path(it) for it in self.random.sample(sorted(paths), (len(paths) + 1) // 2)]

    def rot(self):
        for path in self.files():
            if data := bytearray(path.read_bytes()):
                data[self.random.randrange(len(data))] ^= 1
                path.write_bytes(data)

    def cut_short(self):
        for path in self.files():
            os.truncate(path, self.random.choice([0, self.random.randint(0, path.stat().st_size)]))

    def collect(self):
        """All goes, so the next parts take the same places in new logs."""
        self.read_all()
        self.plan_ahead()
        doomed = list(self.world.published)
        self.world.published.clear()
        with suppress(Unavailable):
            self.site.run(
                next(it for it in self.site.fronts if it not in self.victims).objects.delete(doomed)
            )
        self.site.run(self.site.write(1))
        self.ask_again(doomed)

    def ask_again(self, names):
        """Each holder is asked alone, so that no other range's failure hides what it would serve."""
        grants = {chunk.name: (*key, *chunk[1:]) for key, (chunk, _) in self.site.grants.items()}
        for name in filter(grants.__contains__, names):
            for node in self.site.nodes.all.values():
                self.ask(node, *grants[name])

    def expire(self):
        self.site.skipped_seconds += GRANT_SECONDS * self.random.choice([0.6, 1])

    def revoke(self):
        self.soon(self.site.revoked.add, token := self.tokens.pop(0))
        self.tokens.append(token + "'")

    async def move(self):
        await self.world.add("f")
        self.world.retire(self.random.choice("abcde"))


def outages(site):
    storm = Storm(site)
    storm.run([storm.stall, storm.kill, storm.empty, storm.expire, storm.revoke])


def damage(site):
    storm = Storm(site)
    storm.run([storm.rot, storm.cut_short, storm.rot, storm.cut_short, storm.stall, storm.empty])


def collections(site):
    storm = Storm(site)
    storm.run([storm.collect, storm.kill, storm.expire], steps=15)


def moves(site):
    """Once the move has ended, each range comes from the disk of the holder that is asked."""
    storm = Storm(site)
    moving = site.world.loop.create_task(storm.move())
    storm.run([storm.stall, storm.kill, storm.plan_ahead])
    site.run(moving)
    site.run(site.world.until(site.world.has_moved))
    storm.wait(3)
    site.open_fronts()
    counts = storm.read_all()
    if counts["left"] or counts["relayed"] or counts["summands"]:
        raise Broken(f"after the move, a read took detours: {counts}")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("story", [outages, damage, collections, moves])
def test_reads_are_right_and_grants_open_only_their_own_ranges(story, seed):
    with five_nodes(seed) as site:
        story(site)
        assert site.counts["done"] >= 5


@pytest.mark.parametrize("seed", SEEDS)
def test_plans_need_no_front_while_two_holders_are_gone(seed):
    with five_nodes(seed) as site:
        readers = Readers(site)
        counts = readers.read_all()
        assert counts["done"] == 1 and counts["misdirected"]
        assert not counts["relayed"] and not counts["summands"]
        assert readers.read_all() == {"done": 1}
        dead, paused = readers.random.sample(list(site.fronts), 2)
        site.run(dead.crash())
        paused.paused_until = site.world.loop.now + 60
        counts = readers.read_all()
        assert counts["done"] == 1 and counts["summands"]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_dead_holders_ranges_are_summed_or_else_decoded_by_one_that_lives(seed, monkeypatch):
    with five_nodes(seed) as site:
        readers = Readers(site)
        readers.read_all()
        site.run(readers.holder_of_a_piece().crash())
        summed = readers.read_all()
        monkeypatch.setattr(ranges, "_summand", lambda *_: None)
        decoded = readers.read_all()
        assert summed["done"] == decoded["done"] == 1 and summed["summands"] and not decoded["summands"]
        assert not summed["relayed"] and decoded["relayed"]


@pytest.mark.parametrize("seed", SEEDS)
def test_any_summands_that_are_served_give_just_the_granted_range(seed):
    with five_nodes(seed) as site:
        (readers := Readers(site)).read_all()
        for _ in range(100):
            readers.ask_for_any_summands()
        assert site.counts["summands"] and site.counts["misdirected"]


@pytest.mark.parametrize(("seed", "is_any"), [(0, True), *product(SEEDS, [False])])
def test_a_paused_holder_is_left_before_it_counts_as_failed_and_is_asked_again_once_it_answers(
    seed, is_any, monkeypatch
):
    with five_nodes(seed) as site:
        readers, left = Readers(site), []
        readers.read_all()
        monkeypatch.setattr(site.nodes, "note_failure", lambda *_: left.append("failed"))
        doubt = site.nodes.doubt
        monkeypatch.setattr(site.nodes, "doubt", lambda node: left.append(node.address[0]) or doubt(node))
        paused = readers.random.choice(list(site.fronts)) if is_any else readers.holder_of_a_piece()
        paused.paused_until = site.world.loop.now + 5
        counts = readers.read_all()
        assert counts["done"] == 1 and counts["summands"] and set(left) == {paused.node.host}
        readers.wait(6)
        assert readers.read_all() == {"done": 1}


class AnyChecksum:
    def __ne__(self, other):
        return False


def opened_without_bounds(seals, token, grant, offset, length, now, opened=ranges.Seals.opened):
    return opened(seals, token, grant, *TERMS.unpack_from(grant)[1:3], now)


def opened_for_ever(seals, token, grant, offset, length, now, opened=ranges.Seals.opened):
    return opened(seals, token, grant, offset, length, 0)


def filled_without_headers(wanted, waits, fill=held._fill):
    return fill([it._replace(body=it.body._replace(header=b"")) for it in wanted], waits=waits)


PLANTED = {
    "no checksums": (damage, "wrong bytes", holders, "xxh3_64_intdigest", lambda _: AnyChecksum()),
    "no bounds": (outages, "not granted", ranges.Seals, "opened", opened_without_bounds),
    "no pads": (outages, "came bare", ranges.Seals, "padded", lambda _, summand, data: data),
    "no expiry": (outages, "expired", ranges.Seals, "opened", opened_for_ever),
    "places outlive their log": (collections, "other bytes", held, "_fill", filled_without_headers),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    story, symptom, *setting = PLANTED[bug]
    monkeypatch.setattr(*setting)
    with pytest.raises(Broken, match=symptom):
        for seed in range(5):
            with five_nodes(seed) as site:
                story(site)
