"""The refs that a copy makes in the target. Each is named after its purpose, so that a rerun finds it."""

from contextlib import suppress
from hashlib import sha256

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api import limits
from hedgerow.api.costs import LISTS_BYTES
from hedgerow.client.admin.copying.cells import ids_of
from hedgerow.client.store import Branch, Store
from hedgerow.errors import AlreadyExists, NotFound, NotMerged, Unauthorized

_TAG_CHARACTERS = 12
_FILTER_BYTES = LISTS_BYTES // 4


class Scratch:
    def __init__(self, target: Store, name: str, pin: str) -> None:
        self.target, self._name, self._pin = target, name, pin
        self._made: set[str] = set()

    def branch(self, start: str | None, purpose: str) -> Branch:
        branch = self.target.create_branch(self._ref(purpose), start, exist_ok=True)
        self._made.add(branch.name)
        return branch

    def head(self, ref: str) -> str:
        return self.target.snapshot(ref).id

    def subset(self, commit: str, ids: pa.Array | None, purpose: str = "") -> str:
        """The commit's rows that have these ids. Only a pin can be a subset, and its filter's size is limited.

        One that keeps every row is needed too, since it forgets the rows that were removed.
        """
        if ids is None:
            return commit
        held = ids_of(self.target.snapshot(commit))
        kept = held.filter(pc.is_in(held, ids))
        ends = pc.cumulative_sum(pc.binary_length(kept)).to_numpy() + 8 * np.arange(len(kept))
        numbers, parts, purpose = ends // _FILTER_BYTES, [], purpose or commit
        for number in range(numbers.max(initial=0) + 1):
            where = pc.field("id").isin(kept.filter(numbers == number).cast(pa.string()))
            parts.append(name := self._ref(f"{purpose} part {number}"))
            with suppress(AlreadyExists):
                self.target.pin(commit, name, where=where)
        if len(parts) == 1:
            return self.head(parts[0])
        union = self.branch(parts[0], f"{purpose} parts")
        for part in parts[1:]:
            self.target.merge(part, union.name)
        return self.head(union.name)

    def discard(self, sparing: str = "") -> None:
        """Deletes the branches, but for any at this commit."""
        for name in sorted(self._made):
            if self.head(name) != sparing:
                self.drop(name)

    def drop(self, name: str) -> None:
        self._made.remove(name)
        with suppress(Unauthorized):  # It does no harm where it is.
            self.target.delete_branch(name, force=True)

    def tidy(self) -> None:
        """Deletes the branches that others hold, such as those of the jobs that were merged."""
        for name in sorted(self._made):
            with suppress(NotMerged, NotFound, Unauthorized):
                self.target.delete_branch(name)

    def _ref(self, purpose: str) -> str:
        tag = sha256(f"{self._pin} for {purpose}".encode()).hexdigest()[:_TAG_CHARACTERS]
        room, name = limits.MAX_NAME_BYTES - len(f"copy//{tag}"), self._name
        if len(name.encode()) > room:
            tag = sha256(f"{tag} {name}".encode()).hexdigest()[:_TAG_CHARACTERS]
            name = name.encode()[: room - 1].decode(errors="ignore") + "~"
        return f"copy/{name}/{tag}"
