# Where the documents disagreed

A model listed the promises of 0.5.0, and found seventeen places where the brief, the plans and the manual said different things. Each was to be settled by the stronger reading.

| the disagreement | how it is settled |
| --- | --- |
| Exactly one value, or at most one | Never two, and exactly one once the runs finish. |
| A minority of machines, or of zones | Of machines. A new cluster has as many zones as that takes, unless the operator names fewer. |
| No livelock, a merge's cost, and no loss in a partition were missing | They are promises 5 and 9. |
| Laws with exceptions | They have none. A known issue is a bug. |
| What a reverted commit had superseded | It is restored as a new revision, so the old revision stays superseded. Both were true. |
| The list of refusals was short | `concepts.md` and `undoing.md` have every case. |
| A shuffle's order never changes, yet a default did | It did once, between 0.4.0 and 0.5.0, and no default can equal both. `order=` names each, and none may change again. |
| Pickles load, but not those of 0.3.0 | Those from 0.4.0 on load. **Not mended:** the changelog has the step for older ones. |
| Every store opens, yet an upgrade from 0.3.0 may wait | It waits only while it cannot reach enough of the old members to show that it has every write. That costs time, and opening sooner could lose data. |
| TLS cannot be turned off, but for two keys | [Both are refused](bugs/plain_endpoint_takes_traffic_out_of_tls.md) unless the traffic stays on loopback. |
| Nothing is dropped silently, yet damaged tars are read in part | Such a tar is reported, with status 1. Damage that no checksum covers cannot be known. |
| Any export reads back, yet two formats leave samples out | They report each, with status 1. What they write reads back the same. |
| A restore needs the right to replace, yet `enrich` restores | `enrich` fills only what is missing, and a `detach` asks for just that. The table of rights says so. |
| Which refusals are saved, and how many cells a conflict has | The manual's reading is the narrower in both: `WrongStore` is not saved, and there are the first 1,000. |
| `enrich` merges, or commits | It commits to the branch, and every sample that it leaves is in `skipped` or `failures`. |
| Figures for three machines, and for overlap | The manual has the measured ones, each with its size. |
| When collection waits a week | After a cold start, and when a process opens a folder. |
| Retiring a dead machine, and adding one with no restart | Those were plans. The manual's steps stand, and a test follows each. |
