"""A real S3 server on loopback. `scripts/fetch-garage.sh` installs it."""

import os
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from hedgerow.cluster.settings.config import S3
from hedgerow.cluster.settings.setup import reserve

GARAGE = Path(__file__).parents[2] / ".tools/garage/bin/garage"

SETTINGS = """
metadata_dir = "{folder}/meta"
data_dir = "{folder}/data"
replication_factor = {copies}
data_fsync = true
metadata_fsync = true
compression_level = "none"
rpc_bind_addr = "127.0.0.1:{rpc_port}"
rpc_public_addr = "127.0.0.1:{rpc_port}"
rpc_secret = "{secret}"

[s3_api]
s3_region = "garage"
api_bind_addr = "127.0.0.1:{port}"
"""


def _run(settings, *arguments):
    """Retries, since the servers take a moment to listen and to agree."""
    for _ in range(300):
        done = subprocess.run([GARAGE, "-c", settings, *arguments], capture_output=True, text=True)
        if done.returncode == 0:
            return done.stdout.strip()
        time.sleep(0.1)
    raise RuntimeError(done.stderr)


@contextmanager
def garage(folder, copies=1):
    """Yields the `[s3]` table of each server, and their process ids."""
    ports, secret = reserve(folder, copies), os.urandom(32).hex()
    files = [folder / f"garage{number}.toml" for number in range(copies)]
    servers = []
    try:
        for file, port in zip(files, ports, strict=True):
            values = {"folder": file.with_suffix(""), "port": port, "rpc_port": port + 1}
            file.write_text(SETTINGS.format(copies=copies, secret=secret, **values))
            servers.append(subprocess.Popen([GARAGE, "-c", file, "server"], stderr=subprocess.DEVNULL))
        for file in files:
            address = _run(file, "node", "id", "-q")
            if file != files[0]:
                _run(files[0], "node", "connect", address)
            _run(files[0], "layout", "assign", "-z", file.stem, "-c", "100G", address.partition("@")[0])
        key, key_secret = f"GK{os.urandom(12).hex()}", os.urandom(32).hex()
        _run(files[0], "layout", "apply", "--version", "1")
        _run(files[0], "bucket", "create", "samples")
        _run(files[0], "key", "import", "--yes", key, key_secret)
        _run(files[0], "bucket", "allow", "--read", "--write", "--key", key, "samples")
        keys = folder / "s3.toml"
        keys.write_text(f'access_key_id = "{key}"\nsecret_access_key = "{key_secret}"\n')
        tables = [
            S3(f"http://127.0.0.1:{p}", "samples", region="garage", credentials=str(keys)) for p in ports
        ]
        yield tables, [server.pid for server in servers]
    finally:
        for server in servers:
            server.kill()
            server.wait()
