# A command that landed times out with no op id

**Found by** a model that tested the core.

**Promise.** After exit status 4, run the command again with the op id that it printed.

**How it shows.** The link is cut just after `branch create`, or `pin --where`, has its answer. The command exits 4 and prints no op id. Run again, it exits 1 with `AlreadyExists`.

**Cause.** Both read after the write, only for a note: `making_branch` in `cli/novelty.py`, and `snapshot.count()` in `cli/refs.py`. That read's failure becomes the command's.

**Fix.** A failure of that read only drops the note.

**Test.** `tests/client/test_refusals_are_final.py`.
