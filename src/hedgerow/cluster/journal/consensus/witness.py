"""What a member has said, for keeping outside its disk and its process. Its next life can then check its files."""

from collections.abc import Iterable

import msgspec

from hedgerow.cluster.journal.consensus.chain import BLANK, Position
from hedgerow.cluster.journal.consensus.messages import Letter, Seat, Standing, Synced, Vote


class Witness(msgspec.Struct, frozen=True, array_like=True, gc=False):
    seat: Seat | None = None
    store: str = ""
    promise: int = 0
    """No vote that the member has sent is for a later term."""
    stored: Position = BLANK
    """No acknowledgement that it has sent goes further."""

    def after(self, synced: Iterable[Letter], seat: Seat | None, store: str) -> "Witness":
        promise, stored = self.promise, self.stored
        for _, message in synced:
            assert isinstance(message, Synced | Vote)
            promise = max(promise, message.term)
            if isinstance(message, Synced):
                stored = max(stored, message.position)
        return Witness(seat, store, promise, stored)

    def vouches_for(self, standing: Standing, tail: Position) -> bool:
        is_ours = standing.is_sound and standing.store == self.store
        return is_ours and standing.promise >= self.promise and tail >= self.stored
