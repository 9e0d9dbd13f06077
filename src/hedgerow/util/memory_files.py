"""Files in memory with no name, which end with their process. Others of the same user open them through /proc."""

import ctypes
import mmap
import os

_MFD_CLOEXEC = 1
_MAP_FIXED = 0x10


def memory_file(label: str, size_bytes: int) -> int:
    descriptor: int = ctypes.CDLL(None).memfd_create(label.encode(), _MFD_CLOEXEC)  # Conda's `os` lacks it.
    os.ftruncate(descriptor, size_bytes)
    return descriptor


def mapped(descriptor: int) -> memoryview:
    """It closes the descriptor, and keeps a copy."""
    with open(descriptor, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0))


class OwnTable:
    """A mapped memory file. Views of it stay valid when a forked process takes a file of its own."""

    def __init__(self, label: str, size_bytes: int) -> None:
        self._label = label
        self._descriptor = memory_file(label, size_bytes)
        self.view = memoryview(mmap.mmap(-1, size_bytes))
        self._map()

    def renew(self) -> None:
        """Go on in a new file, of zeros."""
        os.close(self._descriptor)
        self._descriptor = memory_file(self._label, len(self.view))
        self._map()

    def _map(self) -> None:
        (call := ctypes.CDLL(None, use_errno=True).mmap).restype = ctypes.c_void_p
        address, size = (
            ctypes.addressof(ctypes.c_char.from_buffer(self.view)),
            ctypes.c_size_t(len(self.view)),
        )
        access, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        if call(ctypes.c_void_p(address), size, access, flags, self._descriptor, ctypes.c_long(0)) != address:
            raise OSError(ctypes.get_errno(), f"cannot map {self._label}")
