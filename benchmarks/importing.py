"""Times imports of whole clips and of parts, in each codec: importing.py [MINUTES]. It needs the program ffmpeg."""

import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import hedgerow
from hedgerow.corpus import import_corpus

CLIP_S, RECORDINGS = 5, 8


def make(path: Path, seconds: int) -> None:
    noise = f"anoisesrc=d={seconds}:c=pink:r=16000:seed=1"
    subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", noise, "-af", "aformat=s16", path], check=True
    )


def corpora(folder: Path, suffix: str, seconds: int) -> dict[str, list[str]]:
    starts = range(0, seconds, CLIP_S)
    clips = range(RECORDINGS * len(starts))
    for name, length, copies in ("clip", CLIP_S, clips), ("long", seconds, range(RECORDINGS)):
        make(first := folder / f"{name}.{suffix}", length)
        for n in copies:
            tag = b"TAG%125d" % n  # so that no two are the same
            (folder / f"{name}{n}.{suffix}").write_bytes(first.read_bytes() + tag)
    parts = [f"long{n}.{suffix},{at + 0.25},{at + 4.75}" for n in range(RECORDINGS) for at in starts]
    shuffled = random.Random(0).sample(parts, len(parts))
    return {"clips": [f"clip{n}.{suffix},," for n in clips], "parts": parts, "shuffled": shuffled}


if __name__ == "__main__":
    for suffix in "wav", "flac", "mp3", "ogg", "opus", "m4a":
        with tempfile.TemporaryDirectory() as top:
            for name, lines in corpora(Path(top), suffix, 60 * int((sys.argv[1:] or ["10"])[0])).items():
                (table := Path(top, f"{name}.csv")).write_text("\n".join(["path,start,end", *lines]))
                store, began = hedgerow.connect(f"{top}/{name}"), (time.perf_counter(), time.process_time())
                report = import_corpus(store, table, "main", on_problem=lambda _: None)
                wall, cpu = time.perf_counter() - began[0], time.process_time() - began[1]
                print(f"{suffix:4} {name:8} {report.added:6} rows {wall:6.2f} s {cpu:6.2f} s of CPU")
