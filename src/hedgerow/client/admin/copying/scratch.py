"""The branches that a copy makes in the store that receives. Each is named after its purpose, so a rerun finds it."""

from contextlib import suppress
from hashlib import sha256

import pyarrow as pa

from hedgerow.api import limits
from hedgerow.client.admin.copying.ids import Ids
from hedgerow.client.op_ids import signed
from hedgerow.client.store import Branch, Store
from hedgerow.errors import NotFound, NotMerged, Unauthorized
from hedgerow.service.messages import BranchWithout

_TAG_CHARACTERS = 12


class Scratch:
    def __init__(self, target: Store, name: str, pin: str, prefix: str = "") -> None:
        """What is copied to a restricted `prefix` must be written under it."""
        self._target, self._name, self._pin, self._prefix = target, name, pin, prefix
        self._made: list[str] = []

    def apart(self) -> "Scratch":
        """For branches that are tidied on their own."""
        return Scratch(self._target, self._name, self._pin, self._prefix)

    def branch(self, purpose: str, start: str | None = None) -> Branch:
        return self._target.create_branch(self._ref(purpose), start, exist_ok=True)

    def without(self, commit: str, ids: Ids) -> str:
        """A ref that holds all of the commit, but knows nothing of these ids."""
        if not ids:
            return commit
        request = BranchWithout(name := self._ref(f"{commit} less {ids.digest()}"), commit, **signed(None))
        self._target.session.operate(request, pa.concat_tables(ids.parts()))
        return name

    def tidy(self, force: bool = False) -> None:
        """Deletes the branches that others hold, or all. One that the token may not delete does no harm."""
        for name in reversed(dict.fromkeys(self._made)):
            with suppress(NotMerged, NotFound, Unauthorized):
                self._target.delete_branch(name, force)

    def _ref(self, purpose: str) -> str:
        tag = sha256(f"{self._pin} for {purpose}".encode()).hexdigest()[:_TAG_CHARACTERS]
        room, name = limits.MAX_NAME_BYTES - len(f"{self._prefix}copy//{tag}".encode()), self._name
        if len(name.encode()) > room:
            tag = sha256(f"{tag} {name}".encode()).hexdigest()[:_TAG_CHARACTERS]
            name = name.encode()[: room - 1].decode(errors="ignore") + "~"
        self._made.append(ref := f"{self._prefix}copy/{name}/{tag}")
        return ref
