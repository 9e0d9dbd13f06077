# A slow write starved beside removals on other branches

**Found by** a model that tested the order of landings. No release had it.

**How it showed.** In the simulator, an import whose calls took 0.3 s never landed on its own branch while another process removed twice a second. A slow removal fared the same beside rival writes.

**Cause.** Each is dated again when one of the other kind lands first, and nothing gave it a turn. The only test had processes of equal speed.

**Fix.** It [posts a notice](../times-follow-landings.md), and the other kind waits.

**Test.** `test_a_slow_process_lands_beside_a_quick_one_of_the_other_kind` in `tests/simulation/test_dates_of_landings.py`.
