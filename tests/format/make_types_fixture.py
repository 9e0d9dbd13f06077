"""Writes a store of format 1 with the types that later formats treat otherwise. Run it with release 0.3.0."""

import sqlite3
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np
import pandas
import pyarrow as pa

import hedgerow

FIXTURE = Path(__file__).parent / "fixtures" / "v1-types.tar.gz"
MELS = pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(18, dtype="float32").reshape(3, 2, 3))


def tell(store):
    """The ids of the commits."""
    main = store.create_branch("main", op_id="main")
    frame = pandas.DataFrame(
        {"id": list("abc"), "at": [{"stop": 2, "start": n} for n in range(3)]}, [7, 3, 4]
    )
    commits = [
        main.import_rows(frame, op_id="rows"),
        main.attach("mel", pa.table({"id": list("abc"), "bins": MELS}), op_id="mel"),
        main.attach("q", {"id": ["a"], "scores": [{"snr": 1, "mos": 2}]}, op_id="first"),
        main.attach("q", {"id": ["a"], "scores": [{"snr": 3, "mos": 4}]}, replace=True, op_id="second"),
    ]
    store.pin("main", "run", op_id="run")
    return [commit.id for commit in commits]


def main():
    with tempfile.TemporaryDirectory() as scratch:
        folder, refs = Path(scratch, "store"), Path(scratch, "refs.sqlite")
        store = hedgerow.connect(folder)
        print(tell(store), store.snapshot("run").digest())
        with closing(sqlite3.connect(folder / "refs.sqlite")) as database:
            database.execute("VACUUM INTO ?", (str(refs),))
        with tarfile.open(FIXTURE, "w:gz") as packed:
            packed.add(refs, refs.name)
            packed.add(folder / "objects", "objects")


if __name__ == "__main__":
    main()
