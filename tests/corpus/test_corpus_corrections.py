"""`--replace` changes only what each file gives."""

from corpora import wav, write

from hedgerow.corpus import import_corpus


def test_each_file_changes_its_own_columns_and_one_without_audio_keeps_it(lab):
    old, new = wav(), wav(seconds=0.2)
    listed = "id,audio,text,speaker\n" + "".join(f"{id},old.wav,hi,ann\n" for id in "abc")
    lab.load({"1/m.csv": listed, "1/old.wav": old}, "1/m.csv")
    texts, speakers = "id,audio,text\nb,new.wav,bye\n", "id,speaker\nc,bob\n"
    write(lab.folder, {"2/t.csv": texts, "2/s.csv": speakers, "2/new.wav": new})
    import_corpus(lab.store, [lab.folder / "2/t.csv", lab.folder / "2/s.csv"], "main", replace=True)
    assert {id: (row["payload"], row["text"], row["speaker"]) for id, row in lab.rows().items()} == {
        "a": (old, "hi", "ann"),
        "b": (new, "bye", "ann"),
        "c": (old, "hi", "bob"),
    }


def test_new_audio_clears_the_place_in_the_old(lab):
    files = {"m.csv": "id,audio,start,end\na,long.wav,0.5,0.7\n", "long.wav": wav(seconds=1)}
    assert lab.load(files, "m.csv", whole_recordings=True)["a"]["payload_start"] == 0.5
    row = lab.load({}, "m.csv", replace=True)["a"]
    assert row["payload_start"] is None and len(row["payload"]) < len(files["long.wav"])
