"""A client's TLS settings, in the two forms that its libraries take."""

import ssl
from pathlib import Path


class ClientTls(ssl.SSLContext):
    """A context that also keeps what it was made from, since gRPC has a TLS library of its own."""

    roots: bytes | None
    chain: bytes | None
    key: bytes | None


def client_tls(
    ca: Path | str | None, certificate: Path | str | None = None, key: Path | str | None = None
) -> ClientTls:
    """Without `ca` it trusts the system's authorities. Without `key`, the certificate's file holds that too."""
    tls = ClientTls(ssl.PROTOCOL_TLS_CLIENT)
    tls.roots = tls.chain = tls.key = None
    if ca := ca or ssl.get_default_verify_paths().cafile:
        tls.load_verify_locations(ca)
        tls.roots = Path(ca).read_bytes()
    if certificate:
        tls.load_cert_chain(certificate, key)
        tls.chain, tls.key = Path(certificate).read_bytes(), Path(key or certificate).read_bytes()
    return tls
