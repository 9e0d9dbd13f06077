"""What a page's address asks for."""

import re
from dataclasses import dataclass

from hedgerow import InvalidInput, Snapshot, Store


@dataclass(frozen=True)
class Query:
    fields: dict[str, list[str]]

    def text(self, name: str) -> str:
        return self.fields.get(name, [""])[0]

    def number(self, name: str) -> int:
        if not re.fullmatch("[0-9]{0,15}", text := self.text(name)):
            raise InvalidInput(f"{name} must be a whole number, not {text!r:.40}")
        return int(text or 0)

    def snapshot(self, store: Store) -> Snapshot:
        """Links name the commit too, so that a branch does not move between a table and its clips or next page."""
        return store.snapshot(self.text("at") or self.text("ref"))
