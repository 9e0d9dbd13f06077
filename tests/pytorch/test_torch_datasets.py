"""The PyTorch datasets give each row once, under any loader."""

import copy
import multiprocessing
import os
import pickle
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow

torch = pytest.importorskip("torch")

from torch.utils.data import DataLoader, Subset  # noqa: E402

from hedgerow.torch import IterableDataset, MapDataset  # noqa: E402

ROWS = 203
ODD = pc.bit_wise_and(pc.field("n"), 1) == 1


def pinned(store, n):
    main = store.create_branch(n.main)
    ids = [f"s{i}" for i in range(ROWS)]
    main.import_rows(pa.table({"id": ids, "payload": [i.encode() for i in ids], "n": range(ROWS)}))
    pairs = pa.array([[i, -i] for i in range(ROWS - 1)], pa.list_(pa.float32(), 2))
    main.attach("p", pa.table({"id": ids[:-1], "pair": pairs, "rank": range(ROWS - 1)}))
    return store.pin(n.main, n.pin)


@pytest.fixture
def pin(tmp_path, n):
    return pinned(hedgerow.connect(str(tmp_path)), n)


def numbers(dataset, **options):
    return [batch["n"].tolist() for batch in DataLoader(dataset, batch_size=None, **options)]


def refusal(loader):
    with pytest.raises(hedgerow.InvalidInput) as caught:
        next(items := iter(loader))
    if loader.num_workers:
        items._shutdown_workers()  # The garbage collector would wait five seconds for each.
    return str(caught.value)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_ranks_and_workers_share_the_filtered_rows(store, n, start_method):
    pin = pinned(store, n)
    ranks = []
    for rank in range(2):
        dataset = IterableDataset(pin, ["n"], where=ODD, shuffle=3, batch_size=8, shard=(rank, 2))
        batches = numbers(dataset, num_workers=2, multiprocessing_context=start_method)
        ranks.append([number for batch in batches for number in batch])
    assert sorted(ranks[0] + ranks[1]) == list(range(1, ROWS, 2))
    assert list(map(len, ranks)) == [50, 51]


def test_even_ranks_take_the_same_steps(pin):
    def steps(even):
        datasets = [IterableDataset(pin, ["n"], batch_size=10, shard=(i, 4), even=even) for i in range(4)]
        return [len(numbers(dataset)) for dataset in datasets]

    assert steps(False) == [5, 6, 6, 6]
    assert steps(True) == [5, 5, 5, 5]


def test_persistent_workers_follow_epochs_and_resume_anywhere(pin):
    dataset = IterableDataset(pin, ["n"], shuffle=1, batch_size=10)
    loader = DataLoader(dataset, batch_size=None, num_workers=4, persistent_workers=True)

    def run(*position):
        dataset.set_epoch(*position)
        return [batch["n"].tolist() for batch in loader]

    whole = run(1)
    assert len(whole) == 23 and whole != run(0)
    for start in range(len(whole) + 2):
        assert run(1, start) == whole[start:]


@pytest.mark.parametrize("options", [{}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}])
def test_a_pass_that_follows_a_resumed_one_needs_a_new_point(pin, options):
    dataset = IterableDataset(pin, ["n"], shuffle=1, batch_size=10)
    loader = DataLoader(dataset, batch_size=None, **options)

    def run():
        torch.manual_seed(0)
        return [batch["n"].tolist() for batch in loader]

    dataset.set_epoch(2)
    whole = run()
    dataset.set_epoch(2, start=15)
    assert run() == whole[15:]
    dataset.set_epoch(2, start=15)
    next(iter(loader))
    for each in dataset, copy.copy(dataset), pickle.loads(pickle.dumps(dataset)):
        assert "began inside epoch 2" in refusal(DataLoader(each, None))
    dataset.set_epoch(2)
    assert [run(), run()] == [whole, whole]
    dataset.set_epoch(2, start=15)
    run()
    assert "began inside epoch 2" in refusal(loader)


def test_a_worker_that_starts_late_leaves_a_later_resume_point_alone(pin):
    dataset = IterableDataset(pin, ["n"], batch_size=10)
    whole = numbers(dataset, num_workers=2)
    options = {"num_workers": 2, "persistent_workers": True, "worker_init_fn": lambda at: time.sleep(at / 2)}
    loader = DataLoader(dataset, batch_size=None, **options)
    next(iter(loader))
    dataset.set_epoch(0, start=6)
    assert [batch["n"].tolist() for batch in loader] == whole[6:]


def test_resuming_in_another_layout_is_refused(pin):
    def make(**options):
        return IterableDataset(pin, ["n"], shuffle=1, batch_size=10, **options)

    first = make()
    whole = numbers(first, num_workers=2)
    assert first.layout == (1, 2)
    for dataset, layout, workers in [
        (first, None, 3),
        (pickle.loads(pickle.dumps(first)), None, 0),
        (make(), [1, 2], 1),
        (make(shard=(0, 2)), first.layout, 2),
    ]:
        dataset.set_epoch(0, start=5, layout=layout)
        assert "1 ranks with 2 workers" in refusal(DataLoader(dataset, None, num_workers=workers))
    assert "batch_size=None" in refusal(DataLoader(first, 2, num_workers=2))
    assert numbers(first, num_workers=2) == whole[5:]

    unchecked = make()
    next(iter(unchecked))
    unchecked.set_epoch(0, start=5)
    assert "layout=(1, 2)" in refusal(DataLoader(unchecked, None, num_workers=2))
    unchecked.set_epoch(0, start=5, layout=(1, 2))
    assert numbers(unchecked, num_workers=2) == whole[5:]


@pytest.mark.parametrize("workers", [0, 2])
def test_the_layout_is_known_from_the_first_step(pin, workers):
    first, second = (IterableDataset(pin, ["n"], shuffle=1, batch_size=10) for _ in range(2))
    taken = next(iter(DataLoader(first, None, num_workers=workers)))["n"].tolist()
    second.set_epoch(0, start=1, layout=first.layout)
    assert [taken, *numbers(second, num_workers=workers)] == numbers(first, num_workers=workers)
    next(iter(first))
    assert first.layout == (1, workers or 1)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_persistent_workers_learn_a_rank_that_came_after_them(pin, monkeypatch, start_method):
    options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": start_method}
    loader = DataLoader(IterableDataset(pin, ["n"]), None, **options)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert [row["n"] for row in loader] == list(range(ROWS // 2, ROWS))


def test_a_persistent_worker_outlives_its_refusal(pin):
    dataset = IterableDataset(pin, ["n"], batch_size=100)
    loader = DataLoader(dataset, None, num_workers=1, persistent_workers=True)
    assert len(list(loader)) == 3
    dataset.set_epoch(0, start=1, layout=(2, 2))
    with pytest.raises(hedgerow.InvalidInput, match="2 ranks with 2 workers"):
        list(loader)
    dataset.set_epoch(0, start=1, layout=(1, 1))
    assert len(list(loader)) == 2
    loader._iterator._shutdown_workers()


def failing(_):
    raise hedgerow.SourceChanged("it has changed", "s0", "lab/s0.wav")


@pytest.mark.parametrize(("kind", "start_method"), [(IterableDataset, "fork"), (MapDataset, "spawn")])
def test_an_error_keeps_its_fields_on_its_way_out_of_a_worker(pin, kind, start_method):
    items = iter(
        DataLoader(kind(pin, transform=failing), num_workers=1, multiprocessing_context=start_method)
    )
    with pytest.raises(hedgerow.SourceChanged, match="in failing") as caught:
        next(items)
    items._shutdown_workers()
    assert (caught.value.id, caught.value.place) == ("s0", "lab/s0.wav")


@pytest.mark.parametrize("clone", [copy.copy, copy.deepcopy, lambda each: pickle.loads(pickle.dumps(each))])
def test_a_copy_has_its_own_place(pin, clone):
    dataset = IterableDataset(pin, ["n"], shuffle=1, batch_size=10)
    dataset.set_epoch(1)
    whole = numbers(dataset)
    dataset.set_epoch(1, start=4)
    twin = clone(dataset)
    loader = DataLoader(twin, batch_size=None, num_workers=1, persistent_workers=True)
    assert [batch["n"].tolist() for batch in loader] == whole[4:]
    twin.set_epoch(2)
    assert [batch["n"].tolist() for batch in loader] not in (whole, whole[4:])
    assert numbers(dataset) == whole[4:]


def test_a_forked_rank_has_its_own_place(pin):
    dataset = IterableDataset(pin, ["n"], batch_size=10)
    dataset.set_epoch(0, start=20, layout=(1, 1))
    others = [copy.copy(dataset) for _ in range(20)]  # The rank needs a large block for these,
    torch.zeros(1 << 22)  # and cannot use the threads that this starts.
    rank = multiprocessing.get_context("fork").Process(
        target=numbers, args=[dataset], kwargs={"num_workers": 1}
    )
    rank.start()
    rank.join(60)
    rank.kill()
    assert rank.exitcode == 0 and numbers(dataset) == numbers(others[-1]) == [[200, 201, 202]]


def test_many_datasets_share_a_few_descriptors(pin):
    first = IterableDataset(pin, ["n"], batch_size=10)
    before = len(os.listdir("/proc/self/fd"))
    many = [copy.copy(first) for _ in range(1000)]
    assert len(os.listdir("/proc/self/fd")) < before + 20
    for at, dataset in enumerate(many):
        dataset.set_epoch(0, start=at % 20, layout=(1, 1))
    assert [next(iter(each))["n"][0] for each in many[:40]] == [at % 20 * 10 for at in range(40)]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_a_worker_gets_the_place_of_each_of_several_datasets(pin, start_method):
    parts = [IterableDataset(pin, ["n"], batch_size=100) for _ in range(4)]
    options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": start_method}
    loader = DataLoader(torch.utils.data.ChainDataset(parts), None, **options)
    for starts in (0, 1, 2, 1), (2, 2, 0, 1):
        for part, start in zip(parts, starts, strict=True):
            part.set_epoch(0, start, layout=(1, 1))
        assert [int(batch["n"][0]) for batch in loader] == [100 * at for s in starts for at in range(s, 3)]


def test_accelerate_counts_epochs_unless_the_program_does(pin):
    prepare = pytest.importorskip("accelerate.data_loader").prepare_data_loader
    dataset = IterableDataset(pin, ["n"], shuffle=1, batch_size=10)
    epochs = [dataset.set_epoch(epoch) or numbers(dataset) for epoch in range(4)]
    loader = prepare(DataLoader(dataset, batch_size=None))
    dataset.set_epoch(3, start=5)
    assert [batch["n"].tolist() for batch in loader] == epochs[3][5:]
    assert "began inside epoch 3" in refusal(loader)
    loader.set_epoch(1)
    assert [[batch["n"].tolist() for batch in loader] for _ in range(2)] == epochs[1:3]


def test_accelerates_count_is_refused_where_it_may_not_be_the_epoch(pin):
    def steps(loader):
        return [batch["n"].tolist() for batch in loader]

    accelerate = pytest.importorskip("accelerate.data_loader")
    dataset = IterableDataset(pin, ["n"], shuffle=1, batch_size=10)
    epochs = [dataset.set_epoch(epoch) or numbers(dataset) for epoch in range(4)]
    loader = accelerate.prepare_data_loader(DataLoader(dataset, batch_size=None))
    assert "counts passes from 0" in refusal(loader)
    dataset.set_epoch(1)
    assert steps(loader) == epochs[1]
    assert "set_epoch(epoch) on the prepared loader" in refusal(loader)
    dataset.set_epoch(0)
    loader.set_epoch(2)
    assert steps(accelerate.skip_first_batches(loader, 5)) == epochs[2][5:]
    assert "counts passes from 0" in refusal(accelerate.skip_first_batches(loader, 5))
    dataset.set_epoch(1, start=5)
    loader.set_epoch(1)
    assert steps(loader) == epochs[1][5:]


@pytest.mark.parametrize("own", [{}, {"batch_size": 10}, {"batch_size": 10, "even": True, "shard": (1, 2)}])
def test_a_loader_has_its_exact_length(pin, own):
    dataset = IterableDataset(pin, ["n"], **own)
    assert len(dataset) == sum(1 for _ in dataset)
    for options in (
        {"batch_size": None},
        {"batch_size": 1},
        {"batch_size": 16, "drop_last": True},
        {"batch_size": 16},
    ):
        loader = DataLoader(dataset, num_workers=3, collate_fn=len, **options)
        assert len(loader) == sum(1 for _ in loader)


def test_a_tensor_keeps_its_shape(tmp_path):
    stored = np.arange(48, dtype="f").reshape(2, 2, 3, 4)
    mels = stored.transpose(0, 2, 3, 1)
    flat = pa.FixedSizeListArray.from_arrays(stored.reshape(-1), 24)
    bins = pa.fixed_shape_tensor(pa.float32(), [2, 3, 4], permutation=[1, 2, 0]).wrap_array(flat)
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    main.import_rows({"id": list("abc")})
    main.attach(
        "p", pa.table({"id": list("ab"), "bins": bins, "in": pa.StructArray.from_arrays([bins], ["x"])})
    )
    pin = store.snapshot("main")

    (batch,) = IterableDataset(pin, batch_size=3)
    assert batch["p/bins"][:2].tolist() == mels.tolist() and batch["p/bins"][2].isnan().all()
    for rows in list(IterableDataset(pin)), MapDataset(pin):
        assert rows[1]["p/bins"].tolist() == rows[1]["p/in"]["x"].tolist() == mels[1].tolist()
        assert rows[2] == {"id": "c", "p/bins": None, "p/in": None}


@pytest.mark.parametrize("items", [list("abcdef"), [0, 1, 2, None, 4, 5]], ids=["text", "with a null"])
def test_so_does_one_that_is_given_as_lists(tmp_path, items):
    flat = pa.FixedSizeListArray.from_arrays(items, 6)
    store = hedgerow.connect(tmp_path)
    column = pa.fixed_shape_tensor(flat.type.value_type, [2, 3]).wrap_array(flat)
    store.create_branch("main").import_rows({"id": ["a"], "x": column})
    assert MapDataset(store.snapshot("main"))[0]["x"] == [items[:3], items[3:]]


def test_batches_hold_tensors_and_lists(pin):
    (batch,) = IterableDataset(pin, ["id", "payload", "n", "p/pair"], batch_size=500)
    assert (batch["id"][1], batch["payload"][1], batch["n"].dtype) == ("s1", b"s1", torch.int64)
    assert batch["p/pair"][2].tolist() == [2, -2] and batch["p/pair"][-1].isnan().all()
    with pytest.raises(hedgerow.InvalidInput, match="p/rank"):
        list(IterableDataset(pin, batch_size=500))


def test_rows_pass_through_a_transform(pin):
    assert list(IterableDataset(pin, ["n"], transform=lambda row: -row["n"])) == [-i for i in range(ROWS)]


def test_the_map_dataset_reads_any_rows(pin):
    dataset = MapDataset(pin, ["id", "n"], where=ODD)
    assert (len(dataset), dataset[0], dataset[-1]["n"]) == (101, {"id": "s1", "n": 1}, 201)
    with pytest.raises(IndexError):
        dataset[101]
    loader = DataLoader(dataset, batch_sampler=[[5, 0, 5], [100]], num_workers=2)
    assert [batch["n"].tolist() for batch in loader] == [[11, 1, 11], [201]]


class ByRow(MapDataset):
    def __getitem__(self, index):
        return {"n": -super().__getitem__(index)["n"]}


class ByBatch(MapDataset):
    def __getitems__(self, indexes):
        return [{"n": 10 * row["n"]} for row in super().__getitems__(indexes)]


def test_a_loader_goes_through_the_getitem_of_a_subclass(pin):
    [batch] = DataLoader(ByRow(pin, ["n"]), batch_sampler=[[5, 2]])
    assert batch["n"].tolist() == [-5, -2]


def test_each_override_is_applied_once_or_refused(pin):
    class Own(MapDataset):
        def __getitem__(self, index):
            return {"n": 1 + self.__getitems__([index])[0]["n"]}

    class Mixin:
        def __getitem__(self, index):
            return {"n": 2 * super().__getitem__(index)["n"]}

    class Mixed(Mixin, Own):
        pass

    class Both(ByRow, ByBatch):
        pass

    class Upon(ByBatch, ByRow):
        pass

    for kind, expected in (Own, 4), (Mixed, 8), (Both, -30):
        dataset = kind(pin, ["n"])
        for each in dataset, Subset(dataset, range(5)):
            [batch] = DataLoader(each, batch_sampler=[[3]])
            assert batch["n"].tolist() == [dataset[3]["n"]] == [expected]
    with pytest.raises(hedgerow.InvalidInput, match="applied twice"):
        list(DataLoader(Upon(pin, ["n"]), 2))


def test_subclasses_of_the_map_dataset_can_build_on_getitems(pin):
    class Own(MapDataset):
        def __getitem__(self, index):
            return self.__getitems__([index])[0]

    class Both(ByRow, ByBatch):
        pass

    assert [each(pin, ["n"])[3]["n"] for each in (Own, ByRow, Both)] == [3, -3, -30]
    [batch] = DataLoader(ByBatch(pin, ["n"]), batch_sampler=[[5, 2]])
    assert batch["n"].tolist() == [50, 20]
