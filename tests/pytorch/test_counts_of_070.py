import pytest

pytest.importorskip("lightning")

import torch
from test_composed_loaders import moved, path, pin  # noqa: F401
from test_lightning_loaders import as_of_0_7, fit
from test_lightning_stops import StatefulLoader
from torch.utils.data import DataLoader


@pytest.mark.parametrize("is_sought", [False, True])
def test_a_count_gives_way_only_to_a_seek_that_was_made(pin, path, is_sought):  # noqa: F811
    def make(*place):
        counted = moved(pin, *(place if is_sought else (0, 0)), batch_size=2)
        return [StatefulLoader(counted, None), DataLoader(moved(pin, *place, batch_size=2, shuffle=1), None)]

    first = fit(make, path, 3)
    torch.save(as_of_0_7(path)[0], path)
    assert first + fit(make, path) == fit(make)
