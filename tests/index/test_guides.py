"""A guide misses no id, however full it is and whatever is merged, and claims may stay squeezed."""

import asyncio
import os

import numpy as np
import pytest
from test_runs import answer, check, some_claims, table_of, words, write
from test_shard import ModelLog, settled

from hedgerow.format.claims import Claims, Squeezed, claim_addresses, pack_claims, squeeze, word_keys
from hedgerow.index import cover, guides, table
from hedgerow.index.chain import Link, Search, Sources
from hedgerow.index.interface import ALL
from hedgerow.index.shard import Shard
from hedgerow.index.table import Arrival, Memtable


@pytest.mark.parametrize("room", [1, 3000, 100_000])
def test_lanes_are_filled_in_any_order_and_are_inherited(tmp_path, room):
    rng, guide, kept = np.random.default_rng(room), guides.Guide(ALL, room), guides.Guides(ALL)
    segments = {number: some_claims(rng, 100) for number in range(1, 2 * guides.LANES, 2)}
    lanes, runs, kept._guide = [guide.take_lane(0) for _ in segments], [], guide
    for (number, claims), at in zip(segments.items(), rng.permutation(len(lanes)), strict=True):
        runs.append(write(tmp_path, [table_of(number, [claims])], lane=lanes[at]))
        kept.note_saved(runs[-1], lanes[at])
    check(rng, runs, segments, ALL)
    kept.note_merged(merged := write(tmp_path, runs[5:40]), runs[5:40])
    assert merged.lane[1].bit_count() == 35
    check(rng, [*runs[:5], merged, *runs[40:]], segments, ALL)
    runs[40].lane = ()
    kept.note_merged(merged := write(tmp_path, runs[39:41]), runs[39:41])
    assert not merged.lane


@pytest.mark.parametrize("memory_bytes", [1 << 30, 30_000])
def test_a_shard_outgrows_its_guides_within_its_memory(tmp_path, monkeypatch, memory_bytes):
    monkeypatch.setattr(table, "FULL_CLAIMS", 8)
    monkeypatch.setattr(cover, "GUIDED_FAN_IN", 6)
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 500)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(guides.memory, "total_bytes", lambda: memory_bytes)
    log, rooms, new_guide = ModelLog(0), [], guides._native.new_guide
    monkeypatch.setattr(guides._native, "new_guide", lambda *args: rooms.append(args[1]) or new_guide(*args))

    async def main():
        shard = Shard(tmp_path, log, 0x0F, is_lasting=True)
        for step in range(90):
            log.append(1200)
            log.segments[-1] = log.segments[-1][0], True
            await shard.reach(len(log.segments))
            if step % 30 == 29:
                await log.check(shard, len(log.segments))
            await settled()
        await log.check(shard, len(log.segments))
        return [bool(each.lane) for each in shard._runs.values() if each.id_count]

    are_guided = asyncio.run(main())
    assert 2 < len(rooms) < 30 and max(rooms) * 3 <= memory_bytes / 8
    assert any(are_guided) and all(are_guided) == (memory_bytes > 30_000)


def test_an_old_run_that_comes_late_gets_a_lane(tmp_path, monkeypatch):
    """As one does that was damaged, or is still being copied."""
    monkeypatch.setattr(guides, "guided_sizes", lambda: range(1, 100))
    rng, kept = np.random.default_rng(0), guides.Guides(ALL)
    runs = [write(tmp_path, [table_of(number, [some_claims(rng, 50)])]) for number in (1, 3, 5)]
    assert asyncio.run(kept.extend(lambda: runs[1:]))
    assert asyncio.run(kept.extend(lambda: runs))
    assert all(each.lane for each in runs)


def squeezed(claims):
    producer = None if claims.exact else "p"
    return Squeezed.of(producer, squeeze(producer, pack_claims(claims)[0], ALL), claims.size)


@pytest.mark.parametrize("exact", [True, False])
def test_squeezed_claims_are_taken_and_sought_as_packed_ones_are(tmp_path, exact):
    rng = np.random.default_rng(0)
    addresses = np.unique(np.append(rng.integers(1 << 30, size=5000), np.arange(500)))
    claims = Claims(*words(rng, (2, 5000)), True) if exact else claim_addresses("p", addresses)
    packed, heard = Memtable(1), Memtable(1)
    packed.add(pack_claims(claims)[0], exact)
    heard.add(squeezed(claims), exact)
    assert answer([heard], claims) == answer([packed], claims) == answer([write(tmp_path, [heard])], claims)
    assert len(answer([packed], squeezed(claims).claims())) == claims.size
    (found,) = Sources([(Link(packed, 1), ALL)]).search([Search(squeezed(claims))])
    assert sorted(np.frombuffer(found, np.uint64)[2::3]) == sorted(it[2] for it in answer([packed], claims))


def test_nothing_of_a_malformed_segment_is_taken():
    claims = Claims(*words(np.random.default_rng(0), (2, 100)), True)
    good, filling = squeezed(claims), Memtable(1)
    for bad in good._replace(data=good.data[:-1]), good._replace(size=99), good._replace(size=101):
        with pytest.raises(ValueError, match="malformed"):
            filling.insert([Arrival(bad), Arrival(good)])
        with pytest.raises(ValueError, match="malformed"):
            Sources([]).search([Search(bad)])
    arrivals = [Arrival(good), Arrival(bad), Arrival(good)]
    assert filling.insert(arrivals) == [(100, True)]
    filling.count_in(arrivals[:1], [(100, True)])
    assert len(answer([filling], claims)) == 100


@pytest.mark.parametrize("producers", [2, 31, 32])
def test_many_values_of_several_producers_are_saved_in_order(tmp_path, producers):
    rng, segments = np.random.default_rng(producers), {}
    for at in range(producers):
        claims = segments[2 + 2 * at] = some_claims(rng, 60_000 if at < 2 else 50)
        claims["key"] = word_keys(f"p{at}", rng.integers(1 << (12, 33)[at % 2], size=len(claims)))
    filled = table_of(2, [it for claims in segments.values() for it in (claims, claims[:0])])
    check(rng, [write(tmp_path, [filled])], segments, ALL)
