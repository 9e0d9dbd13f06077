"""Proxy settings in the environment are for the wider world. Nodes and clients do not use them."""

import socket

import pytest

import hedgerow
from hedgerow.cluster import local


def test_a_cluster_forms_and_serves_with_a_proxy_in_its_environment(tmp_path, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.setblocking(False)
        for name in "http_proxy", "https_proxy", "all_proxy", "grpc_proxy", "no_proxy":
            for spelling in name, name.upper():
                monkeypatch.setenv(
                    spelling, "" if name == "no_proxy" else f"http://127.0.0.1:{proxy.getsockname()[1]}"
                )
        try:
            cluster = local.up(tmp_path, 3, cores=1)
            main = hedgerow.connect(cluster["url"], cluster["token"]).create_branch("main")
            assert main.import_rows({"id": ["a"]}).added == 1
        finally:
            local.down(tmp_path)
        with pytest.raises(BlockingIOError):
            proxy.accept()
