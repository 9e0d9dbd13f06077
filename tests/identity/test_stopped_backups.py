"""A backup's run writes its mark before its refs, and may be stopped in between."""

import shutil

import hedgerow


def test_the_mark_of_a_stopped_run_is_no_mix_up(tmp_path):
    (store := hedgerow.connect(tmp_path / "store")).create_branch("main").import_rows({"id": ["a"]})
    store.backup(tmp_path / "backup")
    store.pin("main", "later")
    shutil.copytree(tmp_path / "store/objects/marks", tmp_path / "backup/objects/marks", dirs_exist_ok=True)
    assert hedgerow.connect(tmp_path / "backup").check().kept == ""
