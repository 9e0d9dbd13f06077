"""Paths as the system understands them."""

import os
from pathlib import Path


def absolute(path: str | os.PathLike[str]) -> str:
    """As `os.path.abspath`, but `..` after a symbolic link leads above its target. Other links stay."""
    found = Path()
    for part in Path(path).absolute().parts:
        if part != os.pardir:
            found /= part
        else:
            found = (found.resolve() if os.path.islink(found) else found).parent
    return str(found)
