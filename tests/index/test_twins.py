import numpy as np
import pytest

from hedgerow.index import twins


@pytest.mark.parametrize("seed", range(5))
def test_twins_that_come_many_at_once_are_found_like_any_others(seed, monkeypatch):
    monkeypatch.setattr(twins, "_MANY_TWINS", 4)
    rng, families, pairs = np.random.default_rng(seed), twins.Families(), set()
    holder_of, alive = rng.integers(1, 20, 200), np.arange(20, 200)
    for _ in range(40):
        some = rng.choice(alive, rng.integers(1, 12), replace=False)
        if rng.random() < 0.2:
            families.forget(some)
            alive, pairs = np.setdiff1d(alive, some), {pair for pair in pairs if pair[1] not in some}
        else:
            families.note(noted := np.stack([holder_of[some], some]))
            pairs.update(map(tuple, noted.T.tolist()))
        asked = set(rng.integers(1, 300, 60).tolist())
        expected = sorted(pair for pair in pairs if pair[0] in asked)
        if pairs:
            assert sorted(map(tuple, families.of(np.array(list(asked))).T.tolist())) == expected
        assert families.with_twins(asked) == sorted(asked | {twin for _, twin in expected})


def test_a_renewed_filter_has_every_listed_holder_and_few_others():
    rng = np.random.default_rng(0)
    signed = [rng.bytes(16) for _ in range(20_000)]
    renewed = twins.Signatures([twins.Roster.of([(it, at) for at, it in enumerate(signed[:10_000], 1)], [])])
    renewed.note(signed[10_000])
    assert all(it in renewed for it in signed[:10_001])
    assert sum(it in renewed for it in signed[10_001:]) < 15
