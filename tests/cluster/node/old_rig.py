"""Gives a rig the folders of a stopped cluster of 0.3.0, which make_old_clusters.py wrote."""

import json
import os
import re
import subprocess
from pathlib import Path

from refs_rig import eventually

from hedgerow.cluster.node.migration.dump import PREFIX, sealed
from hedgerow.cluster.node.migration.etcd_files import read_log
from hedgerow.storage.refs import Entry


def unpack(rig, case):
    """Returns what the cluster had acknowledged. The rig's secrets stand in for the cluster's own."""
    archive = Path(__file__).with_name("old_clusters") / f"{case}.tar.xz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", rig.folder], check=True)
    for mark in list(rig.folder.glob("*/joined.*")):
        mark.rename(mark.with_name(f"joined.{rig.secrets.cluster_id}{mark.suffix}"))
    rig.secrets.founding_permit_path.unlink()
    expected = json.loads((rig.folder / "expected.json").read_text())
    expected["keys"] = {key: Entry(bytes.fromhex(value), at) for key, (value, at) in expected["keys"].items()}
    return expected


def spoil(rig, name, disk):
    member = rig.folder / name / "etcd/member"
    if disk in ("empty", "old"):
        rig.spoil(name, disk)
    elif disk == "no database":
        (member / "snap/db").unlink()
    elif disk in ("log", "pages"):
        with max(member.glob({"log": "wal/*.wal", "pages": "snap/db"}[disk])).open("r+b") as file:
            file.write(b"\xff" * 65536)
    else:
        # A record has the key, the revision of its creation, and then its own.
        after = {"value": rb"value-0", "revision": rb"hedgerow/k/\d+\x10[\x80-\xff]*[\x00-\x7f]\x18"}[disk]
        with (member / "snap/db").open("r+b") as file:
            content = file.read()
            ends = [found.end() for found in re.finditer(after, content)]
            assert ends
            for end in ends:
                os.pwrite(file.fileno(), bytes([content[end] ^ 1]), end)


def diverge(rig, name, key, instead):
    """Leave a database as one that once judged a guard wrongly: it differs, and does not contradict itself."""
    path, full = rig.folder / name / "etcd/member/snap/db", PREFIX + key.encode()
    value = b"value-" + key[2:].encode()
    content = path.read_bytes()
    assert sealed(full, value) in content and len(instead) == len(value)
    path.write_bytes(content.replace(sealed(full, value), sealed(full, instead)))


def skip_entries(rig, name):
    """Give a member its earlier database, which wrongly says that it has applied the whole log."""
    folder = rig.folder / name / "etcd"
    content = (rig.folder / f"{name}.old/etcd/member/snap/db").read_bytes()
    applied = b"consistent_index" + read_log(folder).position[1].to_bytes(8)
    content, count = re.subn(rb"(?s)consistent_index.{8}", lambda _: applied, content)
    assert count
    (folder / "member/snap/db").write_bytes(content)


async def check_migrated(rig, expected, names=None):
    """Every member has the same keys at the same revisions, new writes go on above them, and etcd's folder goes."""
    names, keys = names or rig.names, expected["keys"]
    await rig.serve(names)
    await rig.write()
    await rig.check(names)
    for name in names:
        rows = rig.on_disk(name)
        assert {key: rows.get(key) for key in keys} == keys
        assert {key for key in rows if key.startswith("k/")} <= {*keys, *rig.acknowledged}
        assert all(rows[key][1] > max(it.revision for it in keys.values()) for key in rig.acknowledged)

    async def are_tidy():
        return not any(list((rig.folder / name).glob("etcd*")) for name in names)

    await eventually(are_tidy)
