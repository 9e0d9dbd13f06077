"""Empty disks make a new store once, whatever becomes of the secrets."""

import asyncio
import datetime
import os
import shutil
import subprocess
import sys

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.journal import folder_of
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.node import folder, operator
from hedgerow.cluster.settings import secrets
from hedgerow.errors import InvalidInput

COMMAND = "hedgerow cluster found"
OBSTACLE = """
import sys
from pathlib import Path
from hedgerow.cluster.node.folder import Permit
from hedgerow.cluster.settings.secrets import Secrets
print(Permit(Secrets("secrets"), Path("data")).obstacle())
"""
READ_ONLY = """
import errno
from hedgerow.cluster.node import folder
def refuse(*_):
    raise OSError(errno.EROFS, "Read-only file system")
folder.write_private = refuse
"""


async def found(rig):
    """From the operator's own copy of the folder."""
    command = [sys.executable, "-m", "hedgerow", "cluster", "found", rig.folder / "operator"]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)


def copy_for_the_operator(rig):
    shutil.copytree(rig.secrets.folder, rig.folder / "operator/secrets")
    shutil.copy(rig.file, rig.folder / "operator")


async def restart_empty(rig):
    rig.kill(rig.names)
    rig.wipe(rig.names)
    rig.start(rig.names)
    for name in rig.names:
        await rig.waits(name, "put the original disks back")
    assert not list(rig.folder.glob("*/journal"))


@pytest.mark.parametrize(
    ("mounting", "words"),
    [
        ("true", "None"),
        ("mount --bind -o ro secrets secrets", "Read-only file system"),
        ("mount --bind secrets/new-cluster secrets/new-cluster", "busy"),
        (
            "mv secrets real; mount --bind -o ro real real; mkdir secrets; ln -s $PWD/real/* secrets",
            "Read-only",
        ),
        (
            "mv secrets real; mkdir secrets; ln -s $PWD/real/* secrets; mount --bind -o ro secrets secrets",
            "founded cannot be written",
        ),
        ("mv secrets real; mkdir secrets; mount -t tmpfs none secrets; cp real/* secrets", "in memory"),
        ("mv secrets real; mkdir secrets; mount -t ramfs none secrets; cp real/* secrets", "in memory"),
        ("mkdir all; mount -t tmpfs none all; cp -r secrets all; cd all", "None"),
    ],
)
def test_a_permit_counts_only_where_its_use_can_be_recorded(tmp_path, mounting, words):
    if os.geteuid() or subprocess.call(["unshare", "--mount", "true"], timeout=120):
        pytest.skip("it needs to mount")
    if words == "in memory" and folder.file_system(tmp_path) == "tmpfs":
        pytest.skip("the data would be in memory too")
    secrets.create(tmp_path / "secrets", [])
    command = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        f'{mounting}; exec "$@"',
        "sh",
        sys.executable,
        "-c",
        OBSTACLE,
    ]
    assert words in subprocess.check_output(command, cwd=tmp_path, text=True, timeout=120)


@pytest.mark.parametrize(("hours", "counts"), [(-100, False), (-23, True), (23, True), (25, False)])
def test_a_permit_expires_however_new_its_copy_is(tmp_path, monkeypatch, hours, counts):
    with monkeypatch.context() as earlier:
        earlier.setattr(secrets, "_LIFETIME", secrets._LIFETIME - datetime.timedelta(hours=hours))
        made = secrets.create(tmp_path / "secrets", [])
    assert (folder.Permit(made, tmp_path).lack() is None) == counts


@with_rig("abc")
async def test_nodes_that_cannot_record_a_founding_exit_and_name_the_command(rig):
    copy_for_the_operator(rig)
    rig.start("abc", READ_ONLY)
    await eventually(lambda: asyncio.sleep(0, all(it.poll() for it in rig.processes.values())))
    assert all(
        f"Read-only file system). If the cluster is new, run `{COMMAND}" in rig.messages(it)[-1]
        for it in "abc"
    )
    assert not list(rig.folder.glob("*/journal"))

    rig.processes.clear()
    said = []
    founding = asyncio.create_task(operator.found(rig.cluster, said.append))
    await eventually(lambda: asyncio.sleep(0, said))
    assert said == ["Waiting for a, b, c to start"]
    rig.start("abc", READ_ONLY)
    await asyncio.wait_for(founding, 120)
    await rig.write(5)
    await rig.check()


@with_rig("abc")
async def test_the_command_founds_a_cluster_that_has_no_permit_once(rig):
    rig.secrets.founding_permit_path.unlink()
    copy_for_the_operator(rig)
    rig.start("abc")
    await rig.waits("a", COMMAND)
    assert (await found(rig)).returncode == 0
    await rig.write(5)
    await rig.check()
    assert "founded before" in (await found(rig)).stderr

    (rig.folder / "operator/secrets/founded").unlink()
    await restart_empty(rig)
    assert COMMAND not in (await rig.status("a")).waiting_for
    assert "the data folder or secrets of a" in (await found(rig)).stderr


@with_rig("abc")
async def test_the_command_founds_nothing_beside_one_original_disk(rig):
    await rig.serve()
    rig.kill("abc")
    rig.wipe("ab")
    rig.secrets.founded_path.unlink()
    rig.start("ab")
    await rig.waits("a", "c: with no quorum")
    founding = asyncio.create_task(operator.found(rig.cluster, lambda _: None))
    rig.start("c")
    with pytest.raises(InvalidInput, match="the data folder or secrets of c"):
        await asyncio.wait_for(founding, 120)


@with_rig("abc")
async def test_the_command_finishes_a_founding_that_was_interrupted(rig):
    rig.secrets.founding_permit_path.unlink()
    copy_for_the_operator(rig)
    first = folder_of(rig.cluster.node("a"))
    first.parent.mkdir()
    files.found(first)
    rig.start("abc")
    await rig.waits("b", COMMAND)
    assert (await found(rig)).returncode == 0
    await rig.write(5)
    await rig.check()


@with_rig("a")
async def test_a_permit_that_is_copied_back_founds_nothing(rig):
    copy_for_the_operator(rig)
    await rig.serve()
    shutil.copytree(rig.folder / "operator/secrets", rig.secrets.folder, dirs_exist_ok=True)
    assert rig.secrets.founding_permit_path.exists()
    await restart_empty(rig)
