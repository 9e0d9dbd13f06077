"""Renaming a class or a field must not change what op records hold. The values come from release 0.3.0."""

import pytest

from hedgerow import errors
from hedgerow.api.outcomes import Failure
from hedgerow.service import handlers, messages, registry  # noqa: F401
from hedgerow.service.audio import ImportKeyed
from hedgerow.service.fingerprints import STORED_NAMES, fingerprint

GOLDEN = [
    (messages.CreateRef("branch", "a", None, op_id="o"), "8df4569acbc872b19c4e53a1e4317cca"),
    (messages.CreateRef("pin", "a", "b", True, op_id="o", message="m"), "dc43a6a9c7b0ff40961c146f630660b2"),
    (messages.DeleteBranch("a", False, op_id="o"), "555c149d8c6b3929c5d44219ba48d8d1"),
    (messages.DeleteBranch("a", True, op_id="o"), "992e2b198f9aeecae73222fd08298de2"),
    (messages.ImportRows("a", op_id="o", author="x", is_failover=True), "362145e64d01c2d52f7043f3a6c85119"),
    (ImportKeyed("a", op_id="o", upload="0" * 16, promises={}), "362145e64d01c2d52f7043f3a6c85119"),
    (messages.Attach("a", "p", "replace", op_id="o"), "e99252a4d811dddb0d48650e77a78447"),
    (messages.Merge("a", "b", "into", op_id="o"), "04f16d639deae2e2b068dad9b7da34e1"),
]
OF_THE_LINEAGE = {
    messages.CreateRef: "where_text",
    messages.ImportRows: "sources",
    messages.Attach: "function",
}
"""These change no cell, so a rerun from another path or module is the same request."""
ERRORS = {
    "HedgerowError": errors.HedgerowError,
    "InvalidInput": errors.InvalidInput,
    "Unauthorized": errors.Unauthorized,
    "NotFound": errors.NotFound,
    "AlreadyExists": errors.AlreadyExists,
    "NotMerged": errors.NotMerged,
    "OpIdReused": errors.OpIdReused,
    "Unavailable": errors.Unavailable,
}


@pytest.mark.parametrize(("asked", "expected"), GOLDEN)
def test_a_request_keeps_its_hash(asked, expected):
    assert fingerprint(asked, "d").hex() == expected


def test_every_operation_has_stored_names_for_all_its_fields():
    operations = [kind for kind in registry.REQUESTS.values() if issubclass(kind, messages.Operation)]
    assert set(operations) == set(STORED_NAMES)
    for kind, (_, fields) in STORED_NAMES.items():
        how_sent = {"upload", "promises", "sent_after", "former_digests"} if kind is ImportKeyed else set()
        unhashed = {"op_id", "author", "is_failover", "ticket", "message", *how_sent}
        unhashed |= {field for owner, field in OF_THE_LINEAGE.items() if issubclass(kind, owner)}
        assert set(fields) == set(kind.__struct_fields__) - unhashed


@pytest.mark.parametrize(("name", "kind"), ERRORS.items())
def test_a_refusal_keeps_its_name(name, kind):
    class Special(kind):
        pass

    assert Failure.of(Special("why")) == Failure(name, "why")
    assert type(Failure(name, "why").exception()) is kind
