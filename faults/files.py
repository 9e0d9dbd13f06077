"""Harms the files under a folder, whatever their layout: one for each object, or a few large ones that grow."""

import contextlib
import os
import random
from collections.abc import Callable
from pathlib import Path

import numpy as np

Harm = Callable[[Path, random.Random], None]
FILES_DAMAGED = 40
NEWEST_FILES = 400
PAGE = 4096
TAIL_PAGES = 256
MOST_FLIPS = 300


def _pages_in_use(path: Path) -> tuple[list[int], int]:
    """The offsets of the pages that are neither holes nor allocated ahead, and where the last one's data ends."""
    content = path.read_bytes().rstrip(b"\0")
    if not content:
        return [], 0
    starts = np.arange(0, len(content), PAGE)
    used = np.maximum.reduceat(np.frombuffer(content, np.uint8), starts) > 0
    return starts[used].tolist(), len(content)


def _place(pages: list[int], end: int, rng: random.Random) -> int:
    page = rng.choice(pages)
    return rng.randrange(page, min(page + PAGE, end))


def flip(path: Path, rng: random.Random) -> None:
    """Flips bits all over a file, and as many again in a large one's tail, which is the likeliest to be read."""
    pages, end = _pages_in_use(path)
    with open(path, "r+b", buffering=0) as file:
        for among in (pages, pages[-TAIL_PAGES:]) if len(pages) > TAIL_PAGES else (pages,):
            for _ in range(min(len(among), MOST_FLIPS)):
                place = _place(among, end, rng)
                if byte := os.pread(file.fileno(), 1, place):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), place)


def truncate(path: Path, rng: random.Random) -> None:
    pages, end = _pages_in_use(path)
    os.truncate(path, _place(rng.choice((pages, pages[-TAIL_PAGES:])), end, rng) if pages else 0)


def delete(path: Path, rng: random.Random) -> None:
    path.unlink()


def victims(folder: Path, rng: random.Random) -> list[Path]:
    """Some of the newest files; and some of any age, by their bytes, so that small files cannot shield the data."""
    files = []
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                files.append((status.st_mtime, path, status.st_blocks))
    count = rng.randint(1, FILES_DAMAGED)
    newest = [path for _, path, _ in sorted(files)[-NEWEST_FILES:]]
    chosen = rng.sample(newest, min(len(newest), count))
    if any(weights := [blocks for _, _, blocks in files]):
        chosen += rng.choices([path for _, path, _ in files], weights, k=count)
    return list(dict.fromkeys(chosen))


def damage(folder: Path, harm: Harm, rng: random.Random) -> None:
    for path in victims(folder, rng):
        with contextlib.suppress(FileNotFoundError):
            harm(path, rng)
