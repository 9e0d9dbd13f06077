"""What a member answers about the log. It passes the entries on as they are stored, and reads no object."""

from collections.abc import Callable, Mapping
from functools import lru_cache
from typing import TypeAlias

import msgspec

from hedgerow.cluster.calls.serving import Prompt, Reply
from hedgerow.cluster.journal.homes import APPEND, ENTRIES
from hedgerow.cluster.journal.protocol import NOT_LEADING
from hedgerow.cluster.journal.runner import Runner
from hedgerow.cluster.journal.service import list_answerer
from hedgerow.cluster.journal.suspend_detector import punctual
from hedgerow.engine.data.segment_log import BLOCK, PART_BYTES, Fence
from hedgerow.engine.identity import Incarnation, Replaced
from hedgerow.format import records
from hedgerow.format.records import decode, encode, log_key


class _Part(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """A `LogPart` whose entries stay encoded."""

    first: int
    entries: list[msgspec.Raw] | str
    pages: bytes = b""


_PART = msgspec.msgpack.Decoder(_Part)
_Append: TypeAlias = tuple[msgspec.Raw, list[int | None], int]
"""A segment, its call's numbers, and its place among those."""


class SegmentService:
    """The appends that arrive before a batch of the journal leaves become one part of the log, in that batch.

    The leader sees what it has decided and not yet committed. So unlike a `Sequencer`, it waits for no earlier part.
    """

    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._member = runner.member
        self._gathered: dict[tuple[bytes, Fence], list[_Append]] = {}
        """The appends that wait for the next batch, by the store's record and the fence that guard them."""
        self._calls: list[tuple[Callable[[object], None], list[int | None]]] = []

    def prompts(self) -> Mapping[str, Prompt]:
        return punctual({APPEND.name: self._append, ENTRIES.name: self._entries})

    def _append(self, body: bytes, reply: Reply) -> None:
        if not self._member.is_serving:
            return reply(NOT_LEADING)
        incarnation, appends = APPEND.request_in(body)
        record = self._member.decided(records.STORE)
        if not record or _name_in(record) != incarnation:
            return reply(Replaced())
        if not self._calls:
            self._member.before_batch(self._number_all)
            self._runner.wake()
        numbers: list[int | None] = [None] * len(appends)
        self._calls.append((list_answerer(self._runner, reply), numbers))
        for at, (fence, segment) in enumerate(appends):
            self._gathered.setdefault((record, fence), []).append((segment, numbers, at))

    def _number_all(self) -> None:
        gathered, calls, self._gathered, self._calls = self._gathered, self._calls, {}, []
        for (record, fence), waiting in gathered.items():
            start = size_bytes = 0
            for stop, (segment, _, _) in enumerate(waiting, 1):
                size_bytes += len(segment)
                if stop in (len(waiting), start + BLOCK) or size_bytes >= PART_BYTES:
                    self._number(record, fence, waiting[start:stop])
                    start, size_bytes = stop, 0
        for answer, numbers in calls:
            self._member.tell(answer, numbers, len(numbers))

    def _number(self, record: bytes, fence: Fence, part: list[_Append]) -> None:
        end = self._member.decided(records.LOG_END)
        first = decode(end, type=int) + 1 if end else 1
        last = first + len(part) - 1
        changes = {records.LOG_END: encode(last), log_key(last): encode((first, [it[0] for it in part]))}
        if self._member.decide({records.STORE: record, **fence.guard()}, changes):
            for number, (_, numbers, at) in enumerate(part, first):
                numbers[at] = number

    def _entries(self, body: bytes, reply: Reply) -> None:
        """Answer with entries of the log. A follower may, since what it has seen committed was true at some moment, and
        an entry never changes except to be collected."""
        first, leader = ENTRIES.request_in(body)
        replica = self._member.replica
        if not (self._member.is_serving or replica.leader == leader):  # It may be of another history.
            return reply(NOT_LEADING)
        entries: list[msgspec.Raw] = []
        size_bytes = 0
        stored = self._member.table.scan(log_key(first), log_key(first + 2 * BLOCK), BLOCK)
        for _, (value, _) in stored if replica.is_voter else ():
            part = _PART.decode(value)
            if isinstance(part.entries, str) or (skip := first + len(entries) - part.first) < 0:
                break
            entries += part.entries[skip:]
            if len(entries) >= BLOCK or (size_bytes := size_bytes + len(value)) >= PART_BYTES:
                break
        reply(encode(entries) if entries or self._member.is_serving else NOT_LEADING)


@lru_cache(1)
def _name_in(record: bytes) -> str:
    return decode(record, type=Incarnation).name
