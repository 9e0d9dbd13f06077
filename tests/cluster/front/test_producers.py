"""A team's day with a token for its own producers. The table of access has each single request."""

import json
import wave

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import Unauthorized
from hedgerow.cli import main
from hedgerow.corpus import import_corpus


@pytest.fixture
def root(shared_cluster, n):
    """`n.main` is protected, and has another team's score for a."""
    store = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    (trunk := store.create_branch(n.main)).import_rows({"id": ["a", "b"], "text": ["A", "B"]})
    trunk.attach("score", {"id": ["a"], "k": [1]})
    store.protect(n.main)
    return store


@pytest.fixture
def team(shared_cluster, n):
    environment = {"HEDGEROW_STORE": shared_cluster["url"], "HEDGEROW_TOKEN": shared_cluster["token"]}
    made = CliRunner().invoke(
        main, ["token", "create", n.team, "--producers", "asr-*", "--json"], env=environment
    )
    assert "'asr-*'" in CliRunner().invoke(main, ["token", "list"], env=environment).stdout
    return hedgerow.connect(shared_cluster["url"], json.loads(made.stdout)["token"])


def by_the_other_team(root, n, name, change):
    change(root.create_branch(name, n.main))
    return root.merge(name, n.main)


def test_it_imports_a_corpus_and_merges_the_trunk_both_ways(root, team, n, tmp_path):
    with wave.open(str(tmp_path / "clip.wav"), "wb") as clip:
        clip.setparams((1, 2, 8000, 0, "NONE", ""))
        clip.writeframes(bytes(16000))
    job = team.create_branch(n.job, n.main)
    import_corpus(team, tmp_path, n.job)
    job.attach("asr-1", {"id": ["a"], "text": ["x"]})
    by_the_other_team(root, n, n.scores, lambda on: on.attach("score", {"id": ["a", "b"], "k": [2, 3]}, True))
    team.merge(n.main, n.job)
    team.merge(n.job, n.main)
    assert root.snapshot(n.main).keys() == {"asr-1/text": 1, "import/duration": 1, "score/k": 2}


def test_another_teams_values_that_only_moved_to_an_equal_row_are_no_change(root, team, n):
    def imports(branch):
        branch.import_rows({"id": ["c"]})
        branch.attach("score", {"id": ["c"], "k": [5]})

    (job := team.create_branch(n.job, n.main)).import_rows({"id": ["d", "c"]})
    by_the_other_team(root, n, n.scores, imports)
    team.merge(n.main, n.job)
    job.attach("asr-1", {"id": ["c"], "text": ["x"]})
    assert team.merge(n.job, n.main).added == 2


@pytest.mark.parametrize("way", ["merged", "reverted", "hidden"])
def test_its_own_branch_carries_no_change_to_another_teams_values(root, team, n, way):
    job = team.create_branch(n.job, n.main)
    if way == "reverted":
        team.revert(root.snapshot(n.main).id, n.job)
    else:
        root.create_branch(n.junk, n.main).attach("score", {"id": ["b"], "k": [9]})
        team.merge(n.junk, n.job)
    if way == "hidden":
        by_the_other_team(root, n, n.removal, lambda on: on.remove(["b"]))
    job.attach("asr-1", {"id": ["a"], "text": ["x"]})
    before = root.snapshot(n.main).id
    with pytest.raises(Unauthorized, match=r"only producers that match 'asr-\*', not 'score'"):
        team.merge(n.job, n.main, op_id=n.op)
    assert (root.snapshot(n.main).id, root.result(n.op)) == (before, None)
    root.merge(n.job, n.main, op_id=n.op)


def test_it_corrects_its_own_values_whoever_wrote_them_and_undoes_that(root, team, n):
    by_the_other_team(root, n, n.first, lambda on: on.attach("asr-1", {"id": ["a"], "text": ["junk"]}))
    team.create_branch(n.job, n.main).attach("asr-1", {"id": ["a"], "text": ["right"]}, replace=True)
    commit = team.merge(n.job, n.main)
    for text in "junk", "right":
        commit = team.revert(commit.id, n.main)
        assert root.snapshot(n.main).get(["a"])["asr-1/text"].to_pylist() == [text]


def test_it_reverts_and_repairs_its_own_merge_on_a_fork(root, team, n):
    team.create_branch(n.job, n.main).attach("asr-1", {"id": ["a"], "text": ["junk"]})
    merge = team.merge(n.job, n.main)
    revert = team.revert(merge.id, (fork := team.create_branch(n.fork, n.main)).name)
    assert team.merge(n.fork, n.main).removed == 1
    team.revert(revert.id, n.fork)
    fork.attach("asr-1", {"id": ["a"], "text": ["right"]}, replace=True)
    team.merge(n.fork, n.main)
    assert root.snapshot(n.main).get(["a"])["asr-1/text"].to_pylist() == ["right"]


def test_its_own_values_carry_no_revert_that_would_refuse_another_teams_job(root, team, n):
    merge = by_the_other_team(root, n, n.scores, lambda on: on.attach("score", {"id": ["b"], "k": [2]}))
    by_the_other_team(root, n, n.undo, lambda on: on.detach("score", ids=["b"]))
    team.create_branch(n.job, n.main).attach("asr-1", {"id": ["a"], "text": ["x"]})
    team.revert(merge.id, n.job)
    with pytest.raises(Unauthorized):
        team.merge(n.job, n.main)


def test_it_reruns_a_reverted_import_that_another_team_had_scored(root, team, n):
    def imports(name, text):
        team.create_branch(name, n.main).import_rows({"id": ["c"], "payload": [b"C"], "text": [text]})
        return team.merge(name, n.main)

    wrong = imports(n.first, "wrong")
    by_the_other_team(root, n, n.scores, lambda on: on.attach("score", {"id": ["c"], "k": [5]}))
    root.revert(wrong.id, n.main)
    assert imports(n.second, "right").added == 2


def test_it_merges_the_corrected_rerun_of_a_reverted_import_with_its_lengths(root, team, n, tmp_path):
    with wave.open(str(tmp_path / "clip.wav"), "wb") as clip:
        clip.setparams((1, 2, 8000, 0, "NONE", ""))
        clip.writeframes(bytes(16000))
    for job, text in (n.job, "helo"), (n.rerun, "hello"):
        (tmp_path / "clip.txt").write_text(text)
        team.create_branch(job, n.main)
        import_corpus(team, tmp_path, job)
        merge = team.merge(job, n.main)
        assert root.snapshot(n.main).keys() == {"import/duration": 1, "score/k": 1}
        root.revert(merge.id, n.main)


@pytest.mark.parametrize("is_reverted", [True, False])
def test_it_restores_a_length_only_for_a_row_that_it_adds(root, team, n, tmp_path, is_reverted):
    with wave.open(str(path := tmp_path / "clip.wav"), "wb") as clip:
        clip.setparams((1, 2, 8000, 0, "NONE", ""))
        clip.writeframes(bytes(16000))
    job, length = root.create_branch(n.job, n.main), {"id": ["clip.wav"], "duration": [1.0]}
    job.import_rows({"id": ["clip.wav"], "payload": [path.read_bytes()], "text": ["helo"]})
    job.attach("import", length)
    merge = root.merge(n.job, n.main)
    if is_reverted:
        root.revert(merge.id, n.main)
        team.create_branch(n.rerun, n.main)
        import_corpus(team, tmp_path, n.rerun)
        team.merge(n.rerun, n.main)
        assert root.snapshot(n.main).get(["clip.wav"])["import/duration"].to_pylist() == [1.0]
    else:
        by_the_other_team(root, n, n.detach, lambda on: on.detach("import"))
        team.create_branch(n.rerun, n.main).attach("import", length, replace=True)
        with pytest.raises(Unauthorized):
            team.merge(n.rerun, n.main)
