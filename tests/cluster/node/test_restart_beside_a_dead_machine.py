"""With one machine of three dead, the other two restart, and serve all that they had."""

import os
import signal

import pytest
from operator_rig import eventually
from test_status import shown


@pytest.mark.parametrize("restarted", ["a", "ab"])
def test_the_two_serve_again(site, restarted):
    site = site("abc")
    rows = {"id": ["before", "after"], "payload": [os.urandom(20_000), os.urandom(20_000)]}
    site.connect().create_branch("main").import_rows({key: it[:1] for key, it in rows.items()})
    site.lose("c")
    access = {"url": f"hedgerow://127.0.0.1:{site.entries['a']['port']}", "token": site.token}
    eventually(lambda: shown(access), lambda text: "can restart without c." in text)
    site.connect("ab").branch("main").import_rows({key: it[1:] for key, it in rows.items()})

    site.stop(restarted, signal.SIGKILL)
    for name in restarted:
        site.start(name)

    for name in "ab":
        store = site.connect(name)
        assert store.snapshot("main").get(rows["id"])["payload"].to_pylist() == rows["payload"]
        assert store.branch("main").import_rows({"id": [name], "payload": [os.urandom(20_000)]}).added == 1
    site.start("c")
    eventually(site.spare_failures, lambda spare: spare == 1)


def test_one_of_two_dead_machines_is_replaced_though_the_other_three_have_restarted(site):
    site = site("abcde")
    digest = site.fill("abcde")
    site.lose("de")
    access = {"url": f"hedgerow://127.0.0.1:{site.entries['a']['port']}", "token": site.token}
    eventually(lambda: shown(access), lambda text: "can restart without d, e." in text)
    site.stop("abc", signal.SIGKILL)
    for name in "abc":
        site.start(name)
    assert site.connect("abc").snapshot("main").digest() == digest

    assert "Done" in site.run("replace", "d")

    assert site.connect("d").snapshot("main").digest() == digest
