"""Whether these refs and these objects belong together, and keeping a process to the store that it opened."""

import os
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from hedgerow.errors import Unavailable, WrongStore
from hedgerow.format import VERSION, check_version, marks, pack, records
from hedgerow.format.marks import HISTORY, History, Mark
from hedgerow.format.records import Epoch, LogPart, Store, decode, encode, ref_in
from hedgerow.storage.gathering import reread
from hedgerow.storage.objects import Lagging, Objects, complete, epoch_of
from hedgerow.storage.refs import LATEST, LEADER_TERM, Entry, Guard, Moved, Refs, prefix_end

# ------------------------------------------------------------------------------------------------------------
# Keeps what a process has prepared for one store, or one history of it, out of any other.
#
# A process remembers the secret, the log and much else from when it opened the store, and may be paused for any time.
# So each of its reads also fetches the store's record, and each of its transactions is guarded by that record.


class Incarnation(Store, frozen=True, array_like=True):
    """The store's whole record."""

    nonce: str = ""
    """It is drawn again when a new history starts, and when a restore begins or ends."""

    @property
    def name(self) -> str:
        return self.id + self.nonce

    def next(self) -> "Incarnation":
        return replace(self, nonce=os.urandom(8).hex())


class Replaced(Unavailable):
    def __init__(self) -> None:
        super().__init__("the store has been restored or replaced since this process opened it")


class BoundRefs:
    """The refs of one incarnation. Once it has ended, every `commit` fails its guard, and every `get` raises.

    A rise of the format's number also fails commits, until the next `get`.
    """

    def __init__(self, refs: Refs, record: bytes) -> None:
        self._refs = refs
        self.name = decode(record, type=Incarnation).name
        self._record = record

    async def get(self, *keys: str) -> list[Entry | None]:
        try:
            *found, stored = await reread(self._refs.get, *keys, records.STORE)
        except Moved:
            raise Replaced from None
        if stored is None or stored.value != self._record:
            if stored is None or decode(stored.value, type=Incarnation).name != self.name:
                raise Replaced
            check_version(decode(stored.value)[0])
            self._record = stored.value
        return found

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        return await reread(self._refs.scan, start, end, limit, most_bytes)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        try:
            return await self._refs.commit({**guards, records.STORE: self._record}, changes)
        except Moved:
            return None


# ------------------------------------------------------------------------------------------------------------
# Whether these refs and these objects belong together, and founding a store where there is neither.
#
# Writers stamp the refs now and then, and leave a mark of it among the objects. So a mark of another store, or one that
# the refs do not include, shows a mix-up. docs/operations/mix-ups.md has the cases.

UNFINISHED = "this is a backup that was never finished: run `hedgerow backup` again"
_SAMPLED_KEYS = 8
_NONCES_KEPT = 32
_WATCHED_SECONDS = 10
_SALVAGED = "the refs were salvaged, and may lack the last writes"


@dataclass(frozen=True)
class Identity:
    """What the refs say of themselves, at one instant."""

    store: Incarnation
    history: History
    revision: int
    """That of the history's record, or 0 if the store has never been stamped."""
    progress: tuple[int, int]
    role: bytes = b""
    """Empty, `records.BACKUP` or `records.RESTORING`."""
    record: bytes = b""
    """`store`, as it is stored."""
    latest: int = field(default=0, compare=False)
    """The revision of the last transaction, if a leader gave it."""
    read_at: float = field(default_factory=lambda: time.monotonic(), compare=False)

    def continues(self, earlier: "Identity") -> bool:
        """Whether what a process has remembered since `earlier` still holds.

        While it did not look, the store may have gone back and caught up again. Then only the mark's nonce tells.
        """
        old, new = earlier.history.mark, self.history.mark
        if (earlier.store.name, old.history, earlier.role) != (self.store.name, new.history, self.role):
            return False
        has_kept_up = all(now >= then for now, then in zip(self.progress, earlier.progress, strict=True))
        has_watched = self.read_at - earlier.read_at < _WATCHED_SECONDS
        knows = self.history.includes if has_watched else self.history.remembers
        return has_kept_up and (not earlier.revision or knows(old))

    def has_changed_since_stamp(self) -> bool:
        """A merge or a pin moves only the revision."""
        return self.latest > self.revision or self.progress != self.history.progress

    def is_older_than(self, seconds: float) -> bool:
        return abs(time.time() - self.history.time) > seconds


@dataclass(frozen=True)
class Survey:
    """The refs' identity, beside the marks that were among the objects a moment earlier."""

    identity: Identity
    marks: list[Mark]
    strangers: list[Mark]
    """The marks of other stores, and of writes that the refs lack."""
    kept: str
    """Why no object may be deleted, if none may."""
    is_torn: bool
    """Whether the refs went back in time alone. A backup that is put back whole brings its own mark."""


async def read(refs: Refs, may_be_stale: bool = False) -> Identity | None:
    keys = records.STORE, HISTORY, records.EPOCH, records.LOG_END, records.ROLE
    stored, history, epoch, end, noted, *quick = await refs.get(*keys, *[LATEST, LEADER_TERM] * may_be_stale)
    if (role := noted.value.partition(b" ")[0] if noted else b"") == records.UNFINISHED:
        raise WrongStore(UNFINISHED)
    if stored is None:
        return None
    check_version(decode(stored.value)[0])
    assert epoch
    store = decode(stored.value, type=Incarnation)
    progress = decode(epoch.value, type=Epoch).number, decode(end.value, type=int) if end else 0
    if history is None:
        return Identity(store, History(Mark(store.id, store.id, 0, "")), 0, progress, role, stored.value)
    stamped, latest = decode(history.value, type=History), quick[0].revision if quick and quick[0] else 0
    return Identity(store, stamped, history.revision, progress, role, stored.value, latest)


async def open_store(refs: Refs, objects: Objects) -> Identity:
    """Raises `WrongStore` unless the objects are those of the refs. It writes only to found a store."""
    while (identity := await read(refs)) is None:
        await _found(refs, objects)
    return (await survey(refs, objects, identity.store)).identity


async def survey(refs: Refs, objects: Objects, store: Store) -> Survey:
    """Raises `WrongStore` unless both the refs and the objects are this store's."""
    suspected = None
    while True:
        listed = marks.parse(listing := await objects.marks())  # First, since a mark follows its record.
        identity = await read(refs)
        if identity is None or (identity.store.id, identity.store.secret) != (store.id, store.secret):
            raise WrongStore(f"the refs of store {store.id} have been emptied or replaced")
        history = identity.history
        if isinstance(objects, Lagging) and identity.revision and not any(map(history.remembers, listed)):
            listed += [mark for mark in _last_marks(history) if await objects.has_mark(mark.name)]
        made = [mark for mark in listed if mark.stamps or history.remembers(mark)]
        is_marked = any(map(history.remembers, made))
        # A listing can miss a mark that is being replaced, so its absence counts once the refs stand still.
        if is_marked or suspected == identity.revision:
            break
        suspected = identity.revision
    # A mark of a later stamp shows that the refs went back, whatever the listing lacks.
    is_behind = any(mark.store == store.id and not history.includes(mark) for mark in made)
    if identity.revision and not (is_marked or is_behind):
        complete(listing)
    strangers = [mark for mark in made if not (is_marked and history.includes(mark))]
    if is_marked and identity.role == records.BACKUP:  # A run that was stopped leaves the mark of its refs.
        strangers = [mark for mark in strangers if mark.store != store.id]
    has_stamp = any(mark.stamps and mark.store == store.id for mark in made)
    if not has_stamp and (strangers or not is_marked):
        await _require_sampled_object(refs, objects, identity, strangers)
    newer = "" if identity.revision or strangers else await _newer_unmarked(refs, objects)
    kept = history.kept or newer or (_describe(history.mark, strangers[0]) if strangers else "")
    return Survey(identity, listed, strangers, kept, bool(newer) or (has_stamp and not is_marked))


def _last_marks(history: History) -> list[Mark]:
    """A stamp is made only once the mark of the one before is there."""
    last = history.mark
    return [last, *(last._replace(stamps=last.stamps - 1, nonce=nonce) for nonce in history.nonces[:1])]


async def _require_sampled_object(
    refs: Refs, objects: Objects, identity: Identity, strangers: list[Mark]
) -> None:
    """With no mark to go by, the objects that the refs name must speak for the rest."""
    verdict = await _holds_any(objects, await _sampled_objects(refs))
    if verdict is False or (verdict is None and (identity.revision or strangers)):
        whose = f"those of store {strangers[0].store}" if strangers else "missing, or another store's"
        raise WrongStore(
            f"the refs are those of store {identity.store.id}, but the objects beside them are {whose}. "
            "Each store needs refs and objects of its own, and neither moves by itself"
        )


def advice(kept: str) -> str:
    """What the operator is told while objects are kept."""
    return (
        f"{kept}. No object is deleted until you put the right refs back, "
        "or give up what these ones lack with `hedgerow accept-refs`"
    )


async def stamp(
    refs: Refs,
    objects: Objects,
    store: Store,
    *,
    accept: bool = False,
    salvaged: bool = False,
    renames: bool = False,
    why: str = _SALVAGED,
    guards: Mapping[str, Guard] = {},
    beside: Mapping[str, bytes | None] = {},
) -> Survey:
    """Count a stamp in the refs, and mark the objects with it. Returns what was found before.

    Refs that have gone back in time start a new history. With `accept`, all else among the objects becomes garbage.
    So do `salvaged` ones, whose loss no mark need show. The operator is then told `why`.
    If it `renames`, a store that was never stamped gets a history that is not named after the store.
    The changes `beside` it are in its transaction. With `guards`, it tries that only once.
    """
    while True:
        found = await survey(refs, objects, store)
        history = _stamped(found, accept, why if salvaged else "", renames)
        # Where marks cannot be written, the refs must not run on until they have forgotten the last that was.
        needed = found.identity.history.mark if history.mark.stamps else history.mark
        if needed not in found.marks and not (history.mark.stamps and found.strangers):
            await objects.put_mark(needed.name)
        changes = {HISTORY: encode(history)}
        if found.identity.store.version < VERSION:  # From now on, older releases refuse the store.
            changes[records.STORE] = encode(replace(found.identity.store, version=VERSION))
        has_forked = history.mark.history != found.identity.history.mark.history
        if has_forked and found.identity.revision:
            changes[records.STORE] = encode(replace(found.identity.store.next(), version=VERSION))
        if await refs.commit({**guards, HISTORY: found.identity.revision}, {**changes, **beside}):
            if history.mark.stamps:
                await objects.put_mark(history.mark.name)
                spent = {mark for mark in (needed, *found.marks) if not mark.stamps or history.includes(mark)}
                await objects.delete_marks(sorted(mark.name for mark in spent))
                return found
        elif guards:
            raise Unavailable("another change to the refs came first")
        elif history.mark.stamps and not (accept or salvaged or found.strangers):
            rival = await read(refs)
            if rival and rival.revision != found.identity.revision:
                # Its stamp does as well, but its process may be killed before the mark.
                await objects.put_mark(rival.history.mark.name)
                return found


async def stamp_if_any_unheld(refs: Refs, objects: Objects, store: Store) -> None:
    """Call it after an operation that named a commit by id, and may be all that holds it.

    It leaves no object. So refs that lack it would look right, and their collector would free the commit.
    """
    lines = records.UNHELD + " "  # Those of uploads start with a tab.
    if await refs.scan(lines, prefix_end(records.UNHELD), 1):
        await stamp(refs, objects, store)


def _stamped(found: Survey, accept: bool, lost: str, renames: bool) -> History:
    identity, last = found.identity, found.identity.history.mark
    if not identity.revision:
        return History(
            last._replace(history=_random() if renames else last.history, nonce=_random()), kept=found.kept
        )
    ended, history = dict(identity.history.ended), last.history
    if lost or any(mark.history == history for mark in found.strangers):
        ended[history], history = last.stamps, _random()
    if accept:
        for mark in found.strangers:
            ended[mark.history] = max(mark.stamps, ended.get(mark.history, 0))
    kept = "" if accept else lost or found.kept
    mark = Mark(last.store, history, last.stamps + 1, _random())
    nonces = (last.nonce, *identity.history.nonces)[:_NONCES_KEPT]
    return History(mark, ended, kept, time.time(), identity.progress, nonces)


async def _found(refs: Refs, objects: Objects) -> None:
    """The mark comes first, so that of two clusters that race for one set of refs, the loser lacks the winner's."""
    if (contents := await describe_contents(objects)) is None:
        store = Store(VERSION, _random(), os.urandom(16))
        history = History(Mark(store.id, store.id, 0, _random()))
        await objects.put_mark(history.mark.name)
        changes = {records.STORE: store, HISTORY: history, records.EPOCH: Epoch(1)}
        encoded = {key: encode(record) for key, record in changes.items()} | {records.open_key(1): b""}
        if await refs.commit({records.STORE: 0}, encoded):
            await stamp(refs, objects, store)
    elif await read(refs) is None:  # Otherwise another process has just founded the store.
        raise WrongStore(
            f"the refs are empty, but beside them are {contents}. "
            "Put back the refs that belong to them, or give a new store a place of its own"
        )


async def describe_contents(objects: Objects) -> str | None:
    """Whose objects these are, unless there are none."""
    if stores := sorted({mark.store for mark in marks.parse(await objects.marks()) if mark.stamps}):
        return f"the objects of store {' and '.join(stores)}"
    name = await any_object(objects)
    return name and f"the objects of an earlier store, such as {name}"


async def any_object(objects: Objects) -> str | None:
    for epoch in await objects.epochs():
        if names := await objects.names(epoch):
            return min(names)
    return None


async def _sampled_objects(refs: Refs) -> list[str]:
    """Some objects that the refs name."""
    (epoch,) = await refs.get(records.EPOCH)
    names = [table.root for table in decode(epoch.value, type=Epoch).parked] if epoch else []
    for _, entry in await refs.scan(records.REF, prefix_end(records.REF), _SAMPLED_KEYS):
        if ref := ref_in(entry):
            names.append(pack.split(ref.head)[0])
    for _, entry in await refs.scan(records.LOG, prefix_end(records.LOG), _SAMPLED_KEYS):
        held = decode(entry.value, type=LogPart).entries
        names += [held] if isinstance(held, str) else [each.object for each in held if each][:1]
    return names


async def _holds_any(objects: Objects, names: list[str]) -> bool | None:
    """None if there is nothing to look for."""
    listings = []
    for epoch in sorted(set(map(epoch_of, names))):
        listings.append(await objects.names(epoch))
        if set(names).intersection(listings[-1]):
            return True
    for listing in listings:
        complete(listing)
    return False if names else None


async def _newer_unmarked(refs: Refs, objects: Objects) -> str:
    """What shows, with no mark to go by, that the objects are newer than the refs."""
    epochs = await objects.epochs()
    identity = await read(refs)
    known = identity.progress[0] if identity and await _sampled_objects(refs) else 0
    for epoch in reversed(epochs):
        if epoch > known and (names := await objects.names(epoch)):
            return f"the refs are older than the objects beside them, such as {min(names)}"
    return ""


def _describe(own: Mark, stranger: Mark) -> str:
    if stranger.store != own.store:
        return f"objects of store {stranger.store} lie among those of store {own.store}"
    if stranger.history != own.history or stranger.stamps <= own.stamps:
        return f"another copy of the refs has written among the objects, and left the mark {stranger.name}"
    return (
        f"the refs are older than the objects beside them: they end at stamp {own.stamps}, "
        f"and the objects have seen stamp {stranger.stamps}"
    )


def _random() -> str:
    return os.urandom(8).hex()
