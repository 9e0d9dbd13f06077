"""The times that work held the journal's loop for a third of an election timeout, by the nodes' own logs.

A member counts processor time, so a node that was paused or starved logs nothing, and none need be excused.
The logs are read, and not `refs_held_seconds`, since that starts afresh whenever a fault restarts a node.
"""

from pathlib import Path

WARNING = "the journal's loop was held"


def logged_holds(folder: Path) -> list[str]:
    logs = sorted(folder.glob("*.log"))
    if not logs:
        raise FileNotFoundError(f"no node's log is in {folder}")
    return [
        f"{log.stem}: {line}"
        for log in logs
        for line in log.read_text(errors="replace").splitlines()
        if WARNING in line
    ]
