"""Reading the files of a named place, and nothing outside it."""

import errno
import os
import stat
from collections.abc import Callable, Mapping
from functools import partial
from typing import TypeAlias

from hedgerow.client.links.buckets import SCHEME, Bucket
from hedgerow.client.links.patience import Patience
from hedgerow.format.links import stays_inside

Read: TypeAlias = Callable[[str, int, int], bytes]
"""Takes a path that `stays_inside`, an offset and a size. It gives less if the file ends, and raises `OSError`."""
_FOLDER = getattr(os, "O_PATH", os.O_RDONLY) | os.O_DIRECTORY


def reader(root: str, patience: Patience) -> Read:
    if not root.startswith(SCHEME):
        return lambda *place: patience.read(root, partial(_read_file, root, *place))
    name, _, prefix = f"{root}/".removeprefix(SCHEME).partition("/")
    bucket = Bucket(name, patience)
    return lambda path, offset, size: bucket.read(prefix + path, offset, size)


def place_of(location: str, roots: Mapping[str, str]) -> tuple[str, str] | None:
    """The name of the innermost place that holds a real path or a URL, and the path within it."""
    inside = [
        (name, location[len(root) + 1 :]) for name, root in roots.items() if location.startswith(f"{root}/")
    ]
    return min(
        (each for each in inside if stays_inside(each[1])), key=lambda each: len(each[1]), default=None
    )


def _read_file(root: str, path: str, offset: int, size: int) -> bytes:
    """Each part is opened within the last, so no symbolic link is followed, even if it is made meanwhile."""
    *folders, name = path.split("/")
    held = os.open(root, _FOLDER)
    try:
        for part, flags in *((each, _FOLDER) for each in folders), (name, os.O_RDONLY | os.O_NONBLOCK):
            above, held = held, os.open(part.encode(), flags | os.O_NOFOLLOW, dir_fd=held)
            os.close(above)
        if not stat.S_ISREG(os.fstat(held).st_mode):
            raise OSError("it is not a regular file")
        return os.pread(held, size, offset)
    except OSError as error:
        if error.errno in (errno.ELOOP, errno.ENOTDIR):
            raise OSError("a part of its path is a symbolic link, or no folder") from None
        raise
    finally:
        os.close(held)
