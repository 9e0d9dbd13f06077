"""Away seats and changes of voters, searched exhaustively. journal/changing-voters.md has the larger searches."""

import pytest
from voter_model import LOST, Model


class Losses(Model):
    """It searches on past a term that is used again."""

    wrongs = (LOST,)


@pytest.mark.parametrize(
    "bounds",
    [
        ("vvvva", "va", 2, "e"),
        ("vvvva", "v", 1, "lf"),
        ("vvvva", "va", 1, "efo"),
        ("vvvaa", "va", 1, "s"),
        ("vvvll", "n", 2, "s"),
        ("vval", "va", 2, "s"),
        ("vll", "", 2, "seo"),
    ],
)
def test_no_state_is_wrong(bounds):
    states, trace = Model(*bounds).search()
    assert trace is None
    assert states > 1000


@pytest.mark.parametrize(
    "bounds", [("v", 2, "l", "the vacancy's term"), ("va", 2, "e", "as reported", "own seats")]
)
def test_it_finds_the_losses_that_take_five_members(bounds):
    """Either of the last two rules prevents the second."""
    _, trace = Losses("vvvva", *bounds).search()
    assert trace[-1] == LOST


@pytest.mark.parametrize(
    "bounds",
    [
        ("vva", "n", 1, "l", "every report"),
        ("vval", "va", 2, "s", "seated majority"),
        *(
            ("vvvll", "n", 2, "s", rule)
            for rule in ("one at a time", "established", "latest voters", "past minority")
        ),
    ],
)
def test_each_rule_is_needed(bounds):
    _, trace = Model(*bounds).search()
    assert trace
