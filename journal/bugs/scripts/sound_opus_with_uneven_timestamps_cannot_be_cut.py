"""No part is cut from two Opus files that FFmpeg joined, since the recording is called damaged. 0.7.0 cut them.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` joins nothing.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    Path("list").write_text("file piece.opus\n" * (1 if "--control" in sys.argv else 2))
    for arguments in "-f lavfi -i anoisesrc=d=20:seed=1 piece.opus", "-f concat -i list -c copy talk.opus":
        if subprocess.run(["ffmpeg", "-v", "error", *arguments.split()]).returncode:
            sys.exit(2)
    Path("t.csv").write_text("id,path,start,end\na,talk.opus,1.5,2.5\nb,talk.opus,7.5,8.5\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    status = subprocess.run(command).returncode
sys.exit(int(status != 0))
