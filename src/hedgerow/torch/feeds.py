"""Which reading feeds a Lightning trainer. Only that is told where the trainer is.

It is what Lightning's fetcher of training batches asks for, through any wrappers. A pass that begins in another
thread, or in `train_dataloader`, has no fetcher among its callers, and counts if the training loader holds it.
"""

import gc
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from inspect import signature
from types import FunctionType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils.data import DataLoader, IterableDataset

from hedgerow.torch.callers import methods
from hedgerow.torch.lines import Line
from hedgerow.torch.positions import Pass, Position
from hedgerow.torch.tallies import Tally

_LIGHTNING = "lightning.pytorch.", "pytorch_lightning."
_LOOPS = tuple(f"{package}loops." for package in _LIGHTNING)
_OWNERS = tuple(f"{package}{part}." for package in _LIGHTNING for part in ("core", "trainer"))
_MOST_HELD = 20_000
_MOST_MEMBERS = 1000


class Ours:
    """A dataset of hedgerow's."""

    def _finds_its_place(self) -> bool:
        """Whether a number of its items is a place that it can go to."""
        return False

    def _name(self) -> int:
        """A checksum of all that decides its items, beside the epoch."""
        raise NotImplementedError

    def _next_start(self) -> int | None:
        """An indexed dataset has none."""
        return None

    def _rewound(self, start: int) -> AbstractContextManager[None]:
        """Meanwhile, a `seek` into an epoch leads to this `start` of it."""
        return nullcontext()


class Feed:
    def __init__(self, trainer: Any, position: Position) -> None:
        self.trainer, self.position = trainer, position
        self._thread = threading.get_ident()
        self.lines: WeakKeyDictionary[object, Line] = WeakKeyDictionary()
        """By the iterator of each loader with workers."""
        self.unsure: WeakKeyDictionary[object, Line] = WeakKeyDictionary()
        """Those of them that began in `train_dataloader`, perhaps only for a look."""
        self._passes: dict[int, Pass] = {}
        self._noted_for: object = None
        self.tally = Tally()
        self.has_read = False
        """Whether the loader is known to read a dataset of ours, in this run or the checkpoint's."""

    def all_steps(self) -> int:
        return int(self.trainer.fit_loop.epoch_loop.batch_progress.total.processed)

    def is_fetching(self) -> bool:
        return any(owner is self._fetcher for owner, _ in methods(_LOOPS))

    def takes_an_iterator(self) -> bool:
        return "dataloader_iter" in signature(self.trainer.lightning_module.training_step).parameters

    def reads_ahead(self) -> bool:
        """Lightning does so to find the last batch of a loader with no length."""
        return self._fetcher.length is None and not self.takes_an_iterator()

    def length(self) -> int | None:
        """That of the only loader, whatever the trainer's limit."""
        return length_of(self.loaders[0]) if len(self.loaders) == 1 else None

    def fetch_uncounted(self) -> object:
        """A batch of a fetcher that hands steps an iterator."""
        fetcher = self._fetcher
        counts = fetcher.fetched, fetcher.done
        try:
            return fetcher.__class__.__base__.__next__(fetcher)
        finally:
            fetcher.fetched, fetcher.done = counts

    @property
    def _fetcher(self) -> Any:
        return self.trainer.fit_loop._data_fetcher

    @property
    def loaders(self) -> list[Any]:
        return list(self._fetcher.combined_loader.flattened)

    def position_of(self, reader: object) -> Position | None:
        """For a dataset or a loader with workers, as it begins a pass."""
        if threading.get_ident() == self._thread:
            is_fed = self.is_fetching()
        else:
            is_fed = self.trainer.training and any(each is reader for each in self._held())
        if is_fed and (direct := self.direct()) is not None:
            is_it = reader is direct or reader is self.trainer.train_dataloader
            return self.position._replace(is_direct=True) if is_it else None
        return self.position._replace(resumed=None) if is_fed else None

    def is_being_made(self) -> bool:
        """Whether the caller is `train_dataloader`."""
        owner, frame = next(methods(_LOOPS), (None, None))
        return owner is self.trainer.fit_loop and frame is not None and frame.f_code.co_name == "setup_data"

    def direct(self) -> Ours | None:
        """The dataset whose items are the steps, if there is one."""
        if self.takes_an_iterator():
            return None
        loader = self.trainer.train_dataloader
        is_plain = type(loader) is DataLoader or (
            is_torchdatas(loader) and not hasattr(loader.dataset, "state_dict")
        )
        dataset = loader.dataset if is_plain else loader
        return dataset if isinstance(dataset, Ours) and dataset._finds_its_place() else None

    def holds_a_dataset(self) -> bool:
        return any(issubclass(type(each), Ours) for each in self._held())

    def parts(self) -> list[tuple[int, int | None]]:
        """The name and next start of each dataset that the loader holds, read or not, in the loader's own order."""
        found = {path: each for path, each in self._paths() if issubclass(type(each), Ours)}
        return [(found[path]._name(), found[path]._next_start()) for path in sorted(found)]

    def holds_a_pass(self) -> bool:
        """Whether the loader may have an iterator that cannot begin again."""
        return any(issubclass(type(each), Iterator) for each in self._held())

    def wrappers(self) -> list[object]:
        """What lies between the trainer and a dataset of ours."""
        held = dict(self._paths())
        found = [path for path, each in held.items() if issubclass(type(each), Ours)]
        between = [held[above] for above in {path[:end] for path in found for end in range(len(path))}]
        return [self.trainer.lightning_module, self.trainer.datamodule, *between]

    def rewound(self, start: int) -> ExitStack:
        stack = ExitStack()
        for _, each in list(self._paths()):
            if issubclass(type(each), Ours):
                stack.enter_context(each._rewound(start))
        return stack

    def note(self, dataset: Ours, began: Pass) -> None:
        if self._noted_for is not self._fetcher:
            self._noted_for, self._passes = self._fetcher, {}
        if self.position.is_before_a_step or id(dataset) not in self._passes:
            self._passes[id(dataset)] = began

    def passes(self) -> list[Pass]:
        """Where each dataset began in this epoch."""
        while self.unsure:
            iterator, line = self.unsure.popitem()
            if any(each is iterator for each in self._held()):
                self.lines[iterator] = line
        own = list(self._passes.values()) if self._noted_for is self._fetcher else []
        return own + [began for line in list(self.lines.values()) for began in line.passes()]

    def end_epoch(self) -> None:
        """A program may keep a pass for several epochs, and its workers may then begin datasets again."""
        self._passes = {}
        for line in list(self.lines.values()):
            line.tell(line.brief._replace(time=time.monotonic_ns(), position=Position(*self.position[:2])))

    def empty(self) -> None:
        """Let the present pass give nothing, unless that would lose a batch of an iterator that goes on."""
        ahead = getattr(self._fetcher, "batches", [])
        if not (ahead and any(isinstance(loader, Iterator) for loader in self.loaders)):
            ahead.clear()
            self._fetcher.done = True

    def _held(self) -> Iterator[object]:
        return (each for _, each in self._paths())

    def _paths(self) -> Iterator[tuple[tuple[int, ...], Any]]:
        """What the training loader refers to, nearest first, short of the model and the like, which hold anything."""
        queue: deque[tuple[tuple[int, ...], Any]] = deque([((), self.trainer.train_dataloader)])
        seen: dict[int, object] = {}
        while queue and len(seen) < _MOST_HELD:
            path, each = queue.popleft()
            if id(each) in seen or _holds_anything(type(each)):
                continue
            seen[id(each)] = each
            yield path, each
            members = (each.__closure__ or ()) if type(each) is FunctionType else gc.get_referents(each)
            tracked = filter(gc.is_tracked, members[:_MOST_MEMBERS])
            queue.extend(((*path, at), member) for at, member in enumerate(tracked))


def _holds_anything(kind: type) -> bool:
    return issubclass(kind, type | ModuleType | torch.nn.Module) or any(
        str(base.__module__).startswith(_OWNERS) for base in kind.__mro__
    )


def length_of(loader: Any) -> int | None:
    with suppress(TypeError, NotImplementedError):
        return len(loader)
    return None


def is_stream(dataset: object) -> bool:
    return isinstance(dataset, IterableDataset)


def has_a_stock_order(loader: Any) -> bool:
    """Whether it is torchdata's, and neither a sampler nor a stream of the program's own keeps its place."""
    if not is_torchdatas(loader) or (is_stream(loader.dataset) and hasattr(loader.dataset, "state_dict")):
        return False
    samplers = (each for each in (loader.sampler, loader.batch_sampler) if each is not None)
    return all(type(each).__module__.startswith(("torch.", "torchdata.")) for each in samplers)


def is_torchdatas(loader: object) -> bool:
    return isinstance(loader, DataLoader) and type(loader).__module__.startswith("torchdata.")


feeds: list[Feed] = []
"""Those of the fits under way. A callback may run one inside another."""
