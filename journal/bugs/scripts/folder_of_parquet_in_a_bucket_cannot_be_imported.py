"""An import of a bucket's folder of Parquet asks for a bucket named `_delta_log`, and stops as there is none.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` names the file itself.
It needs `moto_server`.
"""

import io
import os
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow as pa
import pyarrow.parquet as pq

with socket.create_server(("127.0.0.1", 0)) as free:
    PORT = free.getsockname()[1]
URL = f"http://127.0.0.1:{PORT}"
HEADERS = {"Content-Type": "application/octet-stream", "x-amz-acl": "public-read-write"}
os.environ.update(
    AWS_ENDPOINT_URL=URL, AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_REGION="us-east-1"
)


def put(path, data):
    for _ in range(120):
        with suppress(OSError):
            return urlopen(Request(URL + path, data, HEADERS, method="PUT")).close()
        time.sleep(0.5)
    sys.exit(2)


with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
    server = subprocess.Popen(["moto_server", "-H", "127.0.0.1", "-p", str(PORT)], stderr=subprocess.DEVNULL)
    stack.callback(server.kill)
    pq.write_table(pa.table({"id": ["a"], "text": ["words"]}), file := io.BytesIO())
    put("/speech", b"")
    put("/speech/corpus/part.parquet", file.getvalue())
    source = "s3://speech/corpus" + "/part.parquet" * ("--control" in sys.argv)
    command = [Path(sys.executable).with_name("hedgerow"), "import", source, "--into=main", "--no-audio"]
    sys.exit(int(bool(subprocess.run([*command, f"--store={folder}/store"]).returncode)))
