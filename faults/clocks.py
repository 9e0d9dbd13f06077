"""Wrong wall clocks for a node's processes, by libfaketime. Monotonic clocks stay right."""

import subprocess
from pathlib import Path

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
# libfaketime shifts the deadlines of monotonic sleeps too, which breaks time.sleep. This is loaded ahead of it.
_TRUE_SLEEP = """
#include <errno.h>
#include <sys/syscall.h>
long syscall(long, ...);
int clock_nanosleep(int clock, int flags, const void *until, void *left) {
    return syscall(SYS_clock_nanosleep, clock, flags, until, left) ? errno : 0;
}
"""


class Clock:
    """The clock of whatever is started with `environment`."""

    def __init__(self, folder: Path) -> None:
        self._file, sleep = folder / "clock", folder / "sleep.so"
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(sleep)]
        subprocess.run(compiler, input=_TRUE_SLEEP, text=True, check=True)
        self.environment = {
            "LD_PRELOAD": f"{sleep}:{LIBRARY}",
            "FAKETIME_TIMESTAMP_FILE": str(self._file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }
        self.set(0)

    def set(self, offset_s: int) -> None:
        staged = self._file.with_suffix(".next")
        staged.write_text(f"{offset_s:+d}\n")
        staged.replace(self._file)
