"""Loading the rows that a run starts from. A load can be resumed, grown, and shared by later runs."""

from hedgerow import Commit, Store
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.data import count_from
from hedgerow.bench.plan import corpus_of
from hedgerow.bench.pool import tick
from hedgerow.bench.settings import BenchError, Settings

CHUNK_BYTES = 32_000_000
ROW_BYTES_BESIDE_PAYLOAD = 96


def chunks_to_load(store: Store, settings: Settings) -> list[range]:
    """The row numbers of each import, or nothing if this size is loaded and pinned."""
    pins = persist(lambda: list(store.pins()))
    if settings.base_pin in pins:
        return []
    store.create_branch(settings.base_branch, exist_ok=True)
    if (rows := store.snapshot(settings.base_branch).count()) > settings.rows:
        sizes = [pin.rpartition("-")[2] for pin in pins if pin.startswith(f"{settings.base_branch}-at-")]
        raise BenchError(f"base {settings.base} already has {rows:,} rows; ask for more, or one of {sizes}")
    batch_bytes = settings.batch_rows * (settings.payload_bytes + ROW_BYTES_BESIDE_PAYLOAD)
    step = max(1, CHUNK_BYTES // batch_bytes) * settings.batch_rows
    return [range(first, min(first + step, settings.rows)) for first in range(0, settings.rows, step)]


def load_chunk(store: Store, settings: Settings, chunk: range) -> None:
    op_id = f"{settings.base_branch}/{chunk.start}-{chunk.stop}"
    commit = persist(lambda: store.result(op_id))
    if commit is None:
        table = corpus_of(settings).rows(count_from(chunk.start, len(chunk)))
        commit = persist(lambda: store.branch(settings.base_branch).import_rows(table, op_id=op_id))
    if not isinstance(commit, Commit):
        raise WrongAnswer(f"{op_id}: got {commit!r}, expected a commit")
    expect(f"{op_id}: added and unchanged together", commit.added + commit.unchanged, len(chunk))
    tick()


def pin_base(store: Store, settings: Settings) -> None:
    if settings.base_pin not in store.pins():
        expect("loaded rows", store.snapshot(settings.base_branch).count(), settings.rows)
        persist(lambda: store.pin(settings.base_branch, settings.base_pin, op_id=settings.base_pin))


def make_trunks(store: Store, settings: Settings) -> None:
    """Each run forks its own trunks from the loaded rows, so it knows all that they hold."""
    for number in range(settings.trunks):
        store.create_branch(settings.trunk(number), source=settings.base_pin)
