# The listing of index files hid that of enrichment runs

**Found by** a model that replaced machines of a large cluster, before any release had it.

**It showed** as a `hedgerow status` that failed with a `ValidationError`.

**Cause.** Both methods of `home` were named `runs`, and one handler took the place of the other.

**Fix.** The new one is renamed.

**Test.** `tests/cluster/test_names_of_methods.py`. The simulated `home` serves only the index.
