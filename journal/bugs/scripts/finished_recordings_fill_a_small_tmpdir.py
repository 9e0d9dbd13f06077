"""An import keeps recordings that it has finished with until TMPDIR is full, and then blames its source.

It needs root, for a small tmpfs. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
`--control` has room for them all.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOM = "1g" if "--control" in sys.argv else "200m"

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("tmp")
    for step in "ffmpeg -v error -f lavfi -i sine=d=60 0.ogg", f"mount -t tmpfs -o size={ROOM} none tmp":
        if subprocess.run(step.split()).returncode:
            sys.exit(2)
    try:
        for number in range(1, 60):
            os.link("0.ogg", f"{number}.ogg")
        Path("t.csv").write_text("path,start,end\n" + "".join(f"{n}.ogg,1.5,2.5\n" for n in range(60)))
        command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=s"]
        status = subprocess.run(command, env=os.environ | {"TMPDIR": f"{folder}/tmp"}).returncode
    finally:
        subprocess.run(["umount", "tmp"])
sys.exit(int(status != 0))
