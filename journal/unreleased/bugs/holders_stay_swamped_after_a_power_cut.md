# Holders stay swamped after a power cut in a move

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Open.** It has no test, and has not been reproduced on one machine.

**What happened.** Nine separate machines with about 9 GB of audio were growing to 13 under load, at `b1ef99fb`. The newcomers had 0.8 GB each. All 13 lost power, and four of the nine came back empty.
The journal had a leader within 10 s. But the store did not serve again in the 23 minutes that we watched, although the clients had left after six. The empty machines were not refilled.

**What we saw.** The holders that had data each took a whole core, and missed their pings. So their callers took them for dead, and said `Unavailable`, never absent or lost.
Most samples of one holder were in threads that read its catalog's entries. `Holder.report` asks the catalog through `Disk.missed`, and a holder goes on with a call whose caller has given up.

**Our guess,** not proved: in a move many reads miss their first holder and ask everyone. Each such question costs too much, and each one that times out is asked again.
A fix should make a report cost only its names, and have a holder drop or refuse work that nobody waits for.

**Later.** `Disk._lost` reads all of an epoch's batches for each report. One catalog of 0.2 MB had a write-ahead log of 163 MB, probably since it always had a reader.
We then restarted all nodes, with no clients. Within 50 s all answered, the index was whole, and the empty machines were filling. `check` did not end in the 35 s that we gave it, so **we have not shown that nothing was lost.**
