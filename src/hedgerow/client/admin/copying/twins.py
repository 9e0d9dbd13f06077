"""Twins: a pin in each store, with one origin and so one content. A copy's message names its origins."""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from hedgerow.api import limits
from hedgerow.api.outcomes import RefInfo

COPY_OF = "Copy of commit "
"""A copy of a copy has such a line for each store on its way."""
LACKS = "Lacks the corrections since commit "
"""The pin corrected that commit, but came to a store that had no twin of it."""
LEFT_BEHIND = "Left behind by the copy: "
_KEPT_MESSAGE_CHARACTERS = 800
_LAST_STORES_NOTED = 3


class Twin(NamedTuple):
    ours: str
    """The commit in the store that sends."""
    theirs: str


def noted(pin: RefInfo) -> list[str]:
    """The commits that its message says it is a copy of."""
    return re.findall(rf"^{COPY_OF}({limits.COMMIT_ID.pattern})$", pin.message, re.M)


def origins(pin: RefInfo) -> list[str]:
    return [*noted(pin), pin.head]


def by_origin(pins: Collection[RefInfo]) -> dict[str, list[str]]:
    """For a commit of any store, the heads of those of these pins that are it, or copies of it."""
    heads = defaultdict(list)
    for pin in pins:
        for origin in origins(pin):
            heads[origin].append(pin.head)
    return dict(heads)


def find(ours: Collection[RefInfo], theirs: Collection[RefInfo]) -> list[Twin]:
    here, there = by_origin(ours), by_origin(theirs)
    return sorted(
        {Twin(a, b) for each in here.keys() & there.keys() for a in here[each] for b in there[each]}
    )


def message(pin: RefInfo, lacks: list[str], left_behind: str) -> str:
    """That of the pin's copy."""
    notes = "|".join([COPY_OF, LACKS, LEFT_BEHIND])
    lines = [re.sub(rf"^({notes}).*$", "", pin.message, flags=re.M).strip()[:_KEPT_MESSAGE_CHARACTERS]]
    lines += [LEFT_BEHIND + left_behind] if left_behind else []
    first, *later = origins(pin)
    lines += lacks + [COPY_OF + each for each in (first, *later[-_LAST_STORES_NOTED:])]
    return "\n".join(lines).lstrip().encode()[-limits.MAX_MESSAGE_BYTES :].decode(errors="ignore")
