"""Work on whole stores, pins or sets of branches: backups and restores, copies, and pruning."""
