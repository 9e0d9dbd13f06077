"""What a commit must know of its past, where the states of segments cannot say it: reverts, detaches and repeats."""
