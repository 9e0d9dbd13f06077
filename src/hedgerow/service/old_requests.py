"""The requests that only clients of 0.8.0 send. Their switches choose among several questions.

They have no handlers: each is converted to the request that asks its question. Delete this module once those clients
are no longer served.
"""

from typing import Any

import pyarrow as pa

from hedgerow.api.request import DATA_BYTES, Cost, Request
from hedgerow.service import questions
from hedgerow.values import Data


class ListRemoved(Request[None], frozen=True):
    cost = Cost("lookup", DATA_BYTES)
    commit: str
    after: int | None = None
    withdrawn: bool = False
    with_shown: bool = False
    detached_since: str = ""
    named: bool = False


class NameCells(Request[None], frozen=True):
    cost = Cost("lookup", DATA_BYTES)
    commit: str
    producer: str = ""
    key: str = ""
    with_payloads: bool = False
    all_values: bool = False
    detaches: bool = False


class KeptOut(Request[None], frozen=True):
    cost = Cost("lookup", DATA_BYTES)
    commit: str
    producer: str = ""
    key: str = ""
    or_successor: bool = False


KINDS = ListRemoved, NameCells, KeptOut


def converted(old: Request[Any], data: Data | None) -> Request[Any]:
    match old:
        case ListRemoved(commit, after=int(after), detached_since=""):
            return questions.PageRemoved(commit, after, old.with_shown)
        case ListRemoved(commit, after=int(after)):
            return questions.PageDetached(commit, old.detached_since, after)
        case ListRemoved(commit, withdrawn=False):
            return questions.FindRemoved(commit)
        case ListRemoved(commit, named=False):
            return questions.FindWithdrawn(commit, old.with_shown)
        case ListRemoved(commit):
            return questions.NameWithdrawals(commit)
        case NameCells(commit, producer, key, with_payloads, all_values=False):
            return questions.NameShown(commit, producer, key, with_payloads)
        case NameCells(commit, detaches=False):
            return questions.NameValues(commit)
        case NameCells(commit):
            return questions.NameDetaches(commit)
        case KeptOut(commit, producer, key) if isinstance(data, pa.Table) and data.num_columns == 1:
            return questions.FindRevised(commit, producer, key)
        case KeptOut(commit, producer, key, or_successor):
            return questions.FindKeptOut(commit, producer, key, or_successor)
    raise TypeError(f"{type(old).__name__} has no handler")
