"""Opening audio with libsndfile so that a failed read raises. libsndfile itself goes on, and may then take
16-bit samples for 8-bit ones. Only `errno` shows the failure.
"""

from __future__ import annotations

import errno
import os
from collections.abc import Callable
from typing import Any

import soundfile

from hedgerow.corpus.versions import LASTING

# It also looks for files beside this one, seeks to wherever a header points, computes, and prints warnings.
_OTHERS = "EAGAIN EBADF EDOM EINTR ENOMEM ENOSPC ENOSYS ENOTTY EOVERFLOW EPIPE ERANGE ESPIPE"
_HARMLESS = (0, *LASTING, *(getattr(errno, name) for name in _OTHERS.split()))


def _checked(method: Callable[..., Any]) -> Callable[..., Any]:
    def call(file: Any, *arguments: Any, **options: Any) -> Any:
        if not (was_busy := file._is_busy):  # A read ends with a seek.
            soundfile._ffi.errno = 0
        file._is_busy = True
        try:
            return method(file, *arguments, **options)
        finally:
            file._is_busy = was_busy
            if (number := soundfile._ffi.errno) not in _HARMLESS:
                raise OSError(number, os.strerror(number))

    return call


class CheckedFile(soundfile.SoundFile):  # type: ignore[misc]
    _is_busy = False
    __init__ = _checked(soundfile.SoundFile.__init__)
    seek = _checked(soundfile.SoundFile.seek)
    read = _checked(soundfile.SoundFile.read)
