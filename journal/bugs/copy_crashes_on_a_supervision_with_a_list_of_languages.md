# A copy crashes on a supervision with a list of languages

**Found by** a model that tested the last fixes of copies and exports.

**It showed** as `TypeError: unhashable type: 'list'` from `copy`, for a table whose supervisions have Lhotse's fields, with a list as `language` or `speaker`. 0.7.0 copied it.

**Cause.** A copy now compares each cut's columns with its supervisions, and `cuts.said_columns` puts those values in a set.

**Fix.** The supervisions' cells are compared, and not hashed.

**Test.** `test_a_supervision_with_a_list_of_languages_is_copied`, and [a script](scripts/copy_crashes_on_a_supervision_with_a_list_of_languages.py).
