# Equal to the audio is not the same as having it

A model that tested linked audio found these. A link equals its clip in every comparison, so each shortcut for "the other side has this already" can leave a link where bytes were due.

| shortcut | what went wrong | now |
| --- | --- | --- |
| `copy` builds on pins that both stores have. | If the receiver's twin had links, it said "The digests match" and sent no audio. Once the source was gone, a copy from the store with the bytes failed, so it could not mend the pin. | It writes those clips to a scratch branch, which absorbs them, before it compares digests. The request `Absorb` would have refused a token with `--refs`. |
| A merge of one write reuses the write's plan. | If the replaced row was absorbed after that plan, its audio gave way to the new link. | Its links meet the target's rows again. Planning anew was tried first, and changed a later merge's `unchanged` in 1 of 45 random histories. |

Two more, of other kinds:

- The hidden branch was guarded only as a target. Anyone could read, pin or merge `/absorbed/`, which has the audio of deleted branches too. Every ref name in a request now passes `check_ref_name`.
- The S3 client took a short range for the object's end, and a cut listing for the whole. Reads were safe by their hash, but an import has none yet. Both are now refused.

Lesson: the random histories had no copies, no forks and no `link absorb`, so they met neither shortcut. They now fork and absorb.
