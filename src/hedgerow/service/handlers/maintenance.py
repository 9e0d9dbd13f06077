"""Requests that look after a whole store: collecting, checking, backing up and restoring."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import pyarrow as pa
from blake3 import blake3

from hedgerow.api.outcomes import Checked, Collected, Failure
from hedgerow.backup import cut, passes, protocol, restoring
from hedgerow.collect import (
    check,
    deletion,
    epochs,
    full,
    inspection,
    keys,
    logparts,
    losses,
    mark,
    published,
    retention,
    sparing,
)
from hedgerow.engine import identity
from hedgerow.engine.cells.index_check import Unanswered
from hedgerow.engine.coordination.delegation import Dropped, LongJob
from hedgerow.engine.core import Engine
from hedgerow.engine.links import absorbed
from hedgerow.errors import InvalidInput, Unavailable, WrongStore
from hedgerow.format import records
from hedgerow.service import messages
from hedgerow.service.registry import handler
from hedgerow.storage.objects import Lost
from hedgerow.storage.reachability import probe
from hedgerow.util.tasks import abandon, map_limited, spawn

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Collecting and checking. Both may outlast any timeout, so they run in the background and the client polls.

_POLL_SECONDS = 0.5
_KEPT_SECONDS = 60
_TRIES = 4
_MOST_OUTAGES = 100
_NAMED_OP_IDS = 20
_LONGEST_PAUSE_SECONDS = 5

_jobs: dict[tuple[int, object], tuple[asyncio.Task[Any], list[Unavailable], asyncio.Event]] = {}
"""Each with the outages that it has met, and an event that polls set."""


@handler
async def get_epoch(engine: Engine, request: messages.GetEpoch) -> int:
    return (await epochs.current(engine.refs)).epoch


@handler
async def collect(engine: Engine, request: messages.Collect) -> Collected | Failure | None:
    async def work(_: asyncio.Event) -> Collected:
        if kept := await deletion.why_kept(engine):
            raise WrongStore(identity.advice(kept))
        return await full.collect(engine, request.after)

    return await _poll(engine, request, work)


@handler
async def accept_refs(engine: Engine, request: messages.AcceptRefs) -> str:
    kept = await deletion.why_kept(engine)
    if request.only_asks:
        return kept
    if kept:
        await _refuse_once_if_broken(engine, request.call_id)
        await losses.forget_lost_caches(engine)
    given_up = {**await sparing.giving_up(engine.refs, engine.objects), keys.REFUSED: None}
    found = await identity.stamp(engine.refs, engine.objects, engine.store, accept=True, beside=given_up)
    # Whoever decides about a mix-up has not decided about these.
    if found.kept or request.keeps_records or not (op_ids := await check.give_up_lost_records(engine)):
        return found.kept
    named = ", ".join(map(repr, op_ids[:_NAMED_OP_IDS])) + ", ..." * (len(op_ids) > _NAMED_OP_IDS)
    return f"the records of op ids are gone, {len(op_ids):,} in all, so do not resubmit those: {named}"


async def _refuse_once_if_broken(engine: Engine, call_id: str) -> None:
    """An operator who has nothing newer must still get at what is sound."""
    if not (lost := await mark.lost_upkeep(engine)):
        return
    found = await identity.survey(engine.refs, engine.objects, engine.store)
    strangers = sorted(each.name for each in found.strangers)
    refused, _ = await keys.load(engine.refs, keys.REFUSED, [call_id])
    if refused[0] == call_id or refused[1:] != strangers:
        await engine.refs.commit({}, {keys.REFUSED: records.encode([call_id, *strangers])})
        raise WrongStore(
            f"these refs were not accepted, since the objects lack {lost}. Newer refs may have replaced it. "
            "Nothing was deleted: put newer refs back, or restore a backup. "
            "To give up the newer refs for good, and read what little may be left, repeat this command"
        )


@handler
async def inspect_packs(engine: Engine, request: inspection.InspectPacks) -> dict[str, inspection.SoundPack]:
    _require_store(engine, request.store)
    return await inspection.inspect(engine, request)


@handler
async def read_links(engine: Engine, request: mark.ReadLinks) -> dict[str, mark.Linked | None]:
    _require_store(engine, request.store)
    return await mark.read(engine, engine.objects, request)


def _require_store(engine: Engine, name: str) -> None:
    if name != engine.store.name:
        raise InvalidInput(f"this is not the store {name!r:.100}")


@handler
async def check_store(engine: Engine, request: messages.Check) -> Checked | Failure | None:
    async def encoded() -> bytes:
        return records.encode(await check.check(engine))

    async def work(polled: asyncio.Event) -> Checked:
        job = LongJob(engine.answers.board, blake3(b"check " + records.encode(request)).hexdigest(20), polled)
        return records.decode(await job.result(encoded), type=Checked)

    return await _poll(engine, request, work)


async def _poll(
    engine: Engine, request: object, work: Callable[[asyncio.Event], Coroutine[Any, Any, T]]
) -> T | Failure | None:
    """Start the request's job unless this process has, and return its result if that comes soon.

    While what the job waits for is out of reach, polls are refused, so the client asks elsewhere.
    """
    key = id(engine), request
    if key not in _jobs:
        outages: list[Unavailable] = []
        job = spawn(_persist(engine, partial(work, polled := asyncio.Event()), outages))
        job.add_done_callback(lambda done: done.get_loop().call_later(_KEPT_SECONDS, _forget, key, done))
        _jobs[key] = job, outages, polled
    job, outages, polled = _jobs[key]
    polled.set()
    await asyncio.wait([job], timeout=_POLL_SECONDS)
    if job.done():
        _forget(key, job)
        return job.result()
    if outages:
        await _reach(engine, outages[-1])
    return None


def _forget(key: tuple[int, object], job: asyncio.Task[Any]) -> None:
    if key in _jobs and _jobs[key][0] is job:
        del _jobs[key]


async def _reach(engine: Engine, outage: Unavailable) -> None:
    await engine.refs.get(records.STORE)
    await probe(engine.objects)
    if isinstance(outage, Unanswered):
        await engine.index.lacking()  # It asks every part.


async def _see_through(engine: Engine, outage: Unavailable) -> bool:
    """Wait until all can be reached. Returns whether something could not."""
    was_out = False
    while True:
        with suppress(Unavailable):
            await _reach(engine, outage)
            return was_out
        was_out = True
        await asyncio.sleep(_POLL_SECONDS)


async def _persist(
    engine: Engine, work: Callable[[], Coroutine[Any, Any, T]], outages: list[Unavailable]
) -> T | Failure | None:
    """Each outage is borne for a while. An object that is gone will hardly come back."""
    now = asyncio.get_running_loop().time
    tries, deadline, outlasted = 0, math.inf, 0
    watching: asyncio.Task[bool] | None = None
    try:
        while True:
            try:
                return await work()
            except Dropped:
                return None
            except Unavailable as error:
                if watching and watching.done() and watching.result() and outlasted < _MOST_OUTAGES:
                    tries, deadline, outlasted, watching = 0, math.inf, outlasted + 1, None
                tries, deadline = tries + 1, min(deadline, now() + messages.OUTAGE_SECONDS)
                if tries >= _TRIES and (isinstance(error, Lost) or now() >= deadline):
                    return Failure.of(error)
                if not isinstance(error, Lost):
                    outages.append(error)
                    if not watching or watching.done():
                        watching = spawn(_see_through(engine, error))
            await asyncio.sleep(min(2**tries - 1, _LONGEST_PAUSE_SECONDS))
    finally:
        abandon([watching] if watching else [])


# ------------------------------------------------------------------------------------------------------------
# Requests that copy a whole store out, or fill an empty one.


@handler
async def read_refs(engine: Engine, request: protocol.ReadRefs) -> dict[str, bytes]:
    await engine.verify_refs()
    return await cut.read_all(engine.refs)


@handler
async def read_objects(engine: Engine, request: protocol.ReadObjects) -> pa.Table | None:
    return protocol.as_data(*await passes.read_some(engine.objects, request.names))


@handler
async def hold_objects(engine: Engine, request: protocol.HoldObjects) -> None:
    await retention.renew_hold(engine.refs, request.hold, request.epoch)


@handler
async def count_unread(engine: Engine, request: protocol.CountUnread) -> list[int | None]:
    rows, last, _ = await published.first_linked_rows(engine, logparts.chosen(engine, request.segments))

    async def count(number: int) -> int | None:
        return len(await absorbed.left(engine, rows[number], request.absorbed)) if number in rows else None

    return await map_limited(count, [number for number in request.segments if number <= last])


@handler
async def begin_restore(engine: Engine, request: protocol.BeginRestore) -> bool:
    return await restoring.begin(engine, request.nonce, request.cut)


@handler
async def find_lacking(engine: Engine, request: protocol.FindLacking) -> list[bool]:
    return await restoring.lacking(engine, request.names)


@handler
async def restore_object(engine: Engine, request: protocol.RestoreObject, data: pa.Table) -> None:
    await restoring.put(engine, request.nonce, request.cut, request.name, protocol.from_data(data))


@handler
async def restore_refs(engine: Engine, request: protocol.RestoreRefs) -> None:
    await restoring.load(engine, request.nonce, request.changes)


@handler
async def finish_restore(engine: Engine, request: protocol.FinishRestore) -> None:
    await restoring.finish(engine, request.nonce, request.cut, request.store, request.epoch)
