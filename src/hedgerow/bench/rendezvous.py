"""How the machines of a run keep in step: they leave notes as rows on a branch of the store itself."""

import contextlib
import time
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
import pyarrow as pa

from hedgerow import Store
from hedgerow.bench.calls import persist
from hedgerow.bench.settings import BenchError, Settings
from hedgerow.errors import Conflict, HedgerowError, NotFound, OpIdReused

Part = TypeVar("Part")
Whole = TypeVar("Whole")

LONGEST_WAIT_SECONDS = 3600.0
_FAILURE = "failure"


class Rendezvous:
    def __init__(self, store: Store, settings: Settings, machine: int) -> None:
        self._store = store
        self._settings = settings
        self._machine = machine
        self._name = settings.name("board")
        self._branch = persist(lambda: store.create_branch(self._name, exist_ok=True))
        self.poll_seconds = 0.1 + settings.machines / 500

    def agree(self, step: str, part: Part, decide: Callable[[list[Part]], Whole], types: Any) -> Whole:
        """Waits for every machine's part, and returns what the first machine decides from them all.

        `types` are those of the part and the decision.
        """
        self._post(f"{step}/{self._machine}", part)
        if self._machine == 0:
            parts = self._read([f"{step}/{machine}" for machine in range(self._settings.machines)], types[0])
            self._post(step, decide(parts))
        whole: Whole = self._read([step], types[1])[0]
        return whole

    def fail(self, reason: str) -> None:
        """Stops the other machines from waiting for this one, if the store can be reached."""
        with contextlib.suppress(HedgerowError):
            self._branch.import_rows(_note(_FAILURE, f"machine {self._machine} failed: {reason}"))

    def _post(self, name: str, value: object) -> None:
        try:
            persist(lambda: self._branch.import_rows(_note(name, value), op_id=f"{self._name}/{name}"))
        except (Conflict, OpIdReused) as error:
            taken = f"run {self._settings.run} has already had a machine {self._machine}: choose a new name"
            raise BenchError(taken) from error

    def _read(self, names: list[str], kind: Any) -> list[Any]:
        deadline = time.monotonic() + LONGEST_WAIT_SECONDS
        while not (notes := persist(lambda: self._find(names))):
            if failure := persist(lambda: self._find([_FAILURE])):
                raise BenchError(msgspec.msgpack.decode(failure[0]))
            if time.monotonic() > deadline:
                raise BenchError(f"another machine did not reach the step {names[0].partition('/')[0]}")
            time.sleep(self.poll_seconds)
        return [msgspec.msgpack.decode(note, type=kind) for note in notes]

    def _find(self, names: list[str]) -> list[bytes]:
        """All of the notes, or none."""
        try:
            return list(self._store.snapshot(self._name).get(names, ["payload"])["payload"].to_pylist())
        except NotFound:
            return []


def _note(name: str, value: object) -> pa.Table:
    return pa.table({"id": [name], "payload": [msgspec.msgpack.encode(value)]})
