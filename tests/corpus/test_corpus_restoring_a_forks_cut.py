"""A restore keeps the correction that came with the withdrawal."""

from test_corpus_after_undoing import load_cut


def test_a_restored_cut_keeps_the_redaction_that_came_with_its_removal(lab):
    load_cut(lab, {"text": "secret"}, {"text": "two"})
    fork = lab.store.create_branch("consent", "main")
    load_cut(lab, {"text": "redacted"}, {"text": "two"}, replace=True, into="consent")
    lab.store.merge(fork.remove(["a"]).id, "main")
    assert load_cut(lab, {}, {"text": "2"}, restore=True)["text"] == "redacted 2"


def test_it_takes_no_words_from_a_cut_that_was_reverted_before_its_id_was_withdrawn(lab):
    load_cut(lab, {"text": "junk"}, {"text": "two"})
    lab.store.revert(lab.report.commit, "main")
    lab.store.branch("main").remove(["a"])
    assert load_cut(lab, {}, {"text": "2"}, restore=True)["text"] == "2"


def test_nor_from_a_restore_that_was_reverted(lab):
    load_cut(lab, {"text": "one"}, {"text": "two"})
    lab.store.branch("main").remove(["a"])
    load_cut(lab, {"text": "junk"}, {"text": "two"}, restore=True)
    lab.store.revert(lab.report.commit, "main")
    assert load_cut(lab, {}, {"text": "2"}, restore=True)["text"] == "one 2"
