"""Finding the commits whose op records are gone, so that a resubmission would run again."""

from collections.abc import Mapping

from hedgerow.collect import keys
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.pack import Pointer
from hedgerow.format.published import commit_in
from hedgerow.format.records import decode, encode
from hedgerow.storage.refs import BULK_KEYS
from hedgerow.util.tasks import map_limited

GIVEN_UP = "collector/unrecorded/"
"""Each key lists commits whose op records an operator has given up."""


class Unrecorded:
    def __init__(self, engine: Engine) -> None:
        self.op_ids: dict[Pointer, str] = {}
        """Those that seemed to have no record."""
        self._engine = engine

    async def look_for(self, op_ids: Mapping[Pointer, str]) -> None:
        self.op_ids.update({it: op_ids[it] for it in await misrecorded(self._engine, op_ids)})

    async def confirmed(self) -> dict[Pointer, bytes | None]:
        """They are looked for again, since the index may have been wrong."""
        async for page in keys.pages(self._engine.refs, GIVEN_UP):
            for _, entry in page:
                for given_up in decode(entry.value, type=list[Pointer]):
                    self.op_ids.pop(given_up, None)
        return await misrecorded(self._engine, self.op_ids)

    async def give_up(self) -> list[str]:
        commits = sorted(await self.confirmed())
        for start in range(0, len(commits), BULK_KEYS):
            await self._engine.refs.commit(
                {}, {GIVEN_UP + commits[start]: encode(commits[start : start + BULK_KEYS])}
            )
        return sorted(self.op_ids[it] for it in commits)


async def misrecorded(engine: Engine, op_ids: Mapping[Pointer, str]) -> dict[Pointer, bytes | None]:
    """The commits that their op ids' records do not name, with those records."""
    commits, wrong = sorted(op_ids, key=op_ids.__getitem__), dict[Pointer, bytes | None]()

    async def look(start: int) -> None:
        batch = commits[start : start + BULK_KEYS]
        found = await engine.read_settled([records.OP + op_ids[it] for it in batch])
        wrong.update({it: record for it, record in zip(batch, found, strict=True) if commit_in(record) != it})

    await map_limited(look, range(0, len(commits), BULK_KEYS), 2)
    return wrong
