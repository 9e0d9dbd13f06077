"""Holds a record of calls to the promises that README.md lists."""

import bisect
import functools
import itertools
import math
from collections import Counter, defaultdict
from datetime import datetime

from . import model, samples
from .client import family_of

UNSAVED = ("Unavailable", "Unauthorized", "Crash")
COMMITS = ("import", "attach", "remove", "detach", "merge", "revert")
LISTED = 1000  # cells of a conflict
CLOCKS_AGREE = 30  # seconds between the client's clock and a right one of the cluster's


def error(answer):
    return (answer or {}).get("error")


class Checker:
    def __init__(self, events):
        self.events, self.violations = events, []
        self.kinds = defaultdict(list)
        for event in events:
            self.kinds[event["kind"]].append(event)
        self.ops = {}  # op id: its request, its answer, and the times between which it took effect
        self.commits, self.states = {}, {}
        self.chains, self.sightings = defaultdict(list), defaultdict(list)
        self.made, self.deleted, self.subsets = {}, {}, {}
        self.visible = functools.lru_cache(256)(lambda commit: model.visible(self.state(commit)))

    def demand(self, holds, promise, *evidence):
        if not holds:
            self.violations.append((promise, " ".join(str(item)[:700] for item in evidence)))
        return holds

    def run(self):
        for step in (self.errors, self.op_ids, self.histories, self.listings, self.order):
            step()
        if not self.violations:  # contents make sense only on a sound history
            for step in (self.outcomes, self.deletes, self.reads, self.logs, self.gardens, self.stamps):
                step()
        return self.violations

    def errors(self):
        for event in self.events:
            found = error(event["answer"])
            self.demand(
                found not in ("Crash", "HedgerowError", "WrongStore", "InvalidInput"),
                "errors",
                event.get("text"),
                event,
            )
            if "must" in event:
                self.demand(found in (event["must"], "Unavailable"), "access", event)
            elif event["kind"] in ("gc", "refs", "garden", "log", "check"):
                self.demand(found in (None, "Unavailable"), "errors", event)
            if event.get("last") or event["kind"] in ("log", "check"):
                self.demand(not found, "recovery", event)
        for event in self.kinds["check"]:
            report = event["answer"].get("report", {})
            self.demand(
                all(not report.get(n, 1) for n in ("missing", "damaged", "orphaned")), "garbage", event
            )

    def op_ids(self):
        for event in self.kinds["op"]:
            if "must" not in event:
                fresh = {
                    "id": event["op"],
                    "request": event["request"],
                    "start": event["start"],
                    "end": math.inf,
                }
                op, answer = self.ops.setdefault(event["op"], fresh | {"by": event["by"]}), event["answer"]
                if error(answer) not in UNSAVED:
                    op["end"] = min(op["end"], event["end"])
                    self.demand(op.setdefault("answer", answer) == answer, "op ids", op, "then", event)
                elif error(answer) == "Unauthorized":
                    op.setdefault("denials", []).append(event)
                else:
                    op["may still land"] = True
        for event in self.kinds["result"]:
            op, answer = self.ops.get(event["op"], {"end": math.inf}), event["answer"]
            if answer is None:
                self.demand(event["start"] < op["end"], "durability", "forgotten:", op, event)
            elif "text" in event:
                self.demand(error(answer) == "Unavailable", "errors", event)
            else:
                if op.get("may still land"):
                    op["end"] = min(op["end"], event["end"])
                    op.setdefault("answer", answer)
                self.demand(answer == op.get("answer"), "op ids", op, "but", event)
        for op in self.ops.values():
            self.demand("answer" in op or "denials" in op, "recovery", "never answered:", op)
        self.done = [op for op in self.ops.values() if "answer" in op and not error(op["answer"])]

    def sight(self, ref, commit, during):
        if "/" in ref:
            self.sightings[ref].append((during["start"], during["end"], commit))
        else:
            self.demand(ref == commit, "pins", "asked for", ref, "and got", commit)

    def histories(self):
        """Each branch's commits form one chain. Also gathers every moment at which a ref's head showed."""
        written = defaultdict(dict)
        for op in self.done:
            request, answer, ref = op["request"], op["answer"], op["request"]["ref"]
            if request["do"] in COMMITS:
                self.demand(self.commits.setdefault(answer["id"], op) is op, "op ids", "a shared commit", op)
                self.demand(answer["op_id"] == op["id"], "op ids", op)
                self.demand(op["by"] in answer["token"], "access", op)
                rival = written[ref].setdefault(answer["parents"][0], op)
                self.demand(rival is op, "durability", "two commits on one parent:", op, rival)
                self.sight(ref, answer["id"], op)
                if request["do"] == "merge":
                    self.sight(request["source"], answer["parents"][-1], op)
            elif request["do"] in ("create", "pin"):
                self.demand(self.made.setdefault(ref, op) is op, "pins", "a name given twice:", op)
            elif request["do"] == "delete":
                self.demand(self.deleted.setdefault(ref, op) is op, "deletes", "twice:", op)
            if "head" in answer:
                self.sight(ref, answer["head"], op)
            if "version" in request:
                self.subsets[answer["head"]] = request
        for event in self.kinds["head"] + self.kinds["read"]:
            if not error(event["answer"]):
                self.sight(event["ref"], event["answer"]["head"], event)
        for event in self.kinds["refs"]:
            for ref, head in event["answer"].get("refs", {}).items():
                self.sight(ref, head, event)
        for ref, op in self.made.items():
            after, own = written[ref], {op["answer"]["id"] for op in written[ref].values()}
            bases = ({head for _, _, head in self.sightings[ref]} | set(after)) - own
            if not self.demand(len(bases) == 1, "durability", ref, "has a broken or changing history", bases):
                continue
            chain = self.chains[ref] = [(base := bases.pop(), op)]
            while chain[-1][0] in after:
                chain.append(((step := after[chain[-1][0]])["answer"]["id"], step))
            if op["request"]["source"] is None:
                self.states[base] = {}
            elif "version" not in op["request"]:
                self.sight(op["request"]["source"], base, op)

    def exists(self, ref, during):
        """The set of what may be true at some time during a call."""
        made, gone = self.made.get(ref), self.deleted.get(ref)
        may = made and made["start"] < during["end"] and not (gone and gone["end"] < during["start"])
        must = made and made["end"] < during["start"] and not (gone and gone["start"] < during["end"])
        return {bool(may), bool(must)}

    def listings(self):
        for event in self.kinds["refs"]:
            if (refs := event["answer"].get("refs")) is None:
                continue
            during = {"start": event["start"], "end": event["end"]}
            for ref in self.made.keys() | refs.keys():
                self.demand(
                    (ref in refs) in self.exists(ref, during), "order", ref, "listed:", ref in refs, during
                )
            if event.get("instant"):  # all that it holds began before any that it lacks had ended
                held, lacked = [], [math.inf]
                for ref, chain in self.chains.items():
                    heads = [head for head, _ in chain]
                    if refs.get(ref) in heads:
                        at = heads.index(refs[ref])
                        later = [op for _, op in chain[at + 1 :]] + [self.deleted.get(ref)]
                        held.append(chain[at][1]["start"])
                        lacked += [op["end"] for op in later[:1] if op]
                    elif ref not in self.deleted:
                        lacked.append(chain[0][1]["end"])
                self.demand(max(held, default=0) < min(lacked), "backups", "not one instant", during)

    def order(self):
        for ref, sightings in self.sightings.items():
            places = {head: i for i, (head, _) in enumerate(self.chains[ref])}
            if not self.demand(
                all(s[2] in places for s in sightings), "order", ref, "showed a head not its own"
            ):
                continue
            ended = sorted((end, places[head]) for _, end, head in sightings)
            newest = list(itertools.accumulate((place for _, place in ended), max))
            for start, end, head in sightings:
                before = bisect.bisect_left(ended, (start,))
                self.demand(
                    not before or newest[before - 1] <= places[head], "order", "stale:", ref, head, start, end
                )
                self.demand(
                    self.chains[ref][places[head]][1]["start"] < end, "order", "early:", ref, head, end
                )
                self.demand(
                    True in self.exists(ref, {"start": start, "end": end}), "order", "a ghost:", ref, start
                )

    def heads(self, ref, during):
        """The heads that a ref may have had during a call."""
        chain = self.chains[ref]
        ends = [op["end"] for _, op in chain[1:]] + [math.inf]
        pairs = zip(chain, ends, strict=False)
        return [head for (head, op), end in pairs if op["start"] < during["end"] and end > during["start"]]

    def inputs(self, request, source):
        if request["do"] == "revert":
            return [self.commits[request["commit"]]["answer"]["parents"][0], request["commit"]]
        return [source] if request["do"] == "merge" else []

    def state(self, commit):
        stack = [commit]
        while stack:
            if (top := stack[-1]) in self.states:
                stack.pop()
                continue
            if top in self.subsets:
                needs = [self.subsets[top]["source"]]
            else:
                op = self.commits[top]
                needs = [op["answer"]["parents"][0], *self.inputs(op["request"], op["answer"]["parents"][-1])]
            if unknown := [need for need in needs if need not in self.states]:
                stack += unknown
                continue
            first, *others = (self.states[need] for need in needs)
            if top in self.subsets:
                self.states[top] = model.subset(first, self.subsets[top]["version"])
                continue
            try:
                self.states[top] = model.apply(op["request"], op["id"], first, others)
            except model.Refused as refusal:
                self.demand(False, "merges", "not refused:", refusal.args, op)
                self.states[top] = first
        return self.states[commit]

    def was_reverted(self, source, head):
        """Whether a merge of this very commit stands reverted."""
        if source not in self.reverted:
            return False
        reverts = set()
        while op := self.commits.get(head):
            if op["request"]["do"] == "revert" and head not in reverts:
                reverts.add(op["request"]["commit"])
            elif op["answer"]["parents"][1:] == [source] and head in reverts:
                return True
            head = op["answer"]["parents"][0]
        return False

    def refusals(self, op, during):
        """Every refusal that some state during the call would justify."""
        request, family = op["request"], family_of(op["request"]["ref"])
        sources = self.heads(request["source"], during) if request["do"] == "merge" else [None]
        if request["do"] == "merge" and False in self.exists(request["source"], during):
            yield {"error": "NotFound"}
        for head, source in itertools.product(self.heads(request["ref"], during), sources):
            others = [self.state(commit) for commit in self.inputs(request, source)]
            if self.was_reverted(source, head):
                yield {"error": "Conflict", "total": 1, "cells": [["", ""]]}
            try:
                after = model.visible(model.apply(request, op["id"], self.state(head), others))
                if op["by"] == "writer" and not self.visible(head).items() <= after.items():
                    yield {"error": "Unauthorized"}
            except model.Refused as refusal:
                answer = {"error": refusal.args[0]}
                for cells in refusal.args[1:]:
                    named = [
                        [i, "".join(c[2:])] for c in cells for i in samples.ids(family, c[:1]).to_pylist()
                    ]
                    answer |= {"total": len(named), "cells": sorted(named)[:12]}
                    if len(named) > LISTED and all(
                        cell in named for cell in op.get("answer", {}).get("cells", [])
                    ):
                        answer["cells"] = op.get("answer", {}).get("cells")  # any of them may come first
                yield answer

    def outcomes(self):
        reverted = (
            self.commits[op["request"]["commit"]] for op in self.done if op["request"]["do"] == "revert"
        )
        self.reverted = {source for op in reverted for source in op["answer"]["parents"][1:]}
        for op in sorted(self.ops.values(), key=lambda op: op["end"]):
            request, answer = op["request"], op.get("answer", {})
            for denial in op.get("denials", []):
                allowed = request["do"] == "merge" and denial["answer"] in self.refusals(op, denial)
                self.demand(allowed, "access", denial)
            if request["do"] not in COMMITS:
                fair = {
                    "delete": ["NotMerged"],
                    "pin": ["AlreadyExists"] * (True in self.exists(request["ref"], op)),
                }
                if "version" in request and not self.visible(request["source"]):
                    fair["pin"].append("NotFound")  # an empty branch lacks the filter's column
                self.demand(error(answer) in [None, *fair.get(request["do"], [])], "errors", op)
            elif error(answer):
                self.demand(
                    answer in self.refusals(op, op), "merges", op, "but", list(self.refusals(op, op))[:3]
                )
            elif answer:
                self.counts(op, request, answer)
                into, *sources = answer["parents"]
                self.demand(
                    not any(self.was_reverted(s, into) for s in sources), "merges", "was reverted:", op
                )

    def counts(self, op, request, answer):
        before, after = self.visible(answer["parents"][0]), self.visible(answer["id"])
        size = samples.block_size(family_of(request["ref"]))
        added, removed = len(after.items() - before.items()) * size, len(before.keys() - after.keys()) * size
        self.demand(answer["removed"] == removed, "counts", "removed should be", removed, op)
        if not request.get("prefer"):
            self.demand(answer["added"] == added, "counts", "added should be", added, op)
        if op["by"] == "writer" and request["do"] == "merge":
            self.demand(before.items() <= after.items(), "access", "a writer changed a protected branch:", op)

    def ancestors(self, commit):
        found, stack = set(), [commit]
        while stack:
            if (top := stack.pop()) not in found:
                found.add(top)
                stack += self.commits[top]["answer"]["parents"] if top in self.commits else []
        return found

    def deletes(self):
        """A job's branch has no forks, and is merged only into the trunk that it came from."""
        ancestors = functools.lru_cache(16)(self.ancestors)
        for op in self.ops.values():
            request = op["request"]
            if request["do"] == "delete" and not request["force"] and "answer" in op:
                trunk = self.heads(self.made[request["ref"]]["request"]["source"], op)
                head, refused = self.chains[request["ref"]][-1][0], bool(error(op["answer"]))
                self.demand((head in ancestors(trunk[0 if refused else -1])) != refused, "deletes", op)

    def reads(self):
        first = {}
        for event in self.kinds["head"] + self.kinds["read"]:
            answer, ref = event["answer"], event["ref"]
            if error(answer) or event["kind"] == "head":
                absent = error(answer) == "NotFound" and "/" in ref and False in self.exists(ref, event)
                self.demand(absent or error(answer) in (None, "Unavailable"), "durability", event)
                continue
            seen, size = self.visible(answer["head"]), samples.block_size(event["family"])
            where = (ref, answer["head"], event["how"], event["start"])
            self.demand(not answer["bad"], "contents", answer["bad"], where)
            wrong = set(map(tuple, answer["cells"])) ^ set(map(tuple, model.scanned(seen)))
            self.demand(
                not wrong, "contents", where, "read:", [(w, list(w) in answer["cells"]) for w in wrong]
            )
            tally = Counter(cell[2:] for cell in seen)
            counts = [tally[cell] * size for cell in [(), *((key,) for key in samples.KEYS)]]
            self.demand(answer["counts"] == counts, "contents", where, answer["counts"], "should be", counts)
            self.demand(answer.get("missing") in (None, counts[0] - counts[1]), "contents", where, "missing")
            for name, way in (
                ("digest", None),
                ("order", event["how"] in ("shuffle", "shards") and event["how"]),
            ):
                if name in answer:
                    earlier = first.setdefault((answer["head"], name, way), answer[name])
                    self.demand(earlier == answer[name], "pins", where, "changed its", name)

    def logs(self):
        for event in self.kinds["log"]:
            log, chain = event["answer"]["log"], [head for head, _ in self.chains[event["ref"]]]
            found = [commit["id"] for commit in log]
            if event["merged"]:
                wanted = self.ancestors(chain[-1])
                self.demand(sorted(found) == sorted(wanted), "durability", "the merged log of", event["ref"])
            else:
                self.demand(found == chain[::-1], "durability", "the log of", event["ref"])
            for commit in log:
                self.demand(
                    commit == self.commits.get(commit["id"], {"answer": commit})["answer"], "op ids", commit
                )

    def stamps(self):
        for load, op in itertools.product(self.kinds["load"], self.commits.values()):
            stamp = datetime.fromisoformat(op["answer"]["time"]).timestamp() - load["unix"] + load["start"]
            self.demand(op["start"] - CLOCKS_AGREE < stamp < op["end"] + CLOCKS_AGREE, "time", stamp, op)

    def gardens(self):
        first = {}
        for event in self.kinds["garden"]:
            if rows := event["answer"].get("rows"):
                found = {row[0]: row[1:] for row in rows}
                self.demand(len(found) == len(rows), "enrich", "a duplicated row in", event["ref"])
                self.demand(
                    all(found.get(i, [None])[0] is not None for i in event["new"]), "enrich", event["new"]
                )
                for i, (x, y) in found.items():
                    self.demand(
                        x == y and (x is None or first.setdefault(i, x) == x), "enrich", i, "has two values"
                    )


def figures(events):
    """The calls by kind and outcome, and the longest gaps between merges as (seconds, monotonic start)."""
    calls = Counter(
        f"{e.get('request', {}).get('do', e['kind'])} {error(e['answer']) or 'ok'}" for e in events
    )
    finish = max((e["start"] for e in events if e["kind"] == "load"), default=math.inf)
    landed = {}
    for event in events:
        if event["kind"] == "op" and event["request"]["do"] == "merge" and not error(event["answer"]):
            landed.setdefault(event["op"], event["end"])
    times = sorted(end for end in landed.values() if end < finish)
    gaps = sorted(((round(b - a, 2), a) for a, b in itertools.pairwise(times)), reverse=True)
    timeouts = sum(e["kind"] == "op" and e["end"] - e["start"] > 59 for e in events)
    return {
        "calls": len(events),
        "timeouts": timeouts,
        "gaps": gaps[:5],
        "by kind": dict(sorted(calls.items())),
    }
