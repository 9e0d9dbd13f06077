"""The store-wide index, against an index of ids inside each commit.

python experiments/index_in_commits.py MILLIONS (inside | outside FOLDER)
python experiments/index_in_commits.py 0 merge FOLDER

A trunk is loaded, and then takes 4,000 cycles. Both sides use the same runs, filters and rule for merging them,
so that they differ only in where the runs live. `merge` times the real engine's merge, which never probes.
"""

import asyncio
import sys
import tempfile
from pathlib import Path

import numpy as np
from blake3 import blake3
from traffic import (
    BATCH,
    KINDS,
    Samples,
    extend,
    native_build,
    native_merge,
    present_claims,
    stored_claims,
    write,
)

import hedgerow
from hedgerow.format.claims import Claims, Matches
from hedgerow.index import run
from hedgerow.index.shard import Shard

BEHIND = 4000
PROBE_EVERY = 101
CONTIGUOUS_CLAIMS = BATCH // 64 + 1
ODD, OTHER_ODD = np.uint64(0x9E3779B97F4A7C15), np.uint64(0xD6E8FEB86659FD93)


def as_claims(stored: np.ndarray) -> Claims:
    return Claims(stored["key"].copy(), stored["detail"].copy(), exact=True)


def contents(each: run.Run) -> bytes:
    return each.source[0]


def directory(each: run.Run) -> tuple[np.ndarray, np.ndarray]:
    """The lines of the filter, and where each bucket starts, as `index/native/run.h` lays them out."""
    planned = int.from_bytes(contents(each)[:8], "little")
    bits = max(8, (planned // 12).bit_length())
    chunk_bits = max(8, bits - 9)
    lines = np.frombuffer(
        contents(each), np.uint64, 8 * ((planned >> chunk_bits) // 28 + 1 << chunk_bits), 64
    )
    buckets = np.frombuffer(contents(each), np.uint32, (2 << bits) + 2, 64 + lines.nbytes)
    return lines.reshape(-1, 8), buckets[::2]


def directory_bytes(each: run.Run) -> int:
    lines, starts = directory(each)
    return lines.nbytes + 2 * starts.nbytes


class Trunk:
    """Each commit lists immutable runs, so every run that was ever in a head stays in the object store."""

    def __init__(self) -> None:
        self.head: list[run.Run] = []
        self.imports = 0
        self.stored_bytes = 0

    def land(self, claims: bytes) -> list[run.Run]:
        self.imports += 1
        made = extend(self.head, native_build(self.imports, claims), native_merge)
        for each in made:
            blake3(contents(each)).digest()
        # A run that is merged away at once was in its branch's commit. One between those was in none.
        kept = [made[0], *made[1:][-1:]]
        self.stored_bytes += sum(len(contents(each)) for each in kept)
        return kept

    def probe(self, claims: Claims, since: int = 0) -> Matches:
        return Matches.decode(run.probe([each for each in self.head if each.last > since], claims))

    def bucket_reads(self, claims: Claims, since: int = 0) -> tuple[int, int]:
        """The ranges, and their bytes, that a checker which holds only the filters must fetch for a probe."""
        hashes = [claims.keys * odd for odd in [ODD] * 3 + [OTHER_ODD] * 4]
        wanted = np.stack([1 << (each >> 58 - 6 * word & 63) for word, each in enumerate(hashes)], axis=1)
        ranges = size = 0
        for each in self.head:
            if each.last > since:
                lines, starts = directory(each)
                passed = (lines[(claims.keys >> 24) * len(lines) >> 40, :7] & wanted).all(axis=1)
                at = np.unique(claims.keys[passed] >> 65 - len(starts).bit_length())
                ranges += len(at)
                size += int((starts[at + 1] - starts[at]).sum())
        return ranges, size


def inside(loaded: int, samples: Samples) -> None:
    trunk, rng = Trunk(), np.random.default_rng(0)
    for number in range(1, loaded + 1):
        trunk.land(stored_claims(number).tobytes())

    def check(name: str, claims: Claims, hits: int, since: int = 0) -> None:
        with samples.cpu(name):
            assert len(trunk.probe(claims, since).queries) == hits
        ranges, size = trunk.bucket_reads(claims, since)
        samples[f"{name}, ranges fetched"].append(ranges)
        samples[f"{name}, KB fetched"].append(size / 1e3)

    for cycle in range(BEHIND):
        claims = stored_claims(trunk.imports + 1)
        if cycle % PROBE_EVERY == 0:
            check("probe absent", as_claims(claims), 0)
            check("probe present", as_claims(present_claims(rng, loaded)), BATCH)
        data = claims.tobytes()
        with samples.cpu("upkeep a cycle"):
            made = trunk.land(data) if KINDS[cycle % 4] == "import" else []
        samples["KB stored a cycle"].append(sum(len(contents(each)) for each in made) / 1e3)
        in_head = made[-1:]
        samples["KB a cycle for a checker to hold filters"].append(
            sum(directory_bytes(r) for r in in_head) / 1e3
        )
        samples["KB a cycle for a checker to hold runs"].append(sum(len(contents(r)) for r in in_head) / 1e3)
    for number in range(2, 22):
        check("recheck at merge", as_claims(stored_claims(trunk.imports + number)), 0, since=loaded)
    samples["MB of filters on a checker"].append(sum(directory_bytes(each) for each in trunk.head) / 1e6)
    samples["bytes an id with history"].append(trunk.stored_bytes / trunk.imports / BATCH)


async def outside(loaded: int, folder: Path, samples: Samples) -> None:
    """This index also holds the claims of attaches, which a commit's own tables would answer for the other side."""
    waiting: list[bytes] = []
    written, write_run = [], run.write

    def counted(*args: object, **options: object) -> run.Run:
        made = write_run(*args, **options)
        written.append(len(contents(made)))
        return made

    async def read_claims(first: int, upto: int) -> list[bytes]:
        return [waiting.pop()]

    async def take_in(data: bytes) -> None:
        waiting.append(data)
        await shard.advance()
        while not all(job.done() for job in shard._jobs.values()):
            await asyncio.wait(shard._jobs.values())

    run.write, shard, rng = counted, Shard(folder, read_claims), np.random.default_rng(0)
    for number in range(1, loaded + 1):
        await take_in(stored_claims(number).tobytes())
    stored = loaded * stored_claims(1).nbytes
    for cycle in range(BEHIND):
        claims = stored_claims(shard.position + 1)
        if cycle % PROBE_EVERY == 0:
            for name, asked in (
                ("absent", as_claims(claims)),
                ("present", as_claims(present_claims(rng, loaded))),
            ):
                with samples.cpu(f"probe {name}"):
                    answer = await shard.probe_encoded(asked, shard.position)
                assert len(Matches.decode(answer).queries) == (BATCH if name == "present" else 0)
                samples[f"probe {name}, KB sent both ways"].append(
                    (2 * asked.keys.nbytes + len(answer)) / 1e3
                )
        data = claims[: CONTIGUOUS_CLAIMS if KINDS[cycle % 4] == "contiguous" else BATCH].tobytes()
        written.clear()
        with samples.cpu("upkeep a cycle"):
            await take_in(data)
        stored += len(data)
        samples["KB stored a cycle, and fetched by a zone"].append(len(data) / 1e3)
        samples["KB written to local files a cycle"].append(sum(written) / 1e3)
    ids = (loaded + BEHIND // 2) * BATCH
    samples["bytes an id in segments"].append(stored / ids)
    samples["bytes an id in local files"].append(
        sum(f.stat().st_size for f in folder.glob(f"*{run.SUFFIX}")) / ids
    )


def merges(folder: str, samples: Samples) -> None:
    """The commits in between have one row each, since a merge reads none of their content."""
    store = hedgerow.connect(folder)
    main = store.create_branch("main")
    for job in range(20):
        store.create_branch(f"old/{job}", "main").import_rows(write(2 * job, 0)[2])
    for number in range(BEHIND):
        main.import_rows({"id": [str(number)]})
    for job in range(20):
        store.create_branch(f"new/{job}", "main").import_rows(write(2 * job + 100, 0)[2])
        for name, behind in (f"new/{job}", 0), (f"old/{job}", BEHIND):
            with samples.cpu(f"merge {behind} behind"):
                assert store.merge(name, "main").added == BATCH


if __name__ == "__main__":
    measured, segments = Samples(), int(sys.argv[1]) * 10**6 // BATCH
    if sys.argv[2] == "inside":
        inside(segments, measured)
    else:
        with tempfile.TemporaryDirectory(dir=sys.argv[3], ignore_cleanup_errors=True) as scratch:
            if sys.argv[2] == "outside":
                asyncio.run(outside(segments, Path(scratch), measured))
            else:
                merges(scratch, measured)
    measured.report(" ".join(sys.argv[1:3]))
