"""Signatures of version 4, for the requests to S3 that obstore cannot make."""

import hashlib
import hmac
import time

_NO_BODY = hashlib.sha256().hexdigest()


def signed_get(
    host: str, path: str, query: str, region: str, key_id: str, secret: str, session_token: str = ""
) -> dict[str, str]:
    """The headers of a GET. Its path and its query are quoted already, and the query is sorted."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": host, "x-amz-content-sha256": _NO_BODY, "x-amz-date": now}
    if session_token:
        headers["x-amz-security-token"] = session_token
    signed, scope = ";".join(headers), (now[:8], region, "s3", "aws4_request")
    lines = ["GET", path, query, *map(":".join, headers.items()), "", signed, _NO_BODY]
    digest = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    key = f"AWS4{secret}".encode()
    for step in (*scope, "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), digest])):
        key = hmac.new(key, step.encode(), "sha256").digest()
    fields = f"Credential={'/'.join([key_id, *scope])}, SignedHeaders={signed}, Signature={key.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}
