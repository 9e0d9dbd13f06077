"""A name is redacted from transcripts in Hindi, Bengali and Tamil. The control's are in Latin letters."""

import gzip
import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

if "--control" in sys.argv:
    SAID = {"hi": ("mera naam raam hai", "raam"), "bn": ("aamaar naam raam", "raam")}
else:
    SAID = {
        "hi": ("मेरा नाम राम है", "राम"),
        "bn": ("আমার নাম রাম", "রাম"),
        "ta": ("வணக்கம் என் பெயர் குமார்", "குமார்"),
    }


def run(command):
    if subprocess.run(["hedgerow", *command.split(), "--store", "./store"], check=False).returncode:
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
