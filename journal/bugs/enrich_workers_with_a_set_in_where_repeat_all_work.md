# Workers with a set in `where` repeated all the work

See [the rerun of a split](rerun_of_a_split_by_a_set_is_refused.md), which has the same cause.
