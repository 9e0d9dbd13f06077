"""An earlier release pins a subset under an op id, and this one repeats the command.

Its argument is the earlier `hedgerow` program. --control writes the number with fewer digits.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

EARLIER = next((it for it in sys.argv[1:] if it != "--control"), None) or sys.exit(2)
NUMBER = "0.1" if "--control" in sys.argv else f"{0.1:.17g}"
WRITE = (
    "import hedgerow; hedgerow.connect('store').create_branch('main').import_rows({'id': ['a'], 'x': [0.5]})"
)
PIN = ["pin", "main", "v1", "--where", f"x > {NUMBER}", "--op-id", "split", "--store", "./store"]

with tempfile.TemporaryDirectory() as folder:
    for command in [Path(EARLIER).with_name("python"), "-c", WRITE], [EARLIER, *PIN], [EARLIER, *PIN]:
        if subprocess.call(command, cwd=folder):
            sys.exit(2)
    sys.exit(subprocess.call(["hedgerow", *PIN], cwd=folder) != 0)
