"""The packs that are inline in a folder's refs, and are not files yet."""

import sqlite3
from contextlib import closing
from pathlib import Path


def inline(folder):
    if not (path := Path(folder, "refs.sqlite")).exists():
        return set()
    with closing(sqlite3.connect(path)) as db:
        return {key[5:] for (key,) in db.execute("SELECT key FROM refs WHERE key LIKE 'pack/%'")}
