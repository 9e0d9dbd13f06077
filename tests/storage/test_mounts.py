"""Asking a file server about names again changes none of them."""

import pytest

from hedgerow.storage.mounts import forget_names


@pytest.mark.parametrize("folder", ["store", "current"])
def test_forgetting_a_name_makes_none_even_through_a_link(tmp_path, folder):
    (tmp_path / "store").mkdir()
    (tmp_path / "current").symlink_to("store")

    forget_names(tmp_path / folder / "refs.sqlite-wal")

    assert list((tmp_path / "store").iterdir()) == []
