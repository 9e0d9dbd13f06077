# Each request asks one question

**Problem.** `ListRemoved` had five switches, three of which meant "ask something else instead", and its answer had three shapes. `NameCells` chose among three questions, and `KeptOut` between two by how many columns its data had. Some combinations meant nothing, and were silently taken for others.

Clients of 0.8.0 send every one of these, and must go on working.

| option | for | against |
| --- | --- | --- |
| Leave them | No new code | Clients of 0.9.0 would send the switches too, so the next release could not drop them either. |
| Named constructors for the same messages | Callers read better | The same, and the handler keeps its branches. |
| New requests beside the old handlers | Simple | Two handlers for each question, of which one runs only for old clients, and is hardly tested. |
| New requests, and the old ones converted to them | One handler for each question | 150 more lines of source, for now |

**Choice.** The last. Ten requests replace the three. `service/old_requests.py` keeps the old messages, and one function that maps each to its new request. It reads nothing and answers nothing, and the module goes when 0.8.0's clients do. Requests that page no longer send an empty table.

## Left as they are

- **`Survey`,** with `recounts`, `of_stale` and `of_managed`. It travels by position in the coordinator's *answer*, and workers of 0.8.0 know only its present tag. A request can be converted as it arrives, but an answer would need two forms, chosen by each worker's release.
- **`AcceptRefs.only_asks`.** It is a trial of the same request, with the same kind of answer and the same rights. A folder must open its damaged refs for both alike.
- **Switches that add to an answer,** such as `with_payloads` or `or_restored`. The question stays the same.
