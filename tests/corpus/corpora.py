"""Builds small corpus files, and imports them."""

import gzip
import io
import json
import tarfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import soundfile

import hedgerow
from hedgerow.corpus import import_corpus

RATE = 8000


def ramp(seconds, first=0):
    """Samples that each say where they are, so that a test can tell exactly what was cut."""
    return (first + np.arange(round(seconds * RATE))).astype(np.int16)


def encode(samples, format="WAV", subtype=None):
    file = io.BytesIO()
    soundfile.write(file, samples, RATE, format=format, subtype=subtype)
    return file.getvalue()


def wav(first=0, seconds=0.1):
    return encode(ramp(seconds, first))


def decode(data, dtype="int16"):
    return soundfile.read(io.BytesIO(data), dtype=dtype)[0].tolist()


def jsonl(*records):
    return "".join(json.dumps(record, ensure_ascii=False) + "\n" for record in records)


def tar(*members):
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w") as archive:
        for name, data in members:
            data = data.encode() if isinstance(data, str) else data
            info = tarfile.TarInfo(name)
            info.size = len(data)
            archive.addfile(info, io.BytesIO(data))
    return file.getvalue()


def parquet(metadata=None, **columns):
    file = io.BytesIO()
    pq.write_table(pa.table(columns, metadata=metadata), file)
    return file.getvalue()


def write(folder, files):
    for name, data in files.items():
        data = data.encode() if isinstance(data, str) else data
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(gzip.compress(data) if name.endswith(".gz") else data)
    return folder


class Lab:
    """A folder of corpus files, and an embedded store to import them into."""

    def __init__(self, root):
        self.folder = root / "corpus"
        self.target = str(root / "store")
        self.store = hedgerow.connect(self.target)

    def load(self, files, path="", into="main", **options):
        """Writes the files, imports `path` among them, and returns the branch's rows by id."""
        write(self.folder, files)
        self.report = import_corpus(self.store, self.folder / path, into, **options)
        return self.rows(into)

    def rows(self, ref="main"):
        return {row.pop("id"): row for row in self.store.snapshot(ref).scan().read_all().to_pylist()}

    def left_out(self):
        return sorted((Path(problem.file).name, problem.line) for problem in self.report.problems)

    def complaints(self):
        return "\n".join(map(str, self.report.problems))

    def notes(self):
        """Without that on clips of unknown length, since many tests give a few letters for audio."""
        return [note for note in self.report.notes if "no known length" not in note]
