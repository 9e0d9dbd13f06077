# Leads from testing the clients and connectors

A model read what 0.8.0 changed in imports, `enrich`, undoing and the loaders, and ran the same inputs on it and on 0.7.0. That comparison gave most of the finds.

## Found

Each account says whether it is still open.

| kind | bug | new in 0.8.0 |
| --- | --- | --- |
| Wrong answer | [Parts of Opus from WebM are shifted](bugs/parts_of_opus_taken_from_webm_are_shifted.md) | yes |
| Wrong answer | [A withdrawn M4A clip returns](bugs/withdrawn_m4a_that_070_stored_whole_returns.md) | yes |
| Wrong answer | [Another part is taken for one in another unit](bugs/other_part_is_taken_for_one_in_another_unit.md) | yes |
| Wrong answer | [A `seek` mixes two epochs](bugs/seek_just_after_a_pass_begins_mixes_two_epochs.md) | probably |
| Wrong answer | [A reverted merge down ends a withdrawal](bugs/reverted_merge_down_ends_a_withdrawal_unless_forked.md) | not tried |
| Wrong answer | [A merge up before the revert ends one too](bugs/merge_up_before_the_revert_ends_a_withdrawal.md) | not tried |
| Wrong answer | [A stateful loader of a shuffle resumes on other rows](bugs/stateful_loader_of_a_shuffle_resumes_on_other_rows.md) | not tried |
| Wrong answer | [A cut's correction clears an alignment](bugs/correction_of_a_cut_clears_a_supervisions_alignment.md) | not tried |
| Wrong answer | [An MP3 that changes its rate is too short](bugs/mp3_that_changes_its_rate_gets_too_short_a_length.md) | no |
| Growth | [A correction makes a commit a line](bugs/correction_with_optional_fields_makes_a_commit_a_line.md) | yes |
| Refusal | [Opus with uneven timestamps cannot be cut](bugs/sound_opus_with_uneven_timestamps_cannot_be_cut.md) | yes |
| Stop | [Shards on sshfs are taken for changed](bugs/import_from_sshfs_takes_its_shards_for_changed.md) | yes |
| Stop | [Ctrl-C waits for whole recordings](bugs/ctrl_c_waits_for_whole_recordings_to_be_decoded.md) | yes |
| Stop | [Dead links keep `enrich` from sound samples](bugs/dead_links_keep_enrich_from_the_sound_samples.md) | not tried |
| Stop | [A sample that spoils its process stops every run](bugs/sample_that_spoils_its_process_stops_every_run.md) | not tried |
| Stop | [Finished recordings fill a small `TMPDIR`](bugs/finished_recordings_fill_a_small_tmpdir.md) | yes |

## What held

- Over 600 random settings of Lightning with one plain loader, stopped and resumed: exceptions, SIGTERM, looks, reloading, and one loader for training and validation. So did the tuner, and 8 resumes under `ddp_spawn` and `ddp_fork`.
- Of 128 resumes of 32 composed loaders, 121 were right or refused. The rest are the shuffle's bug.
- 49 layouts of corpora, from a bucket and from a disk. All but three, which are below, gave one digest.
- About 1,000 histories of a trunk and its forks brought no withdrawn sample back. Over 350 others kept the laws of counts, diffs, symmetry and reverts.
- Three nodes, under 8 kills and pauses: 208 epochs with resumes, 62 runs of `enrich` in forked workers, and 540 interrupts.
- 1,235 interrupts of a folder's calls beside three merging threads. Each resubmitted op id took effect once.
- 39 odd cells of pandas, NumPy and Polars read back or were refused.
- After the fixes: 495 random corrections with omitted fields agreed with a model, and 301 restores by a file with those by Python.

## Seen, with no script

- A block of zeros in MP3 or WebM, or at the start of an M4A's audio, shifts later parts by over a second, unreported. The manual admits unseen damage.
- A correction that moves a clip, and omits its `end`, `offset` or `duration`, keeps the old one. One row ended before it started.
- A part that was withdrawn under `--whole-recordings` returns if it is imported cut, under a longer path.
- FLAC that FFmpeg joined with `-c copy` gets its first piece's length. An Ogg file whose first track is FLAC gets the length of its second, in Vorbis.
- Later parts of joined MP3 with Xing headers, and of chained Ogg, are reported though sound. Float WavPack is cut to 16 bits, and Speex to floats.
- Parts of WebM that FFmpeg 5.1 made from 16 kHz are 4 ms early. The file's stated delay may be at fault.
- No part is cut from Opus that FFmpeg trimmed with `-ss` before `-i`, and `-c copy`. Release 0.7.0 refused it too.
- A NeMo `start` is questioned only if one of the first 20 lines has it.
- `--skip` hides Kaldi's `segments` and `utt2spk`, and NeMo's tars, in a bucket but not on a disk.
- An unused `.json` or `.csv` file that grows in the corpus's folder, as the import's own log may, ends the import with `SourceChanged`.
- `x in [1e30, 1.234567890123456789e-50]` is now refused.
- An interrupted filter in a folder prints "Task exception was never retrieved".
- A list of two `StatefulDataLoader`s is refused a resume from an epoch's last step.
- After the fix of the shuffle, a wrapper that shuffles six rows at a time, in batches of plain lists without `id`, still resumed wrongly in one run. The cause was not traced.

## Not tried

Accelerate on several ranks, GPUs, faults of a bucket, TLS, and Opus from a newer FFmpeg than 5.1.
