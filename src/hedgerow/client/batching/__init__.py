"""One sequence of batches for each epoch, of which any reader can work out any part. It must never change."""
