"""`status` shows an object of which no node has a copy, and `check` says whether anything still needs it."""

import shutil
import time

from test_large_payloads import clips
from test_lost_audio import harm, holders

import hedgerow
from hedgerow.cluster import local
from hedgerow.storage.objects import object_name


def until(store, spare, beyond_repair, only_in_history):
    deadline = time.monotonic() + 120
    while True:
        status = store.status()
        nodes = {(it["whole"], it["beyond_repair"], it["only_in_history"]) for it in status["nodes"]}
        if (status["spare_failures"], nodes) == (spare, {(True, beyond_repair, only_in_history)}):
            return
        assert time.monotonic() < deadline, status
        time.sleep(0.2)


def test_it_allows_no_failure_while_a_ref_shows_audio_that_is_gone(tmp_path):
    cluster = local.up(tmp_path, 3, cores=1)
    try:
        store = hedgerow.connect(cluster["url"], cluster["token"])
        before = store.create_branch("main").import_rows(rows := clips(1, 3 << 20)).id
        store.create_branch("other", "main")
        while len(paths := holders(tmp_path, clip := rows["payload"][0].as_py())) < 3:
            store.check()
        local.down(tmp_path)
        harm(paths, clip, "gone")
        for notes in tmp_path.glob("*/repair"):  # Then only `check` can know.
            shutil.rmtree(notes)
        cluster = local.up(tmp_path, 3, cores=1)
        main = (store := hedgerow.connect(cluster["url"], cluster["token"])).branch("main")
        until(store, 1, 0, 0)

        main.remove(["c0"])
        assert store.check().missing == 1
        until(store, 0, 1, 0)
        removal = store.branch("other").remove(["c0"])
        assert store.check().missing == 1
        until(store, 1, 1, 1)
        for show, hide in [
            (lambda: store.create_branch("fork", before), lambda: store.delete_branch("fork", force=True)),
            (lambda: store.revert(removal.id, "other"), lambda: store.branch("other").remove(["c0"])),
        ]:
            show()
            assert store.status()["spare_failures"] == 0
            hide()
            until(store, 1, 1, 1)
        store.pin(before, "old")
        assert store.status()["spare_failures"] == 0
        store.create_branch("healing").import_rows(rows)
        until(store, 1, 0, 0)

        store.gc()
        for epoch, clear in (1, lambda: None), (1 << 20, store.check):  # Never published, and not yet swept.
            strays = [it / "lost" / object_name(epoch, b"stray") for it in tmp_path.glob("*/repair")]
            for stray in strays:
                stray.touch()
            clear()
            deadline = time.monotonic() + 120
            while any(it.exists() for it in strays):
                assert time.monotonic() < deadline
                time.sleep(0.1)
        until(store, 1, 0, 0)
    finally:
        local.down(tmp_path)
