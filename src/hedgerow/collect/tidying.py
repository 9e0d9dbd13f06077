"""The end of a full collection: deleting the garbage that only a listing shows."""

import random

from hedgerow.collect import deletion, epochs, keys, ledger, logparts, mark, untidy
from hedgerow.collect.ledger import Ledger
from hedgerow.collect.links import gone
from hedgerow.collect.names import Names
from hedgerow.collect.tally import Tally
from hedgerow.engine.core import Engine
from hedgerow.format.records import decode
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import epoch_of
from hedgerow.util.tasks import map_limited

_EPOCHS_AT_ONCE = 64
DOUBTED_ENTRIES = 1_000_000
"""Of the epochs that are only in doubt, a collection lists the newest, with about this many entries of the log."""
PATROLLED_ENTRIES = 1000
_NEW_A_PATROLLED = 8
_ENTRIES_A_LISTING = 16
"""A collection patrols old epochs with about that many entries of the log, or with a share of the new ones."""


class Tidier:
    def __init__(self, engine: Engine, tally: Tally) -> None:
        self.freed = 0
        self.has_left_doubts = False
        self._engine = engine
        self._tally = tally
        self._upkeep = Names()
        self._noted: set[int] = set()

    async def run(self, new: range) -> None:
        """Search the epochs since the last collection for strays, and the untidy ones for all that nothing names."""
        engine, missed = self._engine, misses(self._engine.objects)
        notes = await keys.suffixes(engine.refs, keys.UNTIDY)
        listed = {name: decode(entry.value, type=list[int]) for name, entry in notes.items()}
        listed = await self._affordable(listed)
        self.has_left_doubts = len(listed) < len(notes)
        self._noted = {epoch for each in listed.values() for epoch in each if epoch < new.stop}
        stored = await engine.objects.epochs()
        await self._patrol([epoch for epoch in stored if 0 < epoch < new.start], new)
        if not self._noted.isdisjoint(stored):
            await self._find_upkeep()
        due = [epoch for epoch in stored if epoch in new or epoch in self._noted]
        for at in range(0, len(due), _EPOCHS_AT_ONCE):
            swept = [epoch for epoch in due[at : at + _EPOCHS_AT_ONCE] if epoch]
            await map_limited(self._tidy, [each async for each in ledger.read(engine, swept)], keys.LANES)
        for epoch in (epoch for epoch in stored if not 0 < epoch < new.stop):
            await self._delete_unopened(epoch)
        if misses(engine.objects) != missed:
            return await untidy.note(engine.refs, new)
        done = ({keys.UNTIDY + name: notes[name].revision} for name in listed if listed[name][-1] < new.stop)
        await map_limited(lambda guard: engine.refs.commit(guard, dict.fromkeys(guard)), done, keys.LANES)

    async def _affordable(self, notes: dict[str, list[int]]) -> dict[str, list[int]]:
        chosen = {name: epochs for name, epochs in notes.items() if not name.endswith(untidy.DOUBT)}
        left = DOUBTED_ENTRIES
        for name in sorted(notes.keys() - chosen.keys(), key=notes.__getitem__, reverse=True):
            if left > 0:
                chosen[name] = notes[name]
                left -= await self._cost(notes[name])
        return chosen

    async def _cost(self, epochs: list[int]) -> int:
        return _ENTRIES_A_LISTING * len(epochs) + sum(map(len, await self._tally.spans(epochs)))

    async def _patrol(self, old: list[int], new: range) -> None:
        """Take some old epochs for untidy, since a late put or an old disk brings garbage back with no note.

        One that is too large for what is left is taken by lot, so that the mean cost holds.
        """
        left = max(PATROLLED_ENTRIES, sum(map(len, await self._tally.spans(new))) // _NEW_A_PATROLLED)
        start = random.randrange(len(old)) if old else 0
        for epoch in old[start:] + old[:start]:
            cost = await self._cost([epoch])
            if random.randrange(cost) >= left:
                return
            self._noted.add(epoch)
            left -= cost

    async def _find_upkeep(self) -> None:
        async for name in mark.upkeep(self._engine, 0, lambda epochs: not self._noted.isdisjoint(epochs)):
            if epoch_of(name) in self._noted:
                self._upkeep.add(name)
        async for names in self._tally.counts.objects():
            self._upkeep.update(name for name in names if epoch_of(name) in self._noted)

    async def _tidy(self, published: Ledger) -> None:
        engine, epoch = self._engine, published.epoch
        left = set(await engine.objects.names(epoch))
        if epoch in self._noted:
            packs = left & published.packs()
            left -= (packs - await gone(engine, packs)) | self._upkeep.of(epoch)
            for span in await self._tally.spans([epoch]):
                left -= {it.object async for _, it in logparts.entries(engine, span.start, span[-1]) if it}
        else:
            left -= published.names()
        freed = await deletion.delete(engine, sorted(left - await self._tally.knows(sorted(left))))
        self.freed += freed

    async def _delete_unopened(self, epoch: int) -> None:
        """What lies in an epoch that has never opened was left by a history that an operator gave up."""

        async def is_unopened() -> bool:
            return not 0 < epoch <= (await epochs.current(self._engine.refs)).epoch

        if await is_unopened() and (names := await self._engine.objects.names(epoch)) and await is_unopened():
            self.freed += await deletion.delete(self._engine, names)
