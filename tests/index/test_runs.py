"""Tables and runs of every shape answer as a dictionary would, and damage never changes an answer."""

import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from hedgerow.format.claims import POSITION_BITS, Claims, claim_addresses
from hedgerow.format.segment import CLAIM, MAX_ROWS
from hedgerow.index import run
from hedgerow.index.run import Damaged, Run
from hedgerow.index.table import Table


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


def table_of(first, segments):
    table = Table(first)
    for claims in segments:
        table.add(claims.tobytes())
    return table


def answer(chain, asked):
    return sorted(map(tuple, np.frombuffer(run.probe(chain, asked), np.uint64).reshape(-1, 3).tolist()))


def check(rng, chain, segments):
    model = defaultdict(list)
    for number, claims in segments.items():
        for key, detail, position in claims.tolist():
            model[key].append((detail, number << POSITION_BITS | position))
    known = rng.choice(np.concatenate([*segments.values(), some_claims(rng, 10)]), 1500)
    keys, details = np.tile(known["key"], 2), np.append(known["detail"], some_details(rng, len(known)))
    for exact in True, False:
        assert answer(chain, Claims(keys, details, exact)) == sorted(
            (query, detail, address)
            for query, (key, wanted) in enumerate(zip(keys.tolist(), details.tolist(), strict=True))
            for detail, address in model[key]
            if (detail == wanted if exact else detail & wanted)
        )


@pytest.mark.parametrize("seed", range(12))
def test_tables_runs_and_their_merges_agree_with_a_dictionary(tmp_path, seed):
    rng = np.random.default_rng(seed)
    first, segments, chain = int(rng.choice([1, 2**20, 2**39])), {}, []
    for _ in range(rng.integers(1, 6)):
        added = [some_claims(rng, rng.choice([0, 1, 50, 3000])) for _ in range(rng.integers(1, 5))]
        segments.update(enumerate(added, first))
        table = table_of(first, added)
        chain.append(run.write([table], tmp_path / "scratch", durable=False) if rng.random() < 0.6 else table)
        first += len(added) + int(rng.choice([0, 0, 2**9, 2**17, 2**33]))  # Wide spans need wide addresses.
    check(rng, chain, segments)
    check(rng, [run.write(chain, tmp_path / "scratch", durable=True)], segments)


def test_a_large_merge_keeps_every_claim_of_tiny_and_overlapping_sources(tmp_path):
    rng = np.random.default_rng(0)
    segments = [np.zeros(count, CLAIM) for count in [3, *[MAX_ROWS] * 33]]
    for claims in segments:
        claims["key"], claims["detail"] = words(rng, len(claims)), some_details(rng, len(claims))
        claims["position"] = np.arange(len(claims))
    chain = [table_of(first, segments[first - 1 : last]) for first, last in ((1, 1), (2, 18), (18, 34))]
    chain[:2] = [run.write([table], tmp_path / "scratch", durable=False) for table in chain[:2]]
    merged = run.write(chain, tmp_path / "scratch", durable=True)
    for number, claims in enumerate(segments, 1):
        found = run.probe([merged], Claims(claims["key"], claims["detail"], exact=True))
        queries, details, addresses = np.frombuffer(found, np.uint64).reshape(-1, 3).T
        assert (np.sort(queries) == claims["position"]).all()
        assert (details == claims["detail"][queries]).all()
        assert (addresses == queries + (number << POSITION_BITS)).all()


@pytest.mark.parametrize("seed", range(4))
def test_damage_is_noticed_or_changes_nothing(tmp_path, seed):
    rng = np.random.default_rng(seed)
    claims, other = some_claims(rng, 1500), some_claims(rng, 1500)
    path = run.write([table_of(1, [claims])], tmp_path / "scratch", durable=False).path
    foreign = run.write([table_of(2, [other])], tmp_path / "scratch", durable=False).path.read_bytes()
    asked, whole = Claims(claims["key"], claims["detail"], exact=True), path.read_bytes()
    expected, noticed = answer([Run(path)], asked), 0
    (tmp_path / "merged").mkdir()
    for _ in range(150):
        path.write_bytes(whole)
        mapped, at = Run(path), int(rng.integers(rng.choice([32, len(whole), len(whole)])))
        length = min(int(rng.choice([8, 64, 4096])), len(whole) - at)
        flipped = bytes([whole[at] ^ 1 << int(rng.integers(8))])
        harms = [flipped, bytes(length), b"\xff" * length, foreign[at : at + length], None]
        with path.open("r+b", buffering=0) as file:
            if (harm := harms[rng.integers(len(harms))]) is None:
                file.truncate(at)
            else:
                os.pwrite(file.fileno(), harm, at)
        with suppress(Damaged):
            assert (
                answer([run.write([mapped], tmp_path / "merged/scratch", durable=False)], asked) == expected
            )
        try:
            assert answer([mapped], asked) == expected
        except Damaged:
            noticed += 1
    assert noticed > 100


def test_a_table_answers_while_it_grows():
    rng = np.random.default_rng(0)
    segments = [some_claims(rng, 5000) for _ in range(100)]
    table, asked = table_of(1, segments[:1]), Claims(segments[0]["key"], segments[0]["detail"], exact=True)
    expected = answer([table], asked)

    def of_the_first_segment(_):
        found = np.frombuffer(run.probe([table], asked), np.uint64).reshape(-1, 3)
        return sorted(map(tuple, found[found[:, 2] >> POSITION_BITS == 1].tolist()))

    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(of_the_first_segment, range(20))
        for claims in segments[1:]:
            table.add(claims.tobytes())
        assert all(each == expected for each in answers)


def test_a_table_refuses_more_than_it_has_room_for():
    claims = some_claims(np.random.default_rng(0), MAX_ROWS)
    table = table_of(1, [claims] * 17)
    with pytest.raises(ValueError, match="full"):
        table.add(claims[:1].tobytes())


@pytest.mark.parametrize(("scattered", "most_bytes"), [(False, 22), (True, 14)])
def test_the_size_of_a_claim(tmp_path, scattered, most_bytes):
    rng, claims = np.random.default_rng(0), np.zeros(MAX_ROWS, CLAIM)
    claims["key"], claims["detail"] = words(rng, MAX_ROWS), words(rng, MAX_ROWS)
    if scattered:
        claims["key"], claims["detail"], _ = claim_addresses("p", np.arange(MAX_ROWS) * 101)
    written = run.write([table_of(1, [claims])], tmp_path / "scratch", durable=False)
    assert written.path.stat().st_size <= most_bytes * MAX_ROWS
