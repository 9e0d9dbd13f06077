import re
from pathlib import Path

import lanes

SIMULATED = "tests/simulation/", "tests/consensus/"


def test_every_file_that_watches_a_real_clock_is_live():
    files = {str(path.relative_to(lanes.ROOT)): path for path in Path(__file__).parent.rglob("test_*.py")}
    watching = [
        name
        for name in files
        if re.search(r"\btime\.(sleep|monotonic|perf_counter)\(", files[name].read_text())
    ]

    assert len(watching) > 20
    partly_listed = {it.partition("::")[0] for it in lanes.LISTED}
    unlisted = [
        it for it in watching if not (it.startswith(SIMULATED) or lanes.is_listed(it) or it in partly_listed)
    ]
    assert unlisted == [], "add these to tests/live_tests.txt"
