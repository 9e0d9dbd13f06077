"""The audit passes a real store's record, and catches each lie that is planted in it."""

import copy
import random

import pyarrow as pa
import pytest

from audit import load, samples
from audit.check import Checker


def answers(events, kind, field):
    return [e for e in events if e["kind"] == kind and (e["answer"] or {}).get(field)]


def trunk_read(events):
    return next(
        e for e in answers(events, "read", "digest") if e.get("last") and e["ref"].endswith("few0/trunk0")
    )


def merge(events):
    return next(e for e in answers(events, "op", "id") if e["request"]["do"] == "merge")


def everywhere(events, op, **changes):
    for event in events:
        if event.get("op") == op and event["answer"] not in (None, load.LOST):
            event["answer"] |= changes


def stale_read(events):
    read = trunk_read(events)
    first = next(e for e in answers(events, "op", "id") if e["request"]["ref"] == read["ref"])
    read["answer"]["head"] = first["answer"]["parents"][0]


def lost_commit(events):
    commits = {
        e["op"]: e for e in answers(events, "op", "id") if e["request"]["ref"] == trunk_read(events)["ref"]
    }
    first, *_, last = commits.values()
    everywhere(events, last["op"], parents=first["answer"]["parents"])


def second_answer(events):
    events.append(merge(events) | {"answer": merge(events)["answer"] | {"id": "another"}})


def forgotten_op(events):
    events.append({"kind": "result", "op": merge(events)["op"], "start": 1e12, "end": 1e12, "answer": None})


def changed_digest(events):
    events.append(trunk_read(events) | {"answer": trunk_read(events)["answer"] | {"digest": "another"}})


def dropped_key(events):
    cells = (cell for e in answers(events, "read", "cells") for cell in e["answer"]["cells"])
    next(cell for cell in cells if cell[4] is not None)[4] = None


def dropped_row(events):
    answers(events, "read", "cells")[0]["answer"]["cells"].pop()


def wrong_count(events):
    everywhere(events, merge(events)["op"], added=-1)


def wrong_suppressed(events):
    everywhere(events, merge(events)["op"], suppressed=10**6)


def lost_audio(events):
    read = next(e for e in answers(events, "read", "cells") if e["family"].startswith("audio"))
    read["answer"]["cells"][0][1] = None


def false_conflict(events):
    events.append(merge(events) | {"op": "new", "answer": {"error": "Conflict", "total": 0, "cells": []}})


def forbidden_write(events):
    next(e for e in events if e.get("must") == "Unauthorized")["answer"] = {"branch": "made"}


def torn_backup(events):
    backup = next(e for e in events if e.get("instant") and e.get("last"))
    first = next(e for e in answers(events, "op", "id") if e["op"].endswith("few0/trunk0/rows"))
    backup["start"], backup["answer"]["refs"][first["request"]["ref"]] = 0, first["answer"]["parents"][0]


def short_log(events):
    answers(events, "log", "log")[0]["answer"]["log"].pop()


def enriched_twice(events):
    garden = answers(events, "garden", "rows")[0]
    events.append(garden | {"answer": {"rows": [[row[0], 1, 1] for row in garden["answer"]["rows"]]}})


def stale_result(events):
    answers(events, "derived", "found")[0]["answer"]["found"][0] = 1


def orphans(events):
    answers(events, "check", "report")[0]["answer"]["report"]["orphaned"] = 1


LIES = {
    stale_read: "order",
    lost_commit: "durability",
    second_answer: "op ids",
    forgotten_op: "durability",
    changed_digest: "pins",
    dropped_key: "contents",
    dropped_row: "contents",
    wrong_count: "counts",
    wrong_suppressed: "counts",
    lost_audio: "contents",
    false_conflict: "merges",
    forbidden_write: "access",
    torn_backup: "backups",
    short_log: "durability",
    enriched_twice: "enrich",
    stale_result: "enrich",
    orphans: "garbage",
}


def test_a_real_record_is_clean_and_every_lie_in_it_is_caught(tmp_path):
    random.seed(1)
    clients = load.Load(str(tmp_path / "store"), {"admin": None}, tmp_path, "run", seconds=0, pace=1)
    clients.start()
    for role in ["contested_job", "bulk_job", "researcher"] * 12 + [
        "knot",
        "audio_job",
        "trespasser",
        "gardener",
        "deriver",
        "archivist",
    ]:
        clients.repeat(role, rest=0)
    load.conclude(clients)
    events = load.events(tmp_path)
    assert Checker(events).run() == []
    for lie, promise in LIES.items():
        lie(planted := copy.deepcopy(events))
        assert promise in {name for name, _ in Checker(planted).run()}, lie.__name__


ROWS = samples.rows("bulk", [0], load.FIRST).append_column("p/a", samples.values("bulk", [0], ["a"], 5)["a"])


@pytest.mark.parametrize(
    ("table", "complaint"),
    [
        (pa.concat_tables([ROWS[:99], ROWS[:1]]), "a duplicated row"),
        (ROWS[1:], "a part of a block"),
        (ROWS.set_column(1, "payload", ROWS["payload"][::-1]), "a wrong payload"),
        (ROWS.set_column(4, "p/a", ROWS["p/a"][::-1]), "another row's a"),
    ],
)
def test_a_reader_notices_a_wrong_table(table, complaint):
    assert samples.summary("bulk", ROWS) == {"cells": [[0, 0, 0, 0, 5, None, None]], "bad": []}
    assert complaint in samples.summary("bulk", table)["bad"]
