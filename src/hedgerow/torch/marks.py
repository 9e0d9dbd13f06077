"""Where a training loader stood as it gave a batch, by what its datasets had given it. A checkpoint holds the mark of
the last batch that was trained on, and a resume is held against that.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from hedgerow.torch.positions import Pass, checksum
from hedgerow.torch.tallies import Stream, Tally
from hedgerow.torch.witnesses import Witness, values_in

_MOST_PLACES = 1024
_ANY = 1 << 48


class Place(NamedTuple):
    """How far a stream has been read."""

    stream: Stream
    items: list[int]
    """By worker."""
    lead: int
    """How many of a worker's items a wrapper may hold for later batches: all that it took for its first, but one."""
    since: int
    """The number of the last mark before it began."""
    is_old: bool = False
    """Whether it was last read in an earlier epoch of the trainer's."""
    shown: tuple[int, int] | None = None
    """Its bounds, if the batches' rows show them."""
    is_clear: bool = False
    """Whether the batches have had as many rows as were read."""

    def may_hold(self) -> bool:
        """Whether nothing shows what became of the rows. One that joins or drops some counts as a buffer would."""
        return not (self.shown or self.is_clear or (self.is_old and not self.lead))

    def bounds(self) -> tuple[int, int]:
        """How many items a resume must skip to repeat none, and may skip to lose none."""
        if self.shown:
            return self.shown
        workers, each = len(self.items), list(enumerate(self.items))
        least = max((count - 1) * workers + worker + 1 for worker, count in each)
        return max(least, 0), min(count * workers + worker for worker, count in each)

    def done(self, items: int) -> int:
        return self.stream.start + items * self.stream.unit

    def meets(self, again: "Place") -> bool:
        """Whether a resumed pass has come as far with its first batches, which only some of its workers have made."""
        if self.stream.epoch != again.stream.epoch:
            return False
        if (self.stream.start, len(self.items)) == (again.stream.start, len(again.items)):
            pairs = zip(self.items, again.items, strict=True)
            return self.lead == _ANY or all(then == now for then, now in pairs if now)
        apart = abs(self.done(sum(self.items)) - again.done(sum(again.items)))
        return apart <= self.lead * len(self.items) * self.stream.unit


class Mark(NamedTuple):
    number: int
    places: list[Place]
    rows: dict[int, list[int]]
    """Those that each indexed dataset gave for this batch."""
    sampled: dict[int, list[int]]
    """For those under a sampler, its indexes."""
    walks: dict[int, int]
    """The last row that was looked up in each, if this pass has read it upwards from its first."""
    is_first: bool = False
    """Of its pass."""
    shows: tuple[str, int] | None = None
    """A column that tells the batch's rows, and a checksum of its values."""
    draws: Sequence[int] = ()
    """A checksum of each list of indexes, since a loader may read through several samplers."""

    @classmethod
    def saved(cls, fields: dict[str, Any]) -> "Mark":
        places = [Place(Stream(*stream)._replace(serial=-1), *rest) for stream, *rest in fields["places"]]
        return cls(**fields)._replace(places=places)

    def plain(self) -> dict[str, Any]:
        return self._asdict() | {"places": [(tuple(stream), *rest) for stream, *rest in self.places]}

    def on_rank(self, rank: int) -> "Mark":
        return self._replace(places=[it._replace(stream=it.stream._replace(rank=rank)) for it in self.places])

    def aged(self) -> "Mark":
        return Mark(self.number, [place._replace(is_old=True) for place in self.places], {}, {}, {})

    def after(self, tally: Tally, is_first: bool) -> "Mark":
        """That of the next batch."""
        rows: dict[int, list[int]] = {}
        reads = () if tally.is_aside else tally.reads
        for read in reads:
            rows.setdefault(read.identity, []).extend(read.rows)
        sampled = {read.identity: read.sampled for read in reads if read.sampled is not None}
        walks = dict.fromkeys(_from_the_start(rows) - sampled.keys(), 0) if is_first else self.walks
        paths = {name: [last, *rows.get(name, ())] for name, last in walks.items()}
        walks = {name: path[-1] for name, path in paths.items() if path == sorted(path)}
        draws = sorted(map(checksum, {tuple(read.sampled) for read in reads if read.sampled}))
        return Mark(self.number + 1, self._places_after(tally), rows, sampled, walks, is_first, None, draws)

    def witnessed(self, witness: Witness, tally: Tally, batch: Any) -> "Mark":
        shown = witness.follow(tally, batch)
        witness.balance.follow(tally, batch[0])
        places = [
            each._replace(
                shown=shown if each.stream == witness.stream else None,
                is_clear=witness.balance.is_clear(each.stream, each.lead),
            )
            if not each.is_old
            else each
            for each in self.places
        ]
        return self._replace(places=places, shows=_shows(batch, witness.column) if shown else None)

    def _places_after(self, tally: Tally) -> list[Place]:
        known, moved = {place.stream: place for place in self.places}, dict[Stream, Place]()
        for (stream, worker), (count, _) in tally.given.items():
            place = (
                moved.get(stream) or known.get(stream) or Place(stream, [0] * stream.workers, 0, self.number)
            )
            lead = _ANY if tally.is_aside else 0 if stream in known else count - stream.batch_size
            items = [count if at == worker else each for at, each in enumerate(place.items)]
            moved[stream] = Place(stream, items, max(lead, place.lead), place.since)
        latest = {stream[:3]: place for stream, place in moved.items()}
        datasets = {stream[:2] for stream in moved}

        def is_replaced(place: Place) -> bool:
            is_earlier = place.is_old or place.stream.serial < 0
            return place.stream[:2] in datasets if is_earlier else place.stream[:3] in latest

        return [
            *(place for place in self.places if not is_replaced(place)),
            *latest.values(),
        ][-_MOST_PLACES:]

    def may_be_shuffled(self) -> bool:
        """Whether a wrapper keeps a buffer, so that only the batch itself can show which rows it has."""
        return not self.shows and any(
            place.lead and not (place.is_old or place.is_clear) for place in self.places
        )

    def all_rows(self) -> set[tuple[int, int]]:
        return {(name, row) for name, rows in self.rows.items() for row in rows}

    def has_the_indexes_of(self, again: "Mark") -> bool:
        is_last = any(indexes and indexes in again.sampled.values() for indexes in self.sampled.values())
        return is_last and set(self.draws) <= set(again.draws)

    def streams(self) -> list[tuple[int, int, int]]:
        """The identity and epoch of each, and how far it has been read."""
        return sorted((it.stream.identity, it.stream.epoch, it.done(sum(it.items))) for it in self.places)

    def is_begun_again_by(self, later: "Mark") -> bool:
        """Whether a wrapper walks through an indexed dataset by itself, and is back at the start."""
        return any(self.walks.get(name, 0) > max(later.rows[name]) for name in _from_the_start(later.rows))

    def places_of(self, identity: int, rank: int) -> list[Place]:
        return [place for place in self.places if place.stream[:2] == (identity, rank)]

    def is_repeated_by(self, again: "Mark", batch: object) -> bool:
        """Whether that is the same batch. Rows beside a stream's or a sampler's may be drawn at random, as noise is."""
        if not set(self.draws) <= set(again.draws):
            return False
        if self.shows:
            return tuple(self.shows) == _shows(batch, self.shows[0])
        places = [place for place in self.places if not place.is_old]
        for place in again.places:
            known = [each for each in self.places_of(*place.stream[:2]) if not each.is_old]
            if known and not any(map(place.meets, known)):
                return False
        if any(again.sampled.get(name, indexes) != indexes for name, indexes in self.sampled.items()):
            return False
        pairs = [(rows, again.rows.get(name, [])) for name, rows in self.rows.items()]
        if self.sampled:
            chosen = min(max(map(len, self.sampled.values())), sum(len(set(rows)) for rows, _ in pairs))
            return sum(len(set(rows) & set(others)) for rows, others in pairs) >= max(chosen, 1)
        return bool(places) or not pairs or any(rows == others[-len(rows) :] for rows, others in pairs)

    def resumed_as(self, again: "Mark") -> "Mark":
        """With this process's streams. They may have been read from their start, so their first batch shows no lead."""
        leads = {place.stream[:2]: place.lead for place in self.places}
        read = {place.stream[:2] for place in again.places}
        places = [each._replace(lead=leads.get(each.stream[:2], each.lead)) for each in again.places]
        return self._replace(places=[each for each in self.places if each.stream[:2] not in read] + places)

    def is_continued_by(self, began: Pass, length: int | None) -> bool:
        """Whether a pass starts where its dataset was left. `length` is that of the loader."""
        places = self.places_of(began.identity, began.rank)
        for place in places:
            starts = self.starts(place, began.end, length)
            is_over = bool(starts) and 0 < began.end <= starts[-1]
            is_there = began.start in starts or (is_over and began.start >= began.end)
            if (is_there and began.epoch == place.stream.epoch) or (
                not began.start and (is_over or place.is_old)
            ):
                return True
        return not places

    def starts(self, place: Place, end: int, length: int | None) -> range:
        """Those that go on from a place. There is none if a wrapper may hold rows, or its workers are out of step."""
        (least, most), steps, given = place.bounds(), self.number - place.since, sum(place.items)
        unit, stride = place.stream.unit, 1
        each, spare = divmod(-(-end // unit), length) if length else (0, 0)
        if place.may_hold() and (spare or steps * each != given):
            return range(0)
        if least > most >= 0 and 0 < end < place.done(given + len(place.items)):
            least = most = given  # Some workers have run out.
        elif [each for each in self.places if not each.is_old] == [place]:
            if each and not spare and least <= steps * each < most + each:
                # By their lengths, each step has so many items. Otherwise, nothing was held.
                least, most = sorted((steps * each, most))
                stride = max(most - least, 1)
            else:
                least = max(least, min(most, steps))
        return range(place.done(least), place.done(most) + 1, unit * stride)


def _shows(batch: object, column: str) -> tuple[str, int]:
    return column, checksum(sorted(map(repr, values_in(batch, column))))


def _from_the_start(rows: dict[int, list[int]]) -> set[int]:
    return {name for name, read in rows.items() if read[:1] == [0]}
