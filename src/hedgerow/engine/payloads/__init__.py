"""Large payloads, which are stored apart from their rows. Start at `uploads`, then `parts`."""
