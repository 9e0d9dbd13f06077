# The merge of a job with a lost past stops `history` (open)

See [a merge can still bring a lost segment](paused_index_lets_a_lost_segment_be_merged.md).
