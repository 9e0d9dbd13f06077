"""After Ctrl-C, an import goes on decoding whole recordings. Ended harder, it leaves them in TMPDIR.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has recordings of a minute.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import hedgerow

MINUTES = 1 if "--control" in sys.argv else 60

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("tmp")
    for arguments in (
        "-f lavfi -i anoisesrc=d=60:r=16000 -b:a 24k minute.opus",
        f"-stream_loop {MINUTES - 1} -i minute.opus -c copy long.webm",
    ):
        if subprocess.run(["ffmpeg", "-v", "error", *arguments.split()]).returncode:
            sys.exit(2)
    for number in range(16):
        os.link("long.webm", f"{number}.webm")
    Path("t.csv").write_text("id,path,start,end\n" + "".join(f"p{n},{n}.webm,1.5,4.5\n" for n in range(16)))
    store = hedgerow.connect("store")
    command = [Path(sys.executable).with_name("hedgerow"), "import", "t.csv", "--into=main", "--store=store"]
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": f"{folder}/tmp"}) as process:
        while not store.branches() and process.poll() is None:
            time.sleep(0.01)
        time.sleep(0.2)
        process.send_signal(signal.SIGINT)
        began = time.monotonic()
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            process.terminate()
    seconds, left = time.monotonic() - began, sum(each.stat().st_size for each in Path("tmp").rglob("*"))
print(f"status {process.returncode}, {seconds:.0f} s after Ctrl-C, with {left >> 20} MiB left in TMPDIR")
sys.exit(int(seconds > 20))
