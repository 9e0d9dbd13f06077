"""One sequence of batches for each epoch, of which any reader can work out any part. It must never change."""

DURATION_KEY = "import/duration"
"""What `hedgerow import` attaches where a row's own `duration` is absent or wrong."""
