"""A client's TLS settings."""

import ssl
from pathlib import Path


def client_tls(
    ca: Path | str | None, certificate: Path | str | None = None, key: Path | str | None = None
) -> ssl.SSLContext:
    """Without `ca` it trusts the system's authorities. Without `key`, the certificate's file holds that too."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if ca:
        tls.load_verify_locations(ca)
    else:
        tls.load_default_certs()
    if certificate:
        tls.load_cert_chain(certificate, key)
    return tls
