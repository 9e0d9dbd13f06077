"""The lab replaces a value, detaches it and removes its row, between two copies. The control does not replace it."""

import sys
import tempfile

import hedgerow


def value(store):
    snapshot = store.snapshot("main")
    return snapshot.get(["a"])["asr/text"][0].as_py()


def send(sender, name, receiver):
    sender.pin("main", name)
    sender.copy(name, receiver)
    receiver.create_branch("main", name, exist_ok=True)
    receiver.merge(name, "main")


with tempfile.TemporaryDirectory() as folder:
    lab, laptop = (hedgerow.connect(f"{folder}/{name}") for name in ("lab", "laptop"))
    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b"]})
    main.attach("asr", {"id": ["a", "b"], "text": ["first try", "fine"]})
    send(lab, "v1", laptop)
    if "--control" not in sys.argv:
        main.attach("asr", {"id": ["a"], "text": ["second try"]}, replace=True)
    main.detach("asr", ids=["a"])
    main.remove(["a"])
    send(lab, "v2", laptop)
    laptop.branch("main").import_rows({"id": ["a"]}, restore=True)
    send(laptop, "back", lab)
    print(found := {"laptop": value(laptop), "lab": value(lab)})
    sys.exit(any(found.values()))
