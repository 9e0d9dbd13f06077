"""Verifying all of an epoch: each machine reads what it has in the order of its disk, and answers with arrays.

It settles only the objects that can be read, and of which no machine has a doubt. An `Inquiry` decides the others.
"""

from collections.abc import Callable
from functools import cache

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.replicas.inquiry import Finding, copies_of
from hedgerow.cluster.replicas.messages import AUDIT, Audit, Found
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.storage.coding.keys import Held
from hedgerow.storage.copies import Copies
from hedgerow.storage.object_logs.held import SOUND, AuditCursor, Audited
from hedgerow.storage.objects import epoch_prefix

_HASH = SOUND["hash"]


class Auditor:
    def __init__(self, placement: Callable[[], Placement], stragglers: Stragglers) -> None:
        self._placement = placement
        self._stragglers = stragglers
        self._judges: dict[tuple[int, tuple[str, ...]], Callable[[bytes], Copies | None]] = {}

    async def verify(self, epoch: int) -> dict[str, Copies]:
        """None are settled during a move, in which two machines could show the same fragment."""
        if len((placement := self._placement()).map.layouts) > 1:
            return {}
        answers = await self._read(placement, epoch)
        if not answers or self._placement().map.version != placement.map.version:
            return {}
        hashes, rows = _table(list(answers.values()))
        if (key := (placement.map.version, tuple(answers))) not in self._judges:
            self._judges = {key: _judge(placement, tuple(answers))}
        prefix = epoch_prefix(epoch)
        names = (prefix + hashes.tobytes().hex(" ", _HASH.itemsize).replace(" ", " " + prefix)).split()
        found = zip(names, map(self._judges[key], rows), strict=False)
        return {name: copies for name, copies in found if copies}

    async def _read(self, placement: Placement, epoch: int) -> dict[str, list[Audited]]:
        """By id, from the machines that answered to the end."""
        answers = {id: list[Audited]() for id in placement.by_id}
        cursors = dict.fromkeys(answers, AuditCursor())
        while cursors:
            nodes = [placement.by_id[id] for id in answers]  # Those that have ended count towards a majority.
            replies = await self._stragglers.each(AUDIT, nodes, Audit(epoch, cursors))
            answers = {id: [*each, replies[id]] for id, each in answers.items() if id in replies}
            cursors = {id: rest for id, reply in replies.items() if (rest := reply.rest)}
        return answers


def _table(answers: list[list[Audited]]) -> tuple[NDArray[np.bytes_], list[bytes]]:
    """The objects without a doubt. Each has a row of pairs of bytes: its slot, and each machine's k and number."""
    held = [np.frombuffer(b"".join(it.sound for it in each), SOUND) for each in answers]
    hashes, places = np.unique(np.concatenate([it["hash"] for it in held]), return_inverse=True)
    doubts = np.frombuffer(b"".join(it.doubtful for each in answers for it in each), _HASH)
    is_plain = ~np.isin(hashes, doubts)
    table = np.zeros((len(hashes), 1 + len(held)), ">u2")
    table[:, 0] = hashes.view(">u2")[:: _HASH.itemsize // 2] >> 4
    ends = np.cumsum([len(it) for it in held])
    for column, (own, at) in enumerate(zip(held, np.split(places, ends), strict=False), 1):
        table[at, column] = own["held"]
        is_plain[at[table[at, column] != own["held"]]] = False  # The machine has two of its fragments.
    return hashes[is_plain], table[is_plain].view(f"V{2 * table.shape[1]}").ravel().tolist()


def _judge(placement: Placement, ids: tuple[str, ...]) -> Callable[[bytes], Copies | None]:
    @cache
    def judge(row: bytes) -> Copies | None:
        pairs = zip(ids, row[2::2], row[3::2], strict=True)
        sound = {id: [Held(k, number)] if k else [] for id, k, number in pairs}
        state = coverage(placement.map, 0, {id: Report(it) for id, it in sound.items()}).state
        finding = Finding(state, {id: Found(it, [], False, False) for id, it in sound.items()})
        return copies_of(placement, int.from_bytes(row[:2]), finding) if finding.is_readable else None

    return judge
