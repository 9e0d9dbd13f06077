"""What clients sent and got back, with times."""

from pathlib import Path
from typing import Literal

import msgspec

from audit import recorder

Kind = Literal[
    "create", "import", "attach", "merge", "pin", "delete", "remove", "detach", "revert",
    "head", "read", "log", "result", "names", "gc", "check", "enrich",
    "study", "ancestry", "list", "diff", "dry run", "ensure", "listed head",
]  # fmt: skip
NO_ANSWER = "Unavailable"


class Block(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Consecutive samples that are always written together."""

    first: int
    size: int


class Request(msgspec.Struct, frozen=True, omit_defaults=True, repr_omit_defaults=True):
    """One call, in full, so that anyone can send it again.

    A ref is `<run>/<space>/<name>`. A suffix `#n`, which is not sent, tells apart the lives of a reused name.
    """

    kind: Kind
    ref: str = ""
    source: str | None = None
    op_id: str | None = None
    blocks: tuple[tuple[Block, int], ...] = ()  # each with the variant of its values
    mingled: bool = False  # An import is in the order of its ids, which spreads each block all over it.
    producer: str = ""
    keys: tuple[str, ...] = ()
    force: bool = False  # `replace` in a write, `force` in a delete
    prefer: Literal["into", "source"] | None = None
    about: str = ""  # the op id that a `result` asks for

    @property
    def space(self) -> str:
        return space_of(self.ref)


class Reply(msgspec.Struct, frozen=True, omit_defaults=True, repr_omit_defaults=True):
    error: str | None = None
    message: str = ""
    id: str = ""  # of a commit or snapshot
    parents: tuple[str, ...] = ()
    op_id: str = ""
    signed: str = ""  # a commit's time and author
    added: int = 0
    unchanged: int = 0
    removed: int = 0
    suppressed: int = 0
    total: int = 0  # conflicts
    cells: tuple[tuple[str, str], ...] = ()  # conflicts: sample id and column
    sides: tuple[tuple[int | str | None, int | str | None], ...] = ()  # their values, and None for a row's
    last_head: str = ""  # of a deleted branch
    rows: int = 0
    columns: tuple[tuple[str, int, int], ...] = ()  # name, count, checksum
    digest: str = ""
    fingerprints: tuple[tuple[str, int], ...] = ()  # of the bytes of each way to scan
    flaws: tuple[str, ...] = ()  # ways in which a snapshot contradicted itself
    commits: tuple["Reply", ...] = ()
    names: tuple[str, ...] = ()
    missing: int = 0  # objects
    orphaned: int = 0
    unrepaired: int = 0  # damaged, or short of copies
    absent: bool = False  # `result` knew nothing


class Call(msgspec.Struct, omit_defaults=True):
    request: Request
    start: float = 0.0
    end: float = 0.0
    reply: Reply | None = None
    patient: bool = False  # sent with every node's address and the default timeout

    @property
    def answered(self) -> bool:
        return self.reply is not None and self.reply.error != NO_ANSWER

    @property
    def is_cycles_merge(self) -> bool:
        return self.request.kind == "merge" and self.request.ref.endswith("/bulk/main") and self.answered

    @property
    def is_denied(self) -> bool:
        """A revert of a commit that the branch has not had whole. That answer is not saved, so the op id stays free."""
        return self.request.kind == "revert" and self.reply is not None and self.reply.error == "InvalidInput"


def space_of(ref: str) -> str:
    """Refs and sample ids in different spaces never meet."""
    return "/".join(ref.split("/")[:2])


def load_files(*paths: Path) -> list[Call]:
    return msgspec.convert(recorder.read(*paths), list[Call])


def load(folder: Path) -> list[Call]:
    return load_files(*folder.glob("*.calls"))


def unanswered(calls: list[Call]) -> list[Request]:
    """The operations whose outcome nobody learned."""
    in_flight = {call.request for call in calls if call.reply is None}  # It may yet land after a denial.
    answered = {c.request for c in calls if c.answered and not (c.is_denied and c.request in in_flight)}
    return list(dict.fromkeys(c.request for c in calls if c.request.op_id and c.request not in answered))
