"""A restore keeps the correction that came with the withdrawal."""

from test_corpus_after_undoing import load_cut


def test_a_restored_cut_keeps_the_redaction_that_came_with_its_removal(lab):
    load_cut(lab, {"text": "secret"}, {"text": "two"})
    fork = lab.store.create_branch("consent", "main")
    load_cut(lab, {"text": "redacted"}, {"text": "two"}, replace=True, into="consent")
    lab.store.merge(fork.remove(["a"]).id, "main")
    assert load_cut(lab, {}, {"text": "2"}, restore=True)["text"] == "redacted 2"
