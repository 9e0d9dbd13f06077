"""Format 1 kept the order of a struct's fields and a DataFrame's index, and dropped a tensor's shape."""

import tarfile

import pyarrow as pa
import pytest
from make_types_fixture import FIXTURE, MELS, tell

import hedgerow

COMMITS = [
    "0000000135d4d1d7709e0afdea794a10e7bf3593c3398b4000",
    "0000000107e4585fa383166c39324dfd3863467f7326b28e00",
    "00000001151bb4a389a438fb21433b61d017ca7e46f0f00800",
    "000000016105daa6880e516fb5f5659bb7846d2c07d2219a00",
]
DIGEST = "a1372a36ebf229b55071e7d867051a42b1b383de0945f8f54e89bfe4f46b774d"


@pytest.fixture
def old(tmp_path):
    with tarfile.open(FIXTURE) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(tmp_path / "store")
    return hedgerow.connect(tmp_path / "store")


def test_op_ids_replay_and_the_pin_and_its_copy_have_the_digest(old, tmp_path):
    assert tell(old) == COMMITS
    assert old.snapshot("run").digest() == DIGEST
    assert old.copy("run", hedgerow.connect(tmp_path / "other")).digest() == DIGEST


def test_a_replaced_struct_stays_superseded(old):
    old.create_branch("stale", COMMITS[1]).attach("q", {"id": ["a"], "scores": [{"mos": 2, "snr": 1}]})
    assert old.merge("stale", "main").added == 0
    assert old.snapshot("main").get(["a"])["q/scores"].to_pylist() == [{"snr": 3, "mos": 4}]


def test_a_tensor_that_is_attached_again_gains_its_shape(old):
    assert old.branch("main").attach("mel", pa.table({"id": list("abc"), "bins": MELS})).unchanged == 3
    assert old.snapshot("main").scan().read_all()["mel/bins"].combine_chunks() == MELS
    assert old.snapshot("run").schema.field("mel/bins").type == MELS.type.storage_type
