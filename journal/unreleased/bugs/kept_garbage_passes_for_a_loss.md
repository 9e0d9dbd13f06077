# Garbage that is being kept passes for a loss

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed. A fault run on fifteen nodes (seed 811) ended with one object in three fragments at k = 4. Nine nodes called it `beyond_repair`, `spare_failures` stayed at 0, and two collections left it there.

## What it was

The first guess was a torn put. That was wrong: keepers do not count what the sweep has found unpublished. The disks were gone, so the rest is from the logs and the clients' record.

- The last `check` found nothing missing, damaged or orphaned. So no ref named the object, and the collector was keeping it on purpose.
- Most of the journal's members had restarted, which counts as a cold start. That spares the parts of the unswept epochs for a week, whatever becomes of them.
- The run then spoilt six of the ten fragments of its largest objects, and waited until `check` found no damage. Six seconds later it emptied a disk.
- Nine other objects of that epoch were still damaged then, and were mended when the move read them. Two had exactly six bad fragments.

So it was most likely acknowledged, thrown away, spared, and then hit seven times where six are promised. It could also have been a part of the collector's counts, which `check` skipped too. `tests/simulation/test_unreadable_garbage.py` has both.

## The fix

| defect | now |
| --- | --- |
| `check` verified only what the refs reach, though a pin by id or newer refs may need the rest. | It has all that is stored mended. |
| A keeper knew what was never published, but not what was collected and then spared. | The collector notes all garbage that it spares, in its one way of deleting. |
| An object was spared even if nobody could ever read it. | It is deleted, once every machine has answered that it is gone. |
| Other garbage that is beyond repair counted until a collection happened to run. | `check` calls for one, unless it has also found a real loss. |

The fault run had been told to overlook spoilt garbage after seed 701, which was this bug's first sign. That exception is gone. A failed run now keeps its disks, and says whether a ref names what cannot be read.
