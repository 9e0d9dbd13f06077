import pytest
from replica_rig import Rig

from hedgerow.storage.object_logs import records


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path)


@pytest.fixture(params=["logs", "files"])
def either_layout(request, monkeypatch):
    if request.param == "files":
        monkeypatch.setattr(records, "LARGEST_BYTES", 0)
