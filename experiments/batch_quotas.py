"""How often a window needs more batches than its quota, or than one with a margin:
`python experiments/batch_quotas.py`.

The durations are functions of the row, so a pin of 800 million takes no storage.
"""

import math

import numpy as np
import pyarrow as pa

from hedgerow import Snapshot
from hedgerow.client.batching.mixture import Mixture
from hedgerow.client.batching.plan import ByDuration
from hedgerow.ordering.stream import _mix

ROWS, WINDOWS = 800_000_000, 1000


def chance(numbers, salt=0):
    return _mix(numbers.astype(np.uint64) + np.uint64(salt << 40)) / 2.0**64


SPREADS = {
    "uniform": lambda at: 1 + 29 * chance(at),
    "sorted": lambda at: 1 + 29 * at / ROWS,
    "two corpora": lambda at: 1 + np.where(at < ROWS * 0.9, 5, 29) * chance(at),
    "speakers differ somewhat": lambda at: 1 + 20 * chance(at) + 9 * chance(at // 300, 1),
    "speakers differ wholly": lambda at: 1 + 29 * chance(at // 300),
    "one speaker in 100 is long": lambda at: np.where(chance(at // 300, 1) < 0.01, 30, 1 + 5 * chance(at)),
    "one speaker in 2,000 is long": lambda at: np.where(chance(at // 300, 1) < 5e-4, 30, 1 + 5 * chance(at)),
}


class Imagined(Snapshot):
    schema = pa.schema({"duration": pa.float64()})

    def count(self):
        return ROWS

    def take(self, positions, columns):
        return pa.table({"duration": SPREADS[self.id](positions)})


def read(mixture, number, windows):
    rows = mixture.stream.between(0, *(mixture.stream.length * at // windows for at in (number, number + 1)))
    return rows, np.concatenate(
        [SPREADS[mixture.snapshots[source].id](at) for source, at in mixture.stream.divide(rows)]
    )


def deviation(rows, seconds):
    """The relative standard deviation of a window's total, from how its neighbouring blocks differ."""
    starts = np.flatnonzero(np.diff(rows, prepend=-2) > 1)
    sizes = np.diff(starts, append=len(rows))
    totals = np.append(0, np.cumsum(seconds))
    means = (totals[starts + sizes] - totals[starts]) / sizes
    steps = np.diff(means) * np.minimum(sizes[1:], sizes[:-1])
    return math.sqrt(math.fsum(steps * steps) / 2) / (float(totals[-1]) or 1)


for names in [*([name] for name in SPREADS), ["sorted", "two corpora", "uniform"]]:
    mixture = Mixture([(Imagined(None, name), 1 + at) for at, name in enumerate(names)])
    plan = ByDuration(mixture, 0, None, 600, "duration", parts_copies=False)
    quota, plan.quota, windows = plan.quota, 1, len(plan.may_spill)
    sample = [windows * at // 4 for at in range(4)]
    margin = 0.015 + 5 * max(deviation(*read(mixture, at, windows)) for at in sample)
    safe = max(quota + 2, math.ceil(np.mean([len(plan.window(0, at)) for at in sample]) * (1 + margin)))
    needs = np.array([len(plan.window(1, at)) for at in range(WINDOWS)])
    print(
        f"{' + '.join(names)}: need {needs.mean():.1f} ± {needs.std():.1f};"
        f" quota {quota} spills {np.maximum(needs - quota, 0).sum() / needs.sum():.2%};"
        f" safe quota {safe} is exceeded by {np.count_nonzero(needs > safe)} of {WINDOWS}",
        flush=True,
    )
