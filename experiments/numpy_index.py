"""The native module, against NumPy and libraries: hashing ids, and building, merging and probing runs in memory.

python experiments/numpy_index.py MILLIONS (native | directory | searchsorted)
python experiments/numpy_index.py 0 hash

`directory` has buckets, filters and checks for damage, as native runs do. `searchsorted` has neither, so it
is the least that NumPy can spend on taking claims in.
"""

import os
import sys
from hashlib import blake2b
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from traffic import BATCH, CORPUS, Samples, extend, native_build, native_merge, present_claims, stored_claims
from xxhash import xxh3_128_digest

from hedgerow.bench.data import count_from
from hedgerow.engine.data.rowset import ranges
from hedgerow.format.claims import POSITION_BITS, Claims, Matches, claim_ids
from hedgerow.index import run

CHUNK_BITS = 12
"""Runs are built this many bits of buckets at a time, to stay in cache."""
FILTER_MASK = np.uint64((1 << 48) - 1)
A, B, C = map(np.uint64, (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB))
PATTERNS = np.bitwise_or.reduce(
    np.uint64(1) << np.random.default_rng(0).integers(0, 48, (4, 4096), np.uint64)
)
"""Looking up a key's four filter bits is quicker than computing them."""


class Sorted(NamedTuple):
    entries: np.ndarray
    """Key, detail and address, in three rows."""
    buckets: np.ndarray | None
    """For each bucket, its start with the check of its entries, and its sealed filter."""
    bits: int

    @property
    def size(self) -> int:
        return self.entries.shape[1]


def pattern(keys: np.ndarray) -> np.ndarray:
    return PATTERNS.take((keys & np.uint64(4095)).view(np.int64))


def sealed(at: np.ndarray, filters: np.ndarray) -> np.ndarray:
    return filters | (filters * B + at.view(np.uint64) * C) & ~FILTER_MASK


def checks(at: np.ndarray, entries: np.ndarray, bounds: np.ndarray) -> np.ndarray:
    """The check of each bucket, in the top 32 bits."""
    mixed = entries[0] * A + entries[1] * B + entries[2]
    sums = np.zeros(len(mixed) + 1, np.uint64)
    np.cumsum(mixed ^ mixed >> np.uint64(29), out=sums[1:])
    return (np.diff(sums.take(bounds)) + at.view(np.uint64)) * C & np.uint64(0xFFFFFFFF00000000)


def open_buckets(each: Sorted, at: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The checked entries of these buckets, and how many each has."""
    heads = each.buckets[at, 0]
    starts = heads.astype(np.uint32).astype(np.int64)
    sizes = each.buckets[at + 1, 0].astype(np.uint32) - starts
    entries = each.entries.take(ranges(starts, sizes), axis=1)
    assert ((checks(at, entries, np.append(0, sizes.cumsum())) ^ heads) >> np.uint64(32) == 0).all()
    return entries, sizes


def checked_slice(each: Sorted, low: int, high: int) -> np.ndarray:
    """The entries with keys from `low` to `high`, inclusive."""
    entries = each.entries
    if each.buckets is not None:
        first, last = low >> 64 - each.bits, high >> 64 - each.bits
        heads = each.buckets[first : last + 2, 0]
        bounds = heads.astype(np.uint32).astype(np.int64)
        entries = entries[:, bounds[0] : bounds[-1]]
        found = checks(np.arange(first, last + 1), entries, bounds - bounds[0])
        assert ((found ^ heads[:-1]) >> np.uint64(32) == 0).all()
    keys = entries[0]
    return entries[:, keys.searchsorted(np.uint64(low)) : keys.searchsorted(np.uint64(high), "right")]


def fill(out: Sorted, done: int, first: int, span: int, loose: np.ndarray) -> None:
    entries = out.entries[:, done : done + loose.shape[1]]
    order = np.argsort(loose[0])
    for row in range(3):
        loose[row].take(order, out=entries[row], mode="clip")
    if out.buckets is not None:
        which = (entries[0] >> np.uint64(64 - out.bits)).view(np.int64) - first
        at, bounds = np.arange(first, first + span), np.append(0, np.bincount(which, minlength=span).cumsum())
        filters = np.zeros(span, np.uint64)
        np.bitwise_or.at(filters, which, pattern(entries[0]))
        out.buckets[first : first + span + 1, 0] = bounds + done
        out.buckets[first : first + span, 0] |= checks(at, entries, bounds)
        out.buckets[first : first + span, 1] = sealed(at, filters)


def empty(count: int, checked: bool) -> Sorted:
    bits = (count // 6).bit_length()
    buckets = np.empty(((1 << bits) + 1, 2), np.uint64) if checked else None
    return Sorted(np.empty((3, count), np.uint64), buckets, bits)


def build(number: int, claims: np.ndarray, checked: bool) -> Sorted:
    out = empty(len(claims), checked)
    addresses = claims["position"] + np.uint64(number << POSITION_BITS)
    fill(out, 0, 0, 1 << out.bits, np.stack([claims["key"], claims["detail"], addresses]))
    return out


def merge(group: list[Sorted]) -> Sorted:
    out, done = empty(sum(each.size for each in group), group[0].buckets is not None), 0
    span = 1 << min(CHUNK_BITS, out.bits)
    for first, stop in pairwise(range(0, (1 << out.bits) + 1, span)):
        low, high = first << 64 - out.bits, (stop << 64 - out.bits) - 1
        loose = np.concatenate([checked_slice(each, low, high) for each in group], axis=1)
        fill(out, done, first, span, loose)
        done += loose.shape[1]
    return out


def probe(chain: list[Sorted], claims: Claims) -> np.ndarray:
    """The addresses of the matches. Sorted queries go through memory in order."""
    order = np.argsort(claims.keys)
    keys, details, found = claims.keys[order], claims.details[order], []
    wanted = pattern(keys)
    for each in chain:
        if each.buckets is None:
            at = each.entries[0].searchsorted(keys).clip(max=each.size - 1)
            asked = np.flatnonzero(each.entries[0].take(at) == keys)
            entries = each.entries.take(at[asked], axis=1)
        else:
            at = (keys >> np.uint64(64 - each.bits)).view(np.int64)
            filters = each.buckets.reshape(-1).take(2 * at + 1)
            assert (sealed(at, filters & FILTER_MASK) == filters).all()
            asked = np.flatnonzero(wanted & ~filters == 0)
            entries, sizes = open_buckets(each, at[asked])
            asked = np.repeat(asked, sizes)
        found.append(entries[2][(entries[0] == keys[asked]) & (entries[1] == details[asked])])
    return np.concatenate(found)


def time_runs(segments: int, design: str, samples: Samples) -> None:
    chain, rng, native = [], np.random.default_rng(0), design == "native"
    for number in range(1, segments + 1):
        claims = stored_claims(number)
        data = claims.tobytes()
        with samples.cpu("take in"):
            if native:
                extend(chain, native_build(number, data), native_merge)
            else:
                extend(chain, build(number, claims, design == "directory"), merge)
        # The number of runs rises and falls, so probes are spread over the last tenth of the load.
        if number > max(99, segments * 0.9) and rng.random() < 400 / segments:
            for name, asked in (
                ("absent", stored_claims(number + 1)),
                ("present", present_claims(rng, number)),
            ):
                query = Claims(asked["key"].copy(), asked["detail"].copy(), exact=True)
                with samples.cpu(f"probe {name}"):
                    found = (
                        Matches.decode(run.probe(chain, query)).addresses if native else probe(chain, query)
                    )
                assert len(found) == (BATCH if name == "present" else 0)
            samples["runs"].append(len(chain))


def siphash(secret: bytes, ids: pa.StringArray) -> np.ndarray:
    """SipHash-2-4 across an array, for the easiest case: ids of 32 bytes."""
    key = np.frombuffer(secret, np.uint64).tolist() * 2
    starts = 0x736F6D6570736575, 0x646F72616E646F6D ^ 0xEE, 0x6C7967656E657261, 0x7465646279746573
    v = np.repeat(
        np.array([[k ^ start] for k, start in zip(key, starts, strict=True)], np.uint64), len(ids), 1
    )
    spare = np.empty(len(ids), np.uint64)

    def rotate(word: np.ndarray, bits: int) -> None:
        np.right_shift(word, np.uint64(64 - bits), out=spare)
        word <<= np.uint64(bits)
        word |= spare

    def rounds(count: int) -> None:
        for a, b, bits, turns in [
            (0, 1, 13, True),
            (2, 3, 16, False),
            (0, 3, 21, False),
            (2, 1, 17, True),
        ] * count:
            v[a] += v[b]
            rotate(v[b], bits)
            v[b] ^= v[a]
            if turns:
                rotate(v[a], 32)

    for word in *np.frombuffer(ids.buffers()[2], np.uint64).reshape(-1, 4).T.copy(), np.uint64(32 << 56):
        v[3] ^= word
        rounds(2)
        v[0] ^= word
    halves = []
    for at, mark in (2, 0xEE), (1, 0xDD):
        v[at] ^= np.uint64(mark)
        rounds(4)
        halves.append(np.bitwise_xor.reduce(v))
    return np.stack(halves)


def time_hashes(samples: Samples) -> None:
    secret = os.urandom(16)

    def each(ids: pa.StringArray) -> list[bytes]:
        return ids.view(pa.binary()).to_numpy(zero_copy_only=False).tolist()

    ways = {
        "native SipHash": lambda ids: claim_ids(secret, ids),
        "NumPy SipHash": lambda ids: siphash(secret, ids),
        "xxh3-128 for each": lambda ids: b"".join(map(xxh3_128_digest, each(ids))),
        "keyed BLAKE2b for each": lambda ids: b"".join(
            [blake2b(one, key=secret, digest_size=16).digest() for one in each(ids)]
        ),
    }
    for batch in range(200):
        ids = CORPUS.ids(count_from(batch * BATCH, BATCH))
        assert (siphash(secret, ids) == claim_ids(secret, ids)[:2]).all()
        for name, way in ways.items():
            with samples.cpu(name):
                way(ids)
    for name in "native SipHash", "NumPy SipHash":
        for _ in range(200):
            with samples.cpu(f"{name}, one id"):
                ways[name](ids.take([0]))


if __name__ == "__main__":
    measured = Samples()
    if sys.argv[2] == "hash":
        time_hashes(measured)
    else:
        time_runs(int(sys.argv[1]) * 10**6 // BATCH, sys.argv[2], measured)
    measured.report(" ".join(sys.argv[1:]))
