# Testing the fixes to resumes and imports

A model ran the same programs on the new code and on 0.7.0, with torchdata 0.11 and stores in folders.

## Found

Each account says whether it is still open.

- [A stateful loader resumes wrongly from an epoch's last step](bugs/stateful_loader_resumes_wrongly_from_an_epochs_last_step.md).
- [A cut that numbers all its channels gets them permuted](bugs/cut_that_numbers_all_its_channels_gets_them_permuted.md).
- [A sound stateful resume is refused for random draws](bugs/sound_stateful_resume_is_refused_for_random_draws.md).
- [A shuffle divided among ranks is refused](bugs/shuffle_divided_among_ranks_is_refused_with_real_torchdata.md).
- [Joined Vorbis of two layouts cannot be cut](bugs/joined_vorbis_of_two_layouts_cannot_be_cut.md).
- [A loader's state is pickled at every step](bugs/loaders_state_is_pickled_at_every_step.md).

## Held

- Of 40 kinds of audio, 34 gave the same payloads as 0.7.0, or were left out by both. The other six differ by design.
- None of 132 clips and parts that 0.7.0 imported came back under another path once withdrawn. Joined, damaged and surround files were among them.
- Of 101 random corrections and restores with omitted fields, 87 matched a model and reran unchanged. The rest were refused for their types, as below.
- 49 resumes by `seek` of seven wrappers were exact, with threads, workers and reading ahead. So were 15 resumes of three stateful loaders on two real ranks.

## Seen, with no script

- From the default checkpoint at an epoch's end, a `StatefulDataLoader` loses its dataset's own state, unrefused, as in 0.7.0.
- A second resume within one epoch is refused for a `StatefulDataLoader` of a wrapper with no state, or ends in Lightning's `RuntimeError`. Where it is refused, 0.7.0 skipped rows.
- A wrapper that joins two items and keeps only the first's `id` is refused the right `seek` after its first step. 0.7.0 resumed it.
- JSON lines that omit a narrow column can be refused: "the column 'f' is double, but a row that omits it has it as float". It seems to take a restore, after the column has left the schema.
- A name that a Lhotse correction takes out of `text` stays in `custom` if it is also the speaker's.
- A line that gives a part a new `path` and no times stores the whole file, and keeps the old `start` and `end`.
- Parts of surround files, and those after a gap or a join in Opus or Vorbis, have other bytes than 0.7.0's. Reruns of the joined ones were refused.
- Two FLAC files joined by `cat` get the length of the first, as in 0.7.0.
- With `reload_dataloaders_every_n_epochs`, forked workers printed "can only test a child process", though the rows were right. One run on 0.7.0 did not. A cycle of references may keep old iterators alive.

## Not tried

Sources that change during an import, FUSE, buckets, unlistable logs, a full TMPDIR, absorbing, replays of filters, clusters and spawned workers.
