# A new start in a dump of cuts kept the old place

See [the dump of cuts](dump_of_cuts_trims_whole_files_and_drops_keys.md), which has the same cause. With `--format jsonl`, or from CSV, this case was not tried again.
