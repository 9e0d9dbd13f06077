# A struct in another order of fields returned in another shape

**Found by** a model that tested the reverts of types. No release had it.

**How it showed.** A hidden struct held a plain list for its tensor. A revert dropped the extension, so the restored value could take another shape. With other fields, the revert raised `IndexError`.

**Cause.** `reads_otherwise` paired fields by position, and `unify` by name.

**Fix.** Both pair them by name.

**Test.** `test_so_it_does_in_a_struct_whose_fields_come_in_another_order` in `tests/behaviour/test_types_follow_contents.py`.
