from typing import Any

def measure(data: Any, offsets: Any, out: Any, verifies: bool = False, /) -> None:
    """Fills `out` with two float64s for each file between the int64 `offsets`: the seconds that it holds, and claims.

    Both are 0 unless it is plain WAV, FLAC, MP3, Vorbis or Opus. The claim is -1 if the file is cut short of it.
    If it `verifies`, it is -2 for FLAC or Ogg that fails a checksum.
    """
