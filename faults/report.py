"""The verdict on a record."""

import itertools
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from faults import record
from faults.checks import check
from faults.client import Target
from faults.inquest import inquire
from faults.record import Call

SHOWN = 20


@dataclass
class Verdict:
    calls: list[Call]
    violations: list[str]
    errors: list[str]  # A client with the default timeout got no answer.

    @property
    def clean(self) -> bool:
        return not self.violations and not self.errors

    def gaps(self) -> list[tuple[float, float]]:
        """The spans between acknowledged merges into the bulk trunk."""
        acknowledged: dict[str | None, float] = {}
        for call in self.calls:
            if call.is_cycles_merge:
                acknowledged.setdefault(call.request.op_id, call.end)
        return list(itertools.pairwise(sorted(acknowledged.values())))

    def __str__(self) -> str:
        kinds = Counter(call.request.kind for call in self.calls)
        refusals = Counter(call.reply.error for call in self.calls if call.reply and call.reply.error)
        lines = [f"{len(self.calls)} calls: {dict(kinds)}", f"not granted: {dict(refusals)}"]
        if gaps := self.gaps():
            lines.append(
                f"{len(gaps) / (gaps[-1][1] - gaps[0][0]):.1f} cycles a second; the longest gaps between merges:"
            )
            epoch = time.time() - time.monotonic()
            for start, end in sorted(gaps, key=lambda gap: gap[0] - gap[1])[:5]:
                lines.append(f"  {end - start:.2f} s from Unix time {epoch + start:.1f}")
        for title, found in (
            ("errors with the default timeout", self.errors),
            ("violations", self.violations),
        ):
            lines += [f"{len(found)} {title}", *(f"  {line}" for line in found[:SHOWN])]
        return "\n".join(lines)


def judge(target: Target, folder: Path) -> Verdict:
    """Questions the store that a record was made from, which must be idle with every node up, and checks it all."""
    try:
        violations = inquire(target, folder)
    except TimeoutError as error:
        violations = [f"promise 1: {error}"]
    calls = record.load(folder)
    errors = [
        f"{call.request} at {call.start:.3f}..{call.end:.3f}: {call.reply.message}"
        for call in calls
        if call.patient and call.reply and not call.answered
    ]
    return Verdict(calls, violations + [str(violation) for violation in check(calls)], errors)
