# A command that landed times out with no op id

**Found by** a model that tested the core.

**Promise.** After exit status 4, run the command again with the op id that it printed.

**How it shows.** The link is cut just after `branch create`, or `pin --where`, has its answer. The command exits 4 and prints no op id. Run again, it exits 1 with `AlreadyExists`.

**Cause.** Both read after the write, only for a note: `making_branch` in `cli/novelty.py`, and `snapshot.count()` in `cli/refs.py`. That read's failure becomes the command's.

**Open.** [The script](scripts/command_that_landed_times_out_with_no_op_id.py) shows both.
