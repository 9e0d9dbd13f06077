"""Makes public calls, observes what each one leaves, and holds that to the laws of merging."""

import uuid
from dataclasses import dataclass, field
from itertools import count, permutations

import pyarrow as pa
import withdrawn
from acts import Act, is_late, may_be_late, may_stand, must_stand, redone, removals, untouched_writes, writes
from before_subsets import forgotten, is_kept_out, may_be_kept_out
from observing import NULL, Place, State, fork, observe, payload_of, row_value
from reverted_merges import concerns_a_merge, left_out, lineage, may_refuse, refusing_reverts

from hedgerow import Commit, Conflict, InvalidInput, NotFound, Unauthorized
from hedgerow.api.limits import SUPERSEDES
from hedgerow.client.session import signed
from hedgerow.service.messages import ImportRows

NONE = frozenset()
LENGTH = "import/duration"


class Broken(AssertionError):
    """Its arguments are the law, what was seen, and the calls that show it."""

    def __str__(self):
        return "\n".join(self.args)


@dataclass(eq=False)
class Point:
    """A commit, or a refusal: then `state` is None."""

    turn: int
    call: str
    parents: tuple = ()
    undone: "Point | None" = None
    subset_of: "Point | None" = None
    answer: object = None
    id: str = ""
    line: str = ""
    """The branch that it was made on."""
    state: State | None = None
    acts: dict = field(default_factory=dict)

    def __post_init__(self):
        self.history = {self}.union(*(parent.history for parent in self.parents))
        self.withdrawals = NONE.union(*(parent.withdrawals for parent in self.parents))
        self.taken_back = NONE.union(*(parent.taken_back for parent in self.parents))

    def __bool__(self):
        return self.state is not None

    def __str__(self):
        return f"c{self.turn}"

    def at(self, place):
        return self.acts.get(place, NONE)

    def causes(self):
        others = {point.undone or point.subset_of for point in self.history} - {None}
        return self.history.union(*(cause.causes() for cause in others - self.history))

    @property
    def wholes(self):
        return [self.subset_of] if self.subset_of else []

    @property
    def changes_something(self):
        return self.outcome != self.parents[0].outcome

    @property
    def named(self):
        return {(cell["id"], cell["producer"], cell["key"]) for cell in self.answer.cells.to_pylist()}

    def has_a_clash_at(self, place):
        """A refusal lists a column whose types clash in place of its rivals."""
        return any(
            id is None and (producer, key if producer else None) == place.name[1:]
            for id, producer, key in self.named
        )

    @property
    def outcome(self):
        return self.state.cells if self else type(self.answer).__name__

    @property
    def counts(self):
        commit = self.answer
        return commit.added, commit.unchanged, commit.removed, commit.suppressed


def require(holds, law, seen, *points):
    if not holds:
        causes = sorted(set().union(*(point.causes() for point in points)), key=lambda point: point.turn)
        calls = (f"{p} = {p.call}" + ("" if p else f"  # {p.answer!r:.200}") for p in causes)
        raise Broken(law, str(seen), "\n".join(calls))


def differences(old, new):
    places = sorted(old.keys() | new.keys(), key=repr)
    return {place: (old.get(place), new.get(place)) for place in places if old.get(place) != new.get(place)}


def typed(data):
    return {(each.name, each.type) for each in data.schema if each.type != pa.null()}


def clashing(*types):
    """The columns that have two types."""
    pairs = set().union(*types)
    return {name for name, one in pairs for other_name, other in pairs if name == other_name and one != other}


def spelled(data):
    nulls = [f"{name}: {data[name].type}" for name in data.column_names if data[name].null_count]
    return f"{data.to_pydict()}" + f" <{', '.join(nulls)}>" * bool(nulls)


def undone_merges(points):
    """The merges that the reverts among these points undid, brought back or undid again."""
    merges = set()
    for undone in {point.undone for point in points if point.undone and concerns_a_merge(point)}:
        merges |= undone_merges(lineage(undone) - lineage(undone.parents[0]))
        merges |= {undone} if len(undone.parents) == 2 else set()
    return merges


def work_of(act):
    """Law 4: equal for writes that are surely one revision, since equal work led up to them."""
    if act.by != "write" or not act.is_sure:
        return act
    return act.old, act.new, frozenset(map(work_of, act.knew))


def vanishes(head, source, place):
    """Law 3: whether both sides hold a value, and their union none. None if the acts leave that open."""
    value, sides = head.state.cells.get(place), (head.at(place), source.at(place))
    other, acts = source.state.cells.get(place), sides[0] | sides[1]
    if None in (value, other):
        return False
    if value != other:
        if must_stand(acts, value) or must_stand(acts, other) or acts in sides:
            return False
        return None if may_stand(acts, value) or may_stand(acts, other) else True
    gone = {work_of(each) for act in acts if act.old == value and act.is_sure for each in act.knew}
    if not may_stand(acts, value) or gone.issuperset(map(work_of, writes(acts, value))):
        return True
    left = untouched_writes(acts, value)
    stays = left and all(any(cut in write.knew for write in left) for cut in removals(acts, value))
    is_settled = sides[0] <= sides[1] or sides[1] <= sides[0]
    return (
        False if stays or is_settled or not all(any(act.old == value for act in s) for s in sides) else None
    )


def are_rivals(head, source, place):
    """For certain: each side has a value of its own, which nobody has superseded."""
    values, acts = {side.state.cells.get(place) for side in (head, source)}, head.at(place) | source.at(place)
    return len(values - {None}) == 2 and all(must_stand(acts, value) for value in values)


def never_had(known, acts):
    """For certain: each removal is new, and a write is another's only if their values are equal (law 4)."""
    return any(act.is_sure and (act.removes or not writes(known, act.new)) for act in acts)


def one_way(merge):
    """What it may be refused for, though the merge the other way round is not, since its target is of a subset."""
    head, source = merge.parents
    places = [p for p in source.acts if may_be_kept_out(head, source, p)]
    return {p.name for p in places} - {p.name for p in source.acts if are_rivals(head, source, p)}


def open_clashes(merge):
    """Those of types that may rest on which of two rival rows wins. A refusal supposes that the target's stays."""
    rows = {id for id, producer, _ in merge.named if id and not producer}
    keys = {p.name[1:] for side in merge.parents for p in side.state.cells if p.id in rows and p.column}
    return {name for name in merge.named if rows and not name[0] and (not name[1] or name[1:] in keys)}


def is_mirrored(merge, other):
    """Law 3: the merge the other way round has the same cells, or names each cell that this one names."""
    if merge:
        return not other or merge.outcome == other.outcome
    if other:
        return merge.named <= one_way(merge)
    return merge.named - one_way(merge) - open_clashes(merge) <= other.named


class Witness:
    """Each call takes the point that it starts from, and gives a new one.

    With `plain_writer`, a store opened without the right to replace, each merge and revert is also tried on a
    protected fork. `mixed` names the keys that will be given nulls of several types.
    """

    def __init__(self, store, plain_writer=None, mixed=()):
        self.store, self.plain_writer = store, plain_writer
        self.turns, self.payloads, self.columns = count(1), {NULL: None}, set()
        self.mixed, self.merges, self.measures = mixed, {}, set()
        branch = store.create_branch(uuid.uuid4().hex[:20] + "/root")
        self.root = Point(0, "empty", id=store.snapshot(branch.name).id, state=State({}, {}, set()))
        self.branches = {self.root: branch}

    def import_rows(self, head, data, replace=False, restore=False):
        replace |= restore
        rows = {Place(row.pop("id")): row for row in data.to_pylist()}
        self.payloads |= {repr(row.get("payload")): row.get("payload") for row in rows.values()}
        self.columns |= set(data.column_names) - {"id", "payload"}
        call = f"import_rows({spelled(data)}, {replace=}, {restore=})"
        point = self._run(call, lambda on: on.import_rows(data, replace=replace, restore=restore), head)
        given = {place: row_value(row) for place, row in rows.items()}
        for place, row in rows.items() if replace else ():
            now = head.state.cells.get(place)
            starts = sorted(withdrawn.restored_from(head, place)) if restore else [now or ()]
            kept = [tuple(pair for pair in start if pair[0] not in row) for start in starts]
            if not point:
                given[place] = tuple(sorted(kept[0] + given[place]))
                continue
            made = point.state.cells.get(place)
            is_right = made in [tuple(sorted(rest + given[place])) for rest in kept]
            require(is_right, "a replace changes only the columns that it gives", made, point)
            given[place] = made
        return self._check_write(point, given, replace, typed(data), restore)

    def import_measured(self, head, row, seconds, restore=False):
        """As the importer does. The row must be whole, and differ from any that shows."""
        data = pa.Table.from_pylist([row | {LENGTH: seconds, LENGTH + SUPERSEDES: False}])
        place, length = Place(row["id"]), Place(row["id"], LENGTH, repr(row["payload"]))
        self.payloads[length.payload] = row["payload"]
        self.columns |= row.keys() - {"id", "payload"}

        def send(on):
            request = ImportRows(on.name, restore, restore=restore, is_measured=True, **signed(None))
            return self.store.session.operate(request, data)

        point = self._run(f"import_measured({row}, {restore=})", send, head)
        measured = {} if restore and length in head.state.cells else {length: repr(seconds)}
        self._check_write(point, {place: row_value(row | {"id": None})}, restore, set(), restore, measured)
        self.measures |= NONE if head.at(length) else point.at(length)
        return point

    def _is_part_of_its_audio(self, point, place):
        """Whether a commit brought a payload, and with it a length that is only what imports of its rows measured."""
        had = {payload_of(act.new) for act in point.parents[0].at(Place(place.id)) if act.new is not None}
        return place.column == LENGTH and place.payload not in had and point.at(place) <= self.measures

    def attach(self, head, producer, data, replace=False):
        types = {(f"{producer}/{name}", type) for name, type in typed(data) if name != "id"}
        call = f"attach({producer!r}, {spelled(data)}, {replace=})"
        point = self._run(call, lambda on: on.attach(producer, data, replace), head)
        given = {
            Place(row["id"], f"{producer}/{key}", payload_of(head.state.cells[Place(row["id"])])): repr(value)
            for row in data.to_pylist()
            for key, value in row.items()
            if key != "id"
        }
        return self._check_write(point, given, replace, types)

    def remove(self, head, ids):
        point = self._run(f"remove({ids})", lambda on: on.remove(ids), head)
        require(point, "a row that the branch had can be removed", ids, point)
        withdrawn.note_remove(point, map(Place, ids))
        return self._check_changes(point, dict.fromkeys(map(Place, ids)), "remove", "law 1: remove")

    def detach(self, head, producer, keys=None, ids=None):
        point = self._run(
            f"detach({producer!r}, {keys}, {ids})", lambda on: on.detach(producer, keys, ids), head
        )
        meant = [
            place
            for place in head.state.cells
            if place.name[1] == producer
            and place.name[2] in (keys or [place.name[2]])
            and place.id in (ids or [place.id])
        ]
        if not point:
            require(
                isinstance(point.answer, NotFound) and not meant, "law 1: detach is refused", meant, point
            )
            return point
        return self._check_changes(point, dict.fromkeys(meant), "remove", "law 1: detach")

    def revert(self, head, undone):
        def revert(on, store=self.store):
            return store.revert(undone.id, on.name)

        before = undone.parents[0].state
        changes = differences(before.cells, undone.state.cells)
        point = self._run(f"revert({undone})", revert, head, undone=undone)
        lacked = {place: undone.at(place) - head.at(place) for place in changes}
        if isinstance(point.answer, InvalidInput):
            require(any(lacked.values()), "law 6: a commit that the branch has had is refused", "", point)
            return point
        missed = [place for place, acts in lacked.items() if never_had(head.at(place), acts)]
        require(not missed, "law 6: a revert lacks some of its commit", missed, point)
        changes = {p: change for p, change in changes.items() if not self._is_part_of_its_audio(undone, p)}
        now, wanted = head.state.cells, {place: old for place, (old, _) in changes.items()}
        since = {place.name for place in wanted if now.get(place) not in changes[place]}
        must, may = ({place.name for place in each} for each in withdrawn.refusing_a_revert(head, undone))
        for place in (place for place, (_, new) in changes.items() if now.get(place) == new):
            again = redone(undone.at(place), head.at(place), changes[place])
            may |= {place.name} if again else set()
            is_plain = all(
                act.by in ("write", "remove") and act.is_sure for act in head.at(place) - undone.at(place)
            )
            must |= {place.name} if is_plain and any(undone.at(place) <= act.knew for act in again) else set()
        since |= must
        if not point:
            require(isinstance(point.answer, Conflict), "law 6: a revert is refused", since, point)
            named = point.named - self._type_clashes(point, head.state.types, before.types)
            nulls = {p.name for p in changes if p.column in self.mixed and now.get(p) == NULL}
            require(named <= since | nulls | may, "law 6: a revert is refused", named, point)
            require(named != point.named or since <= named, "law 6: a conflict omits a cell", since, point)
            return point
        require(not since, "law 6: a revert passes over a later change", since, point)
        self._check_changes(point, wanted, "revert", "law 6")
        withdrawn.note_revert(point)
        self._check_protection(point, revert)
        return point

    def merge(self, head, source, prefer=None):
        if (head, source, prefer) not in self.merges:
            self.merges[head, source, prefer] = self._merge(head, source, prefer)
        return self.merges[head, source, prefer]

    def _merge(self, head, source, prefer):
        def merge(on, store=self.store):
            return store.merge(source.id, on.name, prefer)

        plain = self.merge(head, source) if prefer else None
        point = self._run(f"merge({source}, {prefer=})", merge, head, source)
        if not point:
            self._check_refusal(point, prefer)
            return point
        if plain:
            require(
                plain.outcome == point.outcome, "prefer settles only conflicts", plain.outcome, plain, point
            )
        settled = plain.named if prefer and not plain else set()
        point.acts = {place: head.at(place) | source.at(place) for place in head.acts | source.acts}
        withdrawn.note_merge(point)
        require(
            point.state.cells.keys() <= point.acts.keys(), "a merge invents a value", point.outcome, point
        )
        for place in point.acts:
            differs = head.state.cells.get(place) != source.state.cells.get(place)
            if place.name in settled or (differs and settled and plain.has_a_clash_at(place)):
                self._check_settled(point, place, prefer, place.name in settled)
            else:
                self._check_merged(point, place)
        require(not any(refusing_reverts(head, source)), "a reverted merge is made again", "", point)
        self._check_counts(point)
        self._check_protection(point, merge)
        return point

    def subset(self, head, ids):
        pin = self.store.pin(head.id, uuid.uuid4().hex[:20] + "/subset", where=f"id in {ids}")
        rejected = {place.id for place in head.state.shown} - set(ids)
        point = Point(next(self.turns), f"{head}.subset({ids})", subset_of=head, id=pin.id, line=pin.id)
        point.acts = {place: acts for place, acts in head.acts.items() if place.id not in rejected}
        point.withdrawals = frozenset(each for each in head.withdrawals if each.place in point.acts)
        point.taken_back = head.taken_back & point.withdrawals
        point.state = self._observe(point, head)
        expected = {place: value for place, value in head.state.cells.items() if place.id not in rejected}
        require(point.outcome == expected, "a subset is its source less the rejected", point.outcome, point)
        return point

    def retry(self, head):
        """Writes all that a point shows once more, with and without `replace`."""
        table = self.store.snapshot(head.id).scan().read_all()
        ids = table["id"].to_pylist()
        keys = {place.column for place in head.state.shown if place.column}
        for replace in (False, True) if ids else ():
            rows = table.select([name for name in table.column_names if "/" not in name])
            head = self.import_rows(head, rows, replace)
            for column in sorted(keys):
                producer, key = column.split("/")
                holders = {place.id for place in head.state.shown if place.column == column}
                values = pa.table({"id": ids, key: table[column]}).filter([id in holders for id in ids])
                head = self.attach(head, producer, values, replace)
        return head

    def merge_both_ways(self, head, source):
        """Law 3. Gives the merge into the head."""
        one, other = self.merge(head, source), self.merge(source, head)
        if not any(self._named_reverts(p) for p in (one, other)):
            agree = is_mirrored(one, other) and is_mirrored(other, one)
            require(
                agree,
                "law 3: the direction matters",
                [p.outcome if p else p.named for p in (one, other)],
                one,
                other,
            )
        return one

    def merge_in_every_order(self, points):
        """Law 3. Gives the result of each pair, and of each order whose first merge succeeds."""
        results = {(i, j): self.merge(points[i], points[j]) for i, j in permutations(range(3), 2)}
        for i, j, k in permutations(range(3)):
            if one := self.merge_both_ways(points[i], points[j]):
                results[i, j, k] = self.merge(one, points[k])
        ends = [point for order, point in results.items() if len(order) == 3 and point]
        for end in ends:
            require(end.outcome == ends[0].outcome, "law 3: the order matters", end.outcome, ends[0], end)
        return results

    def _run(self, call, operation, head, *source, undone=None):
        """The first call from a point goes on its own branch, and later ones on forks."""
        point = Point(next(self.turns), f"{head}.{call}", (head, *source), undone)
        point.acts = head.acts
        branch = self.branches.pop(head, None) or fork(self.store, head.id)
        try:
            point.answer = operation(branch)
        except (Conflict, InvalidInput, NotFound) as refusal:
            point.answer, self.branches[head] = refusal, branch
            require(self.store.snapshot(branch.name).id == head.id, "a refusal changes nothing", "", point)
            return point
        except Exception as error:
            point.answer = error
            require(False, "a call fails", repr(error), point)
        point.id, point.line, self.branches[point] = point.answer.id, branch.name, branch
        try:
            point.state = self._observe(point, *point.parents, *([undone] if undone else []))
        except Exception as error:
            require(False, "a commit cannot be read, or its rows restored", repr(error), point)
        return point

    def _observe(self, point, *others):
        places = {place for each in (point, *others) for place in each.acts if place.column}
        clips = {(place.id, self.payloads[place.payload]) for place in places}
        return observe(self.store, point.id, clips, self.columns)

    def _act(self, point, place, old, new, by, is_sure=True):
        """A scan does not tell a null's own type, so acts on the nulls of a mixed key are not sure."""
        is_sure &= not (NULL in (old, new) and place.column in self.mixed)
        return Act(old, new, by, point.turn, point.at(place), is_sure)

    def _check_changes(self, point, wanted, by, law):
        """Just the `wanted` places have changed."""
        before = point.parents[0].state.cells
        wrong = differences(before | wanted, point.state.cells)
        require(not wrong, law, f"(expected, found): {wrong}", point)
        point.acts = point.acts | {
            place: point.at(place) | {self._act(point, place, old, new, by)}
            for place, (old, new) in differences(before, point.state.cells).items()
        }
        self._check_counts(point)
        return point

    def _check_write(self, point, given, replace, types, restore=False, measured=()):
        head = point.parents[0]
        now = head.state.cells
        if isinstance(point.answer, InvalidInput):
            require(clashing(types, head.state.types), "a write is refused", given, point)
            return point
        certain, possible = (
            {place.name for place in given if not restore and is_so(head, place)}
            for is_so in (withdrawn.is_withdrawn, withdrawn.may_be_withdrawn)
        )
        for place, value in () if replace else given.items():
            acts = point.at(place)
            cuts = removals(acts, value) if place not in now else []
            if now.get(place, value) != value:
                certain.add(place.name)
            if any(cut.is_sure and not any(cut in w.knew for w in writes(acts, value)) for cut in cuts):
                certain.add(place.name)
            possible |= {place.name} if cuts else set()
        if not point:
            require(isinstance(point.answer, Conflict), "a write is refused", given, point)
            clashes = self._type_clashes(point, types, head.state.types)
            is_right = point.named - clashes <= certain | possible and (clashes or certain <= point.named)
            require(is_right, "a write is refused", point.named, point)
            return point
        require(not certain, "law 2: a plain write replaces or restores", certain, point)
        equal = sum(now.get(place) == value for place, value in given.items())
        require(point.answer.unchanged == equal, "law 5: unchanged", point.counts, point)
        return self._check_changes(point, given | dict(measured), "write", "law 1: a write")

    def _type_clashes(self, point, *types):
        columns = clashing(*types)
        return {name for name in point.named if not name[0] and "/".join(filter(None, name)) in columns}

    def _named_reverts(self, point):
        if point or point.named != {(None, None, None)}:
            return []
        return [p for p in point.causes() if p and p.undone and p.id[:12] in str(point.answer)]

    def _check_refusal(self, point, prefer):
        """Law 8."""
        head, source = point.parents
        require(isinstance(point.answer, Conflict), "law 8: a merge fails", "", point)
        if reverts := self._named_reverts(point):
            require(
                any(may_refuse(p, source) for p in reverts), "law 8: a revert refuses other work", "", point
            )
            return
        renewed = {place.name for place in source.acts if withdrawn.renewed(point, source, head, place)}
        require(source not in head.history or point.named <= renewed, "law 8: an ancestor", "", point)
        unexplained = point.named - self._type_clashes(point, head.state.types, source.state.types)
        for place in head.acts | source.acts:
            ours, theirs = head.at(place), source.at(place)
            acts, values = ours | theirs, (head.state.cells.get(place), source.state.cells.get(place))
            standing = {act.new for act in acts if act.new is not None and may_stand(acts, act.new)}
            is_stray = any(removals(acts, value) for value in standing - set(values))
            late = any(
                value is not None and not must_stand(acts, value) and may_be_late(side, other, value)
                for side, other, value in [(ours, theirs, values[0]), (theirs, ours, values[1])]
            )
            is_lost = vanishes(head, source, place)
            are_apart = len(standing) > 1 and values[0] != values[1]
            are_apart |= bool(withdrawn.unseen(point, place) and standing.intersection(values))
            if may_be_kept_out(head, source, place):
                unexplained.discard(place.name)
            if is_kept_out(head, source, place):
                require(place.name in point.named, "law 6: a conflict omits what would return", place, point)
            if not prefer and are_rivals(head, source, place) and not point.has_a_clash_at(place):
                require(place.name in point.named, "law 2: a conflict omits rivals", place, point)
            if is_lost and not prefer:
                require(place.name in point.named, "law 3: a conflict omits what would vanish", place, point)
            if not prefer and any(each.is_sure for each in withdrawn.unseen(point, place)):
                is_listed = place.name in point.named or not must_stand(acts, values[0] or values[1] or ())
                require(is_listed, "law 2: a conflict omits a withdrawn id", place, point)
            if prefer:
                if self._would_lose_payload(point, place, prefer):
                    unexplained.discard(place.name)
            elif are_apart or is_stray or late or is_lost is not False:
                unexplained.discard(place.name)
        require(not unexplained, "law 8: refused without cause", unexplained, point)

    def _would_lose_payload(self, point, place, prefer):
        winner, loser = point.parents if prefer == "into" else point.parents[::-1]
        rows = [side.state.cells.get(place) for side in (winner, loser)]
        return not place.column and None not in rows and payload_of(rows[0]) == NULL != payload_of(rows[1])

    def _check_merged(self, point, place):
        head, source = point.parents
        ours, theirs, result = (each.state.cells.get(place) for each in (head, source, point))
        acts, seen = point.at(place), f"{place}: {ours} and {theirs} give {result}"
        require(result in (ours, theirs, None), "law 3: it shows what neither side shows", seen, point)
        require(ours != theirs or result == ours, "law 2: both sides lose their value", seen, point)
        require(None in (ours, theirs) or result is not None, "law 3: it drops what both have", seen, point)
        require(not vanishes(head, source, place), "law 3: what would vanish is no conflict", seen, point)
        require(result is None or may_stand(acts, result), "law 6: it returns unrestored", seen, point)
        is_unseen = any(each.is_sure for each in withdrawn.unseen(point, place))
        require(result is None or not is_unseen, "law 2: a withdrawn id returns unseen", seen, point)
        if result not in (None, ours) and (before := forgotten(head, source, place)):
            require(may_stand(acts | before, result), "law 6: it returns behind a subset", seen, point)
        for side, other, value in (head, source, ours), (source, head, theirs):
            if value not in (None, result):
                said = any(act.old == value for act in other.at(place))
                require(said and not must_stand(acts, value), "law 2: a value gives way", seen, point)
                late = is_late(side.at(place), other.at(place), value)
                require(not late, "a removal takes later work", seen, point)

    def _check_settled(self, point, place, prefer, is_named):
        head, source = point.parents
        winner, loser = (
            side.state.cells.get(place) for side in (head, source)[:: 1 if prefer == "into" else -1]
        )
        result, acts = point.state.cells.get(place), point.at(place)
        seen = f"{place}: {winner}, preferred to {loser}, gives {result}"
        # A conflict does not say which payload it means.
        is_meant = is_named and [other.name for other in point.acts].count(place.name) == 1
        if self._would_lose_payload(point, place, prefer):
            if all(
                payload_of(act.new or ()) == NULL for act in (head if prefer == "into" else source).at(place)
            ):
                require(payload_of(result or ()) != NULL, "prefer drops a payload", seen, point)
        else:
            is_right = result == winner if is_meant else result in (winner, loser, None)
            require(is_right, "prefer keeps that side's state", seen, point)
        is_sure = is_meant and result == winner and not any(act.removes for act in acts)
        withdrawn.note_undo(point, [place] * (result is None), is_sure=False)
        others = [loser] if is_sure else {act.new for act in acts} - {None}
        point.acts[place] |= {self._act(point, place, old, result, "prefer", is_sure) for old in others}

    def _check_counts(self, point):
        """Law 5. A value counts as well when its row hides it or shows it again."""
        head, *source = point.parents
        old, new = head.state, point.state
        added, unchanged, removed, suppressed = point.counts
        seen = f"(added, unchanged, removed, suppressed) = {point.counts}"
        shown = {place for place, value in new.shown.items() if old.shown.get(place) != value}
        hidden = {place for place, value in new.cells.items() if old.cells.get(place) != value} - shown
        retyped = {
            p
            for p, value in new.cells.items()
            if value == NULL and p.column in clashing(old.types, new.types)
        }
        lost = (old.shown.keys() - new.shown.keys()) | (old.cells.keys() - new.cells.keys())
        require(len(shown) <= added <= len(shown | hidden | retyped), "law 5: added", seen, point)
        require(len(shown | hidden) <= added + suppressed, "law 5: added or suppressed", seen, point)
        require(removed == len(lost), "law 5: removed", seen, point)
        if source:
            brought = source[0].state.cells
            out = {place for place, value in brought.items() if new.shown.get(place) != value}
            news = {p for p in out if p not in new.shown and not writes(head.at(p), brought[p])}
            kept_out = {p for p in news if p in new.cells or removals(point.at(p), brought[p])}
            least = len({p for p in kept_out if p in source[0].state.shown and p not in lost})
            require(least - (added - len(shown)) <= suppressed <= len(out), "law 5: suppressed", seen, point)
            require(suppressed >= len(set(left_out(point))), "reverted work is left out unseen", seen, point)
            require(unchanged <= len(brought), "law 5: unchanged", seen, point)

    def _refusals_around(self, point):
        """For each merge that its new reverts concern, the revert that refuses its source before and after, if any."""
        head = point.parents[0]
        taken_back = lineage(point.undone) - lineage(point.undone.parents[0]) if point.undone else set()
        merges = undone_merges(lineage(point) - lineage(head) | taken_back)
        return {m: [self._refusing_revert(side, m.parents[1]) for side in (head, point)] for m in merges}

    def _refusing_revert(self, head, source):
        try:
            self.store.merge(source.id, fork(self.store, head.id).name, dry_run=True)
        except Conflict as refusal:
            named = refusal.cells.to_pylist()[0].values()
            return next((p for p in lineage(head) - {source} if p.undone and p.id in named), None)
        return None

    def _check_protection(self, point, operation):
        """Law 5: without the right to replace, nothing is superseded, and no removal is planted."""
        if not self.plain_writer:
            return
        head = point.parents[0]
        try:
            answer = operation(self.store.protect(fork(self.store, head.id).name), self.plain_writer)
        except Unauthorized as refusal:
            answer = refusal
        news = [(place, act) for place, acts in point.acts.items() for act in acts - head.at(place)]
        refusals = self._refusals_around(point)
        changed = [str(merge) for merge, (before, after) in refusals.items() if before != after]
        is_undoing = point.undone and point.changes_something
        withdraws = {it for it in point.withdrawals - head.withdrawals if it.is_sure}
        frees = {it.place for it in head.withdrawals if withdrawn.is_withdrawn(head, it.place)}
        frees = {place for place in frees if not withdrawn.may_be_withdrawn(point, place)}
        if isinstance(answer, Commit):
            require(not (withdraws or frees), "law 5: a plain writer withdraws or restores", "", point)
            require(not is_undoing, "law 5: a plain writer's revert removes or restores", "", point)
            require(not changed, "law 5: a plain writer changes what may be merged", changed, point)
            require(head.state.cells.items() <= point.state.cells.items(), "law 5: protection", "", point)
            planted = [
                place
                for place, act in news
                if act.is_sure and act.removes and point.state.cells.get(place) != act.old
            ]
            require(not planted, "law 5: a plain writer plants a removal", planted, point)
        else:
            only_adds = all(act.old is None and not act.knew and not head.at(place) for place, act in news)
            # A conflict names one revert. If that is another merge's, it does not show whether this one stands.
            is_masked = any(all(both) and undone_merges(both) != {m} for m, both in refusals.items())
            only_adds &= not (changed or is_masked or is_undoing or frees)
            only_adds &= point.withdrawals == head.withdrawals
            require(not only_adds, "law 8: a plain writer may add", "", point)
