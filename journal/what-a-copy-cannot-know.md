# What a copy cannot know

**Problem.** [A copy carries no history](copy-carries-content.md), and three answers rested on history. The receiver exported replaced words in `custom`, `Batches` trusted a `duration` of other audio, and a pin on a new disk brought no withdrawals.

## Replaced words

| option | verdict |
| --- | --- |
| Judge by the row alone | Impossible. Beside the speaker `anon`, nothing tells the name `Zorro` from the room `attic`. |
| Drop all text of `custom` in every copy | Not built. Corpora that nobody corrected would lose it. |
| A key with a digest of the imported words | Not built. The digest would travel, and a redacted name can be guessed from it. Rows of 0.6.0 or from Python have none, so history would still be read. |
| The sender says in which fields it found any | Chosen. The names go in the message of the copy's writes, and the pin shows them anyway. |

The list is for the whole pin, so another row loses that field too if it has a word that the row lacks. A copy by 0.6.0 has no list, and every field is doubted.
The receiver's store still holds the words, since a copy is exact.

## Lengths

A clip with no `import/duration` is now measured from its headers as its batch is read, which needs no history and changes no order. It is refused only if the batch would be too long.
The look into history stays, since it refuses before a run starts. It now measures the row that it finds, and lets audio of the same length pass.

## Relays

A copy's message named only the last copied pin that it could not correct. Now it names the sender's own pins too, subsets and side releases included, since no store knows where its pins have gone.
Ids are cut short to fit the message, which can only refuse more.

The first draft compared each pin with the one that is sent. With 100 pins of up to 300,000 rows, a first copy took 9 s of CPU, and 109 s after a key was replaced, for 0.3 s in 0.6.0.
Now neighbours are compared, and all pins before a corrected one count as corrected. That can refuse a relay that would have been right. In 24 random histories, 13 of 385 copies were refused, against 6 of 384 before.
The draft also let a pin pass if the receiver had a later pin with those removals. But it may not have merged that one, so only the store that made them is excused.

## Cost

Seconds of CPU, in single runs on two busy cores, between folders.

| | 0.6.0 | now |
| --- | --- | --- |
| First copy of 300,000 rows, after 100 pins | 0.3 | 1.6 |
| The same, after a key was replaced | 0.3 | 2.4 |
| Export of 60,000 supervisions with no audio | 0.04 | 0.35 |
| The same, all corrected | 0.03 | 2.3 |
| Their copy | 0.07 | 2.7 |
| An epoch of 3,000 unmeasured FLAC clips, with audio | 0.16 | 0.34 |
| The same, with only ids | 0.09 | 0.37 |
