"""The folders and buckets that an administrator has named. A name can be moved, and is never taken away."""

import re
from collections.abc import Collection

from hedgerow.api import limits
from hedgerow.errors import InvalidInput
from hedgerow.format.links import stays_inside
from hedgerow.format.records import PLACE
from hedgerow.storage.refs import Refs, scan_prefix

_BUCKET = re.compile(r"s3://[A-Za-z0-9][\w.-]*(/.*)?", re.ASCII)


async def listed(refs: Refs) -> dict[str, tuple[str, int]]:
    """Each name's root and revision."""
    found = await scan_prefix(refs, PLACE)
    return {key.removeprefix(PLACE): (entry.value.decode(), entry.revision) for key, entry in found}


async def roots(refs: Refs, names: Collection[str]) -> dict[str, str]:
    return {name: root for name, (root, _) in (await listed(refs)).items() if name in names}


async def require(refs: Refs, names: Collection[str]) -> None:
    if names and (unknown := set(names) - (await roots(refs, names)).keys()):
        raise InvalidInput(f"no place is named {min(unknown)!r:.200}: see `hedgerow link add`")


async def name(refs: Refs, name: str, root: str, revision: int) -> None:
    """The `revision` that the caller saw keeps a late try from undoing a later move."""
    limits.check_plain_name("the place's name", name)
    below = root.removeprefix("s3:/") if _BUCKET.fullmatch(root) else root
    if not (below.startswith("/") and stays_inside(below[1:])):
        raise InvalidInput(
            f"a place is the whole path of a folder below /, or s3://bucket/prefix, not {root!r:.200}"
        )
    is_done = await refs.commit({PLACE + name: revision}, {PLACE + name: root.encode()})
    if not is_done and await roots(refs, [name]) != {name: root}:
        raise InvalidInput(f"the name {name!r} was given another place meanwhile")
