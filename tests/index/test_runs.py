"""Tables and runs of every shape answer as a dictionary would, and damage never changes an answer."""

import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from hedgerow.format.claims import POSITION_BITS, SLOTS, Claims, claim_addresses, word_keys
from hedgerow.format.segment import CLAIM, MAX_ROWS
from hedgerow.index import chain as chains
from hedgerow.index.chain import Link, Sources
from hedgerow.index.guides import Guide
from hedgerow.index.interface import ALL
from hedgerow.index.run import Damaged, Run
from hedgerow.index.table import Arrival, Memtable


def words(rng, count):
    return rng.integers(0, 2**64, count, np.uint64)


def some_details(rng, count):
    """Of ids, of scattered values, and at the edges."""
    bits = np.uint64(1) << rng.integers(0, 64, count, np.uint64)
    edges = rng.choice(np.array([0, 1, 3, 1 << 63, 2**64 - 1], np.uint64), count)
    return np.choose(rng.integers(0, 3, count), [words(rng, count), bits, edges])


def some_claims(rng, count):
    """Some keys repeat, crowd at the ends of the key space, or differ in one bit."""
    keys, crowded = words(rng, count), rng.integers(0, 500, count, np.uint64)
    near = np.uint64(0x0123456789ABCDEF) ^ np.uint64(1) << rng.integers(0, 64, count, np.uint64)
    claims = np.zeros(count, CLAIM)
    claims["key"] = np.choose(rng.integers(0, 30, count), [crowded, ~crowded, near, keys], mode="clip")
    claims["detail"], claims["position"] = some_details(rng, count), rng.integers(0, MAX_ROWS, count)
    return claims


KEPT_DETAIL = (1 << 22) - 1
SOME_SLOTS = ALL, 1, 1 << 31, 0x8421F00D


def table_of(first, segments, slots=ALL):
    """Odd segments claim ids, and even ones values. Only a third are hashed as they come."""
    table = Memtable(first, slots)
    for number, claims in enumerate(segments, first):
        append(table, claims, number % 2 == 1, links=number % 3 == 0)
    return table


def append(table, claims, exact, links):
    arrivals = [Arrival(claims.tobytes(), exact)]
    table.count_in(arrivals, table.insert(arrivals, links))


def write(folder, pieces, slots=ALL, **more):
    return chains.write(pieces, slots, folder / "scratch", durable=False, **more)


def probe(pieces, asked, slots=ALL):
    links = map(Link, pieces, [0, *(piece.last + 1 for piece in pieces)])
    return np.frombuffer(Sources((link, slots) for link in links).probe(asked), np.uint64).reshape(-1, 3)


def answer(pieces, asked, slots=ALL):
    return sorted(map(tuple, probe(pieces, asked, slots).tolist()))


def check(rng, pieces, segments, slots):
    model = defaultdict(list)
    for number, claims in segments.items():
        for key, detail, position in claims.tolist():
            if slots >> key % SLOTS & 1:
                model[number % 2 == 1, key].append((detail, number << POSITION_BITS | position))
    known = rng.choice(np.concatenate([*segments.values(), some_claims(rng, 10)]), 1500)
    near = known["detail"] ^ np.uint64(1) << rng.integers(0, 22, len(known), np.uint64)
    keys = np.tile(known["key"], 3)
    details = np.concatenate([known["detail"], near, some_details(rng, len(known))])
    for exact in True, False:
        assert answer(pieces, Claims(keys, details, exact), slots) == sorted(
            (query, wanted if exact else detail, address)
            for query, (key, wanted) in enumerate(zip(keys.tolist(), details.tolist(), strict=True))
            for detail, address in model[exact, key]
            if ((detail ^ wanted) & KEPT_DETAIL == 0 if exact else detail & wanted)
        )


@pytest.mark.parametrize("seed", range(16))
def test_tables_runs_and_their_merges_agree_with_a_dictionary(tmp_path, seed):
    rng, slots = np.random.default_rng(seed), SOME_SLOTS[seed % 4]
    first, segments, pieces = int(rng.choice([1, 2**20, 2**39])), {}, []
    for _ in range(rng.integers(1, 6)):
        added = [some_claims(rng, rng.choice([0, 1, 50, 3000])) for _ in range(rng.integers(1, 5))]
        segments.update(enumerate(added, first))
        table = table_of(first, added, slots | int(rng.integers(ALL)))
        pieces.append(write(tmp_path, [table], table.slots) if rng.random() < 0.6 else table)
        first += len(added) + int(rng.choice([0, 0, 2**9, 2**17, 2**33]))  # Wide spans need wide addresses.
    check(rng, pieces, segments, slots)
    guide = Guide(slots, int(rng.choice([10, 10_000])))
    for piece in pieces:
        if isinstance(piece, Run):
            guide.add(piece)
    check(rng, pieces, segments, slots)
    check(rng, [write(tmp_path, pieces, slots)], segments, slots)


@pytest.mark.parametrize("width", range(6, 65))
def test_values_are_found_however_far_apart_their_words_are(tmp_path, width):
    rng = np.random.default_rng(width)
    claims = some_claims(rng, 600)
    claims["key"] = word_keys("p", words(rng, len(claims)) >> np.uint64(64 - width))
    claims["detail"][::3] = np.bitwise_and.reduce(words(rng, (4, len(claims) // 3)))
    merged = write(tmp_path, [write(tmp_path, [table_of(2, [claims])]), table_of(3, [claims[:0]])])
    check(rng, [merged], {2: claims}, ALL)


@pytest.mark.parametrize("bit", range(86))
def test_a_run_tells_ids_apart_by_each_of_86_bits(tmp_path, bit):
    rng, claims = np.random.default_rng(bit), np.zeros(3000, CLAIM)
    claims["key"], claims["detail"] = words(rng, (2, len(claims)))
    merged = write(tmp_path, [write(tmp_path, [table_of(1, [claims])]), table_of(2, [claims[:0]])])
    asked = Claims(claims["key"] ^ (1 << bit) % 2**64, claims["detail"] ^ 1 << bit >> 64, exact=True)
    assert answer([merged], asked) == []


def test_a_large_merge_keeps_every_claim_of_tiny_and_overlapping_sources(tmp_path):
    rng = np.random.default_rng(0)
    segments = [np.zeros(count, CLAIM) for count in [3, *[MAX_ROWS] * 33]]
    for claims in segments:
        claims["key"], claims["detail"] = words(rng, len(claims)), some_details(rng, len(claims)) | 1 << 9
        claims["position"] = np.arange(len(claims))
    pieces = [table_of(first, segments[first - 1 : last]) for first, last in ((1, 1), (2, 18), (18, 34))]
    pieces[:2] = [write(tmp_path, [table]) for table in pieces[:2]]
    merged = write(tmp_path, pieces)
    for number, claims in enumerate(segments, 1):
        queries, details, addresses = probe(
            [merged], Claims(claims["key"], claims["detail"], number % 2 == 1)
        ).T
        assert (np.sort(queries) == claims["position"]).all()
        assert (details == claims["detail"][queries]).all()
        assert (addresses == queries + (number << POSITION_BITS)).all()


def test_one_id_in_very_many_segments(tmp_path):
    claims = np.zeros(1, CLAIM)
    pieces = [table_of(first, [claims] * 50_000) for first in (1, 50_001, 100_001)]
    merged = write(tmp_path, [write(tmp_path, [table]) for table in pieces])
    found = probe([merged], Claims(claims["key"], claims["detail"], exact=True))
    assert (np.sort(found[:, 2] >> POSITION_BITS) == np.arange(1, 150_000, 2)).all()


@pytest.mark.parametrize("seed", range(4))
def test_damage_is_noticed_or_changes_nothing(tmp_path, seed):
    rng = np.random.default_rng(seed)
    claims, other = some_claims(rng, 12_000), some_claims(rng, 12_000)
    foreign = write(tmp_path, [table_of(1, [other, other])]).path.read_bytes()
    path = write(tmp_path, [table_of(1, [claims, claims])]).path

    def answers(run):
        found = [probe([run], Claims(claims["key"], claims["detail"], exact)) for exact in (True, False)]
        return [each[np.lexsort(each.T)].tobytes() for each in found]

    whole, expected, noticed = path.read_bytes(), answers(Run(path)), 0
    (tmp_path / "merged").mkdir()
    for _ in range(60):
        path.write_bytes(whole)
        mapped, at = Run(path), int(rng.integers(rng.choice([448, *[len(whole)] * 9])))
        length = min(int(rng.choice([8, 64, 4096])), len(whole) - at)
        flipped = bytes([whole[at] ^ 1 << int(rng.integers(8))])
        harms = [flipped, flipped, bytes(length), b"\xff" * length, foreign[at : at + length], None]
        with path.open("r+b", buffering=0) as file:
            if (harm := harms[rng.integers(len(harms))]) is None:
                file.truncate(at)
            else:
                os.pwrite(file.fileno(), harm, at)
        with suppress(Damaged):
            assert answers(write(tmp_path / "merged", [mapped])) == expected
        with suppress(Damaged):
            assert answers(mapped) == expected
        try:
            assert answers(Run(path)) == expected
        except Damaged:
            noticed += 1
    assert noticed > 45


def test_every_flipped_bit_of_a_header_or_roster_is_noticed(tmp_path):
    table = Memtable(1)
    table.add(signature=b"s" * 16)
    twin = [Arrival(holder=1)]
    table.count_in(twin, table.insert(twin))
    path = write(tmp_path, [table]).path
    whole = path.read_bytes()
    for at in (*range(448), *range(len(whole) - 56, len(whole))):
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([whole[at] ^ 1 << at % 8]), at)
            with pytest.raises(Damaged):
                Run(path)
            os.pwrite(file.fileno(), whole[at : at + 1], at)


def test_a_table_answers_while_it_grows():
    rng = np.random.default_rng(0)
    segments = [some_claims(rng, 5000) for _ in range(100)]
    table, asked = table_of(1, segments[:1]), Claims(segments[0]["key"], segments[0]["detail"], exact=True)
    expected = answer([table], asked)

    def of_the_first_segment(_):
        found = probe([table], asked)
        return sorted(map(tuple, found[found[:, 2] >> POSITION_BITS == 1].tolist()))

    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(of_the_first_segment, range(20))
        for number, claims in enumerate(segments[1:]):
            append(table, claims, True, links=number % 7 == 0)
        assert all(each == expected for each in answers)


def test_a_segment_is_no_stranger_to_claims_that_were_not_hashed_yet():
    claims, table = some_claims(np.random.default_rng(0), 50)[:1], Memtable(1)
    append(table, claims, True, links=False)
    assert table.unlinked == 1
    assert table.insert([Arrival(claims.tobytes())]) == [(1, False)] and not table.unlinked


def test_a_table_refuses_more_than_it_has_room_for():
    claims = some_claims(np.random.default_rng(0), MAX_ROWS)
    table = table_of(1, [claims] * 17)
    with pytest.raises(ValueError, match="full"):
        table.add(claims[:1].tobytes())


@pytest.mark.parametrize("scattered", [False, True])
def test_an_id_takes_14_bytes_and_a_lone_value_9(tmp_path, scattered):
    rng, table = np.random.default_rng(0), Memtable(1)
    for number in range(100):
        claims = np.zeros(10_000, CLAIM)
        claims["key"], claims["detail"] = words(rng, (2, len(claims)))
        claims["position"] = np.arange(len(claims))
        if scattered:
            claims["key"], claims["detail"], _ = claim_addresses("p", np.arange(len(claims)) * 1001 + number)
        table.add(claims.tobytes(), not scattered)
    assert write(tmp_path, [table]).path.stat().st_size < (9 if scattered else 14.1) * table.size
