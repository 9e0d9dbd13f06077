"""An import from sshfs stops with `SourceChanged` when the kernel forgets its files, though nothing has changed.

It needs root, `sshfs` and `sftp-server`, and uses no network. A remount makes the kernel forget this one mount's files,
as a want of memory does. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
With `--control` nothing is forgotten.
"""

import io
import os
import shutil
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
import wave
from pathlib import Path

SERVER = shutil.which("sftp-server", path=f"{os.environ['PATH']}:/usr/lib/openssh")
if not (SERVER and shutil.which("sshfs")):
    sys.exit(2)


def write_shard(number):
    with tarfile.open(f"corpus/{number}.tar", "w") as tar:
        for row in range(20):
            with wave.open(data := io.BytesIO(), "wb") as file:
                file.setparams((1, 2, 16000, 0, "NONE", ""))
                file.writeframes(os.urandom(10000))
            member = tarfile.TarInfo(f"{number}-{row}.wav")
            member.size = data.tell()
            tar.addfile(member, io.BytesIO(data.getvalue()))


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.mkdir("corpus")
    os.mkdir(mount := f"{folder}/mount")
    for number in range(50):
        write_shard(number)
    one, other = socket.socketpair()
    server = subprocess.Popen([SERVER], stdin=one, stdout=one)
    client = subprocess.Popen(
        ["sshfs", "-f", "-o", "passive", f":{folder}/corpus", mount], stdin=other, stdout=other
    )
    try:
        if not any(time.sleep(0.1) or os.path.ismount(mount) for _ in range(100)):
            sys.exit(2)
        command = [
            Path(sys.executable).with_name("hedgerow"),
            "import",
            mount,
            "--into=main",
            "--store=store",
        ]
        with subprocess.Popen(command) as process:
            while process.poll() is None and "--control" not in sys.argv:
                subprocess.run(["mount", "-i", "-o", "remount", mount])
                time.sleep(0.1)
    finally:
        subprocess.run(["umount", mount])
        for each in client, server:
            each.terminate()
            each.wait()
sys.exit(int(process.returncode != 0))
