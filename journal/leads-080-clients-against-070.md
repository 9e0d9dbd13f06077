# What comparing the clients with 0.7.0 showed

A model ran the same programs on both releases, and faulted the sources of imports.

## Found

The first two are new since 0.7.0. Each account says whether it is still open.

- [Spawned workers cannot pickle a data module](bugs/spawned_workers_cannot_pickle_a_data_module.md).
- [`enrich` takes a `fn` that overwrites nothing for spoiled](bugs/enrich_takes_a_fn_that_overwrites_nothing_for_spoiled.md).
- [A republished corpus gives old text with new audio](bugs/republished_corpus_gives_old_text_with_new_audio.md).
- [A read error gives a part wrong audio](bugs/read_error_gives_a_part_wrong_audio.md).
- [`--link` under `--replace` mends no link](bugs/link_under_replace_mends_no_link.md).

## Held

- The examples of 17 pages of 0.7.0's manual gave the same output. Its `examples/pitch.py` ran, and three of its pickled datasets gave the same rows.
- 1,032 imports, reruns and exports of small corpora gave the same reports, digests and bytes.
- Of 231 Lightning runs, 230 ended alike. In the other, only 0.7.0 repeated an epoch's order.
- A bucket answered 400 or 403 at each request of 32 imports in turn. No wrong row was stored.
- Eight rounds of import, restore, merge, `enrich`, absorb, copy, export and loading matched a model. They ran on three nodes, under 14 kills and pauses.

## Leads

- A folder of NeMo's tars with a clip that no manifest names now ends with status 1, where 0.7.0 gave 0. `--skip`, or naming the manifest, avoids it.
- Of 250 random histories, 36 differ from 0.7.0's. In 34 a correction follows a revert. Three of those were read, and the other two. Four are as the changelog says. In the fifth, a revert counts nothing, where it counted one `unchanged`.
- Parts of Opus in WebM that FFmpeg made from 8 kHz do not line up with its own decoding, and the length is 5 ms more. Parts of its VOC files do not either, in both releases.
- By reading, a recording that is truncated or unreadable while it is mapped would kill an import with SIGBUS.
- Untried: the examples of the operator's pages, several ranks, torchdata, Accelerate, TLS, links into a bucket, and copies in both directions.
