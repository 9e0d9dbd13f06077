"""The importer against the audit's model, in which a measured length is part of the payload."""

import random

import pytest
from corpora import Lab, wav

import hedgerow
from audit.cells import Moment
from audit.model import Change, Model

CLIPS = {f"{seconds}.wav": wav(seconds, seconds) for seconds in (1, 2)}


def act(lab, rng, branch, commits, moment):
    """A change as the model knows it, the commit that it names, and the call that makes it."""
    kind, id = rng.choice(["import", "import", "merge", "merge", "revert", "revert"]), rng.choice("ab")
    if kind != "import":
        other, prefer = rng.choice(commits[-4:]), rng.choice([None, "into", "source"])
        options = {"prefer": prefer} if kind == "merge" else {}
        return (
            Change(kind, moment, **options),
            other,
            lambda: getattr(lab.store, kind)(other, branch, **options),
        )
    seconds, text, replace = rng.choice([1, 1, 2]), rng.choice("xyz"), rng.random() < 0.3

    def load():
        lab.load(
            {"t.csv": f"id,wav,text\n{id},{seconds}.wav,{text}\n"} | CLIPS, "t.csv", branch, replace=replace
        )
        if lab.report.problems:
            raise hedgerow.Conflict("the importer left the row out", 1, None)

    return Change(kind, moment, {id: {"payload": seconds, "text": text}}, replace=replace), None, load


@pytest.mark.parametrize("seed", range(4))
def test_lengths_come_and_go_with_their_audio_and_refuse_nothing(tmp_path, seed):
    lab, model, rng = Lab(tmp_path), Model(lambda block: 1), random.Random(seed)
    commits = [lab.store.snapshot(lab.store.create_branch("root").name).id]
    model.add_root(commits[0])
    for step in range(80):
        head = rng.choice([*commits[-3:], commits[-1], rng.choice(commits)])
        lab.store.create_branch(branch := f"b{step}", head)
        change, other, call = act(lab, rng, branch, commits, Moment(str(step), step, step, "", branch))
        allowed = (
            {each.error: each.state for each in model.outcomes(change, head, other)}
            if (other != commits[0] or change.kind == "merge")
            else {"InvalidInput": None}
        )
        try:
            call()
        except hedgerow.HedgerowError as error:
            assert type(error).__name__ in allowed
            continue
        commits.append((made := lab.store.snapshot(branch)).id)
        shown = {
            row["id"]: (row["text"], row.get("import/duration")) for row in made.scan().read_all().to_pylist()
        }
        rows = {id: dict(values[""]) for id, values in allowed[None].scan()}
        assert shown == {id: (row["text"], row["payload"]) for id, row in rows.items()}
        is_merge = change.kind == "merge"
        model.add(
            made.id, [head, other] if is_merge else [head], allowed[None], None if is_merge else other, branch
        )
