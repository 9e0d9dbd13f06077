# A shuffle divided among ranks is refused with real torchdata

A model that tested the new rule for resuming found this. A loader with a state should go on at the next batch.

On two real ranks, `StatefulDataLoader(MapDataset(...), 4, shuffle=True)` of torchdata 0.11 resumes from an epoch's first step. From a later one it is refused: "the loader's state leads to other batches". Release 0.7.0 resumed it on other rows.

`Ledger._begin` sets the sampler's generator back once. By reading, torchdata then calls `iter` on the sampler twice, and Lightning's wrapper draws a permutation each time.

[The script](scripts/shuffle_divided_among_ranks_is_refused_with_real_torchdata.py) shows it in one process.

**Fix.** The generator's state is noted at each draw, and set back before each draw of a replay.

**Test.** `tests/pytorch/test_states_across_epochs.py`.
