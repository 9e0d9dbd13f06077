# Checks of the 0.9.0 release

A model that wrote none of the code ran these on `97f161de`, after the small modules were joined. Nothing failed, so nothing was mended.

## Stores of earlier releases

The stored fixtures are small, and hold no shuffle. So each release was built from its own commit, and wrote a new store: about 75,000 rows, clips of up to 200 KB,
25 merged jobs, a conflict, a preferred merge and a replace, and then `gc`. From 0.4.0 it also had removals, a revert, a detach and a subset.

The wheel of 0.9.0 then opened each. It compared every pin's digest and log, a shard, and five shuffles: plain, with audio, of a resumed shard, with a small buffer and with a filter.
It looked up and replayed every op id, saw that no ref moved, and ran `check`. Then it merged a new job, ran `gc`, and did all that again.

| writer | format | op ids | pins | folder | cluster of 3 |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, `f916012` | 1 | 138 | 2 | same | not run |
| 0.4.0, `805654d` | 2 | 143 | 3 | same | not run |
| 0.5.0, `eb58bec` | 3 | 143 | 3 | same | not run |
| 0.6.0, `5c784d46` | 4 | 143 | 3 | same | not run |
| 0.7.0, `90759417` | 5 | 143 | 3 | same | same |
| 0.8.0, `b425ade8` | 5 | 143 | 3 | same | same |

The shuffles are those of `scan`. The orders of `Batches` were not compared here. Clusters of 0.4.0 to 0.6.0 have only their stored fixtures.

## The manual of 0.8.0

- All 16 pages with examples run unchanged, by that release's own runner. It leaves out the benchmarks, and blocks marked as not run.
- Of 726 names, none is gone. They are the modules, classes, members and parameters that its README, guides, operations and reference pages mention, and all its commands and options.

## Installs

Each went into a new venv outside the checkout, on Python 3.11.

| | a wheel, of 2.7 MB | a `git+file://` URL |
| --- | --- | --- |
| `pip check`, and the README's example | pass | pass |
| `hedgerow ui`: 27 addresses, with `page.css` and `page.js` | served | served |
| `hedgerow bench` | 120 merges, no wrong answer | 120 merges, no wrong answer |
| `hedgerow bench --nodes 3` | 119 merges, no wrong answer | 119 merges, no wrong answer |

The machine was overloaded, so these runs say nothing of speed: their merge p99s were 33 ms to 1.7 s.

## Fixtures of format 6

`v6-0.9.0` and `v6-0.9.0-cluster` tell the same story as earlier releases' do. That story makes few of the new forms, so `tests/format/make_forms_fixture.py` wrote two more.

- `v6-forms`, a folder: a shelf of the real size, compacted rows, usage, a restricted prefix with its line and op record, lineage with a subtree, `own_time` and `set_back`,
  `reach` and `witnesses`, counting pages, a row's linked revision, and `recordings`. A test finds each with the reader that follows the specification.
- `v6-cluster-forms`, one node restored from that folder: a token with a quota and `reads`, a segment that it wrote, and stored runs of the index, for rows and for the archive. Its `index/` is left out.

They were written just before the modules were joined. The tests compare only the usage that the collector cannot change.
The shelf's 2^19 entries make the folder's test take about 30 s, which seems to go on building its index.
No test asserts that a fixture has an entry with `is_indexed_apart`, or a prefix that is still pending.
