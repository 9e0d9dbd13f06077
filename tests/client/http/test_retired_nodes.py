"""A process that has seen the nodes of its URL retired may need them again."""

from hedgerow.api.hosts import MapNews
from hedgerow.client.http.nodes import Nodes


def test_a_client_turns_to_its_own_url_when_all_the_nodes_that_it_knows_are_down():
    given = [("127.0.0.1", port) for port in (1, 2, 3)]
    (nodes := Nodes(given, None)).learn(MapNews("cluster", 1), set(given))
    nodes.learn(MapNews("cluster", 2), {given[2]})
    [last] = nodes.all.values()
    nodes.note_failure(last, ConnectionRefusedError())
    assert nodes._cheapest(last).address in given[:2]
