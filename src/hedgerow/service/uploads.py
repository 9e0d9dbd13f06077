"""The requests of an import whose large payloads are sent apart from its rows."""

from collections.abc import Mapping
from typing import Annotated, TypeAlias

import msgspec

from hedgerow.api.outcomes import Outcome
from hedgerow.api.request import DATA_BYTES, LISTS_BYTES, NAMES_BYTES, Access, Cost, Request
from hedgerow.format.keyed_rows import Promise
from hedgerow.service.messages import ImportRows

UploadId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]

lent: dict[str, Mapping[bytes, memoryview]] = {}
"""By upload, the chunks of the imports that this process is making into folders, under the keys that it worked out.

A folder's engine runs in the same process, so it takes the chunks from here, and needs no parts sent.
"""


class _ForBranch(Request[str], frozen=True):
    """The answer is the name of the caller's token."""

    answer = str
    branch: str

    @property
    def access(self) -> Access:
        return "write"

    @property
    def target(self) -> str:
        return self.branch


class HoldUpload(_ForBranch, frozen=True):
    """Begins an upload, or says that it still moves."""

    cost = Cost("heartbeat", NAMES_BYTES)
    upload: UploadId


class PutPart(_ForBranch, frozen=True):
    """Its data is one column of chunks."""

    takes_room = True
    cost = Cost("upload", LISTS_BYTES)


class Lacking(msgspec.Struct, frozen=True, array_like=True, tag="lacking"):
    keys: list[bytes]
    log_end: int


class ImportKeyed(ImportRows, frozen=True, kw_only=True):
    """An import in the form of `format.keyed_rows`. It is the same request as one with all the bytes.

    So it is if its data has the column `LINK`. A row with a link there keeps that, and its payload is not stored.
    """

    answer = Outcome | Lacking
    cost = Cost("write", DATA_BYTES)
    upload: UploadId
    promises: dict[bytes, Promise]
    sent_after: int | None = None
    """The `log_end` of the first `Lacking`. Later parts are as new as this upload, and are not read again."""
    former_digests: tuple[str, str] | None = None
    """Those that formats 2 and 1 gave its data. They can only find an outcome that is recorded already."""
