# `check` waited for a silent machine at every epoch

**Found by** a model that tested fragments.

**How it showed.** With one machine paused, 40 epochs took 124 s instead of 3.

**Cause.** Each listing and report waited 1.2 s for the link to give up again.

**Fix.** `Stragglers` still asks a suspect that it missed in the last 5 s, but does not wait for it once enough others have answered. That run takes 2.7 s.

**Test.** `tests/simulation/test_swamped_holders.py`.
