"""A cluster's keys, certificates and tokens, in one folder that only its owner reads."""

import datetime
import hashlib
import ipaddress
import os
import secrets
import ssl
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hedgerow.errors import InvalidInput
from hedgerow.storage.syncing import sync_folder
from hedgerow.util.tls import client_tls

_LIFETIME = datetime.timedelta(days=30 * 365)
"""It may not change, since `Secrets.made_at` reckons back from a certificate's end."""
_NOT_BEFORE = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
"""Far in the past, so that a machine with a wrong clock can still join."""


class Secrets:
    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        self.ca_path = self.folder / "ca.pem"
        self.certificate_path = self.folder / "node.pem"
        self.key_path = self.folder / "node.key"
        self.admin_token_path = self.folder / "admin.token"
        self.founding_permit_path = self.folder / "new-cluster"
        """Present until the cluster first serves. Without it, empty disks make no new cluster unasked."""
        self.founded_path = self.folder / "founded"
        """Present from then on, where the folder can be written."""
        self.peer_secret = _read_secret(self.folder / "peer.secret")
        self.admin_token = _read_secret(self.admin_token_path)

    @property
    def cluster_id(self) -> str:
        """Tells clusters apart: each has an authority of its own."""
        return hashlib.sha256(self.ca_path.read_bytes()).hexdigest()[:12]

    @property
    def made_at(self) -> datetime.datetime:
        """By the authority's certificate, since a copy of a file may have any time."""
        return x509.load_pem_x509_certificate(self.ca_path.read_bytes()).not_valid_after_utc - _LIFETIME

    def server_context(self, mutual: bool = False) -> ssl.SSLContext:
        """A server's TLS settings. With `mutual`, only holders of a node certificate can connect."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.ca_path)
        context.load_cert_chain(self.certificate_path, self.key_path)
        context.num_tickets = 0  # Clients take any input for the start of an answer.
        if mutual:
            context.verify_mode = ssl.CERT_REQUIRED
        return context

    def client_context(self) -> ssl.SSLContext:
        """TLS settings that trust only this cluster, and present the node certificate."""
        return client_tls(self.ca_path, self.certificate_path, self.key_path)

    def certify(self, hosts: Iterable[str]) -> None:
        """Make this copy of the node certificate valid for `hosts` too. Other copies stay valid."""
        names = {_general_name(host) for host in hosts}
        if self.certificate_path.exists():
            current = x509.load_pem_x509_certificate(self.certificate_path.read_bytes())
            covered = set(current.extensions.get_extension_for_class(x509.SubjectAlternativeName).value)
            if names <= covered:
                return
            names |= covered
        authority = _load_key(self.folder / "ca.key")
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _certificate("hedgerow node", _load_key(self.key_path), authority)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(sorted(names, key=str)), critical=False)
        )
        write_private(self.certificate_path, _sign(certificate, authority))


def create(folder: Path | str, hosts: Iterable[str]) -> Secrets:
    """Make the secrets of a new cluster. It refuses to replace those of an existing one."""
    folder = Path(folder)
    if folder.exists() and any(folder.iterdir()):
        raise InvalidInput(f"{folder} is not empty, and may hold another cluster's secrets")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = _new_key(folder / "ca.key")
    _new_key(folder / "node.key")
    signs_certificates = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _certificate("hedgerow authority", authority, authority)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
    )
    for name in ("peer.secret", "admin.token"):
        write_private(folder / name, f"{secrets.token_hex(32)}\n".encode())
    made = Secrets(folder)
    write_private(made.ca_path, _sign(certificate, authority))
    write_private(made.founding_permit_path, b"The node deletes this file once the cluster has started.\n")
    made.certify([*hosts, "localhost", "127.0.0.1"])
    return made


def write_private(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably with a file that only its owner reads."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.", delete=False) as file:
        try:
            if not os.geteuid():  # It may be a node's, which runs as another user.
                like = (path if path.exists() else path.parent).stat()
                with suppress(OSError):  # Some mounts and namespaces allow no other owner.
                    os.fchown(file.fileno(), like.st_uid, like.st_gid)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
            os.replace(file.name, path)
        finally:
            Path(file.name).unlink(missing_ok=True)
    sync_folder(path.parent)


def _read_secret(path: Path) -> str:
    try:
        secret = path.read_text().strip()
    except OSError as error:
        raise InvalidInput(
            f"cannot read {path} ({error.strerror}): copy the secrets folder that `hedgerow cluster init` made"
        ) from None
    if not secret:
        raise InvalidInput(
            f"{path} is empty, which would let anyone in: give every node the same random text"
        )
    return secret


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _new_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = ec.generate_private_key(ec.SECP256R1())
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    write_private(path, key.private_bytes(*encoding))
    return key


def _load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    if not path.exists():
        raise InvalidInput(f"{path} is needed to make a certificate for a new host")
    key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InvalidInput(f"{path} is not an elliptic-curve key")
    return key


def _certificate(
    subject: str, key: ec.EllipticCurvePrivateKey, authority: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, subject)]))
        .issuer_name(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "hedgerow authority")]))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(datetime.datetime.now(datetime.UTC) + _LIFETIME)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key()), critical=False
        )
    )


def _sign(certificate: x509.CertificateBuilder, authority: ec.EllipticCurvePrivateKey) -> bytes:
    return certificate.sign(authority, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
