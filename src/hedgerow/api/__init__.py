"""What callers and stores agree on."""
