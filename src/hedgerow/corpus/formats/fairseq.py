"""fairseq's wav2vec manifests: a root folder, then a path and its samples on each line.

`.wrd`, `.ltr`, `.phn` and `.km` give `text`, `letters`, `phones` and `units`.
"""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from itertools import zip_longest
from pathlib import Path
from typing import Any

from hedgerow.corpus import text, tree
from hedgerow.corpus.model import Item, Problem, Reading, Row
from hedgerow.corpus.names import is_audio_file
from hedgerow.corpus.tree import Locator, working_folders
from hedgerow.errors import InvalidInput

# Files beside the manifest, whose line n belongs to its clip n.
LABELS = {".wrd": "text", ".ltr": "letters", ".phn": "phones", ".km": "units"}
_ENTRY = re.compile(r"([^\t]+)\t *(\d{1,15})\s*")


def is_manifest(lines: list[str]) -> bool:
    root, *rest = lines
    has_clips = any(is_audio_file(entry[1]) for entry in map(_ENTRY.fullmatch, rest) if entry)
    return has_clips and "\t" not in root.strip() and not is_audio_file(root)


def read(path: Path, reading: Reading) -> Iterator[Item]:
    options = reading.options
    first = text.head(path, options, 1)[0]
    has_root = not _ENTRY.fullmatch(first)  # An empty one is a blank line.
    root = first.strip() if has_root and (options.strip_path or not options.audio_root) else ""
    locate = Locator(working_folders(path), options)
    beside = {name: tree.named(path.parent, path.stem + suffix) for suffix, name in LABELS.items()}
    labels = {name: file for name, file in beside.items() if file.is_file()}
    reading.used.extend(labels.values())
    entries = text.lines(path, options)
    if has_root:
        next(entries)
    columns = [text.lines(file, options, blank=True) for file in labels.values()]
    lines: Iterator[tuple[Any, ...]] = zip_longest(entries, *columns)
    for item, *said in lines:
        if item is None and all(each is None or (isinstance(each, tuple) and not each[1]) for each in said):
            continue
        if item is None or None in said:
            names = ", ".join(file.name for file in labels.values())
            raise InvalidInput(
                f"{path}: its clips and the lines of {names} differ in number, so cannot be paired"
            )
        if problem := next((each for each in (item, *said) if isinstance(each, Problem)), None):
            yield problem
        elif entry := _ENTRY.fullmatch(item[1]):
            record = {"path": entry[1], "num_samples": int(entry[2])}
            record |= {name: line[1] for name, line in zip(labels, said, strict=True)}
            yield Row(entry[1], record, locate(os.path.join(root, entry[1])), item[0])
        else:
            yield Problem(str(path), item[0], "it is not a path, a tab and a number of samples")
