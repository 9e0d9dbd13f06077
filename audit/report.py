"""The verdict on a record."""

import json

from . import check, client


def report(folder):
    """Checks a record, saves its figures as audit.json, and returns the violations."""
    events = client.events(folder)
    violations = [f"audit, {promise}: {evidence}" for promise, evidence in check.Checker(events).run()]
    figures = check.figures(events) | {"violations": len(violations), "first": violations[:50]}
    (folder / "audit.json").write_text(json.dumps(figures, indent=1))
    return violations
