# A move threw away what was left of a damaged object

**Found by** a model that read the mover of the unreleased work.

**How it showed.** With every copy damaged in another place, all pages could be read. After the holders retired, none could.

**Cause.** The mover passed any object that failed its hash. It could also take a put for torn while an unfenced disk might still complete it.

**Fix.** It hands such copies on unchecked. If no machine is free to take one, the move waits for `accept-loss`. A machine's word counts only after its fence.

**Test.** `tests/simulation/test_seams_of_moves.py` and `tests/simulation/test_last_copies.py`.
