"""Commands change the nodes of a cluster file, however it was written, and keep all else."""

import pytest

from hedgerow.cluster.settings import config, setup

BUCKET = '[s3]\nendpoint = "https://s3"\nbucket = "b"\n'
TABLES = '# Ours.\ncores = 2\n[[nodes]]\nhost = "a"\n  [[ nodes ]] # Old.\n'
TABLES += f'host = "b"\n{BUCKET}[[nodes]]\nhost = "c"\ncores = 9'
INLINE = 'cores = 2\nnodes = [{host = "a"}, {host = "b"}, {host = "c", cores = 9}]\n' + BUCKET


@pytest.mark.parametrize("text", [TABLES, TABLES.replace("\n", "\r\n"), INLINE])
def test_one_node_leaves_one_is_replaced_and_one_comes(tmp_path, text):
    (path := tmp_path / "cluster.toml").write_bytes(text.encode())
    new = {f"{name}+0000000a": {"name": name, "host": f"{name}2", "serial": "0000000a"} for name in "cd"}
    setup.rewrite(path, {"a": {}, **new})
    cluster = config.load(path)
    found = [(it.id, it.host, it.cores) for it in cluster.nodes]
    assert found == [("a", "a", 2), ("c+0000000a", "c2", 9), ("d+0000000a", "d2", 2)]
    assert cluster.founded and cluster.bucket() == "b/hedgerow"
    assert ("# Ours." in path.read_text()) == (text != INLINE)


def test_comments_go_with_their_nodes(tmp_path):
    entries = {name: f'\n# Rack {name}.\n# Top.\n[[nodes]]\nhost = "{name}"\n' for name in "abc"}
    (path := tmp_path / "cluster.toml").write_text("".join(entries.values()))
    setup.rewrite(path, {"a": {}, "c": {}})
    assert path.read_text() == "founded = true\n" + entries["a"] + entries["c"]


def test_a_machine_may_be_named_by_an_ipv6_address_and_a_successor_is_preferred_for_the_index(tmp_path):
    (path := tmp_path / "cluster.toml").write_text('[[nodes]]\nhost = "fd00::1"\nindex = true\n')
    hosts = {"fd00::1": "fd00::3", "fd00::2": "fd00::2"}
    setup.rewrite(
        path, {f"{it}+0000000a": {"name": it, "host": hosts[it], "serial": "0000000a"} for it in hosts}
    )
    found = [(it.name, it.host, it.index) for it in config.load(path).nodes]
    assert found == [("fd00::1", "fd00::3", True), ("fd00::2", "fd00::2", False)]
