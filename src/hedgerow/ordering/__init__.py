"""The orders in which rows are read for training. They are plain arithmetic, and must never change."""

DURATION_KEY = "import/duration"
"""Each clip's length, as `hedgerow import` measured it."""
