"""The orders in which rows are read for training. They are plain arithmetic, and must never change."""

DURATION_KEY = "import/duration"
"""What `hedgerow import` attaches where a row's own `duration` is absent or wrong."""
