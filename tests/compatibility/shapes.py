"""Describes every request and its answer as plain data. As a program, it prints those of the release that it finds."""

import json

import msgspec
from msgspec import inspect


def of_requests():
    import hedgerow.service.handlers  # noqa: F401
    from hedgerow.api.outcomes import Failure
    from hedgerow.service.registry import REQUESTS

    return {
        name: {"request": shape(request), "answer": shape(request.answer), "refusal": shape(Failure)}
        for name, request in REQUESTS.items()
    }


def shape(annotation):
    return _shape(inspect.type_info(annotation), ())


def _shape(info, within):
    kind = type(info).__name__
    match info:
        case inspect.Metadata():
            return _shape(info.type, within)
        case (
            inspect.StructType()
            | inspect.NamedTupleType()
            | inspect.DataclassType()
            | inspect.TypedDictType()
        ):
            if info.cls in within:
                return {"kind": "Recursion"}
            return {
                "kind": "Record",
                "tag": getattr(info, "tag", None),
                "is_array": getattr(info, "array_like", kind == "NamedTupleType"),
                "is_closed": getattr(info, "forbid_unknown_fields", False),
                "fields": {it.encode_name: _shape(it.type, (*within, info.cls)) for it in info.fields},
                "required": [it.encode_name for it in info.fields if it.required],
            }
        case inspect.UnionType():
            return {"kind": "Union", "members": [_shape(it, within) for it in info.types]}
        case inspect.LiteralType():
            return {"kind": "Union", "members": [{"kind": f"Literal {it!r}"} for it in info.values]}
        case inspect.EnumType():
            return {"kind": "Union", "members": [{"kind": f"Literal {it.value!r}"} for it in info.cls]}
        case inspect.CollectionType():
            return {"kind": "List", "parts": [_shape(info.item_type, within)]}
        case inspect.TupleType():
            return {
                "kind": f"Tuple of {len(info.item_types)}",
                "parts": [_shape(it, within) for it in info.item_types],
            }
        case inspect.DictType():
            return {"kind": kind, "parts": [_shape(info.key_type, within), _shape(info.value_type, within)]}
    return {"kind": kind}


def breaks(old, new, reader, where=""):
    """What is no mere addition, or would stop the `reader` ("old" or "new") from decoding what the other sends."""
    sent, read = (new, old) if reader == "old" else (old, new)
    if "Union" in (old["kind"], new["kind"]):
        for member in _members(sent):
            pairs = [(it, member) if reader == "old" else (member, it) for it in _members(read)]
            tries = [list(breaks(*pair, reader, where)) for pair in pairs]
            if all(tries):
                yield f"{where}: the {reader} release cannot read a {member.get('tag') or member['kind']}"
    elif any(old.get(key) != new.get(key) for key in ("kind", "tag", "is_array")):
        yield f"{where}: its type has changed"
    elif old["kind"] == "Record":
        names = list(old["fields"])
        if lost := set(names) - set(new["fields"]):
            yield f"{where}: {sorted(lost)} are gone"
        elif old["is_array"] and list(new["fields"])[: len(names)] != names:
            yield f"{where}: its fields have moved"
        if lacking := set(read["required"]) - set(sent["fields"]):
            yield f"{where}: {sorted(lacking)} need defaults"
        if read["is_closed"] and (unknown := set(sent["fields"]) - set(read["fields"])):
            yield f"{where}: the {reader} release refuses {sorted(unknown)}"
        for name in filter(new["fields"].__contains__, names):
            yield from breaks(old["fields"][name], new["fields"][name], reader, f"{where}.{name}")
    else:
        for pair in zip(old.get("parts", ()), new.get("parts", ()), strict=True):
            yield from breaks(*pair, reader, where)


def _members(of):
    return [it for member in of["members"] for it in _members(member)] if of["kind"] == "Union" else [of]


if __name__ == "__main__":
    print(json.dumps(msgspec.to_builtins(of_requests())))
