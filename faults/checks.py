"""Holds a record to the promises: first op ids, refs and pins, and then what each commit holds."""

from collections import defaultdict

from msgspec.structs import replace

from faults.client import CRASH
from faults.contents import check_contents
from faults.enrichment import check_garden, is_garden
from faults.history import History, Line, Operation, Violation
from faults.orchards import check_orchard, is_orchard
from faults.record import Call, Reply

REFUSALS = {
    "create": {"AlreadyExists", "NotFound"},
    "pin": {"AlreadyExists", "NotFound"},
    "import": {"Conflict", "NotFound"},
    "attach": {"Conflict", "NotFound"},
    "merge": {"Conflict", "NotFound"},
    "revert": {"Conflict", "NotFound"},
    "delete": {"NotMerged"},
    "dry run": {"Conflict", "NotFound"},
    "ensure": set(),
}


def check(calls: list[Call]) -> list[Violation]:
    spaces = defaultdict(list)
    for call in calls:
        spaces[call.request.space].append(call)
    violations: list[Violation] = []
    live: set[str] = set()
    for space, own in spaces.items():
        history = History(own)
        own_rules = [History.order, _heads, _logs, _ancestries, _lists, _deletes, check_contents]
        if is_garden(space) or is_orchard(space):
            own_rules = [check_garden if is_garden(space) else check_orchard]
        for rule in (_errors, _replays, _names, _pins, _garbage, *own_rules):
            rule(history)
        live |= {ref.partition("#")[0] for ref, line in history.lines.items() if not line.deleted}
        live |= history.pins.keys()
        violations += history.violations
    for call in calls:
        if call.request.kind == "names" and call.reply and call.answered:  # Nothing is in flight by then.
            listed = set(call.reply.names)
            violations += [Violation(1, f"{name} is gone") for name in live - listed]
            violations += [Violation(2, f"{name} was deleted or never made") for name in listed - live]
    return violations


def _errors(history: History) -> None:
    for call in (call for call in history.calls if not call.is_denied):  # The model judges those.
        if call.reply and call.reply.error in (CRASH, "InvalidInput", "Unauthorized", "HedgerowError"):
            history.blame(1, f"{call.request} at {call.start:.3f} failed: {call.reply.message}")
    for op in [*history.operations.values(), *(op for op in history.reads if op.request.kind != "result")]:
        if op.reply.error and op.reply.error not in REFUSALS.get(op.request.kind, {"NotFound"}) | {CRASH}:
            history.blame(2, f"{op} got {op.reply}")


def _same(one: Reply, other: Reply) -> bool:
    return replace(one, message="") == replace(other, message="")


def _replays(history: History) -> None:
    denied = {op.request.op_id for op in history.denials}
    for call in history.calls:
        request, reply = call.request, call.reply
        op = history.operations.get(request.op_id or request.about)
        if reply is None or not call.answered:
            continue
        if op is None:
            if request.about in denied and not reply.absent:
                history.blame(2, f"{request} found {reply} for a revert that was denied")
        elif call.is_denied:
            if call.start > op.end:
                history.blame(2, f"{op} got {op.reply}, and at {call.start:.3f} {reply}")
        elif request.op_id and request != op.request:
            if reply.error != "OpIdReused":
                history.blame(2, f"{request} reused an op id, and got {reply}")
        elif reply.absent:
            if call.start > op.end:
                history.blame(1, f"result() at {call.start:.3f} knows nothing of {op}")
        elif not _same(reply, op.reply):
            history.blame(2, f"{op} got {op.reply}, and at {call.start:.3f} {reply}")


def _heads(history: History) -> None:
    """Linearizability. Commits fix the order of a branch's states, so no search is needed."""
    for ref, sightings in history.sightings.items():
        line = history.lines.get(ref)
        for op, head in sightings:
            if line is None:
                if head != (history.pins[ref].reply.id if ref in history.pins else ref):
                    history.blame(4, f"{op} found {ref} at {head}")
                continue
            position, window = line.positions.get(head), line.window(op)
            moved = op.request.ref == ref and history.commits.get(head) is op
            if position is None:
                history.blame(1, f"{op} found {ref} at {head}, which is not in its history")
            elif position - moved < window.start or position >= window.stop:
                history.blame(4, f"{op} found {ref} at position {position}, outside {window}")
            elif op.end < line.created.start or (line.deleted and op.start > line.deleted.end):
                history.blame(4, f"{op} found {ref} while there was no such branch")


def _logs(history: History) -> None:
    for op in history.reads:
        line = history.lines.get(op.request.ref)
        if op.request.kind != "log" or op.reply.error or line is None:
            continue
        logged = op.reply.commits
        if len({commit.op_id for commit in logged}) < len(logged):
            history.blame(2, f"an op id is twice in the log of {op.request.ref}")
        expected = [move.reply for move in line.moves[: line.positions.get(logged[0].id, 0)]]
        if list(logged[: len(expected)]) != expected[::-1]:
            history.blame(1, f"the log of {op.request.ref} is not the commits that were acknowledged")
        present = {commit.id for commit in logged}
        for move in line.moves:
            if move.end < op.start and move.reply.id not in present:
                history.blame(1, f"{move} is not in the log")


def _ancestries(history: History) -> None:
    """A log with what merges brought in has each ancestor once, and after its children."""
    for op in history.reads:
        if op.request.kind != "ancestry" or op.reply.error:
            continue
        logged = op.reply.commits
        places = {commit.id: place for place, commit in enumerate(logged)}
        if len(places) < len(logged) or places.keys() != history.reach([logged[0].id]):
            history.blame(1, f"{op} is not each commit that its head reaches, once")
        elif any(
            places.get(parent, -1) < places[commit.id] for commit in logged for parent in commit.parents
        ):
            history.blame(1, f"{op} has a commit before its child")


def _lists(history: History) -> None:
    """A listing under load has each ref that was there throughout, and none that was not there at all."""
    lives = [(ref.partition("#")[0], line.created, line.deleted) for ref, line in history.lines.items()]
    lives += [(name, pin, None) for name, pin in history.pins.items()]
    for op in history.reads:
        if op.request.kind != "list" or op.reply.error:
            continue
        sure = {n for n, made, gone in lives if made.end < op.start and not (gone and gone.start < op.end)}
        possible = {
            n for n, made, gone in lives if made.start < op.end and not (gone and gone.end < op.start)
        }
        listed = set(op.reply.names)
        if wrong := sure - listed | listed - possible:
            history.blame(4, f"{op} is wrong about {sorted(wrong)[:4]}")


def _maker(history: History, ref: str) -> Operation | None:
    return history.lines[ref].created if ref in history.lines else history.pins.get(ref)


def _names(history: History) -> None:
    for op in history.operations.values():
        maker = _maker(history, op.request.ref)
        if op.reply.error == "AlreadyExists" and (maker is None or maker.start > op.end):
            history.blame(2, f"{op} was refused a name that nobody else had")


def _merged(history: History, ref: str, op: Operation, surely: bool) -> int:
    """How far a branch had surely, or possibly, been merged elsewhere at the time of an operation."""
    return max(
        (
            history.lines[ref].positions.get(head, 0)
            for merge, head in history.sightings[ref]
            if merge.request.kind == "merge" and merge.request.ref != ref
            if (merge.end < op.start if surely else merge.start < op.end)
        ),
        default=0,
    )


def _forced_origin(history: History, line: Line) -> tuple[Operation, Operation] | None:
    """For a fork of a commit whose branch was deleted by force: that commit, and that delete."""
    fork = history.commits.get(line.created.request.source or "")
    deleted = history.lines[fork.request.ref].deleted if fork else None
    return (fork, deleted) if fork and deleted and deleted.request.force else None


def _may_hold_unmerged(history: History, line: Line, op: Operation) -> bool:
    """Its own commits, or those of a branch that it was forked from and that was deleted by force."""
    if _merged(history, op.request.ref, op, surely=True) < line.window(op).stop - 1:
        return True
    origin = _forced_origin(history, line)
    if origin is None or line.window(op).start > 0:
        return False
    fork, deleted = origin
    position = history.lines[fork.request.ref].positions.get(fork.reply.id, 0)
    return deleted.start < op.end and _merged(history, fork.request.ref, op, surely=True) < position


def _surely_holds_unmerged(history: History, line: Line, op: Operation) -> bool:
    if _merged(history, op.request.ref, op, surely=False) < len(line.moves):
        return True
    origin = _forced_origin(history, line)
    if origin is None:
        return False
    fork, deleted = origin
    merges = [m for m in history.commits.values() if m.request.kind == "merge" and m.start < op.end]
    return deleted.end < op.start and fork.reply.id not in history.reach(m.reply.parents[-1] for m in merges)


def _deletes(history: History) -> None:
    for op in history.operations.values():
        line = history.lines.get(op.request.ref)
        if op.request.kind != "delete" or line is None:
            continue
        if not op.reply.error and line.heads and op.reply.last_head != line.heads[-1]:
            history.blame(4, f"{op} found {op.reply.last_head}, which was not the last head")
        if op.reply.error == "NotMerged":
            if op.request.force or not _may_hold_unmerged(history, line, op):
                history.blame(5, f"{op} was refused, with nothing to lose")
        elif not op.request.force and _surely_holds_unmerged(history, line, op):
            history.blame(1, f"{op} dropped commits that were never merged")


def _pins(history: History) -> None:
    digests: dict[str, Operation] = {}
    fingerprints: dict[tuple[str, str], tuple[Operation, int]] = {}
    for op in history.reads:
        if op.reply.digest and digests.setdefault(op.reply.id, op).reply.digest != op.reply.digest:
            history.blame(4, f"{op} and {digests[op.reply.id]} read different digests of one commit")
        for way, found in op.reply.fingerprints:
            first, expected = fingerprints.setdefault((op.reply.id, way), (op, found))
            if found != expected:
                history.blame(4, f"{op} and {first} read different bytes of one commit, by {way}")


def _garbage(history: History) -> None:
    """The store is checked when it is idle, after a collection, and again until repair has had its time."""
    checks = [op for op in history.reads if op.request.kind == "check"]
    if checks and checks[-1].reply.unrepaired:
        history.blame(
            1, f"{checks[-1].reply.unrepaired} objects were not repaired: {checks[-1].reply.message}"
        )
    for op in history.reads:
        if op.reply.missing or op.reply.orphaned:
            history.blame(
                6, f"{op.reply.missing} objects missing, {op.reply.orphaned} orphaned: {op.reply.message}"
            )
