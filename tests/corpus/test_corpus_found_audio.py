"""Under `--replace`, audio that is found by a row's id is stored, is the payload already, or is reported."""

import pytest


def corpus(name):
    return {f"{name}/t.csv": f"id,text\nutt_01,{name}\n", f"{name}/wavs/utt_01.wav": name}


@pytest.mark.parametrize("path", ["en", "en/t.csv"])
def test_a_reverted_import_leaves_no_audio_to_the_next(lab, path):
    lab.load(corpus("de"), "de")
    lab.store.revert(lab.report.commit, "main")
    rows = lab.load(corpus("en"), path, replace=True)
    assert (rows, lab.report.left_out) == ({"utt_01": {"payload": b"en", "text": "en"}}, 0)


@pytest.mark.parametrize("path", ["en", "en/t.csv"])
def test_a_removed_row_is_not_restored_beside_other_audio(lab, path):
    lab.load(corpus("de"), "de")
    lab.store.branch("main").remove(["utt_01"])
    assert lab.load(corpus("en"), path, restore=True) == {}
    assert "--no-audio" in lab.complaints()


@pytest.mark.parametrize("audio", [True, False])
@pytest.mark.parametrize("merged", [True, False])
def test_a_removed_row_with_the_same_payload_or_none_gets_its_clip(lab, audio, merged):
    lab.load(corpus("de"), "de", audio=audio)
    main = lab.store.branch("main")
    (lab.store.create_branch("side", "main") if merged else main).remove(["utt_01"])
    if merged:
        main.import_rows({"id": ["other"]})
        lab.store.merge("side", into="main")
    assert (lab.load({}, "de", restore=True)["utt_01"]["payload"], lab.report.left_out) == (b"de", 0)


@pytest.mark.parametrize(
    ("table", "path"),
    [("id,text\nwavs/utt_01.wav,x\n", "t.csv"), ("id,text\nutt_01,x\n", ""), ("utt_01|x\n", "")],
)
def test_a_mended_clip_that_is_passed_over_is_reported(lab, table, path):
    rows = lab.load({"t.csv": table, "wavs/utt_01.wav": "old"}, path)
    assert (lab.load({}, path, replace=True), lab.report.left_out) == (rows, 0)
    assert "kept their payloads" not in str(lab.report.notes)
    assert (lab.load({"wavs/utt_01.wav": "new"}, path, replace=True), lab.report.left_out) == (rows, 1)
    assert "differs from its payload" in lab.complaints()
    assert (lab.load({}, path, replace=True, audio=False), lab.report.left_out) == (rows, 0)
