"""Planning a merge. Start at `merges`."""
