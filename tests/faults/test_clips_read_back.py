"""The last reads ask only for trunks that exist, so that a `NotFound` is always the store's fault."""

from types import SimpleNamespace

from faults import clips


def test_a_trunk_whose_time_begins_as_the_load_ends_is_made_before_it_is_read():
    sent, plan = [], SimpleNamespace(run="run", elapsed=31, seconds=clips.TRUNK_SECONDS)
    clips.read_back(plan, SimpleNamespace(insist=sent.append, once=sent.append))
    assert [(it.kind, it.ref) for it in sent] == [
        (kind, f"run/clips{number}/main") for number in range(2) for kind in ("create", "read")
    ]
