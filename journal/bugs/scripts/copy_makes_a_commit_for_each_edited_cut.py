"""One write anonymises the speakers of all cuts' supervisions, and the words of every other one.

The control changes the words of all.
"""

import sys
import tempfile
import time

import hedgerow

ROWS = 600


def cut(at, text, speaker):
    said = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0, "channel": [0], "text": text}
    said |= {"speaker": speaker, "language": "en", "gender": "f", "alignment": None, "custom": None}
    return [said | {"id": f"s{at}"}]


with tempfile.TemporaryDirectory() as folder:
    lab, laptop = (hedgerow.connect(f"{folder}/{name}") for name in ("lab", "laptop"))
    main, ids = lab.create_branch("main"), [f"u{at}" for at in range(ROWS)]
    said = [cut(at, "hello", "Zelda") for at in range(ROWS)]
    main.import_rows({"id": ids, "text": ["hello"] * ROWS, "speaker": ["Zelda"] * ROWS, "supervisions": said})
    said = [cut(at, "hi" if at % 2 or "--control" in sys.argv else "hello", "p1") for at in range(ROWS)]
    main.import_rows({"id": ids, "supervisions": said}, replace=True)
    lab.pin("main", "v1")
    began = time.monotonic()
    lab.copy("v1", laptop)
    print(f"{time.monotonic() - began:.1f} s,", commits := len(list(laptop.log("v1"))), "commits")
    sys.exit(commits > ROWS // 10)
