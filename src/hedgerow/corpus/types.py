"""Settles each column's type once for a whole corpus, so that no shard disagrees with the next.

In CSV, ids, speakers, transcripts, languages, dates and names that end in `_id` stay text.
Another column is a number or a boolean only if every cell is one, and `nan` is a number. An empty cell is
null, except in a transcript. `NA` or `1,5` among numbers stops the import. `1.0e5` is a number, but `1e5` is
text, since it may be a hexadecimal code. A new column that holds only `nan` stops it too, since that may be a
word: give its `--type`. Numbers also stop it if the branch's column is text that holds only the likes of
`NA`.

A number is rounded to its column's float type, and stops the import if out of range. A JSON line with `1e999`
is left out.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from decimal import Decimal, InvalidOperation

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.corpus.held import Held
from hedgerow.corpus.json_values import from_json, to_json
from hedgerow.corpus.model import Chunk, Problem
from hedgerow.corpus.names import SECONDS_COLUMNS, TRANSCRIPT_COLUMNS, is_text_column
from hedgerow.errors import InvalidInput

ARROW_ERRORS = (pa.ArrowInvalid, pa.ArrowTypeError, pa.ArrowNotImplementedError, OverflowError)
FORCED_TYPES = ("text", "int", "float", "json", "skip")

_NO_VALUE = r"(?i)^\s*(|na|n/a|#n/a|null|none|-)\s*$"
# What a cell can look like; the first match counts. Digits that a number would lose (007) are text,
# and so is 1e5, which is as likely a hexadecimal code: programs write that number as 1e+05.
_CELL_KINDS = {
    "empty": r"^$",
    "int": r"^(0|-?[1-9][0-9]{0,14})$",
    "long": r"^-?[1-9][0-9]{0,17}$",
    "float": r"^[-+]?((0|[1-9][0-9]*)\.[0-9]*|\.[0-9]+)([eE][-+]?[0-9]+)?$|^-?[0-9][eE][-+][0-9]+$|^-0$",
    "word": r"(?i)^nan$",  # also a name, and the code of a language
    "nan": r"(?i)^[-+]?(nan|inf|infinity)$",
    "bool": r"(?i)^(true|false)$",
    "digits": r"^[0-9]+$",
    "doubtful": _NO_VALUE + r"|^\s*[-+(\x{2212}]?\p{Nd}+([,.'\p{Zs}]\d{3})*([.,]\d+)?[-)]?\s*$",
}


def widen(a: pa.DataType, b: pa.DataType) -> pa.DataType:
    """Null widens to anything, an integer to a float, and a struct to more fields. Raises ARROW_ERRORS."""
    if a == b:
        return a
    both = pa.unify_schemas([pa.schema({"": a}), pa.schema({"": b})], promote_options="permissive")[0].type
    after = dict(_leaves(both))
    for path, before in (*_leaves(a), *_leaves(b)):
        if any(
            test(before) and not test(after.get(path, before)) for test in (_is_text, pa.types.is_decimal)
        ):
            raise pa.ArrowTypeError  # Arrow makes bytes of text, and floats of decimals
    return both


def _leaves(kind: pa.DataType, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], pa.DataType]]:
    if not kind.num_fields:
        yield path, kind
    for member in map(kind.field, range(kind.num_fields)):
        yield from _leaves(member.type, (*path, member.name if pa.types.is_struct(kind) else ""))


def _gains_floats(before: pa.DataType, after: pa.DataType) -> bool:
    floats = {path for path, kind in _leaves(after) if pa.types.is_floating(kind)}
    return any(path in floats and pa.types.is_integer(kind) for path, kind in _leaves(before))


def _changes_unit(before: pa.DataType, after: pa.DataType) -> bool:
    kinds = dict(_leaves(after))
    return any(pa.types.is_timestamp(kind) and kinds.get(path) != kind for path, kind in _leaves(before))


def _is_text(kind: pa.DataType) -> bool:
    return kind in (pa.string(), pa.large_string(), pa.string_view())


def force_type(column: pa.ChunkedArray, name: str, forced: str, chunk: Chunk) -> pa.ChunkedArray:
    """Applies one --type."""
    kind = {"int": pa.int64(), "float": pa.float64()}.get(forced, pa.string())
    if column.type == pa.string() and kind != pa.string():
        column = pc.if_else(
            pc.match_substring_regex(column, _NO_VALUE), None, pc.utf8_trim_whitespace(column)
        )
    return _cast(column, name, kind, chunk)


def _cast(column: pa.ChunkedArray, name: str, kind: pa.DataType, chunk: Chunk) -> pa.ChunkedArray:
    try:
        return _cast_in_range(column, kind)
    except ARROW_ERRORS as error:
        row = next((row for row in range(len(column)) if not _casts(column.slice(row, 1), kind)), 0)
        raise InvalidInput(
            f"{chunk.file}:{chunk.lines[row]}: column {name!r} is not {kind}: {error}"
        ) from None


def _cast_in_range(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Arrow's cast refuses an integer that is out of range, but makes a float infinite."""
    if column.type == kind:
        return column
    if column.null_count == len(column):
        return pa.chunked_array([pa.nulls(len(column), kind)])
    if kind.num_fields and any(pa.types.is_null(leaf) for _, leaf in _leaves(column.type)):
        try:  # Arrow's cast breaks a list of nulls
            result = pa.chunked_array([from_json(to_json(part), kind) for part in column.chunks])
        except ValueError as error:
            raise pa.ArrowInvalid(str(error)) from None
    else:
        result = column.cast(kind)
    if after := _infinities(result):
        if column.type == pa.string():
            column = pc.if_else(pc.match_substring_regex(column, _CELL_KINDS["nan"]), column, None).cast(kind)
        if after > _infinities(column):
            raise OverflowError("a number is too large for it")
    return result


def _infinities(column: pa.ChunkedArray) -> int:
    if pa.types.is_floating(column.type):
        return int(pc.sum(pc.is_inf(column.cast(pa.float64())), min_count=0).as_py())
    if pa.types.is_struct(column.type):
        return sum(map(_infinities, column.flatten()))
    is_list = isinstance(column.type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
    return _infinities(pc.list_flatten(column)) if is_list and not pa.types.is_map(column.type) else 0


def _casts(column: pa.ChunkedArray, kind: pa.DataType) -> bool:
    try:
        _cast_in_range(column, kind)
    except ARROW_ERRORS:
        return False
    return True


@dataclass
class _Seen:
    kind: pa.DataType  # of the typed values
    cells: dict[str, str]  # each kind of cell among the untyped ones -> where one is
    misfits: dict[pa.DataType, str] = field(default_factory=dict)  # a type -> why a value rules it out
    place: str = ""  # of a value that gave it its `kind`
    filled: str = ""  # the place of its first value
    nested: set[pa.DataType] = field(default_factory=set)  # the lists, objects and times widened to `kind`
    is_stated: bool = False  # by a file, by the user, or by digits that need its width


class Types:
    """Call `observe` on every chunk, then `settle`, and then `conform` on every chunk again."""

    def __init__(self, forced: Mapping[str, str], held: Held) -> None:
        self._forced = forced
        self._existing, self._texts_of = held.types, held.column
        self._seen: dict[str, _Seen] = {}
        self.exact: set[str] = set()  # columns whose type an export states
        self.settled: dict[str, pa.DataType] = {}

    def observe(self, chunk: Chunk) -> None:
        for name, column in zip(chunk.table.column_names[1:], chunk.table.columns[1:], strict=True):
            seen = self._seen.setdefault(name, _Seen(pa.null(), {}))
            seen.is_stated |= not chunk.inferred or name in self._forced
            seen.is_stated = seen.is_stated or _loses_digits(column, self._existing.get(name, pa.null()))
            if name in chunk.partitions and name not in self._forced:
                column = self._as_on_branch(chunk, name)
            if (
                not seen.filled
                and (row := pc.index(_conformed(chunk, name, column.type).is_valid(), True).as_py()) >= 0
            ):
                seen.filled = f"{chunk.file}:{chunk.lines[row]}"
            if column.type.num_fields or pa.types.is_timestamp(column.type):
                seen.nested.add(column.type)
            cells = chunk.is_untyped(name) and column.type == pa.string() and name not in self._forced
            if cells and not is_text_column(name):
                if "text" not in seen.cells:
                    seen.cells = _cell_kinds(column, chunk) | seen.cells
                    self._rehearse(chunk, name, may_be_float="float" in seen.cells)
                    if "long" in seen.cells:
                        self._rehearse_integers(chunk, name)
                continue
            self._rehearse(chunk, name, may_be_float=pa.types.is_integer(column.type))
            if column.type == seen.kind:
                continue
            place = f"{chunk.file}:{chunk.lines[max(0, pc.index(column.is_valid(), True).as_py())]}"
            try:
                kind = widen(seen.kind, column.type)
            except ARROW_ERRORS:
                raise InvalidInput(
                    f"{place}: column {name!r} is {column.type} here, but {seen.kind} at {seen.place}; "
                    f"use --type {name}=text or skip"
                ) from None
            if kind != seen.kind:
                seen.kind, seen.place = kind, place

    def _as_on_branch(self, chunk: Chunk, name: str) -> pa.ChunkedArray:
        """A folder's name has lost its type. It takes the branch's if it fits, as 09 does unless it is a name."""
        column, theirs = chunk.table[name], self._existing.get(name, pa.null())
        if theirs != pa.null() and (pa.types.is_primitive(theirs) or pa.types.is_decimal(theirs)):
            with suppress(InvalidInput, InvalidOperation):
                typed = _conformed(chunk, name, theirs)
                if typed.cast(pa.string()).equals(column) or not (
                    is_text_column(name) or _differs(column, typed)
                ):
                    return typed
        return column

    def _rehearse(self, chunk: Chunk, name: str, may_be_float: bool) -> None:
        """Tries the types that the column may be given, so that a value out of range precedes every write."""
        misfits = self._seen[name].misfits
        for kind in {self._existing.get(name), pa.float64() if may_be_float else None} - {None, *misfits}:
            try:
                _conformed(chunk, name, kind)
            except InvalidInput as error:
                misfits[kind] = str(error)

    def _rehearse_integers(self, chunk: Chunk, name: str) -> None:
        """Arrow rounds the text of an integer that the branch's floats do not hold."""
        theirs, column = self._existing.get(name, pa.null()), chunk.table[name]
        if pa.types.is_floating(theirs):
            for text in column.filter(pc.match_substring_regex(column, _CELL_KINDS["long"])).to_pylist():
                if float(text) != int(text):
                    self._seen[name].misfits.setdefault(
                        theirs,
                        f"{chunk.file}: the column {name!r} is {theirs} on the branch, which would round {text}; "
                        f"give it another name, or use --type {name}=float",
                    )

    def notes(self) -> Iterator[str]:
        for name, seen in self._seen.items():
            if "text" in seen.cells and {"int", "float"} & seen.cells.keys():
                yield (
                    f"{seen.cells['text']} is not a plain number such as 12, 1.5 or 1e+05, "
                    f"so all of column {name!r} is text; if it holds numbers, use --type {name}=float"
                )

    def settle(self, chunks: Iterable[Chunk | Problem]) -> None:
        """A column that the branch already has takes the branch's type, if its values fit in that.

        It reads the chunks only if integers inside a column become floats, or times finer, which may not hold them.
        """
        for name, seen in self._seen.items():
            theirs = self._existing.get(name, pa.null())
            kind = seen.kind
            if seen.cells.keys() - {"empty"} and kind != pa.string():
                kind = self._with_cells(name, seen, theirs)
            if (
                name in SECONDS_COLUMNS
                and pa.types.is_integer(kind)
                and name not in {*self._forced, *self._existing, *self.exact}
            ):
                kind = pa.float64()
            if not seen.is_stated and name not in self.exact:
                kind = _narrowed(kind, theirs)
            if _fits(kind, theirs):
                kind = theirs
            elif values.unify(theirs, values.logical_type(kind)) is None:
                if seen.filled:
                    raise InvalidInput(
                        f"{seen.filled}: the column {name!r} is {theirs} on the branch, but {kind} here; "
                        f"give it another name, or choose its type with --type {name}=TYPE"
                    )
                kind = theirs
            self.settled[name] = kind
            if misfit := seen.misfits.get(kind):
                raise InvalidInput(misfit)
        if any(
            _gains_floats(each, self.settled[name]) or _changes_unit(each, self.settled[name])
            for name, seen in self._seen.items()
            for each in seen.nested
        ):
            for chunk in chunks:
                if isinstance(chunk, Chunk):
                    self.conform(chunk)

    def _with_cells(self, name: str, seen: _Seen, theirs: pa.DataType) -> pa.DataType:
        """The type that holds both a column's untyped cells and its typed values."""
        example = next(place for kind, place in seen.cells.items() if kind != "empty")
        if seen.cells.keys() - {"empty"} == {"word"} and theirs == seen.kind == pa.null():
            raise InvalidInput(
                f"{example} is all that column {name!r} holds, and may be a word or a missing number; "
                f"use --type {name}=text or --type {name}=float"
            )
        kind = pa.string() if theirs == pa.string() else _type_of_cells(name, seen.cells, theirs)
        are_numbers = {"int", "float"} & seen.cells.keys() and "text" not in seen.cells
        if theirs == pa.string() and are_numbers and _are_blanks(self._texts_of(name)):
            raise InvalidInput(
                f"{example} in column {name!r} is a number, but the branch has that column as text, with only the "
                f"likes of NA in it; store it as text with --type {name}=text, or give it another name"
            )
        with suppress(*ARROW_ERRORS):
            if not ("long" in seen.cells and pa.types.is_floating(seen.kind)):
                return widen(kind, seen.kind)
        raise InvalidInput(
            f"{example} makes column {name!r} {kind}, but it is {seen.kind} at {seen.place}; "
            f"use --type {name}=text or skip"
        )

    def conform(self, chunk: Chunk) -> Chunk:
        columns, present = {"id": chunk.table["id"]}, set(chunk.table.column_names)
        for name, kind in self.settled.items():
            if name in present:
                columns[name] = _conformed(chunk, name, kind)
        return replace(chunk, table=pa.table(columns), untyped=False, partitions=frozenset())


def _conformed(chunk: Chunk, name: str, kind: pa.DataType) -> pa.ChunkedArray:
    column = chunk.table[name]
    if chunk.is_untyped(name) and column.type == pa.string() and name not in TRANSCRIPT_COLUMNS:
        column = pc.if_else(pc.equal(column, ""), None, column)
    return pa.nulls(len(chunk)) if kind == pa.null() else _cast(column, name, kind, chunk)


def _differs(column: pa.ChunkedArray, typed: pa.ChunkedArray) -> bool:
    """Whether a folder's value became another number. Raises InvalidOperation if it is none, as 0x1F is."""
    number = typed[0].as_py() if pa.types.is_integer(typed.type) or pa.types.is_floating(typed.type) else None
    return number is not None and Decimal(column[0].as_py()) != Decimal(str(number))


def _are_blanks(parts: Iterable[pa.Array]) -> bool:
    """Whether there are texts, and each is a word for no value."""
    found = False
    for part in parts:
        blank = pc.match_substring_regex(part, f"{_NO_VALUE}|{_CELL_KINDS['nan']}")
        if blank.false_count:
            return False
        found = found or blank.true_count > 0
    return found


def _narrowed(ours: pa.DataType, theirs: pa.DataType) -> pa.DataType:
    """A number in JSON has no width, so at any depth it takes the branch's."""
    if any(test(ours) and test(theirs) for test in (pa.types.is_integer, pa.types.is_floating)):
        return theirs
    if pa.types.is_list(ours) and (pa.types.is_list(theirs) or pa.types.is_fixed_size_list(theirs)):
        return pa.list_(_narrowed(ours.value_type, theirs.value_type))
    if pa.types.is_struct(ours) and pa.types.is_struct(theirs):
        kinds = {each.name: each.type for each in theirs}
        return pa.struct(
            [each.with_type(_narrowed(each.type, kinds.get(each.name, each.type))) for each in ours]
        )
    return ours


def _loses_digits(column: pa.ChunkedArray, theirs: pa.DataType) -> bool:
    """Whether a float that was `_narrowed` would neither be, nor print as, the number that was written."""
    if (kind := _narrowed(column.type, theirs)) == column.type or pa.types.is_integer(kind):
        return False
    if kind.num_fields:
        inner = column.flatten() if pa.types.is_struct(kind) else [pc.list_flatten(column)]
        return any(_loses_digits(each, kind.field(at).type) for at, each in enumerate(inner))
    narrow = column.cast(kind)
    held, printed = narrow.cast(column.type), narrow.cast(pa.string()).cast(column.type)
    differs = pc.and_(pc.not_equal(held, column), pc.not_equal(printed, column))
    return bool(pc.any(pc.and_(differs, pc.is_finite(held))).as_py())  # An overflow has its own refusal.


def _fits(ours: pa.DataType, theirs: pa.DataType) -> bool:
    if pa.types.is_fixed_size_list(theirs) and pa.types.is_list(ours):  # JSON has no other way to write one
        return _fits(ours.value_type, theirs.value_type)
    if pa.types.is_integer(ours) and pa.types.is_floating(theirs):
        return True
    try:
        return bool(widen(theirs, ours) == theirs)
    except ARROW_ERRORS:
        return False


def _cell_kinds(column: pa.ChunkedArray, chunk: Chunk) -> dict[str, str]:
    kinds = {}
    rest = column.unique()
    for kind, pattern in (_CELL_KINDS | {"text": ""}).items():
        matches = pc.match_substring_regex(rest, pattern)
        if matches.true_count:
            example = rest.filter(matches)[0]
            kinds[kind] = (
                f"{chunk.file}:{chunk.lines[pc.index(column, example).as_py()]}: {example.as_py()!r:.80}"
            )
            rest = rest.filter(pc.invert(matches))
        if not rest:
            break
    return kinds


def _type_of_cells(name: str, cells: dict[str, str], theirs: pa.DataType) -> pa.DataType:
    kinds = set(cells) - {"empty"}
    numeric = pa.types.is_floating(theirs) or pa.types.is_integer(theirs)
    if not kinds:
        return pa.null()
    if kinds == {"bool"}:
        return pa.bool_()
    if kinds <= {"int", "long"}:
        return theirs if numeric else pa.int64()
    if kinds <= {"int", "float", "word", "nan"}:
        return theirs if pa.types.is_floating(theirs) else pa.float64()
    if "doubtful" in kinds and kinds <= {"int", "float", "word", "nan", "doubtful"}:
        has_digits = any(map(str.isdigit, cells["doubtful"].rpartition(": ")[2]))
        if has_digits or kinds & {"int", "float"}:
            raise InvalidInput(
                f"{cells['doubtful']} in column {name!r} is not a plain number. Write numbers as 1234.5, "
                f"or use --type {name}=text, or --type {name}=float to read NA as null"
            )
    return pa.string()
