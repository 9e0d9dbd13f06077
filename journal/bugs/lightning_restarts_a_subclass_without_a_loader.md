# Under Lightning, a subclass or wrapper with no `DataLoader` around it lost its `seek`

**Found by** a model that tested the [fix for a bare dataset](lightning_without_a_loader_resumes_from_the_start.md).

**How it showed.** `__iter__` returned `map(f, super().__iter__())`. After a resume, the epoch's first 4 rows were trained on twice, and its last 4 never.

**Cause.** Lightning's trial call of `iter` was known only if it was the direct caller.

**Fix.** It is known anywhere among the callers, and the pass then begins at its first item. An empty iterator would starve a wrapper that keeps the first one it gets. Each `iter` walks the stack once more.

**Left open then.** A wrapper whose `__iter__` reads rows or starts workers before it returns. That is a real pass, and the dataset cannot know whether its rows will be thrown away.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
