"""TLS settings: a client's, and the choice of cipher."""

import ctypes
import math
import ssl
from ctypes import c_int, c_void_p
from functools import cache
from pathlib import Path
from time import perf_counter

import aiofastnet

# ------------------------------------------------------------------------------------------------------------
# A client's TLS settings.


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


# ------------------------------------------------------------------------------------------------------------
# Choosing the cipher of TLS 1.3, which Python's `ssl` cannot. See `journal/a-writes-bytes.md`.
#
# It reaches a context's `SSL_CTX` as aiofastnet does, and so does nothing where that cannot run natively.

_CHACHA, _AES = "TLS_CHACHA20_POLY1305_SHA256", "TLS_AES_256_GCM_SHA384"
_RECORD_BYTES = 16 << 10
_TRIALS = 20
_OP_PRIORITIZE_CHACHA = 1 << 21


def with_quicker_cipher(tls: ssl.SSLContext) -> ssl.SSLContext:
    """Puts ChaCha20 before AES-256 if that is clearly quicker here, as with OpenSSL 3.0 and AVX-512.

    A server then chooses it, so its callers should run on like machines. It enables no suite that was not enabled.
    """
    suites = [each["name"] for each in tls.get_ciphers() if each["protocol"] == "TLSv1.3"]
    if aiofastnet.OPENSSL_DYN_LIBS and suites[:1] == [_AES] and _CHACHA in suites and _is_chacha_quicker():
        ordered = ":".join(sorted(suites, key=_CHACHA.__ne__))
        context = c_void_p.from_address(id(tls) + object.__basicsize__)
        _library().SSL_CTX_set_ciphersuites(context, ordered.encode())
    return tls


def granting_quicker_cipher(tls: ssl.SSLContext) -> ssl.SSLContext:
    """Has a server choose ChaCha20 only if that is quicker here, and the caller has put it first too."""
    if aiofastnet.OPENSSL_DYN_LIBS and _is_chacha_quicker():
        tls.options |= _OP_PRIORITIZE_CHACHA
    return tls


@cache
def _library() -> ctypes.CDLL:
    assert aiofastnet.OPENSSL_DYN_LIBS
    library = ctypes.CDLL(aiofastnet.OPENSSL_DYN_LIBS.libssl)
    library.EVP_CIPHER_CTX_new.restype = library.EVP_get_cipherbyname.restype = c_void_p
    return library


@cache
def _is_chacha_quicker() -> bool:
    return 1.1 * _record_seconds(b"chacha20-poly1305") < _record_seconds(b"aes-256-gcm")


def _record_seconds(name: bytes) -> float:
    """The least time that the cipher takes for a record. It is infinite if this OpenSSL will not use it."""
    library, least = _library(), math.inf
    state, cipher = c_void_p(library.EVP_CIPHER_CTX_new()), c_void_p(library.EVP_get_cipherbyname(name))
    record, size = ctypes.create_string_buffer(_RECORD_BYTES), ctypes.byref(c_int())
    if state and cipher and library.EVP_EncryptInit_ex(state, cipher, None, bytes(32), bytes(12)) == 1:
        for _ in range(_TRIALS):
            began = perf_counter()
            library.EVP_EncryptUpdate(state, record, size, record, _RECORD_BYTES)
            least = min(least, perf_counter() - began)
    library.EVP_CIPHER_CTX_free(state)
    library.ERR_clear_error()
    return least
