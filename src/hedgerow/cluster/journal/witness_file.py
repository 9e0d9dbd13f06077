"""Where a member's `Witness` is kept: in the supervisor's memory, which no old disk can bring back."""

import os

from msgspec import msgpack

from hedgerow.cluster.journal.consensus.files import frame, unframe
from hedgerow.cluster.journal.consensus.witness import Witness
from hedgerow.util.memory_files import memory_file

_VARIABLE = "HEDGEROW_WITNESS"
_MOST_BYTES = 1024


def witness_environment() -> dict[str, str]:
    """Make the memory for a witness, and return the variable that leads to it. Only one process at a time may start
    with that."""
    return {_VARIABLE: f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-witness', _MOST_BYTES)}"}


class WitnessFile:
    def __init__(self) -> None:
        """A process with no supervisor has no witness."""
        self._file = os.open(os.environ.get(_VARIABLE) or witness_environment()[_VARIABLE], os.O_RDWR)

    def read(self) -> Witness | None:
        payloads = unframe(os.pread(self._file, _MOST_BYTES, 0)).payloads
        return msgpack.decode(payloads[0], type=Witness) if payloads else None

    def keep(self, witness: Witness) -> None:
        os.pwrite(self._file, frame(msgpack.encode(witness), 0), 0)
