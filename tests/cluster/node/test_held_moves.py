"""A replaced machine proves to have had the only sound copies."""

import os
import shutil
import signal

from operator_rig import eventually


def test_its_folder_brings_back_what_it_can_and_only_an_operator_gives_up_the_rest(site):
    def ruin(name, clip):
        [part] = (it for it in site.folder.glob(f"{name}/objects/0*/0*") if clip[:64] in it.read_bytes())
        part.write_bytes(bytes(part.stat().st_size))

    def await_loss(count):
        eventually(
            lambda: store.status()["move"],
            lambda it: f"but {count} or more objects would be lost with a+" in it,
        )

    site = site("abc")
    store, clips = site.connect(), {id: os.urandom(3 << 20) for id in ("saved", "lost")}
    for id, clip in clips.items():
        store.create_branch("main", exist_ok=True).import_rows({"id": [id], "payload": [clip]})
    eventually(lambda: len(list(site.folder.glob("?/objects/0*/0*"))) == 6)
    assert "no move is waiting" in site.run("accept-loss", "--yes", status=1)
    site.stop("a")
    for name in "bc":  # Or one would mend the other.
        os.killpg(site.pid(name), signal.SIGSTOP)
    for name, id in ("a", "lost"), *((name, id) for name in "bc" for id in clips):
        ruin(name, clips[id])
    for name in "bc":
        os.killpg(site.pid(name), signal.SIGCONT)
    for _ in range(2):
        site.run("replace", "a", "--no-wait")
        await_loss(2)

    site.stop("a")
    shutil.rmtree(site.folder / "a/objects")
    next(site.folder.glob("a.replaced-*/objects")).rename(site.folder / "a/objects")
    site.start("a")
    await_loss(1)
    assert "Done" in site.run("accept-loss", "--yes")
    assert store.snapshot("main").get(["saved"])["payload"].to_pylist() == [clips["saved"]]
