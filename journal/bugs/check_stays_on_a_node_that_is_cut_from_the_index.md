# `check` stays on a node that is cut from the index (open)

**Found by** a model that ran clusters under faults, as a lead. The model that mended [cut links](../cut-links.md) reproduced it.

**How it shows.** One node of five cannot call any index port, its own included. Three of twelve clients' `check` raised `Unavailable` after 70 s, while the others took 0.5 s. Nothing is lost.

**Cause.** The polls of a stalled job ask the refs and the objects, and not the index. So the client stays.

**Not fixed, for lack of time.** No fix was run. The likely one has a stalled `check`'s poll send the index one claim.
Refusing a poll after every failure of the job would cover any cause, but an outage of all nodes would then start the job on each.

**Test.** An expected failure in `tests/simulation/test_cut_links.py`.
