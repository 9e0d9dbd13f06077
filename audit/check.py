"""Holds a record of calls to the promises that README.md lists."""

import bisect
import dataclasses
import functools
import itertools
import math
from collections import Counter, defaultdict
from datetime import datetime

from . import model, rights, samples
from .cells import Moment
from .client import family_of
from .races import Races
from .reverts import Due

DENIALS = ("Unauthorized", "InvalidInput")
UNSAVED = (*DENIALS, "Unavailable", "Crash")
COMMITS = ("import", "attach", "remove", "detach", "merge", "revert")
LISTED = 1000  # cells of a conflict
CLOCKS_AGREE = 30  # seconds between the client's clock and a right one of the cluster's


def error(answer):
    return (answer or {}).get("error")


def has_version(version, row):
    return row.get("v") == version


def change(op):
    request = op["request"]
    given = request.get("row") if request["do"] == "import" else request.get("value")
    return model.Change(
        request["do"],
        Moment(op["id"], op["start"], op["end"], op["by"], request["ref"]),
        dict.fromkeys(request.get("blocks", ()), model.Typed(*given) if isinstance(given, list) else given),
        request.get("keys", ()),
        request.get("replace", False),
        request.get("prefer"),
        restore=request.get("restore", False),
    )


def refusal(family, outcome, given):
    """The answer that an outcome calls for. What the documents leave open is taken from the one that was given."""
    if outcome.error != "Conflict":
        return {"error": outcome.error}
    if outcome.was_reverted:
        return {"error": "Conflict", "total": 1, "cells": [["", ""]]}
    if outcome.rivals is None:
        return given | {"error": "Conflict"}
    named = [
        [i, rivals.key] for rivals in outcome.rivals for i in samples.ids(family, [rivals.block]).to_pylist()
    ]
    any_first = len(named) > LISTED and all(cell in named for cell in given.get("cells", []))
    return {
        "error": "Conflict",
        "total": len(named),
        "cells": given.get("cells") if any_first else sorted(named)[:12],
    }


class Checker:
    def __init__(self, events):
        self.events, self.violations = events, []
        self.kinds = defaultdict(list)
        for event in events:
            self.kinds[event["kind"]].append(event)
        self.ops = {}  # op id: its request, its answer, and the times between which it took effect
        self.commits, self.protected = {}, set()
        self.models = {}  # for each family
        self.scans = defaultdict(set)  # commit id: the cells that its reads found
        self.chains, self.sightings = defaultdict(list), defaultdict(list)
        self.made, self.deleted, self.subsets = {}, {}, {}
        self.races = Races()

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
            self.demand(not (circle := self.races.circle()), "order", "these have no one order:", circle)
        return self.violations

    def errors(self):
        for event in self.events:
            found = error(event["answer"])
            self.demand(
                found
                not in ("Crash", "HedgerowError", "WrongStore", event["kind"] != "op" and "InvalidInput"),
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
                elif error(answer) in DENIALS:
                    op.setdefault("denials", []).append(event)
                else:
                    op["may still land"] = True
                op["abandoned"] = event.get("abandoned", False)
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
            self.demand(
                "answer" in op or "denials" in op or op["abandoned"], "recovery", "never answered:", op
            )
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
            elif request["do"] == "protect":
                self.protected.add(ref)
            if "head" in answer:
                self.sight(ref, answer["head"], op)
            if "version" in request:
                self.subsets[answer["head"]] = request
        for event in self.kinds["head"] + self.kinds["read"]:
            if not error(event["answer"]):
                self.sight(event["ref"], event["answer"]["head"], event)
                if "cells" in event["answer"]:
                    self.scans[event["answer"]["head"]].add(tuple(map(tuple, event["answer"]["cells"])))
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
                self.model(family_of(ref)).add_root(base, ref)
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

    def model(self, family):
        return self.models.setdefault(family, model.Model(lambda _: samples.block_size(family)))

    def state(self, family, commit):
        """Replays a commit in the model, after all that it rests on."""
        known, stack = self.model(family).commits, [commit]
        while stack:
            if (top := stack[-1]) in known:
                stack.pop()
                continue
            if subset := self.subsets.get(top):
                needs = [subset["source"]]
            else:
                op = self.commits[top]
                needs = [*op["answer"]["parents"], op["request"].get("commit", model.NOTHING)]
            if unknown := [need for need in needs if need not in known]:
                stack += unknown
            elif subset:
                passes = functools.partial(has_version, subset["version"])
                self.model(family).add_subset(top, subset["source"], passes)
            else:
                self.replay(family, op)
        return known[commit].state

    def replay(self, family, op):
        """Of the outcomes that the model allows, follows the one that best fits the commit's counts and reads."""
        request, answer = op["request"], op["answer"]
        head, *source = answer["parents"]
        outcomes = self.possible(op, head, source[0] if source else None)
        counts = [answer[name] for name in ("added", "removed", "suppressed", "unchanged")]

        def misfit(outcome):
            is_read = self.scans[answer["id"]] <= {tuple(samples.expected(outcome.state))}
            return bool(outcome.error), not is_read, len(outcome.counts.errors(*counts))

        best = min(outcomes, key=misfit) if len(outcomes) > 1 else outcomes[0]
        self.races.note([each for each in outcomes if not any(misfit(each))])
        if self.demand(not best.error, "merges", "not refused:", best.error, best.rivals, op):
            self.demand(not best.counts.errors(*counts), "counts", best.counts.errors(*counts), op)
            is_forbidden = self.is_refused(op, best.counts) is Due.MUST
            self.demand(not is_forbidden, "access", "a writer changed a protected branch:", op)
        state = self.state(family, head) if best.error else best.state
        self.model(family).add(
            answer["id"],
            answer["parents"],
            state,
            request.get("commit", request.get("source")),
            request["ref"],
        )

    def is_refused(self, op, counts):
        return rights.is_refused(op["by"], counts) if op["request"]["ref"] in self.protected else Due.NOT

    def possible(self, op, head, source):
        family, other = family_of(op["request"]["ref"]), op["request"].get("commit", source)
        for commit in (head, other or head):
            self.state(family, commit)
        asked = dataclasses.replace(change(op), is_protected=op["request"]["ref"] in self.protected)
        return self.model(family).outcomes(asked, head, other)

    def refusals(self, op, during):
        """Every refusal that some state during the call would justify, with the outcome that does."""
        request, family = op["request"], family_of(op["request"]["ref"])
        sources = self.heads(request["source"], during) if request["do"] == "merge" else [None]
        if any(False in self.exists(request.get(name, request["ref"]), during) for name in ("ref", "source")):
            yield {"error": "NotFound"}, model.Outcome("NotFound")
        for head, source in itertools.product(self.heads(request["ref"], during), sources):
            for outcome in self.possible(op, head, source):
                if self.is_refused(op, outcome.counts):
                    yield {"error": "Unauthorized"}, outcome
                if outcome.error:
                    yield refusal(family, outcome, op.get("answer", {})), outcome

    def outcomes(self):
        for op in sorted(self.ops.values(), key=lambda op: op["end"]):
            request, answer = op["request"], op.get("answer", {})
            family = family_of(request["ref"])
            for denial in op.get("denials", []):
                allowed = request["do"] in COMMITS and any(
                    fair == denial["answer"] for fair, _ in self.refusals(op, denial)
                )
                self.demand(
                    allowed, "access" if error(denial["answer"]) == "Unauthorized" else "errors", denial
                )
            if request["do"] not in COMMITS:
                fair = {
                    "delete": ["NotMerged"],
                    "pin": ["AlreadyExists"] * (True in self.exists(request["ref"], op)),
                }
                if "version" in request:
                    rows = self.state(family, request["source"]).scan()
                    if not any("v" in dict(found[""]) for _, found in rows):
                        fair["pin"].append("NotFound")  # The branch may lack the filter's column.
                self.demand(error(answer) in [None, *fair.get(request["do"], [])], "errors", op)
            elif error(answer):
                fair = list(self.refusals(op, op))
                self.races.note(fitting := [outcome for each, outcome in fair if each == answer])
                self.demand(fitting, "merges", op, "but", [each for each, _ in fair[:3]])
            elif answer:
                self.state(family, answer["id"])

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
            state, size = self.state(event["family"], answer["head"]), samples.block_size(event["family"])
            where = (ref, answer["head"], event["how"], event["start"])
            self.demand(not answer["bad"], "contents", answer["bad"], where)
            wrong = set(map(tuple, answer["cells"])) ^ set(samples.expected(state))
            self.demand(
                not wrong, "contents", where, "read:", [(w, list(w) in answer["cells"]) for w in wrong]
            )
            tally = Counter(key for _, found in state.scan() for key in found)
            counts = [tally[key] * size for key in ["", *samples.KEYS, samples.TYPED]]
            keys = sorted(f"p/{key}" for key in self.model(event["family"]).commits[answer["head"]].schema())
            self.demand(answer["keys"] == keys, "contents", where, "has", answer["keys"], "and not", keys)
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
        for event in self.kinds["derived"]:
            self.demand(event["answer"] == event["expected"], "enrich", event)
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
    """The calls by kind and outcome."""
    calls = Counter(
        f"{e.get('request', {}).get('do', e['kind'])} {error(e['answer']) or 'ok'}" for e in events
    )
    timeouts = sum(e["kind"] == "op" and e["end"] - e["start"] > 59 for e in events)
    return {
        "calls": len(events),
        "timeouts": timeouts,
        "by kind": dict(sorted(calls.items())),
    }
