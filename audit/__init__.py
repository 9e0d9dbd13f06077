"""An independent check of the promises, written from the documents alone. See README.md."""
