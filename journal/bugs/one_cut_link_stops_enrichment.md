# One cut link all but stopped enrichment

**Found by** a model that ran clusters under faults. 0.5.0 has it too.

**How it showed.** One follower of three could not call the leader. Some jobs had 15 of their 200 values after 60 s.

**Cause.** A job's messages went first to that node's home, which answered pings. There each waited 2.5 s for an election that was never to come, one after another. Nothing remembered the failure.

**Fix.** [A process that is cut from the leader fails fast, and callers avoid a home that failed](../cut-links.md). All the jobs now end within 11 s.

**Cost.** Such a process asks the members for the leader about once a second until the link is back.

**Tests.** In `tests/simulation/test_cut_links.py`, those of failing fast, of elections, and of the order of homes.
