"""`Store` and `Branch`: the calls that change a store, and those that find things in it."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from numbers import Real
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.differences import MergePolicy, Origin
from hedgerow.api.outcomes import Checked, Collected, Commit, Copied, Failure, RefInfo, RefKind, RefOutcome
from hedgerow.api.report import EnrichmentReport
from hedgerow.api.request import Request
from hedgerow.client import lineage, session
from hedgerow.client.reading import changes
from hedgerow.client.reading import history as logs
from hedgerow.client.session import SCHEME, Session, signed
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.tables import as_table, id_table, in_order
from hedgerow.enrich.protocol import ListRuns, RunInfo
from hedgerow.errors import HedgerowError, InvalidInput, NotFound, OpIdReused
from hedgerow.filters import Where, parse
from hedgerow.service import messages
from hedgerow.service.changes import ReviewMerge
from hedgerow.util.paths import absolute

T = TypeVar("T")

_LIKE_AN_ADDRESS = re.compile(r"hedgerow:.*|[^/]+:\d+(,[^/]+)?/?")


def connect(
    target: str | os.PathLike[str],
    token: str | None = None,
    timeout: float = 60.0,
    ca_file: str | None = None,
) -> "Store":
    """Open a cluster at `hedgerow://host:port,...`, or the embedded store in a folder, which is made if need be.

    Each call is retried, under the same op id, for `timeout` seconds. `token` and `ca_file` (the cluster's
    certificate authority) default to `HEDGEROW_TOKEN` and `HEDGEROW_CA`.
    """
    session = _session(target, token, timeout, ca_file)
    if not session.is_remote:
        session.call(messages.GetRef("main"))
    return Store(session)


def accept_refs(
    target: str | os.PathLike[str],
    token: str | None = None,
    timeout: float = 60.0,
    ca_file: str | None = None,
) -> str:
    """Go on from a store's refs, and give up the objects that they do not know. The arguments are those of `connect`.

    Returns why those objects had been kept, or empty text if there were none.
    """
    session = _session(target, token, timeout, ca_file)
    kept = session.call(messages.AcceptRefs(only_asks=True))
    return session.call(messages.AcceptRefs(keeps_records=bool(kept), call_id=os.urandom(8).hex())) or kept


def restore(
    folder: str | os.PathLike[str],
    target: str | os.PathLike[str],
    token: str | None = None,
    timeout: float = 60.0,
    ca_file: str | None = None,
    *,
    progress: Callable[[int], object] = lambda _: None,
) -> Copied:
    """Fill the empty store `target`, given as to `connect`, from a backup. Safe to rerun.

    If the target is the backup's own folder, that becomes a store which can be written to.
    """
    from hedgerow.client.admin import backups

    return backups.restore(_folder(folder), _session(target, token, timeout, ca_file), progress)


def _folder(given: object) -> Path:
    if not (path := _path("the backup's folder", given)) or "://" in path:
        raise InvalidInput(f"a backup is a folder, not {path!r}")
    return Path(absolute(path))


def _session(
    target: str | os.PathLike[str], token: str | None, timeout: float, ca_file: str | None
) -> Session:
    target = _path("the store", target)
    if isinstance(timeout, bool) or not isinstance(timeout, Real) or not timeout >= 0:
        raise InvalidInput(f"timeout must be a number of seconds, not {timeout!r:.80}")
    if not isinstance(token, str | None):
        raise InvalidInput(f"a token is text, not {type(token).__name__}")
    if target.startswith(SCHEME):
        if token is not None and not token.strip():
            raise InvalidInput("the token is empty")
        token, ca_file = token or os.environ.get("HEDGEROW_TOKEN"), ca_file or os.environ.get("HEDGEROW_CA")
        if ca_file:
            session.remember_ca(target, ca_file := session.anchored(_path("ca_file", ca_file)))
        return Session(target, token, ca_file or None, timeout)
    if not target or "://" in target:
        raise InvalidInput(f"a store is a folder or a URL that starts with {SCHEME}, not {target!r}")
    if _LIKE_AN_ADDRESS.fullmatch(target) and not os.path.isdir(target):
        raise InvalidInput(
            f"{target!r} looks like a cluster: start it with {SCHEME}, or with ./ to make a folder"
        )
    return Session(absolute(target), None, None, timeout)


def _path(what: str, given: object) -> str:
    path = os.fspath(given) if isinstance(given, os.PathLike) else given
    if not isinstance(path, str) or re.search("[\0\ud800-\udc7f]", path):
        raise InvalidInput(f"{what} must be text or a path, not {given!r:.80}")
    return path


@dataclass(frozen=True)
class Store:
    """A store. It works from many threads, after a fork, and pickled."""

    session: Session

    def create_branch(
        self, name: str, source: str | None = None, exist_ok: bool = False, op_id: str | None = None
    ) -> "Branch":
        """Make a branch at `source`, or an empty one."""
        self.session.operate(
            messages.CreateRef("branch", name, source, _flag("exist_ok", exist_ok), **signed(op_id))
        )
        return Branch(self, name)

    def branch(self, name: str) -> "Branch":
        if self.session.call(messages.GetRef(name)) != "branch":
            raise NotFound(f"there is no branch {name!r}")
        return Branch(self, name)

    def branches(self) -> list[str]:
        return self._names("branch")

    def pins(self) -> list[str]:
        return self._names("pin")

    def refs(self) -> list[RefInfo]:
        """Every branch and pin, with its head, its age and whether it is merged."""
        return list(self._refs(with_state=True))

    def delete_branch(
        self, name: str, force: bool = False, op_id: str | None = None, *, head: str | None = None
    ) -> str:
        """Delete a branch whose commits are all merged, or any branch with `force`. Returns its last head.

        With `head`, a branch that is at any other commit is `NotFound`.

        A branch is merged while its latest commit is in the history of another existing branch, other than
        its own forks.

        It stays merged when its target is merged onward and deleted, but not if a forced delete drops its
        commits. A branch with no commits of its own is merged if its starting commit is.
        """
        deleted: RefOutcome = self.session.operate(
            messages.DeleteBranch(name, _flag("force", force), head, **signed(op_id))
        )
        return deleted.head

    def protect(self, name: str, op_id: str | None = None, *, message: str | None = None) -> "Branch":
        """Let a branch change only by merges, reverts and `enrich`, and keep it from being deleted."""
        self.session.operate(messages.Protect(name, True, **signed(op_id, message)))
        return Branch(self, name)

    def unprotect(self, name: str, op_id: str | None = None, *, message: str | None = None) -> "Branch":
        self.session.operate(messages.Protect(name, False, **signed(op_id, message)))
        return Branch(self, name)

    def merge(
        self,
        source: str,
        into: str,
        prefer: Literal["into", "source"] | None = None,
        op_id: str | None = None,
        *,
        message: str | None = None,
        dry_run: bool = False,
    ) -> Commit:
        """Merge, or raise `Conflict` and change nothing. A dry run gives the counts, in a commit with no id.

        Equal work done twice is one revision: if y replaced x, y also wins over an x that another branch
        attached. An x that came in another way, such as by replacing z, conflicts with y.

        A revert or `prefer` is no import or attach. So what it brings back still gives way to a removal that
        it never saw, unless that was copied.

        `prefer` also settles rivals of two types, if the column is left with one. It never lets a row that
        has had no payload displace one that has. A type that no row or value has gives way to the source's.
        """
        policy = _policy(prefer)
        if _flag("dry_run", dry_run):
            return self.session.call(messages.TryMerge(source, into, policy))
        commit: Commit = self.session.operate(messages.Merge(source, into, policy, **signed(op_id, message)))
        return commit

    def revert(self, commit: str, on: str, op_id: str | None = None, *, message: str | None = None) -> Commit:
        """Undo, on a branch, what a commit did to its first parent. What was replaced since is a `Conflict`.

        Rows and values that it added are removed, hidden values too. Keys attached to those rows since are
        hidden.

        If a later change to the same row or value stands, even to an equal one, or another withdrew a row
        that would return, the revert is a `Conflict`. Revert the later commit first.

        The branch must have had all that the commit changed, by whatever way. Otherwise the revert is
        `InvalidInput`. If a subset left some out, revert on its source, and merge a new subset.

        A value that a revert restored is a new revision. So it conflicts with a replacement from a branch
        that never saw the revert.

        A revert takes back a type that its commit declared or widened, unless later values that show need it.
        A `detach` without ids also frees a key that was only declared.
        """
        reverted: Commit = self.session.operate(messages.Revert(commit, on, **signed(op_id, message)))
        return reverted

    def pin(
        self,
        source: str,
        name: str,
        op_id: str | None = None,
        *,
        where: "Where | None" = None,
        message: str | None = None,
    ) -> Snapshot:
        """Give a commit a name that never moves and is never reused, or with `where`, the rows of it that pass.

        For hundreds of millions of rows, connect with a longer `timeout`.

        A subset has its source's columns and order, and keeps the whole source from being collected. A key
        that none of its rows has stays in its branches until it has had a value, or is freed. It scans slower
        if its rows are finely mixed with the others.

        Merging the source into a branch made from it brings the rest, held-out rows too. Reverting such a
        merge removes them, also from any branch that you then merge into. The subset's own commit cannot be
        reverted, nor can a commit of which it lacks a part.

        To such a branch's own writes, a rejected row is new. It refuses a merge from elsewhere that brings an
        outdated version of one.
        """
        limits.check_name("the source", source)
        encoded = b"" if where is None else parse(where).encode()
        text = "" if where is None else lineage.filter_text(where)
        request = messages.CreateRef(
            "pin", name, source, where=encoded, where_text=text, **signed(op_id, message)
        )
        try:
            return Snapshot(self.session, self.session.operate(request).head)
        except OpIdReused:
            if isinstance(where, str) and (pinned := self._replay_rounded(request, where)) is not None:
                return pinned
            raise

    def _replay_rounded(self, request: messages.CreateRef, where: str) -> Snapshot | None:
        """The subset that an earlier release made under this op id, if its rounding chose no other rows."""
        from hedgerow.filters.text import rounded  # Few clients need it.

        request = msgspec.structs.replace(request, where=parse(rounded(where)).encode())
        pinned = Snapshot(self.session, self.session.operate(request).head)
        source = Snapshot(self.session, next(self.log(pinned.id)).parents[0])
        return pinned if pinned.count() == pinned.count(where=where) == source.count(where=where) else None

    def snapshot(self, ref: str, at: datetime | None = None) -> Snapshot:
        """The content of a branch, pin or commit, as of now, or as it was `at` some time.

        Before the branch was made, that is a commit of its source. A time that has yet to come, or on which
        clocks disagreed, is `InvalidInput`. One after the head, or in a month-long lull before it, needs a
        writable store.
        """
        if at is None:
            return Snapshot.at(self.session, ref)
        if (commit_id := logs.commit_at(self.session, ref, at)) is None:
            raise NotFound(f"{ref!r} has no commit as old as {at}")
        return Snapshot(self.session, commit_id)

    def log(
        self,
        ref: str,
        limit: int | None = None,
        merged: bool = False,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        id: str | None = None,
    ) -> Iterator[Commit]:
        """Commits, newest first, along first parents. `merged` adds those that merges brought in.

        With `id`, only those that wrote, removed or merged in that sample's row or one of its values.

        `since` and `until` are inclusive, and local if naive. After a call with either, no commit lands on
        the branch with a stamp that it has covered. `since` goes by stamps, which merged commits keep.
        `until` is refused as `at` is. In a read-only store, give an `until` up to the head's time, or the
        head's id.
        """
        return logs.log(self.session, ref, limit, _flag("merged", merged), since, until, id)

    def diff(self, old: str, new: str) -> pa.RecordBatchReader:
        """Stream what differs: `id`, `producer` and `key` (null for a row), and `change`.

        An attached null differs from no value.
        """
        return changes.Comparison(self.session, self.snapshot(old).id, self.snapshot(new).id).diff()

    def review(
        self, source: str, into: str, prefer: Literal["into", "source"] | None = None
    ) -> changes.Review:
        """What `merge` would change now, and its conflicts. It only reads.

        `old`, `new`: The commit ids of `into` and `source`.

        `conflict`: The `Conflict` that the merge would raise, or `None`. With one, the rest is as for
        `prefer="into"`, or empty if that is refused too.

        `changes(cells=None)`: A `Change` for each record, or for those given, with its `old` and `new` value.
        A row's are dicts of the columns that differ, with a payload as its `size` and `hash`.
        """
        return changes.Review(self.session, self.session.call(ReviewMerge(source, into, _policy(prefer))))

    def history(self, ref: str, id: str) -> list[Origin]:
        """The writes that gave a sample its row and each of its values, superseded ones too.

        A write that found its value already there is usually not listed.

        `producer`, `key`, `value`: What was written. All are `None` for the row. One that Python cannot hold,
        such as a date after 9999, is an Arrow array of length 1.

        `is_removal`: Whether the row was removed, or the value detached.

        `commit`: The commit that did it.

        `state`: `current`; `superseded`; `equal`, for another write of the current value; `removed`, for a
        value that left with its row; or `left out`, for what stood until a subset dropped the sample.

        `merged_by`: The merge that brought it to `ref`'s branch. `None` if it was written there, or no merge
        changed the cell to it.

        `is_stale`: Whether it is the current value, and its inputs have changed.

        `rewritten_by`: Merges that stored the value again, to settle a conflict or to join equal rows.
        """
        return changes.history(self.session, self.snapshot(ref).id, id)

    def copy(
        self,
        pin: str,
        to: "Store",
        name: str | None = None,
        progress: Callable[[int], object] = lambda _: None,
        *,
        as_stored: bool = False,
    ) -> Snapshot:
        """Copy a pin to another store, with the same digest. Safe to rerun. `progress` gets the rows done.

        Unless `as_stored`, it refuses cuts that may hold replaced words, stale values, and undos that it cannot carry.
        """
        from hedgerow.client.admin.copying import copy

        if not isinstance(to, Store):
            raise InvalidInput(f"a pin is copied to a store from hedgerow.connect, not to {to!r:.80}")
        return copy(self, pin, to, pin if name is None else name, progress, as_stored)

    def backup(
        self,
        to: str | os.PathLike[str],
        *,
        verify: bool = False,
        progress: Callable[[int], object] = lambda _: None,
    ) -> Copied:
        """Copy one instant of the store, with its history, to a folder. Run again, it sends what is new.

        `verify` also reads all that the folder holds, and replaces what is damaged. It is off since it reads the whole
        backup (journal/backups.md); use it now and then, to find a disk's silent damage.
        `progress` gets the bytes sent.
        """
        from hedgerow.client.admin import backups

        return backups.back_up(self.session, _folder(to), _flag("verify", verify), progress)

    def result(self, op_id: str) -> "Commit | Branch | Snapshot | str | HedgerowError | None":
        """What an operation returned, or the error that it raised, or None if the op id is unused."""
        match outcome := self.session.call(messages.GetResult(op_id)):
            case Failure():
                return outcome.exception()
            case RefOutcome("branch"):
                return Branch(self, outcome.name)
            case RefOutcome("pin"):
                return Snapshot(self.session, outcome.head)
            case RefOutcome():
                return outcome.head
        return outcome

    def enrich(
        self,
        trunk: str,
        producer: str,
        keys: Sequence[str],
        fn: Callable[[pa.Table], Any] | type,
        columns: Sequence[str] | None = None,
        *,
        where: "Where | None" = None,
        batch_size: int = 1024,
        batch_bytes: int = 64 << 20,
        types: Mapping[str, pa.DataType | str] | None = None,
        overlap: bool = True,
        message: str | None = None,
    ) -> EnrichmentReport:
        """Compute missing keys with `fn`, which takes a table of `columns` and returns one of `id` and the keys.

        By default, `columns` are the rows' own, with no attached key. `types` maps keys to Arrow types.
        Any number of workers may run this at once. It returns when no key is missing among the rows that were
        there at its start and have the keys in `columns`, or raises `EnrichmentFailed` if `fn` kept failing on some.
        With `overlap`, a batch is committed while `fn` works on the next, so a death repeats two batches, not one.
        `message`, such as a model's revision, is kept in each commit and in the lineage.

        Workers share a run if they agree on branch, producer, keys, `where` and the keys in `columns`.

        A sample that lacks a key named in `columns` is left for a later run, and counted in `skipped`. So is
        one whose result an undo overtook, or took away before the run ended.

        `fn` fails on 48 samples in a row, and then on earlier successes: The worker raises that. A rerun
        leaves the batch where it began for last, in parts.

        `fn` fails on 48 in a row, and no sample has the key yet: The first run stops too. A rerun that fails
        with the same class of error warns, and tries every sample.

        A batch has another type than the key's other values: Integers become the key's floats, if that is
        exact. Otherwise `InvalidInput`: give `types`.

        The row is removed, or the key being computed is detached, even from a cell that was empty, or on a
        branch that had the row and is then merged in: The result is dropped, with all the sample's keys.

        The branch is deleted, even if it is made again: `NotFound`.
        """
        from hedgerow.client.enrich.order import Order
        from hedgerow.client.enrich.worker import enrich

        order = Order(
            trunk, producer, keys, fn, columns, where, batch_size, batch_bytes, types, overlap, message
        )
        return enrich(self.session, order)

    def enrichments(self) -> list[RunInfo]:
        """The enrichment runs that are under way."""
        return self.session.call(ListRuns())

    def status(self) -> dict[str, Any]:
        """The state of the nodes. An embedded store has none."""
        return self.session.call(messages.Status()) if self.session.is_remote else {"nodes": []}

    def usage(self, by: Literal["token", "producer", "ref"] = "token") -> pa.Table:
        """The `name` and `bytes`, before coding, of what each has stored or, for a ref, shows. The largest is first."""
        from hedgerow.client.admin.usage import usage

        return usage(self.session, by)

    def gc(self) -> Collected:
        """Free all that no branch or pin holds, now. It waits to the end, however long that takes."""
        return self._await(messages.Collect(self.session.call(messages.GetEpoch())))

    def check(self) -> Checked:
        """Verify every copy of all that a branch or pin holds, and count the orphans.

        It also reads, from this process, the sources of the linked audio that they show.
        """
        from hedgerow.client.admin import links

        return links.check(self.session, self._await(messages.Check(os.urandom(8).hex())))

    def _await(self, request: Request[T | Failure | None]) -> T:
        while (answer := self.session.call(request)) is None:
            pass
        if isinstance(answer, Failure):
            raise answer.exception()
        return answer

    def _names(self, kind: RefKind) -> list[str]:
        return [ref.name for ref in self._refs(with_state=False) if ref.kind == kind]

    def _refs(self, with_state: bool) -> Iterator[RefInfo]:
        after = ""
        while page := self.session.call(messages.ListRefs(after, with_state)):
            yield from page
            after = page[-1].name


@dataclass(frozen=True)
class Branch:
    """A branch, and the calls that write to it. Their data follows these rules.

    In a dict, a column is a sequence with a cell for each row, and columns are paired by position.

    A pandas Series there must have the ids as its index, or the index of the ids' Series. Beside a list of
    ids it may have 0, 1, 2 and so on. Otherwise pass a DataFrame, or `.to_numpy()`.

    Every cell reads back as it was given, or the write is refused: `[date, datetime]` would lose the time of
    day, and pandas' periods their unit. A `set` becomes a sorted list, and a field that a dict lacks is null.
    In pandas data, so is a cell of NaN or NaT, and a NaN among text or lists, while one among a cell's
    numbers stays NaN.

    A 2-D NumPy array of numbers is a column of fixed-size lists.
    """

    store: Store = field(repr=False)
    name: str

    def import_rows(
        self,
        data: Any,
        op_id: str | None = None,
        *,
        replace: bool = False,
        restore: bool = False,
        message: str | None = None,
    ) -> Commit:
        """Add rows: Arrow data with a text `id`, an optional binary `payload`, and any other columns.

        With `replace`, the given columns correct the row that is there. A null clears a column. The row keeps its
        keys if its payload, and its place in that, stay the same. `restore` also brings back ids that `remove` took.

        Its place is `payload_start`, `payload_channels` and its length. The length is `payload_duration`, or
        for a row that has only a start, `duration`, or else `end` less the start.
        """
        replace, restore = _flag("replace", replace), _flag("restore", restore)
        return self._write(
            messages.ImportRows(
                self.name, replace, restore=restore, sources=(None,), **signed(op_id, message)
            ),
            data,
        )

    def attach(
        self,
        producer: str,
        data: Any,
        replace: bool = False,
        op_id: str | None = None,
        *,
        keep_existing: bool = False,
        message: str | None = None,
    ) -> Commit:
        """Attach each column but `id` as a key.

        A value that differs from the branch's supersedes it with `replace`, and is suppressed with `keep_existing`.
        """
        policy: Literal["attach", "replace"] = "replace" if _flag("replace", replace) else "attach"
        if (keeps := _flag("keep_existing", keep_existing)) and replace:
            raise InvalidInput("attach takes replace or keep_existing, but not both")
        request = messages.Attach(self.name, producer, policy, keeps_existing=keeps, **signed(op_id, message))
        return self._write(request, data)

    def remove(
        self,
        ids: Iterable[str] | None = None,
        op_id: str | None = None,
        *,
        where: "Where | None" = None,
        message: str | None = None,
    ) -> Commit:
        """Withdraw these rows, or those that pass, with their keys. No work that did not know brings them back.

        This is what happens to later work on a withdrawn id.

        An import with `restore=True`, or `--restore`: It corrects as `replace` does, starting from the row
        that the withdrawal took from this branch, with any correction that came with it. It takes nothing
        from a reverted row.

        A merge with the removed row, or an older one: It is suppressed, unless it was imported after the
        removal.

        A merge with any other row, from a branch that never saw the removal: `Conflict`, in either direction.
        `prefer` keeps that side's state.

        The revert of a merge that brought the removal: It speaks only for the merged branch, and only if that
        is a fork of this one. If this one made the withdrawal itself, or has also merged it from elsewhere,
        it is a `Conflict`: revert the removal instead. So is a later merge, either way, with a branch that
        has it by another route.

        The revert of the removal: The row returns, and that withdrawal ends. It is a `Conflict` while the
        branch has another, even of the same row.

        An id that is already withdrawn, or that a revert took, counts as `unchanged` and gets a new
        withdrawal, which no earlier restore or revert undoes. An id that the branch never had is `NotFound`.
        """
        if ids is not None and where is None:
            return self._write(messages.Remove(self.name, **signed(op_id, message)), id_table(in_order(ids)))
        if ids is not None or where is None:
            raise InvalidInput("remove takes either ids or where")
        request = messages.RemoveWhere(self.name, parse(where).encode(), **signed(op_id, message))
        commit: Commit = self.store.session.operate(request)
        return commit

    def detach(
        self,
        producer: str,
        keys: Sequence[str] | None = None,
        ids: Iterable[str] | None = None,
        op_id: str | None = None,
        *,
        message: str | None = None,
    ) -> Commit:
        """Make these keys of a producer, or all of them, absent for these samples, or for all.

        Hidden values go too: those of removed rows, and of earlier payloads. It takes only what the branch
        has, so a merge can bring others. Only a key that the branch never had is `NotFound`.
        """
        if isinstance(keys, str):
            raise InvalidInput(f"keys must be a list of names, not the one text {keys!r:.80}")
        named = None if keys is None else list(in_order(keys))
        request = messages.Detach(self.name, producer, named, ids is None, **signed(op_id, message))
        return self._write(request, id_table([] if ids is None else in_order(ids)))

    def _write(self, request: messages.Operation, data: Any) -> Commit:
        table = as_table(data)
        if table.get_total_buffer_size() > limits.MAX_WRITE_BYTES < table.nbytes:
            raise InvalidInput(f"a write may have {limits.MAX_WRITE_BYTES:,} bytes, not {table.nbytes:,}")
        commit: Commit = self.store.session.operate(request, table)
        return commit


def _policy(prefer: Literal["into", "source"] | None) -> MergePolicy:
    if prefer not in (None, "into", "source"):
        raise InvalidInput(f"prefer must be 'into' or 'source', not {prefer!r}")
    return prefer or "merge"


def _flag(name: str, value: object) -> bool:
    """Any text is true, so an op id in the wrong place would force or replace."""
    if isinstance(value, str | bytes):
        raise InvalidInput(f"{name} must be True or False, not {value!r:.80}")
    return bool(value)
