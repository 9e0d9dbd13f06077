# Ids that `head` printed could not be given back

**Found by** a model that tested the command line.

**How it showed.** `"take\t1"`, pasted after `get`, was `NotFound`. So was an id with a `$`.

**Cause.** `head` and `sql` printed ids as JSON.

**Fix.** An id that a shell would read otherwise is quoted for the shell.

**Test.** `tests/client/test_exact_or_refused.py`.
