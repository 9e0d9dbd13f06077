"""`--skip` passes over the same files in a bucket as on a disk."""

import pytest
from corpora import Lab, jsonl, wav, write
from simulated_sources import Bucket
from test_corpus_faulty_sources import BOTH, LINE

from hedgerow import HedgerowError
from hedgerow.corpus import import_corpus

KALDI = {"wav.scp": "r r.wav\n", "segments": "u r 0.5 1\n", "utt2spk": "u s\n", "r.wav": wav(0, 2)}
CORPORA = {
    "kaldi": KALDI,
    "a list of another name": {"val_wav.scp": "r r.wav\n", "val_text.txt": "r hi\n", "r.wav": wav()},
    "nemo": {"m.json": jsonl(LINE, LINE | {"audio_filepath": "b.wav"}), "audio_0.tar": BOTH},
    "ljspeech": {"metadata.csv": "LJ1|hi|hi\n", "wavs/LJ1.wav": wav()},
    "fairseq": {"t.tsv": ".\na.wav\t800\n", "t.wrd": "hi\n", "a.wav": wav()},
    "common voice": {"train.tsv": "client_id\tpath\tsentence\nc\ta.wav\thi\n", "clips/a.wav": wav()},
    "clips": {"x/a.wav": wav(1), "x/a.txt": "hi", "y/b.wav": wav(2), "y/b.txt": "ho"},
}


@pytest.mark.parametrize("name", CORPORA)
def test_whichever_file_or_folder_it_names(name, tmp_path, monkeypatch):
    lab, files = Lab(tmp_path), CORPORA[name]
    write(lab.folder, files)
    (bucket := Bucket(monkeypatch)).put(files)

    def outcome(root, skip, into):
        try:
            return import_corpus(lab.store, root, into, skip=[skip]).left_out, lab.rows(into)
        except HedgerowError as error:
            return type(error)

    for skip in sorted({part for file in files for part in file.split("/")}):
        assert outcome(bucket.root, skip, f"bucket/{skip}") == outcome(lab.folder, skip, f"disk/{skip}"), skip
