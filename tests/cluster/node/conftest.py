import pytest
from operator_rig import Site

from hedgerow.cluster import local


@pytest.fixture
def site(tmp_path):
    """Call it with the nodes' names."""
    yield lambda names, zones=None, **settings: Site(tmp_path, names, zones, **settings)
    local.down(tmp_path)
