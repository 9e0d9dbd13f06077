"""Runs the audit's load alone, reads everything once more, and checks the record."""

import argparse
import sys
import tempfile
from pathlib import Path

from . import load
from .report import report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", help="a URL that names every node; without it, only check the --record")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--record", type=Path, help="a new folder for the record")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--pace", type=float, default=1, help="divides the clients' rests")
    args = parser.parse_args()
    folder = args.record or Path(tempfile.mkdtemp(prefix="audit-"))
    if args.store:
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.glob("*.events")):
            parser.error(f"{folder} holds a record already")
        load.conclude(load.start(args.store, folder, args.seconds, args.processes, args.pace)())
    violations = report(folder)
    print(*violations[:20], f"{len(violations)} violations, in {folder}", sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
