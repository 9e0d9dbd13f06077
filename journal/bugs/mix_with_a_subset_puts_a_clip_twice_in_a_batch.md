# A mix of a pin and its subset put a clip twice in a batch

**Found by** a model that tested the Python client.

**It showed** in every batch of such a mix by duration.

**Cause.** Copies are known by their place among the sources laid end to end, and one sample in two sources has two places.

**Fix.** A window is cut as before. If a batch then holds an id twice with one duration, the window is dealt again, with those as copies. Other windows, and the quota, stay as they were.
The duration counts because unrelated corpora often number their clips alike. The new sequence is `order=3`. With no `order`, making the `Batches` raises `InvalidInput`, and names 3 and 2, if the sources share a clip.

**Why a refusal.** A default order may never change, and that of 0.5.0 has the clip twice, so no default can keep both promises. We first made 3 the default, and took that back: a run resumed from 0.5.0 would have repeated and skipped batches, not always with a warning.
The script expects the default to give other batches, so it now ends at the refusal. A model that tested the change judged that no behaviour satisfies both, and that the script should accept the refusal.

**Sources that share so little** that the sampled windows are clean took three tries. Refusing any window ended a run at batch 206 of 361, and refused 0.5.0's pickles, which cannot be given an order. A warning let the clip come twice.
Now the sources are compared as the `Batches` is made, and one shared clip is enough to refuse. That reads all sources but the largest, so it is left out if those have over 2^20 rows.
Such a mix is refused at the window, before any of its batches. A pickle of 0.5.0 keeps its order, as one of 0.4.0 does, and warns.

**Cost.** A mix by duration reads the ids of each window as well as its durations, and up to a million ids at its start. Naming an order spares that start. A program that mixes overlapping sources must name one.

**Rejected.** Moving the second copies to the end of the epoch. It would have kept every count of batches valid, but ended each epoch on the subset alone.

**Test.** `tests/pytorch/test_torch_batches.py` and `tests/pytorch/test_loader_arguments.py`.
