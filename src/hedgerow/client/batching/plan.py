"""Which rows make each batch.

The stream of rows is cut into windows, and each window into the same number of batches, its quota. So the number
of a batch names its window, and a reader looks at no other. By duration, the quota comes from a sample of the windows.
One that needs fewer batches halves some, and one that needs more spills the rest to the end of the epoch.
To find those, every window must have been counted, which the store does once for all readers.
"""

from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa

from hedgerow.client.batching.mixture import Mixture, share_clips
from hedgerow.client.reading import questions
from hedgerow.client.session import Session
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.ordering.durations import Seconds, Windows, columns_of
from hedgerow.ordering.stream import noise
from hedgerow.service.questions import MAX_SOURCES, WINDOWS_A_PART, Spills
from hedgerow.util.caching import cached_property

_WINDOW_ROWS = 1 << 14
_LEAST_QUOTA = 16
_SAMPLED_WINDOWS = 4
_FEW_WINDOWS = 4
_MOST_COUNTED_ROWS = 10**11
SHARED_CLIPS = (
    "two sources have the same clips, and the default order may put one twice in a batch. Pass order=3 to keep them"
    " apart, or order=2 to resume or repeat a run of hedgerow 0.5.0"
)


class BySize:
    """Every batch but the last has `batch_size` rows."""

    def __init__(self, mixture: Mixture, seed: int | None, batch_size: int) -> None:
        self._mixture, self._seed, self._size = mixture, seed, batch_size
        self.quota = max(_WINDOW_ROWS // batch_size, _LEAST_QUOTA)
        self.regular = -(-mixture.stream.length // batch_size)
        """How many batches come before the spilled ones."""
        self.may_spill = range(0)

    def window(self, epoch: int, number: int) -> list[I64]:
        seed, step = _seed(self._seed, epoch), self.quota * self._size
        rows = self._mixture.stream.between(
            seed, number * step, min((number + 1) * step, self._mixture.stream.length)
        )
        if seed is not None or len(self._mixture.snapshots) > 1:
            rows = rows[np.argsort(noise(seed or 0, f"window {number}", len(rows)))]
        return [rows[start : start + self._size] for start in range(0, len(rows), self._size)]


class ByDuration:
    """A batch has clips of like length, `max_duration` at most once padded, and `batch_size` rows at most."""

    def __init__(
        self,
        mixture: Mixture,
        seed: int | None,
        batch_size: int | None,
        max_duration: float,
        column: str,
        order: int | None,
        check: Callable[[Snapshot, I64, pa.Table], None] | None = None,
    ) -> None:
        """`check` sees the positions and the lengths that are read from each source, and may refuse them."""
        self._check = check
        self._mixture, self._seed, self._most_rows = mixture, seed, batch_size or _WINDOW_ROWS
        self._max_duration, self._column, self._parts_copies = max_duration, column, order != 1
        self._parts_shared = False  # The quota is the same with or without it.
        self._looks_for_shared = order is None and len(mixture.snapshots) > 1
        self.has_copies = mixture.stream.may_repeat_within(_WINDOW_ROWS)
        """Whether `parts_copies` can make any difference."""
        windows = -(-mixture.stream.length // _WINDOW_ROWS)
        self.may_spill = range(windows)
        self.quota = 1
        self.joins_shared = False
        """Whether no order was named, and a sampled window has a batch with a clip from two sources."""
        if windows:
            sample = {windows * at // _SAMPLED_WINDOWS for at in range(_SAMPLED_WINDOWS)}
            dealt, joined = zip(*(self._deal(0, number) for number in sample), strict=True)
            self.quota = min(max(map(len, dealt)), mixture.stream.length // windows)
            self.joins_shared = any(joined)
        self.regular = self.quota * windows
        self._parts_shared = order == 3 and len(mixture.snapshots) > 1

    def refuse_shared(self) -> None:
        """Refuses at the start, where that can be known, what some window of some epoch would."""
        may_join = self._looks_for_shared and self._most_rows > 1
        if self.joins_shared or (may_join and share_clips(self._mixture.snapshots, self._column)):
            raise InvalidInput(SHARED_CLIPS)

    def window(self, epoch: int, number: int) -> list[I64]:
        batches, joins_shared = self._deal(epoch, number)
        if joins_shared:
            raise InvalidInput(SHARED_CLIPS)
        return batches

    def _deal(self, epoch: int, number: int) -> tuple[list[I64], bool]:
        windows = self._windows(epoch)
        window = number, *self._read(windows, number)
        return windows.batches(*window), self._looks_for_shared and windows.joins_copies(*window)

    def _read(self, windows: Windows, number: int) -> tuple[I64, Seconds, list[pa.ChunkedArray]]:
        parts, ids = [], []
        rows = windows.rows(number)
        for source, positions in windows.stream.divide(rows):
            snapshot = self._mixture.snapshots[source]
            found = snapshot.take(positions, columns_of(snapshot.schema, self._column))
            seconds, unfit = windows.seconds(found)
            if unfit is not None:
                raise windows.refusal(found, unfit, snapshot.take([positions[unfit]], ["id"]))
            if self._check:
                self._check(snapshot, positions, found)
            parts.append(seconds)
            if windows.parts_shared or self._looks_for_shared:
                ids.append(snapshot.take(positions, ["id"])["id"])
        return rows, np.concatenate(parts), ids

    def question(self, epoch: int) -> tuple[Session, Spills] | None:
        """Whom to ask for the spills, unless no one store has all the sources."""
        snapshots, windows = self._mixture.snapshots, self._windows(epoch)
        session = snapshots[0].session
        if len(snapshots) > MAX_SOURCES or any(each.session.target != session.target for each in snapshots):
            return None
        sources = [
            (snapshot.id, share) for snapshot, share in zip(snapshots, windows.stream.shares, strict=True)
        ]
        limits = self._max_duration, min(self._most_rows, _WINDOW_ROWS), self.quota
        parting = self._parts_copies, self._parts_shared
        return session, Spills(sources, windows.total, str(windows.seed), self._column, *limits, *parting)

    def _windows(self, epoch: int) -> Windows:
        seed = _seed(self._seed, epoch) or 0
        limits = self._max_duration, self._most_rows, self.quota, self._parts_copies, self._parts_shared
        return Windows(self._mixture.stream, len(self.may_spill), seed, self._column, *limits)


class Epoch:
    """The batches of one epoch, by their numbers. It holds one window at a time."""

    def __init__(self, plan: BySize | ByDuration, epoch: int) -> None:
        self._plan, self._epoch = plan, epoch
        self._held: tuple[int, list[I64]] = -1, []
        self._spills: dict[int, int] = {}

    def count(self) -> int:
        return self._plan.regular + int(self._spilled_before[-1])

    def batches(self, numbers: range) -> Iterator[I64]:
        plan = self._plan
        for number in numbers:
            window, at = divmod(number, plan.quota)
            if (spilled := number - plan.regular) >= 0:
                part, spilled = _find(self._spilled_before, spilled)
                window, spilled = _find(np.cumsum([0, *self._spills_in(part)]), spilled)
                window, at = part * WINDOWS_A_PART + window, plan.quota + spilled
            yield self._window(window)[at]

    @cached_property
    def _question(self) -> tuple[Session, Spills] | None:
        """A reader that has planned nearly every window counts the rest itself."""
        plan = self._plan
        lacks_many = len(plan.may_spill) - len(self._spills) > _FEW_WINDOWS
        return plan.question(self._epoch) if isinstance(plan, ByDuration) and lacks_many else None

    @cached_property
    def _spilled_before(self) -> I64:
        """By parts of several windows."""
        if len(self._plan.may_spill) * _WINDOW_ROWS > _MOST_COUNTED_ROWS:
            raise InvalidInput(
                f"an epoch of over {_MOST_COUNTED_ROWS:,} rows is too long to count: make the weights less unequal"
            )
        parts = len(self._plan.may_spill[::WINDOWS_A_PART])
        if self._question:
            return questions.totals(*self._question, parts)
        return np.cumsum([0, *(sum(self._spills_in(part)) for part in range(parts))])

    def _spills_in(self, part: int) -> list[int]:
        numbers = self._plan.may_spill[part * WINDOWS_A_PART :][:WINDOWS_A_PART]
        if self._question and not all(number in self._spills for number in numbers):
            found = questions.fetch(*self._question, [part])[part]
            self._spills.update(zip(numbers, np.frombuffer(found, "<u2").tolist(), strict=True))
        for number in numbers:
            if number not in self._spills:
                self._window(number)
        return [self._spills[number] for number in numbers]

    def _window(self, number: int) -> list[I64]:
        if self._held[0] != number:
            self._held = number, self._plan.window(self._epoch, number)
            self._spills[number] = len(self._held[1]) - self._plan.quota
        return self._held[1]


def _find(before: I64, index: int) -> tuple[int, int]:
    """Which stretch holds an index, given where each starts, and how far into it."""
    at = int(before.searchsorted(index, "right")) - 1
    return at, index - int(before[at])


def _seed(seed: int | None, epoch: int) -> int | None:
    return None if seed is None else seed + (epoch << 64)
