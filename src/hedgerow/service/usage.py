"""The requests that say whose the disk is."""

from typing import Literal

from hedgerow.api.request import NAMES_BYTES, Cost
from hedgerow.service.tokens import ForAdmins


class GetUsage(ForAdmins[dict[str, int]], frozen=True):
    answer = dict[str, int]
    cost = Cost("question", NAMES_BYTES)
    by: Literal["token", "producer"]


class MeasureRefs(ForAdmins[dict[str, int]], frozen=True):
    """The bytes that the next few refs show, in the order of their names. It is empty after the last."""

    answer = dict[str, int]
    cost = Cost("question", NAMES_BYTES)
    after: str
