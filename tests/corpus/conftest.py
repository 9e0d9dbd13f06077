import os

import pytest
from corpora import Lab

from hedgerow.client.links import sources


@pytest.fixture(params=["one pass", "two passes"])
def lab(request, tmp_path, monkeypatch):
    if request.param == "two passes":
        monkeypatch.setattr("hedgerow.corpus.corpus.KEPT_BYTES", 0)
    return Lab(tmp_path)


@pytest.fixture(autouse=True)
def only_local_buckets(monkeypatch):
    """No test reads its user's own settings of AWS, or connects to a server that is not on this machine."""
    connect = sources._connect

    def locally(scheme, host, ca_file):
        assert host.partition(":")[0] in ("127.0.0.1", "localhost"), f"a test may not connect to {host}"
        return connect(scheme, host, ca_file)

    monkeypatch.setattr(sources, "_connect", locally)
    for name in "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE":
        monkeypatch.setenv(name, os.devnull)
