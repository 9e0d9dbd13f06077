"""Finding a corpus's files: by listing its folders, and from the paths that its manifests give."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from fnmatch import fnmatch
from functools import lru_cache
from pathlib import Path

from hedgerow.corpus import mirror, versions
from hedgerow.corpus.mirror import bucket_of
from hedgerow.corpus.model import Command, Options, Recording, Span, Unreadable
from hedgerow.corpus.names import UNFINISHED, is_audio_file
from hedgerow.errors import InvalidInput

# ------------------------------------------------------------------------------------------------------------
# Lists a corpus's folders, and finds files in them whatever their letter case. In a mirror, it asks the bucket.

_ANY_LOG = "_delta_log"
"""To skip this very name is to look for no table's log. A pattern such as `_*` or `.*` hides none."""
_TABLE_LOGS = {
    "_delta_log": ("Delta Lake", r".*\.(json|parquet)"),
    ".hoodie": ("Hudi", r"hoodie\.properties"),
    "metadata": ("Iceberg", r"(v\d+|\d{5,}-[\da-f-]+)(\.gz)?\.metadata\.json(\.gz)?|snap-.*\.avro"),
}
"""By its folder, each kind of table with the names in its log."""


def exists(path: str | Path) -> bool | None:
    """None if we may not look. A path that ends in a slash must be a folder."""
    if not (found := mirror.of(path)):
        try:
            return bool(versions.patiently(path, lambda: os.stat(path)))
        except OSError as error:
            return False if error.errno in versions.ABSENT else None
        except ValueError:
            return False
    held, url = found
    is_folder = os.fspath(path).endswith("/") or url.count("/") == 2
    if not url.isascii() and url.encode(errors="replace").decode() != url:  # It can be no key.
        return False
    if (folder := url if is_folder else os.path.dirname(url)) not in held.unlisted:
        with suppress(PermissionError), _asking(url):
            return held.has_folder(f"{url}/") if is_folder else held.size(url) is not None
        held.unlisted.add(folder)
    return None


def show(folder: str | Path) -> None:
    """For whoever is about to list it."""
    if found := mirror.of(folder):
        with _asking(found[1]):
            found[0].show(f"{found[1]}/")


def fetch(path: str | Path) -> None:
    """For whoever is about to open a file that need not lie within what the user named."""
    if (found := mirror.of(path)) and found[0].path(found[1]) not in found[0].copied and exists(path):
        held, url = found
        with _asking(url):
            if held.make(url, size := held.size(url) or 0):
                held.fill((url, size))


def unskip(folder: Path, is_wanted: Callable[[str], object]) -> None:
    """For a reader that looks for what goes with its manifest. As on a disk, `--skip` hides none of that."""
    if not (found := mirror.of(folder)):
        return
    for name in found[0].skipped.get(f"{found[1]}/", ()):
        if not is_wanted(name.rstrip("/")):
            continue
        if name.endswith("/"):
            found[0].make(f"{found[1]}/{name}", 0)
            show(folder / name)
        else:
            fetch(folder / name)


@contextmanager
def _asking(url: str) -> Iterator[None]:
    try:
        yield
    except PermissionError:
        raise
    except OSError as error:
        raise versions.unreadable(url, error) from None


def entries(folder: str | Path, options: Options) -> tuple[list[str], list[str]]:
    """The names of a folder's files and of its folders, less those that the user skips."""
    show(folder)
    files, folders = versions.patiently(folder, lambda: _scanned(folder))
    if options.skip:
        files, folders = (
            [n for n in each if not is_skipped(folder, n, options)] for each in (files, folders)
        )
    return files, folders


def _scanned(folder: str | Path) -> tuple[list[str], list[str]]:
    files, folders = list[str](), list[str]()
    with os.scandir(folder) as found:
        for entry in found:
            (folders if entry.is_dir() else files).append(entry.name)
    return files, folders


def anchored(patterns: Iterable[str], roots: Collection[str | os.PathLike[str]]) -> list[str]:
    """Makes those with a slash absolute. They may start at the current folder, or at any within the `roots`."""
    found = []
    for pattern in map(os.path.normpath, patterns):
        if "/" not in pattern:
            found.append(pattern)
            continue
        tops = [glob.escape(os.path.abspath(root)) for root in roots]
        starts = [glob.escape(os.getcwd()), *tops, *(f"{top}/*" for top in tops)]
        found += [os.path.normpath(os.path.join(start, pattern)) for start in starts]
        found.append(glob.escape(os.path.abspath(pattern)))
    return list(dict.fromkeys(found))


def is_skipped(folder: str | Path, name: str, options: Options) -> bool:
    return any(
        fnmatch(os.path.abspath(os.path.join(folder, name)) if "/" in pattern else name, pattern)
        for pattern in options.skip
    )


def listing(folder: str | Path, options: Options) -> tuple[list[str], list[str]]:
    """The same, sorted, and without the hidden ones."""
    files, folders = (sorted([name for name in each if name[0] != "."]) for each in entries(folder, options))
    return files, folders


def require_finished(folder: Path) -> None:
    if exists(folder / UNFINISHED):
        raise InvalidInput(f"{folder} holds an export that has not finished; delete it and export again")


def require_no_table_log(files: Iterable[Path], options: Options) -> None:
    """Such a table keeps the files of its deleted and outdated rows, and only its log says which they are."""
    if _ANY_LOG in options.skip:
        return
    places = (place for file in files for place in (os.path.abspath(file), os.path.realpath(file)))
    folders = {Path(place).parent for place in places}
    above = {
        up
        for each in folders
        for up in (each, *each.parents)
        if mirror.bucket_of(up) == mirror.bucket_of(each)
    }
    unseen = None
    for folder in sorted(above):
        for name, (kind, pattern) in _TABLE_LOGS.items():
            if name in options.skip:
                continue
            if is_log := _is_log(folder / name, pattern):
                raise InvalidInput(
                    f"{folder} is a table of {kind}, whose files may hold deleted rows; save its current rows as "
                    f"plain Parquet, or to read every file, use --skip {name}"
                )
            unseen = folder / name if is_log is None else unseen
    if unseen:
        raise InvalidInput(
            f"{unseen} may not be listed, so this Parquet may be a table of Delta Lake, Hudi or Iceberg, whose "
            f"files may hold deleted rows; allow that, or to read every file, use --skip {_ANY_LOG}"
        )


def _is_log(folder: Path, pattern: str) -> bool | None:
    """None if we may not look."""
    try:
        return any(re.fullmatch(pattern, each) for each in _every_name(folder))
    except PermissionError:
        return None
    except OSError:
        return False


def names_in(folder: Path) -> list[str]:
    """Of a folder outside the corpus, which may be absent or someone else's. Skipped files are among them."""
    with suppress(OSError):
        return _every_name(folder)
    return []


def _every_name(folder: Path) -> list[str]:
    names = found[0].skipped.get(f"{found[1]}/", []) if (found := mirror.of(folder)) else []
    show(folder)
    if names and not folder.exists():  # A mirror has no folder for files that were all skipped.
        return names
    return list(dict.fromkeys([*versions.patiently(folder, lambda: os.listdir(folder)), *names]))


def subfolders(folder: Path, names: list[str]) -> Iterator[Path]:
    """Follows links, except those that lead back up."""
    for child in (folder / name for name in names):
        if not child.is_symlink() or not any(child.samefile(above) for above in child.absolute().parents):
            yield child


def walk(folder: Path, options: Options, depth: int = -1) -> Iterator[tuple[Path, list[str]]]:
    """This folder and each below it, with its files. A look to some `depth` passes over what it may not read."""
    with suppress(*[PermissionError, FileNotFoundError] * (depth >= 0)):
        files, folders = listing(folder, options)
        yield folder, files
        for child in subfolders(folder, folders) if depth else ():
            yield from walk(child, options, depth - 1)


def clips_under(folder: Path, options: Options) -> Iterator[str]:
    for place, files in walk(folder, options):
        base = os.path.join(place, "")
        yield from (base + name for name in files if is_audio_file(name))


def has_clips(folder: Path, options: Options) -> bool:
    """Unlike `clips_under`, it need not list a whole folder."""
    show(folder)
    with versions.patiently(folder, lambda: os.scandir(folder)) as found:
        for entry in found:
            if entry.name[0] == "." or is_skipped(folder, entry.name, options):
                continue
            if not entry.is_dir() and is_audio_file(entry.name):
                return True
    return any(has_clips(child, options) for child in subfolders(folder, listing(folder, options)[1]))


def stem(path: str) -> str:
    """A file's name, less any audio suffix."""
    name = path.rpartition("/")[2]
    return name.rpartition(".")[0] if is_audio_file(name) else name


def named(folder: Path, *names: str) -> Path:
    """The entry that has the first of these names, in any case. If none has, where the first would be."""
    unskip(folder, lambda name: name.lower() in map(str.lower, names))
    if os.path.exists(folder / names[0]) or not folder.is_dir():
        return folder / names[0]
    present = {name.lower(): name for name in sorted(versions.patiently(folder, lambda: os.listdir(folder)))}
    return folder / next((present[name.lower()] for name in names if name.lower() in present), names[0])


# ------------------------------------------------------------------------------------------------------------
# From a path as a manifest writes it to a file on this machine.
#
# A relative path starts at the manifest's folder, as does SpeechBrain's `$data_folder/` or `{data_root}/`.
# Kaldi, Lhotse and lists also try the three folders above it and, on a disk, the current one. If two hold the
# file, the row is reported.
#
# To guard private files, what a manifest names must be audio, or lie unhidden within the corpus or
# `--audio-root`. Audio, or a link's target, must lie within `--audio-root` if it is hidden below the folder
# that it shares with the manifest. Links of git-annex count as files.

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
        return [root for root in roots if exists(f"{root}{folder}/") is not False]

    def _search(self, written: str) -> Recording:
        paths = [root + written for root in self._roots_with(written.rpartition("/")[0])]
        if len(paths) > 1:
            answers = {path: exists(path) for path in paths}
            paths = list({os.path.realpath(path) for path in paths if answers[path]})
            paths = paths or [path for path, answer in answers.items() if answer is None][:1]
        if len(paths) > 1:
            return Unreadable(f"its audio could be {' or '.join(sorted(paths))}; choose with --audio-root")
        return paths[0] if paths else self._roots[0] + written
