"""The native cache against a plain model of it."""

import gc
import random
import weakref

import pytest

from hedgerow.util.tasks import Cache


class Value:
    pass


@pytest.mark.parametrize("budget", [0, 10, 60])
def test_it_keeps_the_most_recently_used_and_frees_the_rest(budget):
    rng, cache, model, alive = random.Random(budget), Cache(budget), {}, weakref.WeakSet()
    for _ in range(5000):
        action, known = rng.random(), model.pop(key := (rng.randrange(30), "key"), None)
        if action < 0.5:
            assert cache.get(key) is (known and known[0]())
            model |= {key: known} if known else {}
        elif action < 0.9:
            cache.put(key, value := Value(), size := rng.randrange(12))
            alive.add(value)
            model[key] = weakref.ref(value), size
            del value
            while sum(size for _, size in model.values()) > budget:
                del model[next(iter(model))]
        else:
            cache.discard(key)
        assert set(alive) == {value() for value, _ in model.values()}


def test_one_that_its_values_refer_to_is_collected():
    (value := Value()).cache = Cache(1)
    value.cache.put("key", value, 1)
    value = weakref.ref(value)
    gc.collect()
    assert value() is None


def test_a_value_may_use_the_cache_as_it_goes():
    cache = Cache(3)
    for key in range(100):
        cache.put(key % 5, value := Value(), 1)
        weakref.finalize(value, cache.put, (key + 1) % 5, "late", 1)
    assert 0 < sum(cache.get(key) is not None for key in range(5)) <= 3


def test_a_key_must_be_hashable():
    for call in Cache(1).get, Cache(1).discard, lambda key: Cache(1).put(key, 0, 0):
        with pytest.raises(TypeError):
            call([])


def test_a_key_may_be_put_again_while_its_last_value_goes():
    """So may another thread, if freeing the value lets that run."""
    cache = Cache(2)
    cache.put("key", Value(), 1)
    weakref.finalize(cache.get("key"), cache.put, "key", "meanwhile", 1)
    cache.put("key", "last", 1)
    assert cache.get("key") == "last"
    cache.put("other", "fills it", 2)
    assert (cache.get("key"), cache.get("other")) == (None, "fills it")
