"""Who can use what is made, and where it is made."""

import os
import stat

import pytest

import hedgerow
from hedgerow.storage import rights
from hedgerow.util.paths import absolute


@pytest.mark.parametrize("closed", ["refs.sqlite", "objects"])
def test_a_backup_is_as_private_as_the_files_of_its_store(tmp_path, closed, monkeypatch):
    from hedgerow.folder import privacy

    monkeypatch.setattr(privacy, "_doors", lambda folder: [privacy._Door(folder)])  # pytest's are private.
    (store := hedgerow.connect(tmp_path / "store")).create_branch("main").import_rows({"id": ["a"]})
    (tmp_path / "backup").mkdir()
    for path in "store", "backup":
        (tmp_path / path).chmod(0o755)
    (tmp_path / "store" / closed).chmod(0o700)
    store.backup(tmp_path / "backup")
    assert stat.S_IMODE((tmp_path / "backup").stat().st_mode) == 0o700


def test_a_teams_folder_has_its_rights_before_its_name(tmp_path, monkeypatch):
    tmp_path.chmod(0o770)
    match, named = rights.match_path, []
    monkeypatch.setattr(
        rights, "match_path", lambda *args: (named.append((tmp_path / "new").exists()), match(*args))
    )
    rights.mkdir(tmp_path / "new")
    assert (named, os.listdir(tmp_path)) == ([False], ["new"])
    assert stat.S_IMODE((tmp_path / "new").stat().st_mode) == 0o770


def test_dots_after_a_link_lead_where_the_system_goes(tmp_path):
    (tmp_path / "project/scripts").mkdir(parents=True)
    (tmp_path / "link").symlink_to("project/scripts")
    assert absolute(tmp_path / "link/../store") == str(tmp_path / "project/store")
    assert absolute(tmp_path / "link/absent/../store") == str(tmp_path / "link/store")
