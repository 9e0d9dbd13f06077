# The merge of a job with a lost past stopped `history`

See [a merge could still bring a lost segment](paused_index_lets_a_lost_segment_be_merged.md).
