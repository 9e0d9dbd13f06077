"""An argument of the wrong type is refused with one of our errors, whichever it is."""

import pyarrow as pa

import hedgerow

ODD = [
    None,
    3,
    -1,
    2**70,
    1.5,
    float("nan"),
    True,
    b"x",
    "",
    "\ud800",
    [],
    [3],
    [[1], []],
    [2**70],
    {},
    object(),
]


def test_every_argument_of_every_call(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    store = hedgerow.connect("store")
    main, data = store.create_branch("main"), pa.table({"id": ["a"], "k": [1]})
    main.import_rows(data)
    snapshot = store.pin("main", "pin")
    signed = {"op_id": None, "message": None}
    calls = {
        hedgerow.connect: {"target": "store", "token": None, "timeout": 5, "ca_file": None},
        store.create_branch: {"name": "b", "source": "main", "exist_ok": True, "op_id": None},
        store.branch: {"name": "main"},
        store.delete_branch: {"name": "b", "force": False, "op_id": None},
        store.merge: {"source": "pin", "into": "main", "prefer": None, "dry_run": False, **signed},
        store.pin: {"source": "main", "name": "p", **signed},
        store.snapshot: {"ref": "main"},
        store.log: {"ref": "main", "limit": None, "merged": False},
        store.diff: {"old": "pin", "new": "main"},
        store.review: {"source": "pin", "into": "main", "prefer": None},
        store.review("pin", "main").changes: {"cells": None},
        store.review("pin", "main").sample: {"count": 1},
        store.history: {"ref": "main", "id": "a"},
        store.copy: {"pin": "pin", "to": hedgerow.connect("other"), "name": None},
        store.result: {"op_id": "x"},
        store.enrich: {"trunk": "main", "producer": "e", "keys": ["k"], "fn": lambda _: data, "columns": None}
        | {"where": None, "batch_size": 1, "batch_bytes": 100},
        main.import_rows: {"data": data, **signed},
        main.attach: {"producer": "p", "data": data, "replace": False, **signed},
        snapshot.count: {"column": None, "where": None},
        snapshot.scan: dict.fromkeys(["columns", "shard", "where", "buffer_rows"])
        | {"shuffle": 1, "start": 0},
        snapshot.get: {"ids": ["a"], "columns": None},
        snapshot.take: {"positions": [0], "columns": None, "where": None},
        snapshot.missing: {"producer": "p", "key": "k", "ids": None},
    }
    faults = []
    for call, good in calls.items():
        for name, odd in ((name, odd) for name in good for odd in ODD):
            try:
                if hasattr(result := call(**good | {name: odd}), "__next__"):
                    list(result)
            except hedgerow.HedgerowError:
                pass
            except Exception as error:
                faults.append(f"{call.__name__}({name}={odd!r}): {error!r:.100}")
    assert not faults, "\n".join(faults)
