# A container was taken for its codec

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

A model that tested the page gave it 25 kinds of clip. The server chose what to convert from a list of containers, so WAVs of GSM, ADPCM or doubles went to Chromium, which has no decoder for them. Bare AAC, which it plays, went to libsndfile, which does not.

Now the browser tries each clip, and asks for a WAV if it fails. The list is gone. The test is `test_each_clip_plays_its_own_audio_and_shows_its_waveform`.
