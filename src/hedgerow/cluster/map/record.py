"""The map as it is stored, and what it promises in words."""

import struct
from collections.abc import Iterable
from typing import TYPE_CHECKING, Literal, Self, TypeAlias

import msgspec
from xxhash import xxh3_128_digest

from hedgerow.api.release import FIRST_VERSION, RELEASE, VERSIONS
from hedgerow.errors import Unavailable

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


# ------------------------------------------------------------------------------------------------------------
# The map as it is stored: these structs in MessagePack, by field name.
#
# A *zone* is what fails together, and may be one machine. Each slot of object names has a *row*, with one machine of
# each zone, and the machine at position n is to hold fragment n.

SLOTS = 4096
LEAST_OWNERS = 3
MOST_NAMED = 256

State: TypeAlias = Literal["joining", "active", "dead", "retiring", "retired"]
"""Only the active are in new rows. A joining machine is given nothing until it runs, and a dead one may return.

A retired one's id is barred, and its word ignored.
"""


class WrongVersion(Unavailable):
    """This release cannot serve the cluster. Its node stops, and clients go on to the others."""


def require_version(version: str) -> None:
    if version not in VERSIONS:
        raise WrongVersion(
            f"the cluster is at version {version}, at which hedgerow {RELEASE} cannot serve: install {version}"
        )


def _numbers(version: str) -> list[int]:
    return [*map(int, version.split("."))]


class _Versioned(msgspec.Struct):
    """What every release can read of a map."""

    finalized: str = FIRST_VERSION


class Machine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: str
    """No other machine ever gets this id, though one may get its name and address."""
    name: str
    host: str
    port: int
    """The first of its ports."""
    zone: str
    storage: bool = True
    state: State = "active"
    succeeds: str = ""
    """The id of the machine whose place it takes, if any."""
    is_for_journal: bool = False
    """Whether it was set apart to vote for its zone."""
    is_given_up: bool = False
    """Whether an operator retired or replaced it while it was down. For as long as it is silent, it counts as empty."""
    is_excused: bool = False
    """Whether it has been silent for so long, during a move, that nobody waits for it. It keeps its share."""
    may_have_last_copies: bool = False
    """Whether others went on without it, though over f zones had failed, or an object could not be read.

    It lasts until the end of a move that takes the machine back, or retires it.
    """

    @property
    def serial(self) -> str:
        return self.id.partition("+")[2]

    @property
    def is_away(self) -> bool:
        return self.state == "dead" or (self.state == "active" and self.is_excused)

    @property
    def stays(self) -> bool:
        return self.state not in ("retiring", "retired")


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Where objects go."""

    since: int
    """The version of the map that brought it. Holders refuse a put that was made for an older layout."""
    f: int
    """A put is acknowledged once it survives the loss of any f zones."""
    k: int
    """The most pieces that an object has. With 1, all are whole copies."""
    machines: tuple[str, ...]
    """The ids of all that may take its puts."""
    width: int
    """How many machines each row has."""
    cells: bytes
    """Row after row, each machine as its index in `machines`, in two bytes, little-endian."""

    @classmethod
    def of(cls, since: int, f: int, k: int, machines: Iterable[str], rows: list[list[str]]) -> Self:
        indexes = {id: index for index, id in enumerate(machines)}
        cells = [indexes[id] for row in rows for id in row]
        return cls(since, f, k, tuple(indexes), len(rows[0]), struct.pack(f"<{len(cells)}H", *cells))

    @property
    def fitting_k(self) -> int:
        """The most pieces that the rows have room for. It is less than `k` while dead machines leave them too short."""
        return max(min(self.k, self.width - self.f), 1)

    def table(self) -> "NDArray[np.uint16]":
        import numpy as np  # A supervisor does without it.

        return np.frombuffer(self.cells, "<u2").reshape(-1, self.width)

    def row(self, slot: int) -> list[str]:
        cells = struct.unpack_from(f"<{self.width}H", self.cells, 2 * self.width * slot)
        return [self.machines[index] for index in cells]

    def rows(self) -> list[list[str]]:
        return [self.row(slot) for slot in range(len(self.cells) // (2 * self.width))]

    def owners(self, slot: int, k: int) -> list[str]:
        """Those that keep an object of k pieces. The rest of the row are spares."""
        return self.row(slot)[: self.count_owners(k)]

    def count_owners(self, k: int) -> int:
        return min(max(k + self.f, LEAST_OWNERS), self.width)


class Share(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A part of the index."""

    slots: int
    """A bit for each of the index's 32 slots, which are not those of objects."""
    holders: tuple[str, ...]


class Loss(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Published objects that nobody can supply."""

    names: tuple[str, ...] = ()
    """The first few names. Every node reads the map often, so it must stay small."""
    digest: bytes = b""
    """A digest of all the names."""

    @classmethod
    def of(cls, names: Iterable[str]) -> Self:
        every = sorted(names)
        return cls(tuple(every[:MOST_NAMED]), xxh3_128_digest("".join(every).encode())) if every else cls()


class Map(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    """Each change adds one, and is stored only over the version that it was made from."""
    machines: tuple[Machine, ...]
    zones_are_declared: bool
    """If not, machines fail singly, and any that share a zone are parted at the next `reshaped`."""
    voters: tuple[str, ...]
    """The ids of those that vote in the journal. Its leader brings them to `wanted_voters`, and notes each step."""
    index: tuple[Share, ...]
    """The shares that answer questions. Together they have each slot once."""
    layouts: tuple[Layout, ...]
    """Puts use the last. There are older ones during a move: several, if a change came in the middle of it."""
    watermark: int = 0
    """During a move, every object of an epoch below this is covered in the last layout."""
    origin: str = ""
    """A random id, drawn when the first map is stored. The versions of two origins say nothing of each other."""
    voters_term: int = 0
    """The term of the journal's last change of voters. No journal that lacks it may lead."""
    next_index: tuple[Share, ...] = ()
    """The copies that are being made, perhaps for a new division of the slots."""
    passed_over: tuple[str, ...] = ()
    """Machines that were silent when their zone's vote was to pass to them, in that order. They are asked last."""
    forfeited: Loss = Loss()
    """What an operator has given up, and is still lost. It holds up no later move."""
    finalized: str | msgspec.UnsetType = msgspec.UNSET
    """The `cluster_version`, once that is past the first."""

    @property
    def cluster_version(self) -> str:
        """The release whose messages and stored forms the nodes may use. See `api.release`."""
        return self.finalized or FIRST_VERSION

    def has(self, version: str) -> bool:
        """Whether what came with that version may be sent or stored."""
        return _numbers(version) <= _numbers(self.cluster_version)

    @property
    def age(self) -> tuple[int, int]:
        """Of two maps, the later has the greater age. The version alone would not do, since past voters that have
        started a stale store count versions too."""
        return self.voters_term, self.version

    def follows(self, known: "Map") -> bool:
        """Whether one who reads this map from the refs must give up the `known` one."""
        if self.origin not in ("", known.origin):
            return True
        # No machine ever leaves the list, so a map that lacks one is of another history.
        return self.age > known.age and (not known.origin or all(map(self.machine, known.voters)))

    def machine(self, id: str) -> Machine | None:
        return next((it for it in self.machines if it.id == id), None)

    def named(self, name: str) -> Machine | None:
        """The machine of this name, among those that are not retired."""
        return next((it for it in self.machines if it.name == name and it.state != "retired"), None)

    @property
    def layout(self) -> Layout:
        return self.layouts[-1]

    @property
    def f(self) -> int:
        """How many zones every object can lose. So it rises when a move ends, and falls when one begins."""
        return min(layout.f for layout in self.layouts)

    def layouts_of(self, epoch: int) -> tuple[Layout, ...]:
        """An acknowledged object of this epoch was stored in full in at least one of these."""
        return self.layouts[-1:] if epoch < self.watermark else self.layouts

    def zones(self) -> dict[str, str]:
        """The zone of each machine that may hold something, by id."""
        return {
            it.id: it.zone for it in self.machines if it.storage and it.state not in ("joining", "retired")
        }

    def possible_holders(self) -> list[Machine]:
        """The machines that may have last copies. No object counts as absent until each of them has said so."""
        return [it for it in self.machines if it.may_have_last_copies]

    def wanted_voters(self) -> tuple[str, ...]:
        """One machine of each zone, among those that stay: a living one, one set apart, one that votes already."""
        staying = [it for it in self.machines if it.state in ("active", "dead")]
        staying.sort(key=lambda it: self.passed_over.index(it.id) if it.id in self.passed_over else -1)
        staying.sort(key=lambda it: (it.state == "dead", not it.is_for_journal, it.id not in self.voters))
        chosen: dict[str, str] = {}
        for it in staying:
            chosen.setdefault(it.zone, it.id)
        return tuple(chosen.values())

    def runs_journal(self, id: str) -> bool:
        return id in self.voters or id in self.wanted_voters()

    def index_holders(self, slots: int) -> list[str]:
        """Those that hold a share, and then those that are making it."""
        return [
            *{id: None for it in (*self.index, *self.next_index) if it.slots == slots for id in it.holders}
        ]

    def index_shares(self, id: str) -> set[int]:
        """The slots of each share that a machine holds, or is making."""
        return {it.slots for it in (*self.index, *self.next_index) if id in it.holders}

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        require_version(msgspec.msgpack.decode(data, type=_Versioned).finalized)
        return msgspec.msgpack.decode(data, type=cls)


# ------------------------------------------------------------------------------------------------------------
# What a map promises, in words.


def survives(map: Map, has_bucket: bool = False) -> str:
    """The failures that lose nothing once any move has ended, and what that takes."""
    staying = [it for it in map.machines if it.state in ("active", "dead")]
    zones, f = len({it.zone for it in staying if it.storage}), map.layout.f
    if not f:
        return "It survives restarts, but not the loss of a disk."
    cost = "" if has_bucket else _cost(map.layout)
    if zones == len(staying):
        return f"It survives the loss of any {f} of its {zones} storage nodes.{cost}"
    said = f"It survives the loss of any {f} of its {zones} zones, with all their nodes.{cost}"
    if f + 1 < len(staying) / 2:
        said += f" A minority is not covered: {f + 1} of its {len(staying)} nodes can be too many."
    return said


def _cost(layout: Layout) -> str:
    if layout.k == 1:
        return f" It keeps {len(layout.owners(0, 1))} copies of the data."
    return f" Audio takes {(layout.k + layout.f) / layout.k:.2g} times its size."
