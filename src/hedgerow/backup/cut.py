"""A cut: the refs at one instant, less what means something only in the store that wrote it."""

from collections.abc import Iterator, Mapping
from copy import copy
from typing import TypeAlias

from blake3 import blake3
from msgspec.structs import replace

from hedgerow.collect import full, keys
from hedgerow.collect.sparing import GIVEN_UP, SPARED
from hedgerow.collect.sweep import Swept
from hedgerow.engine.landing.reservation import RESERVED
from hedgerow.errors import InvalidInput
from hedgerow.format import bundle, check_version, records, shelves
from hedgerow.format.marks import HISTORY, History, Mark
from hedgerow.format.records import Epoch, Store, decode, encode
from hedgerow.storage.refs import MAP, Refs

Values: TypeAlias = Mapping[str, bytes]

UNTIDY = "untidy"
"""In a backup, from the start of a run until the objects that it no longer needs are deleted."""
CHECKED = "checked"
"""In a backup, the sums by which `destination` tells which files have changed since the last whole run."""
LACKING = "lacking"
"""In a backup, if some of its refs have rows whose audio the store had lost."""
LACKING_OBJECTS = LACKING + "-objects"
"""In a backup, how many lost objects its commits name."""
FOUND_BROKEN = "found-broken"
"""In a backup, if a restore in place has refused it since its last run."""
RESTORED = "restored"
"""In a restored store, the fingerprint of the cut that filled it."""

_LEFT_BEHIND = (
    *(records.ROLE, UNTIDY, records.LEASE, keys.FULL_LEASE, keys.TURN, "enrich/"),  # They speak of processes.
    *(records.UPLOAD, records.BARRED, records.LOG_WAITING, RESERVED, keys.HOLD),
    *(CHECKED, LACKING, LACKING_OBJECTS, FOUND_BROKEN),  # They speak of the files beside them.
    *(SPARED, GIVEN_UP, keys.WITHHELD, keys.REPLACED, keys.CHECKING, keys.REFUSED),  # So do these.
    *(keys.ARCHIVED, keys.PARKED),  # They hold revisions. Without them, a round's work is done again.
    *(keys.UNCHANGED, records.LAST_REMOVAL, records.LAST_RIVAL_WRITE),  # Only their revisions mean anything.
    *(records.BUNDLE, records.BUNDLER, keys.COUNTS, records.RETIRED, keys.UNTIDY),  # Caches, and garbage.
    *(bundle.PREFIX, keys.COMPACTED),  # A cache too.
    records.PACK,  # They are copied as objects.
)
_LAST_KEY = "\U0010ffff"
_ALL_KEYS = 1 << 31


async def read_all(refs: Refs) -> dict[str, bytes]:
    """One scan, since only that is of one instant. The collector keeps the ref store small enough."""
    scanned = await refs.scan("", _LAST_KEY, _ALL_KEYS)
    return {key: entry.value for key, entry in scanned if not key.startswith((records.TOKEN, MAP))}


def changes_between(old: Values, new: Values) -> dict[str, bytes | None]:
    gone = dict.fromkeys(key for key in old if key not in new)
    return {key: value for key, value in new.items() if old.get(key) != value} | gone


def _by_shelf(values: Values) -> dict[str, dict[str, bytes]]:
    found: dict[str, dict[str, bytes]] = {}
    for key, value in values.items():
        if key.startswith((records.LOG, shelves.SHELF)):
            shelf = shelves.key_of(shelves.last_in(key)) if key.startswith(records.LOG) else key
            found.setdefault(shelf, {})[key] = value
    return found


class Cut:
    def __init__(self, values: Values) -> None:
        if values.get(records.ROLE, records.BACKUP) != records.BACKUP:
            raise InvalidInput("the store to be copied is itself a backup or restore that was never finished")
        check_version(decode(values[records.STORE])[0])
        undecided = values.get(keys.FULL) == full.UNDECIDED
        left = (*_LEFT_BEHIND, records.CONDEMNED) if undecided else _LEFT_BEHIND
        self.values = {key: value for key, value in values.items() if not key.startswith(left)}
        self.packs = {
            k.removeprefix(records.PACK): v for k, v in values.items() if k.startswith(records.PACK)
        }
        self.store = decode(values[records.STORE], type=Store)
        self.epoch = decode(values[records.EPOCH], type=Epoch)
        self.log_end = decode(values[records.LOG_END], type=int) if records.LOG_END in values else 0
        unstamped = History(Mark(self.store.id, self.store.id, 0, "0" * 16))
        self.history = (
            replace(decode(values[HISTORY], type=History), kept="") if HISTORY in values else unstamped
        )
        self.values[HISTORY] = encode(self.history)
        self.log = _by_shelf(self.values)
        """The log's keys and values, by the key of the shelf to which they belong."""
        self.is_lacking = LACKING in values
        self.original = self
        """As the store has it, if this one has been amended."""

    def amended(self, changes: Values) -> "Cut":
        amended = copy(self)
        amended.values = {**self.values, **changes}
        amended.log = _by_shelf(amended.values)
        return amended

    def under(self, *prefixes: str) -> Iterator[tuple[str, bytes]]:
        return (item for item in self.values.items() if item[0].startswith(prefixes))

    def changed_from(self, other: "Cut | None", *prefixes: str) -> list[tuple[str, bytes]]:
        known = other.values if other else {}
        return [(key, value) for key, value in self.under(*prefixes) if known.get(key) != value]

    def condemned_packs(self) -> list[str]:
        """Those on which a full collection was deciding."""
        condemned = self.under(records.CONDEMNED)
        return [key.removeprefix(records.CONDEMNED) for key, kind in condemned if not kind]

    def swept(self) -> Swept:
        return decode(self.values[keys.SWEPT], type=Swept) if keys.SWEPT in self.values else Swept()

    @property
    def is_deciding(self) -> bool:
        """Whether a full collection may have done only a part of its deleting."""
        return self.values.get(keys.FULL) == b""

    def can_build_on(self, base: "Cut") -> bool:
        """Before format 5, a full collection could erase one entry of an object that has two."""
        if self is not self.original or self.is_deciding or base.is_deciding:
            return False
        is_undisturbed = self.values.get(keys.FULL_REPORT) == base.values.get(keys.FULL_REPORT)
        return base.store.version >= 5 or (
            self.store.version < 5 and is_undisturbed and keys.FULL not in self.values
        )

    def fingerprint(self) -> bytes:
        return blake3(encode(self.original.values, order="sorted")).digest(16)
