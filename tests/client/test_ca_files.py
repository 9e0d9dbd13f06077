"""A connection's CA file is found from any folder, and a pickle's on any machine."""

import contextlib
import os
import pickle
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.settings import setup

LOAD = "import hedgerow, multiprocessing, os, pickle, sys; pin = pickle.load(sys.stdin.buffer)\n"
CONNECT = "hedgerow.connect(pin.session.target, ca_file='ca.pem'); os.chdir('/')\n"
IN_A_CHILD = "print(multiprocessing.get_context('spawn').Pool(1).apply(hedgerow.Snapshot.count, [pin]))"


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    """The URL of a node with TLS, its token, and the folder of its CA file."""
    folder = tmp_path_factory.mktemp("secure")
    (port,) = setup.reserve(folder, 1)
    setup.create(
        folder,
        {"cores": 1, "tls": True},
        [{"name": "a", "host": "127.0.0.1", "port": port, "data": "a"}],
        None,
    )
    try:
        info = local.up(folder)
        store = hedgerow.connect(info["url"], info["token"], ca_file=folder / "secrets/ca.pem")
        store.create_branch("main").import_rows({"id": ["a"]})
        yield info["url"], info["token"], folder / "secrets"
    finally:
        local.down(folder)


def test_a_relative_one_outlives_a_change_of_folder(secure, monkeypatch):
    url, token, folder = secure
    monkeypatch.chdir(folder)
    store = hedgerow.connect(url, token, ca_file="ca.pem")
    monkeypatch.chdir("/")
    assert store.snapshot("main").count() == 1


@pytest.mark.parametrize(
    ("program", "by_variable"),
    [("print(pin.count())", True), (CONNECT + "print(pin.count())", False), (CONNECT + IN_A_CHILD, False)],
    ids=["variable", "connected", "child"],
)
def test_a_pickle_whose_file_is_absent_takes_the_programs(secure, tmp_path, program, by_variable):
    url, token, folder = secure
    makers = Path(shutil.copy(folder / "ca.pem", tmp_path))
    saved = pickle.dumps(hedgerow.connect(url, token, ca_file=makers).snapshot("main"))
    makers.unlink()
    given = {"HEDGEROW_TOKEN": token, "HEDGEROW_CA": str(folder / "ca.pem") * by_variable}
    done = subprocess.run(
        [sys.executable, "-c", LOAD + program],
        input=saved,
        cwd=folder,
        env=os.environ | given,
        capture_output=True,
    )
    assert done.stdout == b"1\n", done.stderr


@pytest.mark.parametrize("name", ["ca.pem", "./certs/ca.pem"])
def test_a_pickles_relative_one_is_found_in_another_jobs_folder(secure, tmp_path, monkeypatch, name):
    url, token, folder = secure
    (makers := tmp_path / "one" / name).parent.mkdir(parents=True)
    shutil.copy(folder / "ca.pem", makers)
    with contextlib.chdir(tmp_path / "one"):
        saved = pickle.dumps(hedgerow.connect(url, token, ca_file=name).snapshot("main"))
    monkeypatch.setenv("HEDGEROW_TOKEN", token)
    done = subprocess.run(
        [sys.executable, "-c", LOAD + "print(pin.count()); os.chdir('/')\n" + IN_A_CHILD],
        input=saved,
        cwd=(tmp_path / "one").rename(tmp_path / "two"),
        capture_output=True,
    )
    assert done.stdout == b"1\n1\n", done.stderr


def test_one_that_is_named_and_absent_is_never_replaced(secure, monkeypatch):
    url, token, folder = secure
    monkeypatch.setenv("HEDGEROW_CA", str(folder / "ca.pem"))
    assert hedgerow.connect(url, token).branches()
    with pytest.raises(hedgerow.InvalidInput, match=r"absent\.pem cannot be read"):
        hedgerow.connect(url, token, ca_file="absent.pem").branches()
