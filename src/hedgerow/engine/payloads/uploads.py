"""Writes whose large payloads come apart from their rows: taking in parts, and finding them again for the rows."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links.absorbed import require as require_places
from hedgerow.engine.operations.intake import Intake
from hedgerow.engine.operations.operation import Attempt, Stale
from hedgerow.engine.payloads import healing, parts
from hedgerow.engine.payloads.parts import PARTS_AT_ONCE, Held
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import keyed_rows, payloads, records
from hedgerow.format.keyed_rows import Promise
from hedgerow.format.payloads import APART, KEY_BYTES, Link
from hedgerow.format.records import encode
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_limited, offload

_CLOSED_EPOCHS = 3
_STORED_AT_ONCE = 8
"""Parts of chunks that are at hand. Those that are ready together share a transaction."""


class Lacking(Exception):
    """The store has no sound copies of these chunks. Nothing was recorded."""

    def __init__(self, keys: list[bytes], log_end: int) -> None:
        self.keys = keys
        self.log_end = log_end


async def hold(engine: Engine, upload: str) -> None:
    """Begin or renew an upload's lease. While it moves, no part is condemned that is as new as its beginning."""
    key = records.UPLOAD + upload
    fence, (held,), _ = await engine.read([key], [])
    await engine.refs.commit({}, {key: held.value if held else encode(fence.epoch), **await _note(engine)})


async def release(engine: Engine, upload: str) -> None:
    with suppress(Unavailable):  # The next full collection sees that it has lapsed.
        await engine.refs.commit({}, {records.UPLOAD + upload: None})


async def _note(engine: Engine) -> dict[str, bytes]:
    """Any part may end up with no row that names it. One note a day makes a full collection fall due."""
    now = await engine.now()
    return {f"{records.UNHELD}\tparts {now:%F}": encode(now)}


async def take_part(engine: Engine, token: str, given: Sequence[Bytes]) -> None:
    """The keys are worked out here, so a chunk is only ever found under its own."""
    chunks = {payloads.key_of(each): each for each in given}
    async with Lease(engine.refs) as lease:
        for _ in range(_CLOSED_EPOCHS):
            fence, (end,), _ = await engine.read([records.LOG_END], [])
            lease.cover(fence.epoch)
            found = (await parts.find_upto(engine, chunks, end)).held
            with suppress(Stale):
                if lacking := {key: chunk for key, chunk in chunks.items() if key not in found}:
                    await parts.store(engine, fence, token, lacking)
                return
    raise Unavailable("the collector overtook the part")


class Rows:
    """Checked rows in the form of `keyed_rows`. `at_hand` has the chunks, if they came in the same request.

    `linked` has links by id. Their payloads are neither looked for nor stored, and so need no proof.
    """

    def __init__(
        self,
        intake: Intake,
        promises: Mapping[bytes, Promise],
        at_hand: Mapping[bytes, Bytes],
        sent_after: int | None,
        linked: Mapping[str, bytes] = {},
    ) -> None:
        table = intake.table
        if "payload" not in table.column_names or not len(table):
            raise InvalidInput("no payload is named by its hash")
        inline, self._keys = keyed_rows.untag(table["payload"].chunk(0))
        self.are_keyed = bool(self._keys)
        ids = table["id"].to_pylist() if linked else []
        self._links = {at: linked[id] for at, id in enumerate(ids) if id in linked}
        self._places = {Link.decode(link).place for link in self._links.values()}
        for at, link in self._links.items():
            if not link.startswith(self._keys.pop(at, b"") or payloads.key_of(inline[at].as_py() or b"")):
                raise InvalidInput(f"the link of {ids[at]!r} is not to its payload")
        if linked:
            inline = values.canonical(payloads.without(inline, self._links))
        self._table = table.set_column(table.column_names.index("payload"), "payload", inline)
        self._claims = intake.claims
        self._sent_after = sent_after
        self._promises = promises
        self._at_hand = at_hand
        self._proven: set[bytes] = set()
        if sum(map(payloads.size_of, self._keys.values())) > limits.MAX_WRITE_BYTES:
            raise InvalidInput(f"a write may have {limits.MAX_WRITE_BYTES:,} bytes")
        self._chunks = {key: self._chunks_of(key) for key in self._keys.values()}

    async def placed(self, attempt: Attempt, target: Version | None) -> pa.Table:
        """The rows as they are stored. They may be published in this attempt's epoch, and in no other.

        Their audio is then safe, both where they name it and where any target's rows with the same audio do.
        """
        await require_places(attempt.engine.refs, self._places)
        if self._links and target:
            keys = {at: link[:KEY_BYTES] for at, link in self._links.items()}
            await healing.vouch_for_rows(
                attempt.engine, target, healing.Offer(self._claims, keys, {}, {}), is_new=False
            )
        stored = await self._stored(attempt, target) if self._keys else {}
        column = payloads.spread(stored | self._links, len(self._table))
        return self._table.add_column(self._table.column_names.index("payload") + 1, APART, column)

    async def _stored(self, attempt: Attempt, target: Version | None) -> dict[int, bytes]:
        engine, token = attempt.engine, attempt.intent.permit.token
        wanted = dict.fromkeys(chunk for chunks in self._chunks.values() for chunk in chunks)
        held, unsound, log_end = await parts.find(engine, wanted, self._sent_after)
        lacking = [key for key in wanted if key not in held]
        if lacking and not self._at_hand:
            raise Lacking(lacking, log_end)
        if lacking:
            await engine.refs.commit({}, await _note(engine))
            groups = payloads.in_parts({key: self._at_hand[key] for key in lacking})
            store = partial(
                parts.store, engine, attempt.fence, token, among_bytes=sum(map(payloads.size_of, lacking))
            )
            for each in (stored := await map_limited(store, groups, _STORED_AT_ONCE)):
                held |= each.held
            if any(each.has_rivals for each in stored):
                held |= (await parts.find(engine, lacking, log_end)).held
        if not self._at_hand:
            await self._prove(engine, token, held)
        if unsound:
            await map_limited(lambda part: healing.rebuild(engine, part, held), unsound, PARTS_AT_ONCE)
            held |= (await parts.find(engine, wanted, log_end)).held
        offer = healing.Offer(self._claims, self._keys, self._chunks, held)
        await healing.vouch_for_rows(
            engine, target, offer, is_new=bool(lacking) or self._sent_after is not None
        )
        places = {key: key + b"".join(held[each].place for each in cut) for key, cut in self._chunks.items()}
        return {at: places[key] for at, key in self._keys.items()}

    def _chunks_of(self, key: bytes) -> list[bytes]:
        if (promise := self._promises.get(key)) is None:
            raise InvalidInput("a payload is named by its hash, but has no proof")
        if not promise.chunks and payloads.size_of(key) <= payloads.PART_BYTES:
            return [key]
        chunks = promise.chunks or [key]
        sizes = [payloads.size_of(chunk) * (len(chunk) == KEY_BYTES) for chunk in chunks]
        if sum(sizes) != payloads.size_of(key) or not 0 < min(sizes) <= max(sizes) <= payloads.PART_BYTES:
            raise InvalidInput("a payload's chunks do not make up its size")
        return chunks

    async def _prove(self, engine: Engine, token: str, held: Mapping[bytes, Held]) -> None:
        """Hash again what was cut, or was sent by another token. That one's upload may be in no commit."""
        doubtful = {
            key: chunks
            for key, chunks in self._chunks.items()
            if key not in self._proven and (chunks != [key] or held[key].token != token)
        }

        async def prove(group: Mapping[bytes, list[bytes]]) -> None:
            hashes = {key: payloads.Hash(payloads.size_of(key)) for key in group}
            listed = [(hashes[key], chunk) for key, chunks in group.items() for chunk in chunks]
            step = len(listed) if len(group) > 1 else 1
            for batch in (listed[start : start + step] for start in range(0, len(listed), step)):
                data = await parts.load(engine, [chunk for _, chunk in batch], held)
                await offload(4 * data.nbytes, _update, [state for state, _ in batch], data)
            for key, state in hashes.items():
                if (state.key(), state.proof(token)) != (key, self._promises[key].proof):
                    raise InvalidInput("a payload does not have the hash, or the proof, that is given for it")
            self._proven.update(group)

        await map_limited(prove, payloads.in_parts(doubtful), PARTS_AT_ONCE)


def _update(states: Sequence[payloads.Hash], data: pa.Array) -> None:
    for state, chunk in zip(states, data, strict=True):
        state.update(memoryview(chunk.as_buffer()).cast("B"))
