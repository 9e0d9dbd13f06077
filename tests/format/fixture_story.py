"""The calls that made the stored fixture, and what its pins hold. Changing a call breaks its replay."""

from datetime import UTC, datetime
from decimal import Decimal

import msgspec
import pyarrow as pa

import hedgerow

KINDS = {
    "binary": pa.array([b"\0\xff", b"", None]),
    "decimal": pa.array([Decimal("1.25"), None, Decimal("-7.00")], pa.decimal128(9, 2)),
    "flag": pa.array([True, False, None]),
    "float": pa.array([float("nan"), -0.0, None], pa.float32()),
    "list": pa.array([[1, None], [], None], pa.list_(pa.int32())),
    "map": pa.array([[("k", 1)], None, []], pa.map_(pa.string(), pa.int8())),
    "null": pa.nulls(3),
    "struct": pa.array([{"start": 0.5, "word": "bore"}, None, {"start": None, "word": "da"}]),
    "text": pa.array(["ŵ", "", None]),
    "time": pa.array([datetime(2020, 1, 2, tzinfo=UTC), None, None], pa.timestamp("us", "UTC")),
    "vector": pa.array([[1, 2], [3, 4], None], pa.list_(pa.float32(), 2)),
}
LONG = bytes(range(256)) * 160
"""Two of these take more than one page."""


def _row(name, payload=None, lang=None):
    return {"id": name, "payload": payload or name.encode(), "lang": lang}


def _with(rows, **keys):
    """Rows, with each key's values by id. A row that lacks a key has no entry for it."""
    return [
        row | {key: values[row["id"]] for key, values in keys.items() if row["id"] in values} for row in rows
    ]


_FIRST = _with(
    [_row("a", LONG, "cy"), _row("b", LONG, "en"), _row("c")],
    **{f"kinds@1/{key}": dict(zip("abc", array.to_pylist(), strict=True)) for key, array in KINDS.items()},
)
_LATER_KEYS = {
    "pitch/f0": {"a": 100.0, "b": 222.0, "e": 150.0},
    "review/verdict": {"c": "noisy"},
    "vad/speech": {"d": True, "e": True, "f": None},
}
_CROSSED = [*_FIRST, _row("d"), _row("e"), _row("f")]
PINS = {
    "first": _with(_FIRST, **{"pitch/f0": {"a": 100.0, "b": 200.0}}),
    "second": _with(_CROSSED, **_LATER_KEYS),
    "third": _with([*_CROSSED, _row("g")], **_LATER_KEYS),
}


class Story:
    """`answers` has what each call returned or raised, by op id, in a form that JSON keeps."""

    def __init__(self, store):
        self.store = store
        self.answers = {}

    def tell(self):
        self.beginning()
        self.middle()
        self.end()
        return self.answers

    def beginning(self):
        self.call("main", self.store.create_branch, "main")
        self.rows("rows", "main", _row("a", LONG, "cy"), _row("b", LONG, "en"), _row("c"))
        self.attach("kinds", "main", "kinds@1", ["a", "b", "c"], **KINDS)
        self.attach("pitch", "main", "pitch", ["b", "a"], f0=[200.0, 100.0])
        self.call("pin/first", self.store.pin, "main", "first", message="Before any merge")
        self.attach("there", "main", "pitch", ["a"], replace=True, f0=[111.0])
        self.attach("and-back", "main", "pitch", ["a"], replace=True, f0=[100.0])

    def middle(self):
        store = self.store
        for side, ids in ("left", "de"), ("right", "ef"):
            self.call(side, store.create_branch, side, "main")
            self.rows(f"{side}/rows", side, *({"id": name, "payload": name.encode()} for name in ids))
        self.attach("left/pitch", "left", "pitch", ["b", "e"], replace=True, f0=[222.0, 150.0])
        self.attach("right/vad", "right", "vad", ["e", "f"], speech=[True, None])
        self.call("cross/1", store.merge, self.answers["right/vad"]["id"], "left")
        self.call("cross/2", store.merge, self.answers["left/pitch"]["id"], "right")
        self.attach("right/more", "right", "vad", ["d"], speech=[True])
        self.call("cross/3", store.merge, "right", "left")
        self.attach("main/review", "main", "review", ["c"], verdict=["clean"])
        self.attach("left/review", "left", "review", ["c"], verdict=["noisy"])
        self.call("refused", store.merge, "left", "main")
        self.call("settled", store.merge, "left", "main", "source", message="It has a hum")
        self.call("left/delete", store.delete_branch, "left")
        self.call("scrap", store.create_branch, "scrap", "main")
        self.rows("scrap/rows", "scrap", _row("z"))
        self.call("scrap/kept", store.delete_branch, "scrap")
        self.call("scrap/delete", store.delete_branch, "scrap", force=True)
        self.call("pin/second", store.pin, "main", "second")

    def end(self):
        self.call("main/again", self.store.create_branch, "main", exist_ok=True)
        self.rows("late", "main", _row("f"), _row("g"))
        self.call("pin/third", self.store.pin, "main", "third")

    def rows(self, op_id, branch, *rows):
        self.call(op_id, hedgerow.Branch(self.store, branch).import_rows, pa.Table.from_pylist(list(rows)))

    def attach(self, op_id, branch, producer, ids, replace=False, **keys):
        self.call(op_id, hedgerow.Branch(self.store, branch).attach, producer, {"id": ids, **keys}, replace)

    def call(self, op_id, function, *arguments, **options):
        try:
            self.answers[op_id] = plain(function(*arguments, **options, op_id=op_id))
        except (hedgerow.Conflict, hedgerow.NotMerged) as refusal:
            self.answers[op_id] = plain(refusal)


def plain(answer):
    match answer:
        case hedgerow.Commit():
            fields = ("id", "parents", "op_id", "added", "unchanged", "time", "author", "message")
            return msgspec.json.decode(msgspec.json.encode({name: getattr(answer, name) for name in fields}))
        case hedgerow.Branch():
            return {"branch": answer.name}
        case hedgerow.Snapshot():
            return {"snapshot": answer.id}
        case hedgerow.Conflict():
            return {"conflict": str(answer), "total": answer.total, "cells": answer.cells.to_pylist()}
        case hedgerow.HedgerowError():
            return {type(answer).__name__: str(answer)}
    return answer


def digests(store):
    return {name: store.snapshot(name).digest() for name in PINS}


def log(store):
    return [plain(commit) for commit in store.log("third", merged=True)]
