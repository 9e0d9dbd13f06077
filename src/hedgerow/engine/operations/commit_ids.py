"""The commit that an id names, whole or short.

An id is its pack's name and then a position, so the commits that landed together differ only at the end. A short
id is therefore a prefix, which may be followed by a dot and the position.

Only the refs say which commits there are. Among the objects lie packs that never landed, and a listing of them may
lack some that did.
"""

from contextlib import suppress

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.format.published import Ledger, commit_in, ledger_key, read_op
from hedgerow.format.records import decode
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import prefix_end

_MOST_PACKS_READ = 16
_MOST_SHOWN = 4
_RECORDS_AT_ONCE = 256
_BYTES_AT_ONCE = 4 << 20


async def resolve_commit(engine: Engine, text: str) -> Pointer:
    commit_id = text if limits.COMMIT_ID.fullmatch(text) else await _expand(engine, text)
    name, _ = pack.split(commit_id)
    _, (condemned,), (gone,) = await engine.read([records.CONDEMNED + name], [records.GONE + name])
    if gone is not None:
        raise collected(commit_id)
    if condemned:
        raise Unavailable(f"the collector is checking whether any branch or pin holds the commit {commit_id}")
    with suppress(Unavailable):
        (record,) = await engine.read_settled([records.OP + (await engine.commits.get(commit_id)).op_id])
        if commit_in(record) == commit_id:
            return commit_id
    if not await _published(engine, name):
        raise NotFound(f"there is no commit {commit_id}")
    await engine.commits.get(commit_id)
    return commit_id


async def is_id_of(engine: Engine, text: str, commit_id: Pointer) -> bool:
    """Whether the text names this commit. One that could name others too is refused."""
    return text == commit_id or (
        limits.abbreviates(text, commit_id) and await _expand(engine, text) == commit_id
    )


async def is_collected(engine: Engine, commit_id: Pointer) -> bool:
    """Only this tells a commit that was freed from one that is lost. Both are `Absent`."""
    return (await engine.read_settled([records.GONE + pack.split(commit_id)[0]]))[0] is not None


def collected(commit_id: Pointer) -> NotFound:
    return NotFound(f"the commit {commit_id} was collected, because no branch or pin held it")


async def _expand(engine: Engine, text: str) -> Pointer:
    found: list[Pointer] = []
    if limits.BARE_EPOCH.fullmatch(text) and await engine.read_settled([records.DROPPED + text]) != [None]:
        raise NotFound(f"there is no branch {text!r}: it was deleted")
    if short := limits.SHORT_COMMIT_ID.fullmatch(text):
        names = await _published(engine, short["start"])
        gone = await engine.read_settled([records.GONE + name for name in names])
        names = [name for name, note in zip(names, gone, strict=True) if note is None]
        if len(names) > _MOST_PACKS_READ:
            raise InvalidInput(f"{text} is too short to name one commit")
        for name in names:
            ids = (pack.pointer(name, at) for at in range(len((await engine.commits.pack(name)).commits)))
            found += [each for each in ids if limits.abbreviates(text, each)]
    if not found:
        raise NotFound(f"there is no branch, pin or commit {text!r}")
    if len(found) > 1:
        shown = ", ".join(map(limits.short_commit_id, found[:_MOST_SHOWN]))
        raise InvalidInput(f"{text} could be any of {len(found)} commits, such as {shown}")
    return found[0]


async def _published(engine: Engine, start: str) -> list[str]:
    """The packs that were ever published, of those whose commits' ids may start so. Every id starts with its epoch."""
    epoch = epoch_of(start)
    fence, _, (ledger,) = await engine.read([], [ledger_key(epoch)])
    names: set[str] = set()
    if ledger is None and 0 < epoch <= fence.epoch:
        names = await _recorded(engine)
        (ledger,) = await engine.read_settled([ledger_key(epoch)])  # Until there is one, none of them leaves.
    if ledger is not None:
        held = decode(ledger, type=Ledger | str)
        names = (
            decode(await engine.objects.get(held), type=Ledger) if isinstance(held, str) else held
        ).packs()
    return sorted(name for name in names if name.startswith(start[: len(name)]))


async def _recorded(engine: Engine) -> set[str]:
    """The packs that the op records in the ref store name."""
    names: set[str] = set()
    start = records.OP
    while page := await engine.refs.scan(start, prefix_end(records.OP), _RECORDS_AT_ONCE, _BYTES_AT_ONCE):
        names.update(name for _, entry in page if (name := read_op(entry.value)[0]))
        start = page[-1][0] + "\0"
    return names
