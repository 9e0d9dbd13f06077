"""Lists the fields of every message and stored record. As a program, it records the list of an unreleased version."""

import pkgutil
import struct
import sys
from importlib import import_module
from pathlib import Path
from typing import get_args

import msgspec
from msgspec import inspect

import hedgerow
from hedgerow import format
from hedgerow.api.hosts import NODE_PROTOCOL, PROTOCOL
from hedgerow.api.outcomes import Failure
from hedgerow.api.release import RELEASE, VERSIONS
from hedgerow.api.request import Request
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node import folder, protocol
from hedgerow.engine.identity import Identity
from hedgerow.format.notes import Notes
from hedgerow.format.records import Ref
from hedgerow.format.segment import Segment

LIST = Path(__file__).with_name("versions") / f"{VERSIONS[-1]}.txt"
IS_RELEASED = VERSIONS[-1] != RELEASE
"""A version is fixed once the package's own number has moved on."""
_PACKAGES = "backup", "cluster", "collect", "engine", "enrich", "format", "index", "service", "storage"
_RECORDS = inspect.StructType | inspect.NamedTupleType | inspect.DataclassType | inspect.TypedDictType


class Listing:
    """Records go by their bare names, so that moving one changes nothing."""

    def __init__(self):
        self.lines = set()
        self.records = {}
        """By class, its description from `msgspec.inspect` and its lines."""

    def add(self, title, *annotations):
        self.lines.add(f"{title}: {' -> '.join(self.name(inspect.type_info(it)) for it in annotations)}")

    def text(self):
        records = ("\n".join(lines) for _, lines in self.records.values())
        return "\n".join([*sorted(self.lines), *sorted(records)]) + "\n"

    def name(self, info):
        kind = type(info).__name__.removesuffix("Type").lower()
        match info:
            case inspect.Metadata():
                return self.name(info.type)
            case inspect.UnionType():
                return " | ".join(sorted(map(self.name, info.types)))
            case inspect.LiteralType():
                return " | ".join(sorted(map(repr, info.values)))
            case inspect.EnumType():
                return " | ".join(repr(it.value) for it in info.cls)
            case inspect.CollectionType():
                return f"list[{self.name(info.item_type)}]"
            case inspect.TupleType():
                return f"tuple[{', '.join(map(self.name, info.item_types))}]"
            case inspect.DictType():
                return f"dict[{self.name(info.key_type)}, {self.name(info.value_type)}]"
        return self._record(info) if isinstance(info, _RECORDS) else kind

    def _record(self, info):
        name = (getattr(info.cls, "__origin__", info.cls)).__name__
        if info.cls not in self.records:
            is_array = getattr(info, "array_like", isinstance(info, inspect.NamedTupleType))
            tag = "" if getattr(info, "tag", None) is None else f", tagged {info.tag!r}"
            lines = [f"record {name}, by {'position' if is_array else 'name'}{tag}"]
            self.records[info.cls] = info, lines
            for it in info.fields:
                default = "" if it.default is msgspec.NODEFAULT else f" = {it.default!r}"
                is_plain = isinstance(it.default, int | float | str | bytes | None)
                suffix = default if is_plain or it.required else " = ..."
                lines.append(f"    {it.encode_name}: {self.name(it.type)}{suffix}")
        return name


def _declared():
    """What the modules of nodes define, and what their classes hold, with the module's name."""
    for package in _PACKAGES:
        prefix = f"{hedgerow.__name__}.{package}"
        names = [it.name for it in pkgutil.walk_packages(import_module(prefix).__path__, f"{prefix}.")]
        for name in (it for it in names if not it.endswith("__main__")):
            for value in list(vars(import_module(name)).values()):
                if not isinstance(value, type):
                    yield name, value
                elif value.__module__ == name:
                    yield from ((name, it) for it in (value, *vars(value).values()))


def _decoded_type(value):
    decoder = getattr(value, "__self__", value) if callable(value) else value
    return decoder.type if isinstance(decoder, msgspec.msgpack.Decoder) else None


def among_nodes():
    listing = Listing()
    listing.add("map", Map)
    for module, value in _declared():
        if isinstance(value, Method):
            listing.add(f"call {value._role} {value.name}", *get_args(value.__orig_class__))
        elif module.startswith("hedgerow.cluster.") and (decoded := _decoded_type(value)):
            listing.add("decoded", decoded)
    return listing


def _requests():
    return [it for _, it in _declared() if isinstance(it, type) and issubclass(it, Request)]


def lenient():
    """The records that a node may be sent, and whose unknown fields it would drop.

    Clients must skip what is added to an answer. A stored record is guarded by the version of the stored format.
    """
    received, excused = among_nodes(), Listing()
    for request in _requests():
        received.add("request", request)
        excused.add("answer", request.answer)
    excused.add("stored", Ref, Segment, Notes, Identity)
    return [
        kind
        for kind, (info, _) in received.records.items()
        if kind not in excused.records
        and not getattr(info, "forbid_unknown_fields", isinstance(info, inspect.NamedTupleType))
    ]


def everything():
    listing = among_nodes()
    listing.lines |= {
        f"protocols: {PROTOCOL} for clients, {NODE_PROTOCOL} among nodes",
        f"stored format: {format.VERSION}",
        f"mark of a node's folder: {folder._ENDING}",
    }
    for it in Failure, protocol.Status, protocol.Usage, protocol.Waiver:
        listing.name(inspect.type_info(it))
    for request in _requests():
        listing.add("request", request, request.answer)
    for _, value in _declared():
        if isinstance(value, msgspec.StructMeta) and value.__struct_config__.array_like:
            listing.name(inspect.type_info(value))
        elif decoded := _decoded_type(value):
            listing.add("decoded", decoded)
        elif isinstance(value, struct.Struct):
            listing.lines.add(f"packed: {value.format}")
    return listing


def record():
    if IS_RELEASED:
        sys.exit(f"{VERSIONS[-1]} is released, and its list is fixed. Add {RELEASE} to VERSIONS first.")
    LIST.write_text(everything().text())


if __name__ == "__main__":
    record()
