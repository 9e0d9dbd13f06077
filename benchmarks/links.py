"""An import by link and a scan of linked audio, against reading the same objects alone, on a local Garage.

python benchmarks/links.py [--clips 3000] [--seconds 10] [--tars]
"""

import argparse
import io
import os
import sys
import tarfile
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import numpy as np
import soundfile
from obstore.store import S3Store

import hedgerow
from hedgerow.client.admin import links
from hedgerow.client.links.fetching import READS_AT_ONCE
from hedgerow.client.links.sources import Bucket, Retries
from hedgerow.corpus import import_corpus

sys.path.append(str(Path(__file__).parents[1] / "tests/storage"))
from garage_server import garage

URL = "s3://samples/corpus"
CLIPS_A_GROUP = 100


def fill(bucket: S3Store, group: int, seconds: float, as_tar: bool) -> list[tuple[str, int, int]]:
    """Returns each clip's key, offset and size."""
    files = {}
    for number in range(CLIPS_A_GROUP):
        samples = np.frombuffer(os.urandom(2 * int(16000 * seconds)), np.int16)
        soundfile.write(file := io.BytesIO(), samples, 16000, format="WAV")
        files[f"train/{group:04}/{group:04}-128104-{number:04}.wav"] = file.getvalue()
    if not as_tar:
        for name, data in files.items():
            bucket.put(f"corpus/{name}", data)
        return [(f"corpus/{name}", 0, len(data)) for name, data in files.items()]
    key, spans = f"corpus/shard-{group:06}.tar", []
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as tar:
        for name, data in files.items():
            spans.append((key, tar.offset + tarfile.BLOCKSIZE, len(data)))
            for member, content in (name, data), (name.replace(".wav", ".txt"), b"some words"):
                info = tarfile.TarInfo(member)
                info.size = len(content)
                tar.addfile(info, io.BytesIO(content))
    bucket.put(key, packed.getvalue())
    return spans


def stored_bytes(folder: Path) -> int:
    """A backup counts every object, with the commits."""
    return hedgerow.connect(folder).backup(folder.with_suffix(".backup")).bytes


def main(folder: Path, clips: int, seconds: float, as_tars: bool) -> None:
    with garage(folder) as ([server], _), ThreadPoolExecutor(READS_AT_ONCE) as pool:
        keys = tomllib.loads(Path(server.credentials).read_text()) | {"region": "garage"}
        bucket = S3Store("samples", endpoint=server.endpoint, client_options={"allow_http": True}, **keys)
        os.environ |= {
            f"AWS_{k.upper()}": v for k, v in (keys | {"endpoint_url_s3": server.endpoint}).items()
        }
        groups = pool.map(lambda group: fill(bucket, group, seconds, as_tars), range(clips // CLIPS_A_GROUP))
        spans, own = [span for group in groups for span in group], Bucket("samples", Retries(60))
        total = sum(size for *_, size in spans)

        def link() -> int:
            return import_corpus(store, URL, "main", link=True).linked * spans[0][2]

        works = {
            "reads alone": lambda: sum(pool.map(lambda span: len(own.read(*span)), spans)),
            "obstore alone": lambda: sum(
                pool.map(lambda span: len(bucket.get_range(span[0], start=span[1], length=span[2])), spans)
            ),
            "import --link": link,
            "scan": lambda: sum(
                batch["payload"].total_values_length for batch in store.snapshot("main").scan()
            ),
        }
        rates: dict[str, list[float]] = {name: [] for name in works}
        for round in range(3):
            links.add((store := hedgerow.connect(folder / f"linked{round}")).session, "lab", URL)
            for name, work in works.items():
                began = time.perf_counter()
                assert work() == total
                rates[name].append(total / 1e6 / (time.perf_counter() - began))
        for name, found in rates.items():
            share = median(found) / median(rates["reads alone"])
            print(f"{name:14} {median(found):5.0f} MB/s ({min(found):.0f} to {max(found):.0f}), {share:.0%}")
        import_corpus(hedgerow.connect(folder / "bare"), URL, "main", audio=False)
        more = stored_bytes(folder / "linked0") - stored_bytes(folder / "bare")
        print(f"a linked row takes {more / len(spans):.0f} bytes more than one with no audio")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clips", type=int, default=3000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--tars", action="store_true")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), given.clips, given.seconds, given.tars)
