"""The rules of the journal, searched exhaustively. Larger bounds take minutes: see `journal_model.py`."""

import pytest
from journal_model import RULES, Model

BOUNDS = {"same promise": (3, 2, 1)}
"""Members, elections and restarts, for the rules that one election does not need."""
SLOW = "own term"
"""Breaking it shows only at (3, 3, 0), after minutes. `test_journal_scenarios.py` holds the code to it."""


@pytest.mark.parametrize("bounds", [(3, 1, 3), (3, 2, 0), (5, 1, 1)])
def test_no_state_is_wrong(bounds):
    states, trace = Model(*bounds).search()
    assert trace is None
    assert states > 1000


@pytest.mark.parametrize("rule", [rule for rule in RULES if rule != SLOW])
def test_each_rule_is_needed(rule):
    _, trace = Model(*BOUNDS.get(rule, (3, 1, 2)), broken=rule).search()
    assert trace
