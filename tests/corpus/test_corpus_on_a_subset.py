"""Imports into a branch that comes from a subset."""

from corpora import write

from hedgerow.corpus import import_corpus


def test_a_refused_restore_is_reported_with_its_cause(lab):
    main, problems = lab.store.create_branch("whole"), []
    main.import_rows({"id": ["a", "b", "c"], "text": ["x", "y", "z"]})
    main.attach("p", {"id": ["a"], "k": [1]})
    main.remove(["a"])
    lab.store.create_branch("work", lab.store.pin("whole", "train", where="id != 'b'").id)
    write(lab.folder, {"m.csv": "id,text\na,x\nc,new\n"})
    import_corpus(
        lab.store, lab.folder / "m.csv", "work", replace=True, audio=False, on_problem=problems.append
    )
    assert len(problems) == 1 and "without its keys, which the subset" in str(problems[0])
    assert lab.store.snapshot("work").scan().read_all()["text"].to_pylist() == ["new"]
