"""What 0.4.0 removed and reverted obeys the laws of merging, though it kept no times and named no merge."""

import tarfile

import pytest
from make_undoing_fixture import UNDOING

import hedgerow


@pytest.fixture
def old(tmp_path):
    with tarfile.open(UNDOING) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(tmp_path)
    return hedgerow.connect(tmp_path / "store")


def test_its_revert_of_an_empty_merge_refuses_no_other_branch(old):
    assert old.merge("team", "main").added == 1


@pytest.mark.parametrize("cell", ["row", "value"])
def test_a_replace_is_refused_only_if_it_came_after_the_removal(old, cell):
    with pytest.raises(hedgerow.Conflict, match="since"):
        old.merge(f"late-{cell}", "main")
    assert old.merge(f"early-{cell}", "main").suppressed == 1
