# Restricting a prefix, and counting the disk

**The problem.** Any token could read a licensed corpus, and merge it into `main`. And nothing said whose the disk was.

## Which commits are restricted

Snapshots read by commit id, so a rule on names is not enough.

| option | why not, or why |
| --- | --- |
| By the name in a commit's line | A deleted branch that once had the prefix would make a public pin unreadable. |
| That, after the rule's time or epoch | Clocks can be wrong, and a slow write holds an old epoch. It would be a guess. |
| **A mark in the line, made with the ref** | It is a recorded fact. The ref's transaction is guarded by the rules' revision, so none is made unmarked. That costs a new branch one guard. |

A source may go only to a target under its own prefix, which is checked in the one place that resolves sources. So an operation needs the right only to its target.
Its op record carries the prefix after the request's hash, since every path that lands a write already passes that on.

Reads are screened before their handlers, by the names of their fields. A test finds every field of text in every request, and fails for one that is not classed.
Fronts learn the rules with the tokens, every 2 s. So `restrict` first makes the prefix pending, under which no ref can be made, and waits that long. A request that was admitted before then still finishes, as after a revocation.

Three ways out turned up in reading the code. A copy wrote through public scratch branches, which now lie under the prefix. A merge could absorb restricted audio into the store's list of links, and is now refused.
An import by hash needed no change, since it already takes a proof of the bytes. A model that wrote none of it then tried each call without the right, and read nothing. It found that the refusal of links outlasted `link absorb`.

## The sums

One key holds the sums up to a place in the log. The collector adds new entries each round, and keepers do every 2 s while any token has a quota. No write waits for either. A quota took effect after 1.8 s in one trial.

| taking erased segments off | why not, or why |
| --- | --- |
| In the erasing transaction | An entry can lie in two parts of the log, and a slow erasure would keep losing to the counter. |
| Sums for spans of the log, counted again when erased | The keys grow with the log. |
| **A list of those that are leaving, written first** | An erasure that is begun twice takes each off once. The simulator holds the sums equal to a count of the whole log. |

A ref's size comes from the log's entries, and each ref reads only the leaves in which it differs from the last. None of this has been timed on a large store, nor its cost to a cycle by itself.
