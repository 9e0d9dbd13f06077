"""From a path as a manifest writes it to a file on this machine.

A relative path starts at the manifest's folder, as does SpeechBrain's `$data_folder/` or `{data_root}/`.
Kaldi, Lhotse and lists also try the three folders above it and, on a disk, the current one. If two hold the
file, the row is reported.

To guard private files, what a manifest names must be audio, or lie unhidden within the corpus or
`--audio-root`. Audio, or a link's target, must lie within `--audio-root` if it is hidden below the folder
that it shares with the manifest. Links of git-annex count as files.
"""

from __future__ import annotations

import os
import re
from functools import lru_cache
from pathlib import Path

from hedgerow.corpus import tree
from hedgerow.corpus.mirror import bucket_of
from hedgerow.corpus.model import Command, Options, Recording, Span, Unreadable

_PLAIN = re.compile(r"\w[\w./-]*", re.ASCII)
_URL = re.compile(r"[a-z][a-z0-9+]*://")
_PLACEHOLDER = re.compile(r"^(\$[\w.]+|\$?\{\w+\})/+")  # SpeechBrain's $data_folder/ and {data_root}/
_IN_ZIP = re.compile(r"(.+\.zip):(\d{1,18}):(\d{1,18})")  # fairseq's offset and size, in bytes


def working_folders(manifest: Path) -> list[Path]:
    """Where a Kaldi or Lhotse recipe may have been run from: here, or at or above its manifest."""
    folder = manifest.absolute().parent
    return [
        each for each in (folder, *folder.parents[:3], Path.cwd()) if bucket_of(each) == bucket_of(folder)
    ]


def _leaves_bucket(root: str, path: str) -> bool:
    return ".." in path and bucket_of(root + path) != bucket_of(root)


class Locator:
    """Resolves relative paths against --audio-root, or else whichever one of `roots` holds the file."""

    def __init__(self, roots: list[Path], options: Options) -> None:
        chosen = roots if options.audio_root is None else [Path(options.audio_root)]
        self._roots = [os.path.join(root, "") for root in dict.fromkeys(map(os.path.realpath, chosen))]
        self._only_root = self._roots[0] if len(self._roots) == 1 and not options.strip_path else None
        self._options = options
        self._roots_with = lru_cache(1024)(self._find_roots_with)

    def __call__(self, written: object) -> Recording:
        if self._only_root and type(written) is str and _PLAIN.fullmatch(written) and ".." not in written:
            return self._only_root + written  # the usual case, quickly
        if isinstance(written, list) and len(written) == 1:
            written = written[0]
        if isinstance(written, list) and written:
            return Unreadable(f"its audio is {len(written)} files, and a sample has one payload")
        if not isinstance(written, str) or not written or "\0" in written:
            return Unreadable("it names no audio file")
        if written.startswith("pipe:") or written.rstrip().endswith("|"):
            return self.command(written.removeprefix("pipe:").rstrip().removesuffix("|"))
        if self._options.strip_path and written.startswith(self._options.strip_path):
            written = written.removeprefix(self._options.strip_path).lstrip("/")
        if ":" in written and _URL.match(written):
            unless = " outside a place that `hedgerow link add` names" * written.startswith("s3://")
            return self._options.path_of_url(written) or Unreadable(
                f"its audio is a URL, which is never fetched{unless}: {written}"
            )
        if ":" in written and (member := _IN_ZIP.fullmatch(written)):
            archive = self(member[1])
            return Span(archive, int(member[2]), int(member[3])) if isinstance(archive, str) else archive
        if written.startswith(("$", "{")):
            written = _PLACEHOLDER.sub("", written)
        if written.startswith("/"):
            return written
        if _leaves_bucket(self._roots[0], written):
            return Unreadable(f"its path leads out of its bucket: {written}")
        return self._roots[0] + written if len(self._roots) == 1 else self._search(written)

    def command(self, text: str) -> Recording:
        if self._options.run_commands:
            return Command(text)
        return Unreadable(f"its audio comes from a command, which only --run-commands runs: {text.strip()}")

    def _find_roots_with(self, folder: str) -> list[str]:
        """Also those in which we may not look."""
        roots = self._roots_with(folder.partition("/")[0]) if "/" in folder else self._roots
        roots = [root for root in roots if not _leaves_bucket(root, folder)]
        return [root for root in roots if tree.exists(f"{root}{folder}/") is not False]

    def _search(self, written: str) -> Recording:
        paths = [root + written for root in self._roots_with(written.rpartition("/")[0])]
        if len(paths) > 1:
            answers = {path: tree.exists(path) for path in paths}
            paths = list({os.path.realpath(path) for path in paths if answers[path]})
            paths = paths or [path for path, answer in answers.items() if answer is None][:1]
        if len(paths) > 1:
            return Unreadable(f"its audio could be {' or '.join(sorted(paths))}; choose with --audio-root")
        return paths[0] if paths else self._roots[0] + written
