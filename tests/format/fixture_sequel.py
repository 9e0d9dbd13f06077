"""The calls that follow the story in fixtures of format 2 and later. Changing a call breaks its replay."""

from fixture_story import PINS, Story, plain

import hedgerow

_THIRD = {row["id"]: row for row in PINS["third"]}
_EDITED = [
    _THIRD["a"],
    {column: value for column, value in _THIRD["b"].items() if column != "pitch/f0"},
    _THIRD["c"] | {"lang": "ga"},
    {"id": "e", "payload": b"retaken", "lang": "cy"},
    _THIRD["f"],
    _THIRD["g"],
]
_OVERLAPPED = [
    *_EDITED,
    {"id": "h", "payload": b"h", "lang": "cy", "pitch/f0": 80.0, "vad/speech": False},
    {"id": "i", "payload": b"i", "lang": "en", "pitch/f0": 90.0},
    {"id": "j", "payload": b"j", "lang": "cy", "vad/speech": True},
]
SEQUEL_PINS = {
    "edited": _EDITED,
    "reverted": _EDITED,
    "overlapped": _OVERLAPPED,
    "welsh": [row for row in _OVERLAPPED if row["lang"] == "cy"],
}
"""What each pin holds, in the order of ids."""


class Sequel(Story):
    """It works on branches of its own, so the story's pins and log are the same in every fixture."""

    def tell(self):
        store, edit = self.store, hedgerow.Branch(self.store, "edit")
        self.call("edit", store.create_branch, "edit", "third")
        self.call("edit/remove", edit.remove, ["d"])
        self.call("edit/detach", edit.detach, "pitch", ids=["b"])
        retaken = {"id": ["c", "e"], "payload": [b"c", b"retaken"], "lang": ["ga", "cy"]}
        self.call("edit/replace", edit.import_rows, retaken, replace=True)
        self.call("pin/edited", store.pin, "edit", "edited")

        self.call("slip/remove", edit.remove, ["a"])
        self.call("slip/detach", edit.detach, "review")
        for slip in "slip/remove", "slip/detach":
            self.call(f"{slip}/revert", store.revert, self.answers[slip]["id"], "edit")
        self.call("pin/reverted", store.pin, "edit", "reverted")

        self.call("twin", store.create_branch, "twin", "third")
        h, i, j = ({column: row[column] for column in ("id", "payload", "lang")} for row in _OVERLAPPED[-3:])
        self.rows("edit/rows", "edit", h, i)
        self.attach("edit/pitch", "edit", "pitch", ["h", "i"], f0=[80.0, 90.0])
        self.rows("twin/rows", "twin", h, j)
        self.attach("twin/pitch", "twin", "pitch", ["h"], f0=[80.0])
        self.attach("twin/vad", "twin", "vad", ["h", "j"], speech=[False, True])
        self.call("overlap", store.merge, "twin", "edit")
        self.call("twin/delete", store.delete_branch, "twin")
        self.call("pin/overlapped", store.pin, "edit", "overlapped")
        self.call("pin/welsh", store.pin, "overlapped", "welsh", where="lang == 'cy'")
        return self.answers


def sequel(store):
    """Tell the sequel, or replay it, and return all that the store answered."""
    answers, pins = Sequel(store).tell(), {name: store.snapshot(name) for name in SEQUEL_PINS}
    return {
        "digests": {name: pin.digest() for name, pin in pins.items()},
        "orders": {name: pin.scan(["id"]).read_all()["id"].to_pylist() for name, pin in pins.items()},
        "log": [
            plain(commit) | {"removed": commit.removed, "suppressed": commit.suppressed}
            for commit in store.log("welsh", merged=True)
        ],
        "answers": answers,
    }


def check_contents(store, pins):
    for name, rows in pins.items():
        found = store.snapshot(name).scan().read_all().sort_by("id")
        columns = sorted({*found.column_names, *(column for row in rows for column in row)})
        expected = [{column: row.get(column) for column in columns} for row in rows]
        # Text tells -0.0 from 0.0, and equates NaNs.
        assert repr(found.select(columns).to_pylist()) == repr(expected), name
