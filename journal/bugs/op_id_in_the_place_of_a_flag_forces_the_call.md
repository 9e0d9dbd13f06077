# An op id in the place of a flag forced the call

**Found by** a model that tested the clients.

**How it showed.** `delete_branch("job", "job/delete")` deleted by force, and `attach("p", data, "job/attach")` replaced values. Other calls take their op id in that place.

**Cause.** The flags were read with `bool`, and any text is true.

**Fix.** The flags of `Store` and `Branch` refuse text. Numbers and NumPy's booleans work as before.

**Test.** `test_text_in_the_place_of_a_flag_is_refused` in `tests/behaviour/test_callers_data.py`.
