# `check` stayed on a node that was cut from the index

**Found by** a model that ran clusters under faults, as a lead. The model that mended [cut links](../cut-links.md) reproduced it.

**How it shows.** One node of five cannot call any index port, its own included. Three of twelve clients' `check` raised `Unavailable` after 70 s, while the others took 0.5 s. Nothing is lost.

**Cause.** The polls of a stalled job asked the refs and the objects, and not the index. So the client stayed.

**Fix.** If a job last failed because no copy of the index answered, its polls ask the index too. Other jobs' do not, since they may end without it.
Refusing a poll after every failure of the job would cover any cause, but an outage of all nodes would then start the job on each.

**Test.** The last in `tests/simulation/test_cut_links.py`. The cluster with cut links was not run again.
