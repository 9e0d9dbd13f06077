"""A client follows the cluster's machines, unless its URL asks for something else."""

import pytest

from hedgerow.api.hosts import MapNews
from hedgerow.client.http.nodes import Nodes


def addresses(ports):
    return {("127.0.0.1", int(port)) for port in ports}


@pytest.mark.parametrize(
    "given, maps, called",
    [
        ("123", ["123", "12345", "345"], "345"),
        ("1", ["123"], "1"),
        ("89", ["123"], "89"),
        ("19", ["12"], "129"),
    ],
    ids=["all", "one node", "tunnels", "an unknown one"],
)
def test_whom_it_calls(given, maps, called):
    nodes = Nodes(addresses(given), None)
    for version, ports in enumerate(maps, 1):
        nodes.learn(MapNews("o", version), addresses(ports))
    assert nodes.all.keys() == addresses(called)
    assert all(node.is_down for address, node in nodes.all.items() if address not in addresses(given))


def test_it_takes_no_older_map_and_sends_no_token_off_the_machine_without_tls():
    nodes = Nodes(addresses("12"), None)
    nodes.learn(MapNews("o", 5), addresses("123") | {("elsewhere.invalid", 1)})
    nodes.learn(MapNews("o", 4), addresses("12"))
    assert nodes.all.keys() == addresses("123") and "o 5" in nodes.map_header


@pytest.mark.parametrize("text", [b"", b"o", b"o x", b"\xff 1", b"o " + b"9" * 5000])
def test_a_malformed_header_says_nothing(text):
    assert MapNews.parse(text) == MapNews()
