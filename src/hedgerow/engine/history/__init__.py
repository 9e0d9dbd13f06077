"""Which commit comes from which, and which branches hold it. `merged` says when a delete loses nothing."""
