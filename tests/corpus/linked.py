"""A corpus of clips of each size that the store treats differently, and a store that links to it."""

import os
import shutil
import uuid

import numpy as np
import pyarrow as pa
from click.testing import CliRunner
from corpora import encode, jsonl, wav, write

import hedgerow
from hedgerow.cli import main
from hedgerow.corpus import import_corpus
from hedgerow.format.payloads import LINK
from hedgerow.service.audio import ImportKeyed

CLIPS = {
    "small": wav(1, 0.05),
    "large": wav(2, 1),
    "huge": encode(np.random.default_rng(0).integers(-9999, 9999, 2_200_000).astype(np.int16)),
    "odd é+%41 #?": wav(3, 1),
}
FILES = {f"wavs/{name}.wav": data for name, data in CLIPS.items()} | {
    "all.jsonl": jsonl(*({"id": name, "path": f"wavs/{name}.wav", "text": "hi"} for name in CLIPS))
}


class Linked:
    def __init__(self, address, folder, n):
        self.address, self.store, self.n = address, hedgerow.connect(*address), n
        self.folder, self.place = write(folder / "corpus", FILES), f"lab-{uuid.uuid4().hex[:8]}"
        self.run("link", "add", self.place, self.folder)

    def run(self, *words, status=0):
        environment = {"HEDGEROW_STORE": self.address[0], "HEDGEROW_TOKEN": self.address[1]}
        result = CliRunner().invoke(main, list(map(str, words)), env=environment, catch_exceptions=False)
        assert result.exit_code == status, result.output
        return result.output

    def load(self, into="main", link=True, **options):
        report = import_corpus(self.store, self.folder, self.n[into], link=link, in_order=True, **options)
        assert not report.problems
        return report

    def at(self, ref="main"):
        return self.store.snapshot(self.n[ref])

    def lose_source(self):
        shutil.rmtree(self.folder)

    def forge(self, into, id, link):
        """Writes a row with this link, as a client could that never read the file."""
        self.store.create_branch(self.n[into], exist_ok=True)
        request = ImportKeyed(self.n[into], op_id=uuid.uuid4().hex, upload=os.urandom(8).hex(), promises={})
        return self.store.session.call(
            request, pa.table({"id": [id], "payload": [b"\1" + link.key], LINK: [link.encode()]})
        )


def clips(rows):
    rows = rows.read_all() if isinstance(rows, pa.RecordBatchReader) else rows
    return dict(zip(rows["id"].to_pylist(), rows["payload"].to_pylist(), strict=True))
