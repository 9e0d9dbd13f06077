"""A backup's folder as its readers have it. Nothing that they do can change what the next run builds on."""

from collections.abc import Mapping, Sequence

from hedgerow.errors import Unauthorized
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.joined import JoinedObjects
from hedgerow.storage.objects import Bytes
from hedgerow.storage.refs import Guard


class SealedRefs(SqliteRefs):
    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        raise _refusal()


class SealedObjects(JoinedObjects):
    async def put(self, name: str, data: Bytes) -> None:
        raise _refusal()

    async def delete(self, names: Sequence[str]) -> None:
        raise _refusal()

    async def put_mark(self, name: str) -> None:
        raise _refusal()


def _refusal() -> Unauthorized:
    return Unauthorized(
        "this folder is a backup, which only `hedgerow backup` changes. To write, restore it: "
        "to another store, or in place with `hedgerow restore FOLDER --store FOLDER`"
    )
