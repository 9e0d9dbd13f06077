"""3,000 aligned cuts get a new column, and are copied. The control gives them that column from the start."""

import json
import sys
import tempfile
import time

import hedgerow

ROWS = 3000
WORDS = [f"w{at}" for at in range(30)]


def seconds(is_corrected):
    text, ids = " ".join(WORDS), [f"u{at}" for at in range(ROWS)]
    said = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0, "channel": [0], "text": text}
    said |= {"speaker": "x", "language": "en", "gender": "f", "custom": json.dumps({"raw": text})}
    said["alignment"] = json.dumps({"word": [[word, 0, 0.1] for word in WORDS]})
    rows, split = {"id": ids, "text": [text] * ROWS, "supervisions": [[said]] * ROWS}, {"split": ["a"] * ROWS}
    with tempfile.TemporaryDirectory() as folder:
        lab, laptop = (hedgerow.connect(f"{folder}/{name}") for name in ("lab", "laptop"))
        main = lab.create_branch("main")
        main.import_rows(rows if is_corrected else rows | split)
        main.import_rows({"id": ids} | split, replace=True)
        lab.pin("main", "v1")
        began = time.process_time()
        lab.copy("v1", laptop)
        return time.process_time() - began


plain, corrected = seconds(False), seconds("--control" not in sys.argv)
print(f"{plain:.1f} s, and {corrected:.1f} s once corrected")
sys.exit(corrected > 5 * plain)
