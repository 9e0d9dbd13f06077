"""A pin whose supervisions list their languages is copied. The control gives one language, as text."""

import sys
import tempfile

import hedgerow

said = {"id": "s", "recording_id": "r", "start": 0.0, "duration": 1.0, "channel": [0], "text": "hi"}
said |= {"speaker": "x", "gender": "f", "alignment": None, "custom": None}
said["language"] = "en" if "--control" in sys.argv else ["en", "de"]
with tempfile.TemporaryDirectory() as folder:
    lab, laptop = (hedgerow.connect(f"{folder}/{name}") for name in ("lab", "laptop"))
    lab.create_branch("main").import_rows({"id": ["a"], "text": ["hi"], "supervisions": [[said]]})
    lab.pin("main", "v1")
    lab.copy("v1", laptop)
