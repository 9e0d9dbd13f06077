# A plain writer merged a restore into a protected branch

**Found by** a model that tested [the fix which brought it](plain_writers_enrich_retypes_a_protected_key.md). No release had it.

**How it showed.** A job whose one commit was an `enrich` of detached values was merged, though its dry run was `Unauthorized`.

**Cause.** The fill's plan said that it took no right to replace, and a merge of one write reuses its plan.

**Fix.** A fill that restores keeps no plan, so its merge is planned afresh.

**Test.** `test_what_enrich_restored_on_a_job_takes_the_right_to_replace` in `tests/behaviour/test_plain_writers.py`.
