"""Every request passes the screen for restricted refs. A new field of text fails here until it is classed."""

import asyncio
from types import SimpleNamespace

import msgspec.inspect
import pytest

from hedgerow import Unauthorized
from hedgerow.api.access import Caller
from hedgerow.service import handlers, registry  # noqa: F401
from hedgerow.service.messages import Operation
from hedgerow.service.registry import NAMING

NO_REFS = {
    "after",
    "column",
    "columns",
    "error",
    "failed",
    "id",
    "inputs",
    "key",
    "keys",
    "known_inputs",
    "line",
}
NO_REFS |= {"producer", "seed", "sized", "succeeds", "token", "upload", "worker"}
RULED_BY_THE_HANDLER = {
    ("GetResult", "op_id"),  # By the mark in the op record.
    ("BarTries", "op_id"),
    ("GetRef", "name"),  # Names stay visible.
    ("Check", "name"),
}
SECRET = "ldc/x"


def examples(type, path=()):
    """A value with no secret, and then for each field of text its path, and a value with the secret there."""
    if isinstance(type, msgspec.inspect.StrType):
        return "open", [(path, SECRET)]
    if isinstance(type, msgspec.inspect.UnionType):
        each = [examples(it, path) for it in type.types]
        return each[0][0], [secret for _, secrets in each for secret in secrets]
    if hasattr(type, "item_type"):
        return [], [(at, [value]) for at, value in examples(type.item_type, path)[1]]
    if isinstance(type, msgspec.inspect.DictType):
        return {}, [
            (at, {}) for part in (type.key_type, type.value_type) for at, _ in examples(part, path)[1]
        ]
    if isinstance(type, msgspec.inspect.TupleType):
        return (), [(at, (value,)) for it in type.item_types for at, value in examples(it, path)[1]]
    if not hasattr(type, "fields"):
        return 0, []
    fields = {it.name: examples(it.type, (*path, it.name)) for it in type.fields}
    plain = {name: value for name, (value, _) in fields.items()}
    secrets = [
        (at, type.cls(**plain | {name: it})) for name, (_, found) in fields.items() for at, it in found
    ]
    return type.cls(**plain), secrets


def is_refused(request):
    caller = Caller("outsider", "admin", ("*",), barred=("ldc/",))
    try:
        asyncio.run(registry.serve(SimpleNamespace(role=b""), None, caller, request, SimpleNamespace()))
    except Unauthorized as refusal:
        return "--reads" in str(refusal)
    except Exception:  # It reached its handler, which has no engine.
        return False
    return False


@pytest.mark.parametrize("kind", registry.REQUESTS.values(), ids=lambda kind: kind.__name__)
def test_a_request_that_names_a_restricted_ref_never_reaches_its_handler(kind):
    plain, secrets = examples(msgspec.inspect.type_info(kind))
    assert not is_refused(plain)
    if plain.access == "admin" and plain.target is None:
        return  # Whoever may send it reads all.
    if issubclass(kind, Operation):
        assert [request for _, request in secrets if request.target == SECRET and is_refused(request)]
        return
    for path, request in secrets:
        if path[0] == "deletes":  # Each is admitted as an operation.
            continue
        if path[-1] in NAMING:
            assert is_refused(request), path
        else:
            assert path[-1] in NO_REFS or (kind.__name__, path[-1]) in RULED_BY_THE_HANDLER, path
