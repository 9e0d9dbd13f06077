# A failure at publishing left part of an export

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** Where folders cannot be renamed, a full disk or Ctrl-C left part of `audio/` with no mark, and `import` took it. Ctrl-C as the folder was moved aside, or an error as it returned, left `.export-*` and no folder.

**Cause.** The clean-up did not know of a half-made copy, and did not cover the first and last renames.

**Fix.** Nothing is copied. The clean-up covers every rename, and takes back each file that was published. The mark goes only once the folder is back.

**Cost.** An export that is killed between those last two steps is whole, but marked, and must be run again.

**Tests.** `test_a_failure_at_any_rename_leaves_the_folder_empty` in `tests/corpus/test_export_is_right.py`.
