"""Keeps the nodes of an operator's cluster file those of the map."""

import re
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from hedgerow.cluster.settings import config
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.cluster.settings.setup import Settings, table

_HEAD = r"(?:[ \t]*#.*\n)*[ \t]*\["
"""A table begins with the comments right above it."""
_NODE = re.compile(rf"(?m)^{_HEAD}\[\s*nodes\s*\]\].*\n(?:(?!{_HEAD}).*\n)*")
_INHERITED = "data", "cores", "index"


def rewrite(path: Path, wanted: Mapping[str, Settings]) -> None:
    """`wanted` are by id. An entry that stays is left as it is, and a successor inherits its own settings."""
    ids = [node.id for node in config.load(path).nodes]
    if set(ids) == wanted.keys():
        return
    old = tomllib.loads(text := path.read_text())
    by_name = {entry.get("name", entry["host"]): entry for entry in old["nodes"]}
    added = [_entry(new, by_name.get(new["name"], {})) for id, new in wanted.items() if id not in ids]
    kept = [entry for id, entry in zip(ids, old["nodes"], strict=True) if id in wanted]
    new: dict[str, Any] = old | {"founded": True, "nodes": kept + added}
    stays = (id in wanted for id in ids)
    text = _NODE.sub(lambda entry: entry[0] * next(stays), text + "\n")
    text = "founded = true\n" * ("founded" not in old) + text.rstrip() + "\n" + _tables(added)
    if not _means(text, new):  # As with nodes in an inline array. Only the comments are lost.
        plain = {key: it for key, it in new.items() if not isinstance(it, dict | list)}
        others = (f"\n[{key}]\n{table(it)}" for key, it in new.items() if isinstance(it, dict))
        text = table(plain) + "".join(others) + _tables(new["nodes"])
    config.parse(text, path.parent)
    write_private(path, text.encode())


def _entry(new: Settings, forerunner: Settings) -> dict[str, Any]:
    return {**new, **{key: it for key, it in forerunner.items() if key in _INHERITED}}


def _tables(nodes: list[dict[str, Any]]) -> str:
    return "".join(f"\n[[nodes]]\n{table(node)}" for node in nodes)


def _means(text: str, settings: Mapping[str, Any]) -> bool:
    try:
        return tomllib.loads(text) == settings
    except tomllib.TOMLDecodeError:
        return False
