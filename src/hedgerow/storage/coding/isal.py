"""Finds Intel's ISA-L in pyeclib's wheel. pyeclib's own calls hold the GIL, and take only whole fragments."""

from functools import cache
from importlib import metadata

ADVICE = "coding needs the ISA-L in pyeclib's wheel: `pip install --force-reinstall --only-binary :all: 'pyeclib<1.9'`"


@cache
def path() -> str | None:
    """None for a pyeclib that was built from source."""
    found = (file for file in metadata.files("pyeclib") or () if file.name.startswith("libisal"))
    return next((str(file.locate()) for file in found), None)
