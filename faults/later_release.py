"""Builds a stand-in for the next release: this one, with a later version and three things that need it.

They are a guard in each proposal, a field of the map, and a request. Each is added as contributing.md says.
"""

import os
import shutil
from pathlib import Path

import hedgerow

LATER = "99.0.0"
GUARD_SEEN = "a proposal came with the later guard"

_GUARD = f'''
import logging
from functools import cache

_log_once = cache(partial(logging.getLogger(__name__).warning, "{GUARD_SEEN}"))


class Guarded(Proposal, frozen=True):
    has_later_guard: bool = False

    def __post_init__(self):
        if self.has_later_guard:
            _log_once()


_LAND._requests = msgspec.msgpack.Decoder(tuple[str, Guarded])
_land = ClusterCommitter.land


def _land_guarded(self, proposal):
    if self._refs._peers.live.map.has("{LATER}"):
        proposal = Guarded(*msgspec.structs.astuple(proposal), True)
    return _land(self, proposal)


ClusterCommitter.land = _land_guarded
'''
_REQUEST = f'''
from hedgerow.api.request import Cost
from hedgerow.api.request import Request
from hedgerow.service.registry import handler


class Later(Request[str], frozen=True):
    answer = str
    cost = Cost("heartbeat", 100)
    since = "{LATER}"


@handler
async def _later(request: Later) -> str:
    return "served"
'''


def build(folder: Path) -> dict[str, str]:
    """Returns the environment in which `python -m hedgerow` is that release."""
    package = Path(shutil.copytree(Path(hedgerow.__file__).parent, folder / "hedgerow"))

    def append(file: str, code: str) -> None:
        (package / file).write_text((package / file).read_text() + code)

    def insert(file: str, after: str, code: str) -> None:
        before, rest = (package / file).read_text().split(after)
        (package / file).write_text(before + after + code + rest)

    insert("api/release.py", 'version("hedgerow")', f' and "{LATER}"')
    append("api/release.py", f"VERSIONS = VERSIONS[-1], '{LATER}'\n")
    append("cluster/journal/homes.py", _GUARD)
    append("service/handlers/__init__.py", _REQUEST)
    field = "    later: bool | msgspec.UnsetType = msgspec.UNSET\n"
    insert("cluster/map/record.py", "    finalized: str | msgspec.UnsetType = msgspec.UNSET\n", field)
    insert("cluster/map/changes.py", "finalized=VERSIONS[-1]", ", later=True")
    return {**os.environ, "PYTHONPATH": str(folder)}
