"""Calls to the store, each recorded with its times and its answer."""

import random
import secrets
import subprocess
import sys
import time
import zlib

import pyarrow as pa

import hedgerow

from . import recorder, samples

LOST = {"error": "Unavailable"}
PATIENCE = 300  # seconds for which a request is sent again after Unavailable


def command(*arguments, **options):
    line = [sys.executable, "-m", "hedgerow", *map(str, arguments)]
    return subprocess.run(line, capture_output=True, text=True, **options)


def events(folder):
    """A record. A call whose client was killed counts as one that got no answer."""
    calls = recorder.read(*folder.glob("*.events"))
    return [{"end": call["start"], "answer": LOST} | call for call in calls]


def family_of(ref):
    """Refs are named RUN/FAMILY/..., and those of one family share their samples."""
    return ref.split("/")[1]


def plain(answer):
    if isinstance(answer, hedgerow.Conflict):
        cells = sorted(
            [c["id"] or "", c["key"] or ""] for c in answer.cells.select(["id", "key"]).to_pylist()
        )
        return {"error": "Conflict", "total": answer.total, "cells": cells[:12]}
    if isinstance(answer, hedgerow.HedgerowError):
        return {"error": type(answer).__name__}
    if isinstance(answer, hedgerow.Commit):
        fields = ["id", "op_id", "added", "unchanged", "removed", "suppressed", "token", "source"]
        return {f: getattr(answer, f) for f in fields} | {
            "parents": list(answer.parents),
            "time": str(answer.time),
        }
    if isinstance(answer, hedgerow.Snapshot):
        return {"head": answer.id}
    if isinstance(answer, hedgerow.Branch):
        return {"branch": answer.name}
    return {"head": answer} if isinstance(answer, str) else answer


def rechunked(table):
    cut = random.randrange(len(table) + 1)
    columns = random.sample(table.column_names, table.num_columns)
    return pa.concat_tables([table[:cut], table[cut:]]).select(columns)


def perform(store, branch, op, request):
    ref, family = request["ref"], family_of(request["ref"])
    match request:
        case {"do": "create"}:
            return store.create_branch(ref, source=request["source"], op_id=op)
        case {"do": "protect"}:
            return store.protect(ref, op_id=op)
        case {"do": "delete"}:
            return store.delete_branch(ref, force=request["force"], op_id=op)
        case {"do": "merge"}:
            return store.merge(request["source"], into=ref, prefer=request["prefer"], op_id=op)
        case {"do": "revert"}:
            return store.revert(request["commit"], on=ref, op_id=op)
        case {"do": "pin", "version": version}:
            return store.pin(request["source"], ref, op_id=op, where=f"v == {version}")
        case {"do": "pin"}:
            return store.pin(request["source"], ref, op_id=op)
        case {"do": "import", "blocks": blocks}:
            data = rechunked(samples.rows(family, blocks, request["row"]))
            return branch().import_rows(
                data, op, replace=request["replace"], restore=request.get("restore", False)
            )
        case {"do": "attach", "blocks": blocks}:
            data = rechunked(samples.values(family, blocks, request["keys"], request["value"]))
            return branch().attach("p", data, replace=request["replace"], op_id=op)
        case {"do": "remove", "blocks": blocks}:
            return branch().remove(samples.ids(family, blocks).to_pylist(), op_id=op)
        case {"do": "detach", "blocks": blocks}:
            return branch().detach("p", request["keys"], samples.ids(family, blocks).to_pylist(), op_id=op)


def contents(snapshot, family, how):
    """Reads a snapshot in one of several ways."""
    if how == "shards":
        parts = [snapshot.scan(shard=(i, 3)).read_all() for i in range(3)]
        table, uneven = pa.concat_tables(parts), max(map(len, parts)) - min(map(len, parts)) > 1
    else:
        table, uneven = snapshot.scan(shuffle=7 if how == "shuffle" else None).read_all(), False
    found = samples.summary(family, table)
    found["bad"] += ["uneven shards"] * uneven
    found["order"] = zlib.crc32("".join(table["id"].to_pylist()).encode())
    found["counts"] = [
        snapshot.count(),
        *(snapshot.count(f"p/{key}") for key in [*samples.KEYS, samples.TYPED]),
    ]
    found["keys"] = sorted(name for name in table.column_names if "/" in name)
    if how == "digest":
        found["digest"] = snapshot.digest()
    if how == "lookup" and len(table):
        asked = table.take([random.randrange(len(table)) for _ in range(50)])
        found["bad"] += ["get differs from scan"] * (not snapshot.get(asked["id"].to_pylist()).equals(asked))
        found["missing"] = len(snapshot.missing("p", "a").read_all())
    return found


class Client:
    def __init__(self, url, tokens, folder):
        self.url, self.tokens, self.stores = url, tokens, {}
        self.recorder = recorder.Recorder(folder / f"{secrets.token_hex(6)}.events")
        scheme, _, hosts = url.rpartition("//")
        self.nodes = [f"{scheme}//{host}" for host in hosts.split(",")] if scheme else [url]

    def store(self, token="admin", timeout=60.0, url=None):
        key = (url or self.url, self.tokens.get(token), timeout)
        if key not in self.stores:
            self.stores[key] = hedgerow.connect(key[0], token=key[1], timeout=timeout)
        return self.stores[key]

    def one_node(self, token="reader", timeout=2.0):
        return self.store(token, timeout, random.choice(self.nodes))

    def record(self, kind, call, **facts):
        number, remarks = self.recorder.begin(kind=kind, **facts), {}
        try:
            answer = plain(call())
        except hedgerow.HedgerowError as error:
            answer, remarks["text"] = plain(error), str(error)[:300]
        except Exception as error:  # the checker reports it
            answer, remarks["text"] = {"error": "Crash"}, repr(error)[:600]
        self.recorder.end(number, answer=answer, **remarks)
        return answer

    def send(self, op, request, token="admin", store=None, **facts):
        """One attempt. A request's `via` is the op id that made its branch, whose replay gives a handle."""
        facts["by"] = token if self.tokens.get(token) else ""  # a folder has none
        store = store or self.store(token)

        def branch():
            if "via" not in request:
                return store.branch(request["ref"])
            return store.create_branch(request["ref"], source=request["via"][1], op_id=request["via"][0])

        return self.record("op", lambda: perform(store, branch, op, request), op=op, request=request, **facts)

    def settle(self, op, request, token="admin"):
        deadline = time.monotonic() + PATIENCE
        while (answer := self.send(op, request, token)) == LOST and time.monotonic() < deadline:
            pass
        return answer

    def head(self, store, ref):
        return self.record("head", lambda: store.snapshot(ref), ref=ref).get("head")

    def read(self, store, ref, family=None, how=None, **facts):
        how = how or random.choice(["scan", "shards", "shuffle", "digest", "lookup"])

        def call():
            snapshot = store.snapshot(ref)
            return {"head": snapshot.id} | contents(snapshot, family or family_of(ref), how)

        return self.record("read", call, ref=ref, how=how, family=family or family_of(ref), **facts)
