# A cut that may hold replaced words is refused

**Problem.** A Lhotse cut has its words in its columns, in `supervisions`, and often in `alignment` and `custom`. A correction changes one place. 0.8.0 guessed from the row's history which side had been edited, and searched the rest for the replaced words, with rules for accents, scripts, digits and joiners. [`bugs/`](bugs) has a long row of fixes to that guess, and it still leaked in five known ways: `ZeldaFitz` for `Zelda Fitz`, emptied supervisions, a side that was changed back, a redaction that was reverted on one side, and any copy, whose receiver could simply read `supervisions`.

| option | verdict |
| --- | --- |
| Mend the search and the verdicts again | No. A spelling can always be missed, and a row's past does not show which writes were reverted. |
| Store the words once | Not built. Every rerun of an import would change its rows, and old rows would still need a rule. |
| Leave doubtful rows out, and report them | No. The export would lack exactly the corrected rows. |
| Refuse, and let the user say which side counts | Chosen. |

**The rule.** A row is doubtful if its sides differ, or if it has a repeat and its words ever changed. Both are facts. `export` needs `--words`, and `copy` needs `--as-stored`. If only the columns were ever corrected and there is no `custom`, an export follows the columns, since that is what a table of corrections means.

A copy's writes carry one bit, settled or not, in the place of verdicts and hashed exceptions. The bit is in the start of the message. A first draft put `, settled` after the pin's name, which an old copy of a pin with such a name would have forged.

**What the first draft missed.** Each now falls under the rule.

- It read only columns of text, so a numeric `speaker` or a struct `custom` passed.
- It took supervisions for Lhotse's only if each had every field, so an edit that gave only `text` hid the cut. So did a null, and supervisions kept as JSON text.
- `tracks` holds whole cuts.
- It asked whether the branch had `supervisions` or `recording_id`. That was a guess too: an export of `text` and `custom` alone, imported and then redacted, gave the old words out. A repeat now counts in any row.
- It kept an alignment if only the speaker was corrected. A tier can be named after its speaker, so it goes, with a note.
- It refused in the middle of an export. The check now comes first.
- The Lhotse writer made supervisions follow the columns even under `stored`.

**What it costs.** In the first draft, 206 of the 1,381 tests in the files about cuts broke, 198 by the refusal. `--words columns` drops harmless fields of `custom` that 0.8.0 kept. One doubtful row unsettles a whole copy. A correction by a Lhotse file now keeps a `custom` that its line omits, where 0.8.0 took words out of it.

Stale keys may hold replaced words too. A copy refuses them. An export writes them, as a scan does, and names them in a note.

## Time

200,000 cuts of 12 words and 844 bytes of audio, between folders in memory, on three cores of a shared machine. Seconds, as the median and range of three alternating runs. Exports are Parquet, by the command line.

| | 0.8.0 | now |
| --- | --- | --- |
| Export, no repeats | 5.0 (4.3 to 6.6) | 2.1 (1.5 to 2.3) |
| Export, each with `alignment` and `custom` | 6.7 (5.8 to 8.5) | 2.6 (2.4 to 3.7) |
| The same, a tenth corrected, `--words columns` | 18.8 (17.8 to 22.3) | 6.7 (6.4 to 6.8) |
| First copy, no repeats | 6.9 (5.8 to 7.3) | 2.6 (2.0 to 3.3) |
| First copy, with repeats | 8.9 (8.2 to 10.1) | 4.3 (4.0 to 4.5) |
| The same, a tenth corrected, `--as-stored` | 19.8 (15.9 to 20.2) | 4.8 (4.5 to 4.9) |
| Later copy of one new row, no repeats (Python, three in a row) | 0.59 (0.45 to 0.63) | 0.73 (0.70 to 0.92) |
| The same, with repeats | 0.83 (0.82 to 0.83) | 1.14 (1.13 to 1.14) |

A later copy now checks the whole pin, since its twin may have come from 0.8.0 or as stored. Row by row in Python that took 3.0 and 7.3 s. Comparing the sides in Arrow, and asking history first only for each row's number of writes, gave the figures above. Without that step, single runs of the first six rows took 3.4, 7.0, 9.9, 4.5, 6.0 and 8.7 s.
Checking only the rows that differ from the twin was rejected: a second copy would then pass on a leak that the first was refused for.

## The rule in full, as of 0.9.0

- A **repeat** is an `alignment`, `custom` or `tracks` that is not empty, in the row or in a supervision. A column `supervisions` of another type than Lhotse's, such as JSON text, is one too, and any change of it is one of words.
- Words have changed if any two rows that the id has had, reverted ones included, differ in `text`, `speaker`, `language` or `gender`, on either side. Supervisions that are set to null count as emptied.
- A copy has no history. It is **settled** if its sender found no doubtful row, and its writes' messages then start with `Copied, with settled words`. The words of any other copy count as changed, as do all copies' before 0.9.0.
- A row stops being doubtful once its sides agree and it has no repeat. If you have corrected its repeats too, `--words stored` and `--as-stored` keep them.
