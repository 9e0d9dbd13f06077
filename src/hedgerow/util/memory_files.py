"""Files in memory with no name, which end with their process. Others of the same user open them through /proc."""

import ctypes
import mmap
import os

_MFD_CLOEXEC = 1


def memory_file(label: str, size_bytes: int) -> int:
    descriptor: int = ctypes.CDLL(None).memfd_create(label.encode(), _MFD_CLOEXEC)  # Conda's `os` lacks it.
    os.ftruncate(descriptor, size_bytes)
    return descriptor


def mapped(descriptor: int) -> memoryview:
    """It closes the descriptor, and keeps a copy."""
    with open(descriptor, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0))
