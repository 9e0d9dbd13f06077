"""A node's connection to the ref store that its cluster file describes."""

from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.secrets import Secrets
from hedgerow.storage.etcd import EtcdRefs
from hedgerow.tls import client_tls


def connect_refs(cluster: Cluster, me: Node) -> EtcdRefs:
    """Connect through the member in this node's zone, or through the others while it is away."""
    if etcd := cluster.etcd:
        return EtcdRefs(etcd.endpoints, client_tls(etcd.ca, etcd.certificate, etcd.key))
    members = cluster.members()
    mine = next(position for position, node in enumerate(members) if node.zone == me.zone)
    urls = [f"https://{node.address('etcd')}" for node in members[mine:] + members[:mine]]
    return EtcdRefs(urls, Secrets(cluster.secrets).client_context())
