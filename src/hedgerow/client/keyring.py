"""The tokens that this program has connected with. A pickle holds only a random handle to one."""

import multiprocessing
import os
from typing import TypeAlias

from hedgerow.errors import Unauthorized

_Ring: TypeAlias = dict[str, dict[str, str]]
"""For each cluster's URL, the handle of each token, with the newest last."""


def remember(target: str, token: str) -> str:
    """The token's handle, which means nothing outside this program and its children."""
    return _ring().setdefault(target, {}).setdefault(token, os.urandom(8).hex())


def recall(target: str, handle: str) -> str | None:
    return next((token for token, its in list(_ring().get(target, {}).items()) if its == handle), None)


def own_token(target: str, handle: str) -> str:
    """The token for something that was unpickled: the one that it had, if this program knows it, or else ours."""
    ours = [os.environ.get("HEDGEROW_TOKEN"), *_ring().get(target, {})]
    if token := recall(target, handle) or ours[-1]:
        return token
    raise Unauthorized(
        f"a pickle holds no token: set HEDGEROW_TOKEN, or first call hedgerow.connect({target!r}, token=...)"
    )


def _ring() -> _Ring:
    """Kept beside the process's `authkey`, which children inherit under every start method, and no pickle holds."""
    ring: _Ring = vars(multiprocessing.current_process())["_config"].setdefault("hedgerow_tokens", {})
    return ring
