"""On a protected branch, a change takes the right to replace even if no scan would show it."""

import json

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main


def attach(branch, id, value):
    return branch.attach("p", {"id": [id], "k": [value]}, replace=True)


def replace_a_hidden_value(job):
    attach(job, "hidden", 1)


def detach_a_hidden_value(job):
    job.detach("p", ids=["hidden"])


def remove_a_row_that_is_yet_to_come(job):
    job.import_rows({"id": ["new"]})
    job.remove(["new"])


def detach_a_value_that_is_yet_to_come(job):
    attach(job, "bare", 1)
    job.detach("p", ids=["bare"])


def detach_and_restore(job):
    job.detach("p", ids=["shown"])
    attach(job, "shown", 0)


def replace_and_go_back(job):
    attach(job, "shown", 1)
    attach(job, "shown", 0)


CHANGES = [
    replace_a_hidden_value,
    detach_a_hidden_value,
    remove_a_row_that_is_yet_to_come,
    detach_a_value_that_is_yet_to_come,
    detach_and_restore,
    replace_and_go_back,
]


@pytest.mark.parametrize("change", CHANGES)
def test_a_plain_writer_cannot_land_it(shared_cluster, n, change):
    url, secret = shared_cluster["url"], shared_cluster["token"]
    arguments = ["token", "create", n.writer, "--access", "write", "--json"]
    made = CliRunner().invoke(main, arguments, env={"HEDGEROW_STORE": url, "HEDGEROW_TOKEN": secret})
    admin, writer = hedgerow.connect(url, secret), hedgerow.connect(url, json.loads(made.stdout)["token"])
    trunk = admin.create_branch(n.main)
    trunk.import_rows({"id": ["bare", "hidden", "shown"]})
    trunk.attach("p", {"id": ["hidden", "shown"], "k": [0, 0]})
    job, honest = (writer.create_branch(name, n.main) for name in (n.job, n.honest))
    trunk.remove(["hidden"])
    admin.protect(n.main)

    change(job)
    with pytest.raises(hedgerow.Unauthorized):
        writer.merge(n.job, n.main)
    for value in 1, 2:
        honest.attach("q", {"id": ["hidden", "shown"], "k": [value, value]}, replace=True)
    assert writer.merge(n.honest, n.main).added == 1
    assert admin.merge(n.job, n.main).added == 0
