"""Planning a removal, a detach or a revert. Start at `undo`."""
