# A plain writer's `enrich` gave an extension type to others' values

**Found by** a model that tested the clients.

**How it showed.** `fn` returned `bool8` for one sample, and the protected trunk's 5 then read as true. The same value by a merge was `Unauthorized`.

**Cause.** A fill was exempt from protection as a whole, so that it could restore detached values.

**Fix.** A fill is judged as a merge is, and only its restores are exempt. The cost: if format 1 stored a protected key without its extension, the first run that gives it one needs the right to replace.

**Test.** `test_enrich_cannot_give_its_extension_to_others_values` in `tests/behaviour/test_plain_writers.py`.
