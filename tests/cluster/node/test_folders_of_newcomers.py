"""A new node of a cluster on one machine gets the disk that it was given, and none of its forerunner's files."""

import errno
from pathlib import Path

import pytest

from hedgerow.cluster.local import Local
from hedgerow.cluster.settings import setup
from hedgerow.errors import Unavailable

MARK = "joined.cluster.old-of-0.needs-0.9-or-later"
OLD = {"objects/0/clip", "journal/log", "index/run", "repair/whole", "map", "high-water", "lock", MARK}
FOREIGN = {"lost+found/1", "notes.txt"}


class Site:
    """It has a node `a`, whose folder is `plain`, a `link` or a `mount`."""

    def __init__(self, top, monkeypatch, kind, files):
        def rename(path, to, rename=Path.rename):
            if kind == "mount" and path == self.data:
                raise OSError(errno.EBUSY, "Device or resource busy")
            if path.name == self.stuck:
                raise OSError(errno.EIO, "Input/output error")
            return rename(path, to)

        setup.create(top, {}, [{"host": "a", "data": "a"}])
        self.top, self.data, self.disk = top, top / "a", top / ("disk" if kind == "link" else "a")
        self.said, self.stuck = [], None
        self.disk.mkdir()
        if kind == "link":
            self.data.symlink_to(self.disk)
        for name in files:
            (self.disk / name).parent.mkdir(parents=True, exist_ok=True)
            (self.disk / name).touch()
        monkeypatch.setattr(Path, "rename", rename)
        monkeypatch.setattr(Local, "_spawn", lambda *_: None)

    def start(self):
        (local := Local(self.top)).start_new(local.cluster.nodes, self.said.append)


def files_in(folder):
    return {str(it.relative_to(folder)) for it in folder.rglob("*") if it.is_file()}


@pytest.mark.parametrize("files", [set(), FOREIGN])
@pytest.mark.parametrize("kind", ["link", "mount"])
def test_an_unused_disk_stays_as_it_is(tmp_path, monkeypatch, kind, files):
    (site := Site(tmp_path, monkeypatch, kind, files)).start()
    assert site.data.samefile(site.disk) and files_in(site.disk) == files
    assert not list(tmp_path.rglob("*.replaced-*")) and not site.said


@pytest.mark.parametrize("kind", ["link", "mount"])
def test_a_forerunners_files_are_set_aside_on_their_own_disk(tmp_path, monkeypatch, kind):
    site = Site(tmp_path, monkeypatch, kind, OLD | FOREIGN)
    for _ in range(2):
        site.start()
    [aside] = site.data.glob("a.replaced-*")
    assert files_in(site.disk) == FOREIGN | {f"{aside.name}/{name}" for name in OLD}
    assert str(aside) in site.said[0]


def test_a_plain_folder_is_set_aside_whole(tmp_path, monkeypatch):
    (site := Site(tmp_path, monkeypatch, "plain", OLD)).start()
    assert not site.data.exists() and files_in(next(tmp_path.glob("a.replaced-*"))) == OLD


def test_so_is_a_link_to_a_disk_that_has_failed(tmp_path, monkeypatch):
    (site := Site(tmp_path, monkeypatch, "link", OLD)).stuck = "journal"
    site.start()
    assert not site.data.exists() and next(tmp_path.glob("a.replaced-*")).samefile(site.disk)
    assert "Input/output error" in site.said[0] and f"the disk of {tmp_path}" in site.said[0]


@pytest.mark.parametrize("stuck", ["high-water", "journal", "repair"])
def test_a_mounted_disk_stays_its_forerunners_until_all_has_been_set_aside(tmp_path, monkeypatch, stuck):
    (site := Site(tmp_path, monkeypatch, "mount", OLD)).stuck = stuck
    with pytest.raises(Unavailable, match="Input/output error"):
        site.start()
    assert MARK in files_in(site.disk)
    site.stuck = None
    site.start()
    assert not files_in(site.disk) & OLD and len(files_in(site.disk)) == len(OLD)
