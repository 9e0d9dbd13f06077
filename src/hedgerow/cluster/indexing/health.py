"""What the warden and `status` ask of a holder whose position is behind, to learn why."""

from hedgerow.cluster.calls.methods import Method

REACHED = Method[None, int | None]("index", "reached")
"""As `POSITION`, but counting the stored runs that it has yet to copy, from which it can answer."""
CALLS_OUT = Method[None, bool]("index", "calls_out")
"""Whether it can read from the journal. A holder that can only be called gets no further in the log."""
