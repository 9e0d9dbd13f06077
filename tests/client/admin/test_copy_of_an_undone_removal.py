"""An id whose only `remove` was reverted is free once its import is, in the receiver as in the sender."""

import pytest

import hedgerow


@pytest.mark.xfail(strict=True, raises=hedgerow.Conflict, reason="a copy carries the revert as a restore")
def test_the_receiver_may_import_it_again(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    main, received = lab.create_branch("main"), laptop.create_branch("main")

    def send(name):
        lab.pin("main", name)
        lab.copy(name, laptop)
        laptop.merge(name, "main")

    main.import_rows({"id": ["other"]})
    wrong = main.import_rows({"id": ["a"], "n": [1]})
    send("imported")
    removal = main.remove(["a"])
    send("removed")
    lab.revert(removal.id, "main")
    send("back")
    lab.revert(wrong.id, "main")
    send("reverted")

    assert main.import_rows({"id": ["a"], "n": [2]}).added == 1
    assert received.import_rows({"id": ["a"], "n": [2]}).added == 1
