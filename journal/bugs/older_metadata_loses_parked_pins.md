# With over 50,000 refs, older metadata had lost its parked pins

See [older metadata after a `gc`](older_metadata_after_a_gc_loses_every_pin.md), which has the same cause.
