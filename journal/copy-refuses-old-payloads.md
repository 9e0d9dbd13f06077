# A copy refuses to send payloads from before the earlier one

**Problem.** A copy repeats a row before its replacement or removal, and so [sends audio that no pin shows](bugs/later_pin_sends_withdrawn_audio.md).
Keeping back such pasts [lost removals](bugs/refusals_of_copies_stopped_ordinary_work.md), and sending only [names](copy-sends-names-of-payloads.md) lost imports. A refusal loses nothing.

**Measured.** A random search gave a lab a dozen clips, each with unique audio, and made three later pins with seven steps before each.
The steps were new clips, values, labels, new audio, removals, detaches and reverts, in the ratio 3:3:2:2:2:1:1, and 30% were merged jobs. It looked for the audio in the receiver's files, with 42 seeds.

| later pins | copies | sent audio that the pin and the receiver lacked | refused by the chosen rule |
| --- | --- | --- | --- |
| from the lab | 126 | 13 | 0 |
| from the lab, whole or subsets at random | 126 | 11 | 0 |
| from the lab, and passed on to a third store | 252 | 30 | 0 |
| back to the lab | 126 | 34 | 0 |

**Not chosen: refusing every such copy.** That would stop 88 of 630, and every later pin on the same twin. To import a clip and cut it anew before the next pin is enough.

**Chosen.** Only a payload that the twin's history had, or that of a copied subset's source, is refused, if the pin does not show it and no ref of the target has had it for that id.
The first copy kept it back, and its owner can expect it to stay so. The check stands before the one request that sends rows, and compares names, so it reads no large payload.
A refusal deletes the copy's branches, as others do. The 88 leaks are the same with it.

**Cost.** For the rows of a revert, a merge or a whole history, if their payloads are neither the pin's nor the twin's, it reads each one's history.
Doing so for plain imports too took 36 s of CPU in place of 1 s, for 5,000 rows that were replaced twice. So an import that writes an old payload again, or restores it, counts as new work.

One seeded history of `tests/model` met the refusal: a column had changed its type, and the copy that the test demanded sent a replaced payload.
The model now accepts the refusal only if it finds, by scans of its own, that neither the pin nor any commit of the receiver shows that payload. It then sends the named commit, and demands that the copy succeed.

**Replaced in 0.7.0** by [a copy that carries content](copy-carries-content.md). It needs no such payload.
