"""The cluster file's defaults and refusals, and the secrets beside it."""

import stat
from pathlib import Path

import pytest
from click.testing import CliRunner
from cryptography import x509

from hedgerow.cli import main
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.settings import config, secrets, setup
from hedgerow.errors import InvalidInput


def parse(*nodes, top=""):
    tables = (f'[[nodes]]\nhost = "h{number}"\n{extra}' for number, extra in enumerate(nodes))
    return config.parse("\n".join([top, *tables]), Path("/etc/hedgerow"))


def test_hosts_alone_are_enough():
    cluster = parse("", "", "")
    node = cluster.node("h1")
    assert (node.zone, node.data, node.cores) == ("zone2", "/var/lib/hedgerow", config.available_cores())
    assert list(node.ports.values()) == list(range(7400, 7406))
    assert (cluster.secrets, cluster.tls, cluster.memory_gb_per_core) == ("/etc/hedgerow/secrets", True, 3)


@pytest.mark.parametrize(
    ("machines", "top", "sizes"),
    [
        (1, "", [1]),
        (2, "", [2]),
        (4, "", [2, 1, 1]),
        (5, "", [1] * 5),
        (7, "", [2, 2, 1, 1, 1]),
        (7, "zones = 3", [3, 2, 2]),
    ],
)
def test_machines_are_dealt_into_zones_with_one_member_each(machines, top, sizes):
    cluster = parse(*[""] * machines, top=top)
    assert [len(nodes) for nodes in cluster.zones().values()] == sizes
    assert cluster.members() == [nodes[0] for nodes in cluster.zones().values()]


def test_a_node_overrides_the_file():
    own = 'port = 9000\ncores = 2\ndata = "d"\nrefs = true'
    cluster = parse("", own, "storage = false", top="cores = 8\nzones = 1")
    assert [(node.refs, node.cores) for node in cluster.nodes] == [(False, 8), (True, 2), (False, 8)]
    assert (cluster.nodes[1].address("front"), cluster.nodes[1].data) == ("h1:9000", "/etc/hedgerow/d")


@pytest.mark.parametrize("node", ["", "refs = false", "refs = true"])
def test_a_file_that_names_an_existing_etcd_keeps_its_members(node):
    cluster = parse(node, node, node, top='[etcd]\nendpoints = ["https://e:2379"]\nca = "e.pem"')
    assert cluster.members() == cluster.nodes
    assert (cluster.etcd.ca, cluster.etcd.key) == ("/etc/hedgerow/e.pem", None)


@pytest.mark.parametrize(
    "endpoint", ["https://s3", "http://127.0.0.1:3900", "http://[::1]/", "http://localhost"]
)
def test_a_bucket_is_reached_by_tls_or_on_loopback(endpoint):
    assert parse("", top=f'[s3]\nendpoint = "{endpoint}"\nbucket = "b"').s3.endpoint == endpoint


@pytest.mark.parametrize(
    ("nodes", "top", "message"),
    [
        ([], "", "nodes"),
        ([""], "prot = 1", "unknown field `prot`"),
        ([""], "cores = 0", "cores"),
        ([""], "zones = 3", "zones = 3, but the storage nodes are in 1"),
        ([""], "tls = false", "only when every node is on loopback"),
        ([""], '[s3]\nendpoint = "http://s3:3900"\nbucket = "b"', "http://s3:3900 is not TLS"),
        ([""], '[etcd]\nendpoints = ["https://e:2379", "http://f:2379"]', "http://f:2379 is not TLS"),
        ([""], '[s3]\nendpoint = "http://[::1]"\nbucket = "b"\nproxy = "http://p"', "is not TLS"),
        ([""], '[s3]\nendpoint = "http://[oops"\nbucket = "b"', "oops"),
        *(
            ([""], f'[s3]\nendpoint = "https://s3"\nbucket = "b"\nprefix = "{prefix}"', "the prefix")
            for prefix in ("a//b", "//", "a/../b", "a\\tb")
        ),
        ([""], "= 1", "line 1"),
        (["storage = false"], "", "at least one storage node"),
        (['zone = "x"', ""], "", "h1 needs a zone"),
        (['zone = "x"', 'zone = "y"'], "", "in 2 zones"),
        (["", 'storage = false\nzone = "y"'], "", "zone y has no storage node"),
        (["refs = true"] * 2, "", "exactly one node with refs = true, and has 2"),
        (["refs = false"], "", "and has 0"),
        (['name = "x"'] * 2, "", "2 nodes have the name x"),
        ([""], '[[nodes]]\nhost = "h0"\nname = "x"\nport = 8000', "the folder /var/lib/hedgerow on h0"),
        ([""], '[[nodes]]\nhost = "h0"\nname = "x"\ndata = "d"\nport = 7405', "port 7405 on h0"),
        ([""], '[[nodes]]\nhost = "h:7400"', "host"),
    ],
)
def test_a_mistake_is_named(nodes, top, message):
    with pytest.raises(InvalidInput, match=message):
        parse(*nodes, top=top)


def test_init_writes_a_file_and_private_secrets_and_never_replaces_them(tmp_path):
    command = ["cluster", "init", str(tmp_path), *"abcdef", "--zones", "3", "--data", "/d", "--cores", "4"]
    result = CliRunner().invoke(main, command)
    assert "any 1 of its 3 zones" in result.output
    cluster = config.load(tmp_path / "cluster.toml")
    assert (cluster.tls, cluster.node("d").zone, cluster.node("d").cores) == (True, "zone1", 4)
    token = secrets.Secrets(cluster.secrets).admin_token
    assert token not in result.output
    assert {stat.S_IMODE(file.stat().st_mode) for file in Path(cluster.secrets).iterdir()} == {0o600}
    assert "already exists" in CliRunner().invoke(main, command).output
    assert secrets.Secrets(cluster.secrets).admin_token == token


def test_a_new_host_is_certified_by_the_same_authority(tmp_path):
    made = secrets.create(tmp_path, ["a"])
    authority = x509.load_pem_x509_certificate(made.ca_path.read_bytes())
    made.certify(["10.0.0.9"])
    certificate = x509.load_pem_x509_certificate(made.certificate_path.read_bytes())
    certificate.verify_directly_issued_by(authority)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert {"a", "10.0.0.9"} <= {str(name.value) for name in names}


def test_a_folder_is_refused_by_another_cluster_or_zone(tmp_path):
    ours, theirs = (
        parse(
            "",
            "",
            "",
            top=f'data = "{tmp_path}/data"\nsecrets = "{secrets.create(tmp_path / name, []).folder}"',
        )
        for name in ("ours", "theirs")
    )
    Folder(ours, ours.nodes[0]).mark_joined()
    Folder(ours, ours.nodes[0]).take()
    assert Folder(ours, ours.nodes[0]).has_joined()
    for cluster, position in [(ours, 1), (theirs, 0)]:
        with pytest.raises(InvalidInput, match="another cluster's, machine's or release's"):
            Folder(cluster, cluster.nodes[position]).take()


def test_reserved_ports_are_not_handed_out_again(tmp_path):
    owner = tmp_path / "owner"
    owner.touch()
    blocks = setup.reserve(owner, 100) + setup.reserve(owner, 100)
    owner.unlink()
    assert len(set(blocks)) == 200


@pytest.mark.parametrize(("hosts", "apart"), [(15, []), (16, ["h0"]), (18, ["h0", "h1", "h2"])])
def test_a_list_of_hosts_gives_the_journal_its_own_machine_in_a_large_zone(tmp_path, hosts, apart):
    made = setup.create(tmp_path, {}, [{"host": f"h{n}"} for n in range(hosts)], zones=3)
    assert [node.name for node in made.members()] == ["h0", "h1", "h2"]
    assert [node.name for node in made.nodes if not (node.storage or node.index)] == apart
    served = setup.client_url(made.nodes).removeprefix("hedgerow://").split(",")
    assert served == [f"h{n}:7400" for n in range(len(apart), hosts)]


@pytest.mark.parametrize(
    ("hosts", "zones", "marked", "holders"),
    [
        (1, 1, [], [0]),
        (3, 3, [], [0, 1, 2]),
        (5, 5, [], [0, 1, 2]),
        (6, 3, [], list(range(6))),
        (15, 3, [], list(range(15))),
        (60, 3, [], list(range(3, 18))),
        (6, 3, [5], [3, 4, 5]),
        (3, 3, [0, 1, 2], [0, 1, 2]),
    ],
)
def test_three_zones_hold_the_index_and_marked_machines_come_first(tmp_path, hosts, zones, marked, holders):
    nodes = [{"host": f"h{n}", "index": n in marked} for n in range(hosts)]
    made = setup.create(tmp_path, {}, nodes, zones=zones)
    map = first_map(made)
    assert [n for n, node in enumerate(made.nodes) if map.index_shares(node.id)] == holders
