import pytest
from long_first import dealt


@pytest.mark.parametrize("workers", [1, 2, 5, 24])
@pytest.mark.parametrize("count", [0, 3, 1000])
def test_every_test_runs_once(workers, count):
    tests = [f"t{number}" for number in range(count)]
    seconds = {f"t{number}": number for number in range(0, 2000, 2)}

    assert sorted(dealt(tests, seconds, workers)) == sorted(tests)


def test_the_longest_begin_the_runs_of_every_other_worker():
    order = dealt(list("abcdefghijkl"), {"l": 90, "k": 50, "j": 20}, 4)

    assert "".join(order) == "lab" + "cde" + "kjf" + "ghi"
