"""python -m audit --store URL --seconds N: runs the load, reads everything once more, and checks the record."""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from . import check, load


def report(folder, **facts):
    """Checks a record, prints the verdict and saves it as report.json. Returns the violations."""
    events = load.events(folder)
    violations = check.Checker(events).run()
    figures = check.figures(events) | facts | {"violations": len(violations)}
    offset = next((e["unix"] - e["start"] for e in events if e["kind"] == "load"), 0)
    figures["gaps"] = [{"seconds": gap, "unix": round(start + offset, 1)} for gap, start in figures["gaps"]]
    (folder / "report.json").write_text(json.dumps(figures | {"first": violations[:50]}, indent=1))
    for promise, evidence in violations[:8]:
        print(f"VIOLATION of {promise}: {evidence}")
    print(json.dumps(figures))
    print(
        f"{'FAILED' if violations else 'CLEAN'}: {len(events)} calls, {len(violations)} violations, in {folder}"
    )
    return violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", help="a URL that names every node; without it, only check the --record")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--settle", type=float, default=0, help="seconds between the load and the last reads")
    parser.add_argument("--record", type=Path, help="a new folder for the record")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--pace", type=float, default=1, help="divides the clients' rests")
    args = parser.parse_args()
    folder = args.record or Path(tempfile.mkdtemp(prefix="audit-"))
    if args.store:
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.glob("calls-*")):
            parser.error(f"{folder} holds a record already")
        clients = load.work(
            args.store,
            folder,
            args.seconds,
            args.processes,
            args.pace,
            lambda: print("LOAD STARTED", flush=True),
        )
        print("LOAD ENDED", flush=True)
        time.sleep(args.settle)
        load.conclude(clients)
    return bool(report(folder))


if __name__ == "__main__":
    sys.exit(main())
