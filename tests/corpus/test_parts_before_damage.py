"""A part that ends long before the damage in its recording."""

import numpy as np
import pytest
import soundfile

import hedgerow
from hedgerow.corpus import import_corpus

KEPT_OUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="any bad page counts as the first")


@pytest.mark.parametrize("flipped", [0, pytest.param(1, marks=KEPT_OUT)])
def test_it_is_cut_from_an_ogg_file(tmp_path, flipped):
    soundfile.write(path := tmp_path / "talk.ogg", np.random.default_rng(0).normal(size=320_000) / 10, 16000)
    data = bytearray(path.read_bytes())
    data[-20] ^= flipped
    path.write_bytes(data)
    (table := tmp_path / "t.csv").write_text("id,path,start,end\na,talk.ogg,1.5,2.5\n")
    report = import_corpus(hedgerow.connect(tmp_path / "store"), table, "main", on_problem=lambda _: None)
    assert report.added == 1
