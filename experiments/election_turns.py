"""Other ways to choose who asks for votes, on the journal's own code in the tests' simulator.

python experiments/election_turns.py TRIALS MEMBERS...
"""

import random
import sys
from pathlib import Path
from unittest.mock import patch

from hedgerow.cluster.journal.consensus.election import Election

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/consensus"))
from failovers import Settled, report


def at_random(election, _):
    """As Raft does, but in whole ticks: each attempt draws a wait of up to 0.3 s."""
    return election._ready_ticks >= vars(election).setdefault("drawn", random.randrange(4))


DESIGNS = {
    "by rank, and a refusal ends a split": {"has_lost": Election.has_lost},
    "by rank, and a split is waited out": {"has_lost": lambda _: False},
    "at random, and a refusal ends a split": {"is_its_turn": at_random},
    "at random, and a split is waited out": {"is_its_turn": at_random, "has_lost": lambda _: False},
    "all at once, and a refusal ends a split": {"is_its_turn": lambda *_: True},
}

if __name__ == "__main__":
    for name, methods in DESIGNS.items():
        print(name)
        random.seed(0)
        with patch.multiple(Election, **methods):
            report(Settled, int(sys.argv[1]), map(int, sys.argv[2:]))
