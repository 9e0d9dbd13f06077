"""Which payloads of the source's earlier commits may travel: those that the pin or the target has for the same id.

Any other may have been withdrawn or redacted. Its row goes with the payload's name instead, which gives it, its keys
and its removal the names that they have in the source.
"""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

import pyarrow as pa

from hedgerow.api.limits import COPY_PREFIX
from hedgerow.client.admin.copying.ids import Payload, known, payloads_of
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import NotFound


@dataclass
class Payloads:
    pin: Snapshot
    target: Store
    twins: Collection[str]
    """The target's commits whose earlier payloads count too."""
    _is_known: dict[Payload, bool] = field(default_factory=dict)

    def withheld(self, commit: Snapshot, ids: pa.Array) -> dict[str, bytes]:
        """The names of those payloads of these rows that must stay, or that the source itself knows only by name."""
        if commit.id == self.pin.id or "payload" not in commit.schema.names:
            return {}
        earlier = payloads_of(commit, ids) - payloads_of(self.pin, ids)
        if asked := {each for each in earlier if each.is_stored and each not in self._is_known}:
            self._is_known |= dict.fromkeys(asked, True) | dict.fromkeys(self._unknown(asked), False)
        return {each.id: each.name for each in earlier if not self._is_known.get(each)}

    def _unknown(self, asked: set[Payload]) -> set[Payload]:
        for commit in [*self.twins, *self._heads]:
            with suppress(NotFound):  # A branch may have been deleted and collected meanwhile.
                if not (asked := asked - payloads_of(self.target.snapshot(commit), _ids(asked))):
                    return asked
        for twin in self.twins:
            samples = [(twin, id) for id in known(self.target.snapshot(twin), _ids(asked)).to_pylist()]
            asked = asked.difference(*prefetch(self._earlier, samples))
        return asked

    @cached_property
    def _heads(self) -> set[str]:
        return {each.head for each in self.target.refs() if not each.name.startswith(COPY_PREFIX)}

    def _earlier(self, sample: tuple[str, str]) -> set[Payload]:
        rows = (each for each in self.target.history(*sample) if not (each.producer or each.is_removal))
        commits = (self.target.snapshot(each.commit.id) for each in rows)
        return set[Payload]().union(*(payloads_of(each, pa.array([sample[1]])) for each in commits))


def _ids(payloads: set[Payload]) -> pa.Array:
    return pa.array([each.id for each in payloads], pa.string())
