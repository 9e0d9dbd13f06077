"""The tokens and CA files that this program has connected with. A session or pickle has only a token's handle."""

import multiprocessing
import os
from pathlib import Path
from typing import Any, TypeAlias

from hedgerow.errors import Unauthorized

_Ring: TypeAlias = dict[str, dict[str, str]]
"""For each cluster's URL, the token of each handle, with the newest last."""
_remembered: dict[tuple[str, str], str] = {}
"""The same, by URL and handle. `multiprocessing` swaps a child's ring for the one that its `Process` was made with."""


def remember(target: str, token: str, handle: str = "") -> str:
    """The token's handle, which means nothing outside this program and its children. A parent may have chosen it."""
    known = _ring().setdefault(target, {})
    handle = handle or next((its for its, each in list(known.items()) if each == token), os.urandom(8).hex())
    known[handle] = _remembered[target, handle] = token
    return handle


def recall(target: str, handle: str) -> str | None:
    return _remembered.get((target, handle)) or _ring().get(target, {}).get(handle)


def own_token(target: str, handle: str) -> str:
    """The handle's token if this program knows it, and else ours, as for a pickle of another program."""
    if (
        token := recall(target, handle)
        or [os.environ.get("HEDGEROW_TOKEN"), *_ring().get(target, {}).values()][-1]
    ):
        return token
    raise Unauthorized(
        f"a pickle holds no token: set HEDGEROW_TOKEN, or first call hedgerow.connect({target!r}, token=...)"
    )


def anchored(ca_file: str) -> str:
    """An absolute path, in which `/./` marks where a relative one began."""
    path = Path(ca_file)
    return str(path) if path.is_absolute() else os.path.join(os.getcwd(), ".", path)


def remember_ca(target: str, ca_file: str) -> None:
    _inherited().setdefault("hedgerow_ca_files", {})[target] = ca_file


def own_ca(target: str, handle: str, ca_file: str | None) -> str | None:
    """A pickle of another program names its maker's file. If there is none such here, ours serves."""
    if not ca_file or not handle or recall(target, handle) or os.path.exists(ca_file):
        return ca_file
    ours: dict[str, str] = _inherited().setdefault("hedgerow_ca_files", {})
    if target not in ours and os.path.isfile(relative := ca_file.partition("/./")[2]):
        remember_ca(target, anchored(relative))
    return ours.get(target) or os.environ.get("HEDGEROW_CA") or ca_file


def _ring() -> _Ring:
    ring: _Ring = _inherited().setdefault("hedgerow_tokens", {})
    return ring


def _inherited() -> dict[str, Any]:
    """Kept beside the process's `authkey`, which children inherit under every start method, and no pickle holds."""
    config: dict[str, Any] = vars(multiprocessing.current_process())["_config"]
    return config
