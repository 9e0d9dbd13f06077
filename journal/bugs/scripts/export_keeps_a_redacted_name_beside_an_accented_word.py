"""A name is redacted, and a word that stays differs from it only by an accent. The control has no such word."""

import gzip
import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

AGE = "ba" if "--control" in sys.argv else "n\u0103m"
SAID = {"vi": (f"em Nam {AGE} tu\u1ed5i", "Nam")}


def run(command):
    if subprocess.run(
        [Path(sys.executable).with_name("hedgerow"), *command.split(), "--store", "./store"], check=False
    ).returncode:
        sys.exit(2)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("c")
    with Path("c/cuts.jsonl").open("w") as cuts:
        for id, (text, _) in SAID.items():
            with wave.open(f"c/{id}.wav", "wb") as file:
                file.setparams((1, 2, 16000, 0, "NONE", ""))
                file.writeframes(os.urandom(32000))
            sources = [{"type": "file", "channels": [0], "source": f"{id}.wav"}]
            audio = {
                "id": id,
                "sources": sources,
                "sampling_rate": 16000,
                "num_samples": 16000,
                "duration": 1,
            }
            part = {"id": id, "start": 0.0, "duration": 1.0}
            said = part | {"recording_id": id, "text": text, "custom": {"raw_text": text}}
            cut = part | {"channel": 0, "type": "MonoCut", "recording": audio, "supervisions": [said]}
            print(json.dumps(cut), file=cuts)
    run("import c --into main")
    texts = [text.replace(name, "NAME") for text, name in SAID.values()]
    hedgerow.connect("./store").branch("main").import_rows({"id": list(SAID), "text": texts}, replace=True)
    run("export main out --format lhotse")
    kept = False
    for cut in map(json.loads, gzip.decompress(Path("out/cuts.jsonl.gz").read_bytes()).splitlines()):
        print(cut["supervisions"])
        kept |= SAID[cut["id"]][1] in str(cut)
    sys.exit(kept)
