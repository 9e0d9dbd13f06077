"""A Persian name is redacted. The text spells it with a space, and `custom` with a half space."""

import gzip
import json
import os
import subprocess
import sys
import tempfile
import wave
from pathlib import Path

import hedgerow

GAP, SIGN = (" ", "") if "--control" in sys.argv else ("\u200c", "\u2122")
FIRST, LAST = "\u062d\u0633\u0646", "\u0632\u0627\u062f\u0647"
SAID = {"fa": (f"dr {FIRST} {LAST}", f"{FIRST} {LAST}"), "en": ("we use Zorblax", "Zorblax")}
RAW = {"fa": f"dr {FIRST}{GAP}{LAST}", "en": f"We use Zorblax{SIGN}."}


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
            said = part | {"recording_id": id, "text": text, "custom": {"raw_text": RAW[id]}}
            cut = part | {"channel": 0, "type": "MonoCut", "recording": audio, "supervisions": [said]}
            print(json.dumps(cut), file=cuts)
    run("import c --into main")
    texts = [text.replace(name, "NAME") for text, name in SAID.values()]
    hedgerow.connect("./store").branch("main").import_rows({"id": list(SAID), "text": texts}, replace=True)
    run("export main out --format lhotse")
    kept = False
    for cut in map(json.loads, gzip.decompress(Path("out/cuts.jsonl.gz").read_bytes()).splitlines()):
        print(cut["supervisions"])
        kept |= SAID[cut["id"]][1].split()[0] in str(cut)
    sys.exit(kept)
