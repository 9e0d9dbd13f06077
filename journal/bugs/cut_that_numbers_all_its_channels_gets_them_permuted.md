# A cut that numbers all its channels gets them permuted

A model that tested the changes to imports found this. It is a regression: 0.7.0 kept the order.

Surround sound takes WAV's order "unless the row numbers them". A Lhotse cut with `channel: [0, 1, 2, 3, 4, 5]` of a Vorbis file with six channels gets `[0, 2, 1, 5, 3, 4]`, though its row still has the first list. A cut of five of them keeps their order. So a supervision's channel names another microphone.

`_audio` in `formats/lhotse.py` gives no channels where a cut wants all of its source's, and `cutting.cut` then takes the row for one that numbers none.

[The script](scripts/cut_that_numbers_all_its_channels_gets_them_permuted.py) shows it.

**Fix.** Lhotse's channels are always numbered, and so keep their order.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`. [The script](scripts/cut_that_numbers_all_its_channels_gets_them_permuted.py) first showed it.
