"""Keeping the sums of `format.usage` as the log grows and is erased. No write waits for this."""

from collections.abc import Sequence

from msgspec.structs import replace

from hedgerow.collect import keys, logparts
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.records import encode
from hedgerow.format.usage import KEY, Usage

_COUNTED_AT_ONCE = 1 << 15
_ERASED_AT_ONCE = 1 << 14


async def count(engine: Engine) -> Usage:
    """Add the segments that were in the log at the start. A store that takes no writes keeps the sums to itself."""
    end, _ = await keys.load(engine.refs, records.LOG_END, 0)
    usage, revision = await keys.load(engine.refs, KEY, Usage())
    while usage.upto < end:
        last, leaving = min(end, usage.upto + _COUNTED_AT_ONCE), set(usage.leaving)
        new = logparts.entries(engine, usage.upto + 1, last)
        usage = replace(
            usage.plus([it async for number, it in new if it and number not in leaving]), upto=last
        )
        if engine.role:
            continue
        if not (revision := await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}) or 0):
            usage, revision = await keys.load(engine.refs, KEY, Usage())
    return usage


async def erase(engine: Engine, dead: Sequence[int]) -> None:
    """Take these ascending entries off the sums, and then out of the log."""
    for start in range(0, len(dead), _ERASED_AT_ONCE):
        some = dead[start : start + _ERASED_AT_ONCE]
        while not await _take_off(engine, some):
            pass
        await logparts.erase(engine, some)
        await _forget(engine, set(some))


async def _take_off(engine: Engine, dead: Sequence[int]) -> bool:
    """False if another erasure came between, which may have taken the same entries off."""
    began, _ = await keys.load(engine.refs, KEY, Usage())
    found = {number: it async for number, it in logparts.chosen(engine, set(dead) - set(began.leaving)) if it}
    while found:
        usage, revision = await keys.load(engine.refs, KEY, Usage())
        if usage.erasures != began.erasures:
            return False
        usage = usage.plus((it for number, it in found.items() if number <= usage.upto), -1)
        usage = replace(usage, leaving=(*usage.leaving, *found), erasures=usage.erasures + 1)
        if await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}):
            break
    return True


async def _forget(engine: Engine, erased: set[int]) -> None:
    """Those too that another has erased, and did not live to forget."""
    while True:
        usage, revision = await keys.load(engine.refs, KEY, Usage())
        erased |= {
            number async for number, it in logparts.chosen(engine, set(usage.leaving) - erased) if not it
        }
        if erased.isdisjoint(usage.leaving):
            return
        leaving = tuple(number for number in usage.leaving if number not in erased)
        usage = replace(usage, leaving=leaving, erasures=usage.erasures + 1)
        if await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}):
            return
