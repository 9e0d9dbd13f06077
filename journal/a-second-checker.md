# A checker written from the documents alone

## The problem

The models in `tests/model/` and `faults/` were written by those who wrote the engine, and share its choices. Where the engine was wrong by design, they agreed with it.

## The choice

Someone who had not written the code listed the promises from the documents, and wrote `audit/`: clients that record every call, and a checker of that record.
It gave about ten false alarms, and most were corrected after its author had read `faults/model.py`. So it is now less independent than it began.

## The runs

| where | source | faults | calls | result |
| --- | --- | --- | --- | --- |
| One machine | six commits, up to `bc2cbc0` | 3,462 | 1,329,544 | The first three findings below |
| Separate machines, with power cuts | `e36e9da` | 225 | 409,052 | The fourth finding, and a false alarm |
| Separate machines, with power cuts | `06299d2` | 32 | 69,015 | Clean |
| Separate machines, with power cuts | `bc2cbc0` | 78 | 84,413 | Clean |
| One machine | `bc2cbc0` | 485 | 160,692 | Clean |
| One machine | `c9d5733`, the released source | 216 | 78,646 | Clean |

No run lost an acknowledged write, duplicated a row or changed a pin. With several faults at once, merges stopped for up to 17.5 s.

## What it found

1. Wrong clocks won while right ones were down, and stamped 501 commits ten minutes ahead. See [the cluster's time](cluster-time.md).
2. A node whose note of wholeness was damaged stayed "not whole" until a restart.
3. The manual misdescribed [rival keys of a removed row](undo.md#rival-keys-of-a-removed-row), and a review of that found a missing count.
4. A value of a removed row was renamed when a rival came, so its later replacement was dropped. Both of our own models had the same mistake.

## What it does not check

`unchanged`, `suppressed`, diffs and histories; S3, an existing etcd, zones of several machines, upgrades and parked refs; full disks; and writes of over 15,000 rows.
