"""A corpus is replaced, manifest and clips, once an import has read the manifest. It stores old text with new audio.

Exits with 1 while the bug shows. `--control` leaves the corpus alone.
"""

import sys
import tempfile
import wave
from contextlib import suppress
from pathlib import Path

import hedgerow
from hedgerow.corpus import import_corpus


def publish(folder, first):
    """Returns the text of each clip, by its bytes. Each edition numbers its clips from 0."""
    folder.mkdir()
    said, lines = {}, ["path,text"]
    for number in range(5):
        with wave.open(str(clip := folder / f"clip-{number}.wav"), "wb") as file:
            file.setparams((1, 2, 16000, 0, "NONE", ""))
            file.writeframes(bytes([first + number]) * 16000 * (1 + first))
        said[clip.read_bytes()] = text = f"sentence {first + number}"
        lines.append(f"{clip.name},{text}")
    (folder / "train.csv").write_text("\n".join(lines))
    return said


with tempfile.TemporaryDirectory() as top:
    corpus, later = Path(top, "corpus"), Path(top, "later")
    said = publish(corpus, 0) | publish(later, 10)

    def republish(report):
        if later.exists() and "--control" not in sys.argv:
            corpus.rename(Path(top, "earlier"))
            later.rename(corpus)

    store = hedgerow.connect(f"{top}/store")
    store.create_branch("main")
    with suppress(hedgerow.SourceChanged):
        report = import_corpus(store, corpus, into="main", on_progress=republish)
        print(f"{report.added} added, {report.left_out} left out, notes: {report.notes}")
    rows = store.snapshot("main").scan().read_all().to_pylist()
    wrong = [row["id"] for row in rows if said[row["payload"]] != row["text"]]
    print("rows with the text of other audio:", wrong)
    sys.exit(1 if wrong else 0)
