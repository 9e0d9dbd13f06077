"""Hedgerow's embedded store, which like Lance and Delta is a folder that the caller's process reads."""

import contextlib
from collections.abc import Iterator

import hedgerow
from benchmarks.peers.on_hedgerow import Hedgerow


class Folder(Hedgerow):
    writers = (4, 16)

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        yield

    def _connect(self) -> hedgerow.Store:
        return hedgerow.connect(self.folder)


PEER = Folder
