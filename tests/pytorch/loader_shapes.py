"""Training loaders that are not plain. Each takes a pin of 16 rows, and the epoch and steps that the program saved."""

import random
from itertools import count, cycle, islice
from types import SimpleNamespace

import torch
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from lightning.pytorch.utilities import CombinedLoader
from test_lightning_defaults import Wrapper
from test_lightning_loaders import ROWS, Hidden, Threaded, numbers
from test_lightning_stops import StatefulLoader
from torch.utils.data import (
    ChainDataset,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    Subset,
    WeightedRandomSampler,
    default_collate,
)

from hedgerow.torch import Batches, IterableDataset, MapDataset


def moved(pin, epoch, done, **options):
    (batches := Batches(pin, ["n"], **options or {"batch_size": 2})).seek(epoch, done)
    return batches


def rows(pin, where=None):
    return MapDataset(pin, ["n"], where=where)


def stream(pin, size=2, seed=0):
    return IterableDataset(pin, ["n"], batch_size=size, shuffle=seed)


def seeded():
    return torch.Generator().manual_seed(0)


def shuffled(seed):
    return random.Random(seed).sample(range(ROWS), ROWS)


class Through(torch.utils.data.IterableDataset):
    def __init__(self, function, *sources):
        self.function, self.sources = function, sources

    def __iter__(self):
        return iter(self.function(*self.sources))


def through(function, **options):
    return lambda pin, *place: DataLoader(Through(function, moved(pin, *place, **options)), None)


def ahead(items):
    held = []
    for item in items:
        held.append(item)
        if len(held) == 3:
            yield held.pop(0)
    yield from held


def swapping(items):
    items = iter(items)
    while block := list(islice(items, 4)):
        yield from reversed(block)


def first_comes_last(items):
    first = next(items := iter(items))
    yield from items
    yield first


def decoding(items):
    """Its batches no longer show their rows."""
    return ({"n": item["n"] + 0.5} for item in items)


def by_twos(items):
    singles = (row for item in items for row in item["n"])
    while pair := list(islice(singles, 2)):
        yield {"n": torch.stack(pair)}


def zipped(*sources):
    return map(list, zip(*sources, strict=False))


def late(items):
    """It begins its dataset only after the first step."""
    yield {"n": torch.tensor([-1])}
    yield from items


def chained(pin, epoch, steps):
    places = enumerate([min(steps, 4), max(steps - 4, 0)])
    return ChainDataset([moved(pin, epoch, done, batch_size=4, shuffle=n) for n, done in places])


def rows_from(pin, epoch, steps):
    (source := stream(pin)).set_epoch(epoch, steps, layout=(1, 0))
    return Through(iter, source)


def seeking_by_itself(pin, *place):
    places = [place]

    def read(batches):
        if places:
            batches.seek(*places.pop())
        return batches

    return Through(read, moved(pin, 0, 0))


def looking_up(pin, *place):
    noise = rows(pin)
    return Through(lambda items: (it | {"noise": noise[numbers(it)[0]]} for it in items), moved(pin, *place))


class OwnItems(Batches):
    def __iter__(self):
        return decoding(super().__iter__())


class Eager(DataLoader):
    """It asks its sampler as a pass is made, as one with workers does."""

    def __iter__(self):
        return iter(list(super().__iter__()))


SOUGHT = {
    "wrapper": lambda pin, *place: DataLoader(Wrapper(moved(pin, *place)), None),
    "wrapper with no length": through(iter, max_duration=2),
    "wrapper with workers": lambda pin, *place: DataLoader(Wrapper(moved(pin, *place)), None, num_workers=2),
    "list": through(list),
    "thread": through(Threaded),
    "reads ahead": through(ahead),
    "hides ids": through(decoding),
    "packs": through(lambda items: (it | {"more": SimpleNamespace(lengths=[0.0])} for it in decoding(items))),
    "looks rows up": looking_up,
    "rows": rows_from,
    "seeks by itself": seeking_by_itself,
    "chain": chained,
    "beside a range": lambda pin, *place: [moved(pin, *place), range(2)],
    "combined": lambda pin, *place: CombinedLoader([moved(pin, *place), moved(pin, *place)], "min_size"),
    "cycle": lambda pin, epoch, steps: [moved(pin, epoch, steps), moved(pin, epoch, steps % 2, batch_size=8)],
}
"""These have no state, and their `seek` leads to the next batch."""

STATELESS = SOUGHT | {
    "wrong seek": lambda pin, epoch, steps: Wrapper(moved(pin, epoch, min(steps, 1))),
    "no seek": lambda pin, *_: Wrapper(stream(pin)),
    "filter": through(lambda items: (it for it in items if numbers(it)[0] != 3)),
    "shuffle buffer": through(swapping),
    "shuffle buffer that hides ids": through(lambda items: Threaded(decoding(swapping(items)))),
    "holds its first batch": through(first_comes_last),
    "smaller batches": through(by_twos, batch_size=3),
    "larger batches": through(by_twos, batch_size=1),
    "begins late": through(late),
    "chain that is moved whole": lambda pin, *at: ChainDataset(
        [moved(pin, *at, batch_size=4, shuffle=seed) for seed in range(2)]
    ),
    "cycle that is moved whole": lambda pin, *at: [moved(pin, *at), moved(pin, *at, batch_size=8)],
    "walks through rows": lambda pin, *place: Through(zipped, moved(pin, *place), rows(pin)),
    "one of two is moved": lambda pin, *place: [moved(pin, *place), stream(pin)],
    "subclass": lambda pin, *_: DataLoader(OwnItems(pin, ["n"], batch_size=2), None),
    "sampler": lambda pin, *_: DataLoader(rows(pin), 2, sampler=shuffled(0)),
    "hidden dataset": lambda pin, *_: DataLoader(Hidden(rows(pin)), 2),
    "sampler by epoch": lambda pin, *_: DataLoader(
        rows(pin), 2, sampler=DistributedSampler(range(ROWS), 1, 0)
    ),
    "eager sampler": lambda pin, *_: Eager(rows(pin), 2, sampler=DistributedSampler(range(ROWS), 1, 0)),
}


class Keeping:
    """`batches` gives a pass from its `state`, and may change that."""

    def __init__(self, pin, batches):
        self.pin, self.batches, self.state = pin, batches, {"epoch": 0, "at": 0}

    def __iter__(self):
        self.state["epoch"] += 1
        return iter(self.batches(self.pin, self.state))

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = state


def keeping(batches):
    return lambda pin, *_: Keeping(pin, batches)


def read(pin, indexes):
    source = rows(pin)
    return (default_collate([source[index % ROWS]]) for index in indexes)


def spanning(pin, state):
    """Each pass goes on from the last."""
    for batch in islice(read(pin, count(state["at"])), 8):
        state["at"] += 1
        yield batch


def windows(pin, state):
    """Only the end of a pass moves it."""
    yield from read(pin, range(state["at"], state["at"] + 8))
    state["at"] += 8


def sharded(pin, state):
    """Its place is a shard. The first has one row, and the second all the others."""
    for index in range(state["at"], ROWS):
        state["at"] = min(index, 1)
        yield from read(pin, [index])
    state["at"] = 0


def buffering(pin, state):
    """Its state lacks the rows that it holds."""
    return ahead(spanning(pin, state))


class Late(StatefulLoader):
    """It counts a batch once the next is asked for."""

    def state_dict(self):
        return {"given": max(self.given - 1, 0)}


class Declared(Wrapper):
    """Lightning restores the state of no dataset or sampler."""

    def load_state_dict(self, state):
        raise AssertionError


def with_a_state(dataset):
    dataset.state_dict = dict
    return dataset


COUNTED = {
    "in order": lambda pin, *_: StatefulLoader(rows(pin), 2),
    "drawn": lambda pin, *_: StatefulLoader(rows(pin), 2, sampler=shuffled(0)),
    "subset": lambda pin, *_: StatefulLoader(Subset(rows(pin), range(1, ROWS, 2)), 1),
    "concatenation": lambda pin, *_: StatefulLoader(
        ConcatDataset(rows(pin, it) for it in ("n < 8", "n > 7")), 2
    ),
    "by epoch": lambda pin, *_: StatefulLoader(rows(pin), 2, sampler=DistributedSampler(range(ROWS), 1, 0)),
    "wrapped stream": lambda pin, *_: StatefulLoader(Wrapper(stream(pin)), None),
}
"""Inside an epoch, the state of these leads to the next batch."""

STATEFUL = COUNTED | {
    "late count": lambda pin, *_: Late(Through(swapping, stream(pin)), None),
    "count with no length": lambda pin, *_: StatefulLoader(Through(decoding, stream(pin)), None),
    "count and seek": lambda pin, *at: [
        StatefulLoader(moved(pin, *at), None),
        DataLoader(moved(pin, *at), None),
    ],
    "two counts": lambda pin, *_: [
        StatefulLoader(Through(iter, stream(pin, seed=n)), None) for n in range(2)
    ],
    "short count": lambda pin, *_: [StatefulLoader(stream(pin, 6), None), DataLoader(stream(pin), None)],
    "two shuffles": lambda pin, *_: [StatefulLoader(rows(pin), 2, shuffle=True) for _ in range(2)],
    "two samplers in one": lambda pin, *_: StatefulLoader(
        Through(zipped, COUNTED["drawn"](pin), COUNTED["in order"](pin)), None
    ),
    "dataset's own state": lambda pin, *_: StatefulLoader(with_a_state(stream(pin)), None),
    "state of a dataset": lambda pin, *_: DataLoader(Declared(stream(pin)), None),
    "state of a sampler": lambda pin, *_: DataLoader(rows(pin), 2, sampler=Declared(range(ROWS))),
    "weighted": lambda pin, *_: StatefulLoader(
        rows(pin), 2, sampler=WeightedRandomSampler([1] * ROWS, ROWS, False, seeded())
    ),
    "divided shuffle": lambda pin, *_: StatefulLoader(
        rows(pin), 2, sampler=DistributedSamplerWrapper(RandomSampler(range(ROWS), generator=seeded()), 1, 0)
    ),
    "rows by chance": lambda pin, *_: StatefulLoader(
        range(8), collate_fn=lambda _: next(read(pin, [random.randrange(ROWS)]))
    ),
    "only its epoch": keeping(lambda pin, state: moved(pin, state["epoch"], 0)),
    "lacks its generator": keeping(lambda pin, _: DataLoader(rows(pin), 2, shuffle=True)),
    "lacks where it goes on": keeping(lambda pin, state: spanning(pin, dict(state))),
    "spans epochs": keeping(spanning),
    "moves as a pass ends": keeping(windows),
    "early place": keeping(sharded),
    "lacks its buffer": keeping(buffering),
    "beside a plain one": lambda pin, *_: [Keeping(pin, spanning), DataLoader(stream(pin), None)],
}


class Kept(Wrapper):
    items = None

    def __iter__(self):
        self.items = iter(self.source) if self.items is None else self.items
        return self.items


class Sliced(torch.utils.data.IterableDataset):
    """Each epoch is the next two items of one pass."""

    def __init__(self, source, items=None):
        self.source, self.items = source, items

    def __len__(self):
        return 2

    def __iter__(self):
        self.items = iter(self.source) if self.items is None else self.items
        return islice(self.items, 2)


class Prefetcher(Wrapper):
    """It refers to its pass until the next begins."""

    def __iter__(self):
        self.items = iter(self.source)
        return self

    def __next__(self):
        return next(self.items)


def endless(source):
    while True:
        yield from source


def lasting(dataset, size=None):
    return DataLoader(dataset, size, num_workers=1, persistent_workers=True)


KEEPING = {
    "generator": (lambda pin: (each for each in stream(pin)), 2),
    "kept": (lambda pin: Kept(stream(pin)), 2),
    "kept in a loader": (lambda pin: DataLoader(Kept(stream(pin)), None), 2),
    "kept workers": (lambda pin: Kept(DataLoader(stream(pin, 6), None, num_workers=2)), 2),
    "kept sampler": (lambda pin: Kept(DataLoader(rows(pin), 2)), 2),
    "kept buffer": (lambda pin: Kept(Through(list, stream(pin))), 2),
    "buffer that may be kept": (lambda pin: STATELESS["eager sampler"](pin), 2),
    "sampler": (lambda pin: DataLoader(rows(pin), 1, sampler=Sliced(cycle(range(ROWS)))), None),
    "buffer beside another": (lambda pin: [Kept(Through(list, stream(pin))), stream(pin)], 2),
    "rows beside another": (lambda pin: [read(pin, range(ROWS)), stream(pin)], 2),
    "own length": (lambda pin: Sliced(stream(pin)), None),
    "endless": (lambda pin: Sliced(Through(endless, moved(pin, 0, 0, max_duration=2))), None),
    "in a worker": (lambda pin: lasting(Sliced(stream(pin))), None),
    "around persistent workers": (lambda pin: Sliced(lasting(rows(pin), 2)), None),
    "begun before the fit": (lambda pin: Sliced(None, iter(stream(pin))), None),
    "beside another": (lambda pin: [stream(pin, 8), Sliced(None, iter(stream(pin)))], None),
}
"""Each may go on with its pass in the next epoch, under this `limit_train_batches`, and has no `state_dict`."""

RENEWING = {
    "wrapper in workers": (lambda pin: DataLoader(Wrapper(stream(pin)), None, num_workers=2), 3),
    "wrapper of workers": (lambda pin: Wrapper(DataLoader(stream(pin), None, num_workers=2)), 3),
    "wrapper in persistent workers": (lambda pin: lasting(Wrapper(stream(pin))), None),
    "persistent sampler": (lambda pin: lasting(rows(pin), 2), 3),
    "persistent pair": (lambda pin: [lasting(stream(pin)), lasting(stream(pin, 4))], 3),
    "prefetcher": (lambda pin: Prefetcher(moved(pin, 0, 0)), None),
    "prefetcher of rows": (lambda pin: Prefetcher(DataLoader(rows(pin), 2)), None),
    "prefetcher of workers": (lambda pin: Prefetcher(lasting(stream(pin))), None),
    "endless": (lambda pin: Through(endless, stream(pin)), 11),
}
"""Each begins anew in every epoch."""
