# A correction of a label is refused for clips of one length

**Found by** a model that tested the imports.

**It showed** as "its 'label' places it in its recording", for whole clips of 1 s with a `label` from 1 and a `class_index` from 0. So did votes of 2 and 1, and `channels=1` beside `version=2`. 0.7.0 made these corrections.

**Cause.** `unrecorded.bounds_among` takes two columns for times if they lie a clip's length apart in most rows. Where all clips have one length, any two columns with that constant difference do.

**Fix.** Whole seconds count as times only if the clips differ in length, or some rows name the same recording and have no usual times. Two constants never count. Two varying columns with decimal points that lie a clip's length apart are still refused without `--times ignore`, since windows of one length look the same.

**Test.** `test_integers_one_apart_place_clips_of_a_second_only_in_a_shared_recording`, in `tests/corpus/test_corpus_respelt_parts.py`, and `scripts/correction_of_a_label_is_refused_for_clips_of_one_length.py`.
