import pytest
from corpora import Lab


@pytest.fixture(params=["one pass", "two passes"])
def lab(request, tmp_path, monkeypatch):
    if request.param == "two passes":
        monkeypatch.setattr("hedgerow.corpus.corpus.KEPT_BYTES", 0)
    return Lab(tmp_path)
