"""Lists a corpus's folders, and finds files in them whatever their letter case. In a mirror, it asks the bucket."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from fnmatch import fnmatch
from pathlib import Path

from hedgerow.corpus import mirror, versions
from hedgerow.corpus.model import Options
from hedgerow.corpus.names import UNFINISHED, is_audio_file
from hedgerow.errors import InvalidInput

_ANY_LOG = "_delta_log"
"""To skip this very name is to look for no table's log. A pattern such as `_*` hides only the logs that it fits."""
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
            if is_skipped(folder, name, options):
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
        show(folder)
        return any(
            re.fullmatch(pattern, each) for each in versions.patiently(folder, lambda: os.listdir(folder))
        )
    except PermissionError:
        return None
    except OSError:
        return False


def names_in(folder: Path) -> list[str]:
    """Of a folder outside the corpus, which may be absent or someone else's. Skipped files are among them."""
    skipped = found[0].skipped.get(f"{found[1]}/", []) if (found := mirror.of(folder)) else []
    with suppress(OSError):
        show(folder)
        return list(dict.fromkeys([*versions.patiently(folder, lambda: os.listdir(folder)), *skipped]))
    return []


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
