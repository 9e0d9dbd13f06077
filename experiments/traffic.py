"""What the experiments share: the benchmark's writes, a CPU clock, and a tiered chain of index runs."""

import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa

from hedgerow.bench.data import KEY, Corpus, Producer, count_from, seed_of
from hedgerow.format.segment import CLAIM
from hedgerow.index import run
from hedgerow.index.shard import due_to_merge
from hedgerow.index.table import Memtable

BATCH = 10_000
KINDS = ("import", "contiguous", "import", "scattered")
CORPUS = Corpus(seed_of("experiments"), "random", payload_bytes=32)


def write(cycle: int, loaded: int, batch: int = BATCH) -> tuple[str, str | None, pa.Table]:
    """A cycle's kind, producer and data, in a store that was loaded with `loaded` rows."""
    kind = KINDS[cycle % 4]
    if kind == "import":
        return kind, None, CORPUS.rows(count_from(loaded + cycle * batch, batch))
    version, slot = divmod(cycle // 4, loaded // batch)
    producer = Producer(f"{kind}-{version}", kind == "scattered", loaded // batch, batch)
    numbers = producer.numbers(slot)
    return kind, producer.name, pa.table({"id": CORPUS.ids(numbers), KEY: producer.values(numbers)})


def stored_claims(number: int) -> np.ndarray:
    """The claims of an import: hashes are as good as random."""
    claims = np.zeros(BATCH, CLAIM)
    claims["key"], claims["detail"] = np.random.default_rng(number).integers(0, 2**64, (2, BATCH), np.uint64)
    claims["position"] = np.arange(BATCH)
    return claims


def present_claims(rng: np.random.Generator, segments: int) -> np.ndarray:
    """The ids of a scattered attach."""
    numbers = rng.choice(segments, 100, replace=False) + 1
    return np.concatenate([stored_claims(number)[: BATCH // 100] for number in numbers.tolist()])


class Samples(defaultdict):
    """Lists of measurements by name."""

    def __init__(self) -> None:
        super().__init__(list)

    @contextmanager
    def cpu(self, name: str) -> Iterator[None]:
        began = time.process_time()
        yield
        self[f"{name}, CPU ms"].append((time.process_time() - began) * 1e3)

    def report(self, title: str) -> None:
        print(title)
        for name, found in sorted(self.items()):
            print(f"  {name}: mean {np.mean(found):,.2f}, median {np.median(found):,.2f}", flush=True)


def native_build(number: int, claims: bytes) -> run.Run:
    table = Memtable(number)
    table.add(claims)
    return native_merge([table])


def native_merge(group: list) -> run.Run:
    """The file is deleted at once, so the run lives in the page cache."""
    with tempfile.TemporaryDirectory() as folder:
        return run.write(group, Path(folder, "scratch"), durable=False)


def extend(chain: list, newest: object, merge) -> list:
    """Append a run and merge by the index's own rule. Returns every run that this made."""
    chain.append(newest)
    made = [newest]
    while group := chain[due := due_to_merge([each.size for each in chain])]:
        made.append(merge(group))
        chain[due] = made[-1:]
    return made
