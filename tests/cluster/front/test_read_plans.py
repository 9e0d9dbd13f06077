"""Clients read clips from their holders, and get the right bytes whatever becomes of those."""

import asyncio
import json
import os
import random
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.batching import mixture as batching_mixture
from hedgerow.client.batching.mixture import Lookahead, Mixture
from hedgerow.client.http import holders, remote
from hedgerow.client.http.nodes import Node
from hedgerow.client.http.range_connection import RangeConnection
from hedgerow.cluster import local
from hedgerow.cluster.front.ranges import Seals
from hedgerow.errors import Unauthorized
from hedgerow.format.payloads import LARGE_BYTES
from hedgerow.service import messages
from hedgerow.service.audio import PLAN, planned_bytes
from hedgerow.service.tokens import CreateToken, GetTokenRevision, RevokeToken, digest_of

NAME = bytes(range(24))


def test_a_seal_opens_only_its_own_range_for_its_own_token_and_for_a_while():
    seals = Seals("secret")
    grant = seals.grant("ada", NAME, 100, 50, until=1000)
    assert seals.opened("ada", grant, 100, 50, 1000) == seals.opened("ada", grant, 149, 1, 0) == NAME.hex()
    changed = [grant[:at] + bytes([grant[at] ^ 1]) + grant[at + 1 :] for at in range(len(grant))]
    for asked in [
        ("ada", grant, 99, 2, 0),
        ("ada", grant, 100, 51, 0),
        ("ada", grant, 100, 0, 0),
        ("ada", grant, 100, 50, 1001),
        ("bob", grant, 100, 50, 0),
        ("ada", Seals("another").grant("ada", NAME, 100, 50, 1000), 100, 50, 0),
        *(("ada", each, 110, 10, 0) for each in changed),
    ]:
        with pytest.raises(Unauthorized):
            seals.opened(*asked)


def clips(first, sizes):
    payloads = [
        None if size is None else random.Random(first + at).randbytes(size) for at, size in enumerate(sizes)
    ]
    return pa.table(
        {"id": [f"{first + at:05}" for at in range(len(sizes))], "payload": pa.array(payloads, "binary")}
    )


class Lab:
    """Five nodes with TLS. They have full and short parts, whole copies, and payloads of no, one and two chunks."""

    def __init__(self, folder):
        self.folder = folder
        self.cluster = local.up(folder, 5, cores=1, host="127.0.0.1")
        self.store = self.connect(self.cluster["token"])
        sizes = random.Random(1).choices([None, 0, 900, 9_000, 130_000, 400_000], k=200)
        tables = [
            clips(0, sizes),
            clips(1000, [5 << 20, 300_000]),
            clips(2000, [20_000]),
            clips(3000, [50_000]),
        ]
        for table in tables:
            self.store.create_branch("main", exist_ok=True).import_rows(table)
        self.rows, self.pin = pa.concat_tables(tables), self.store.pin("main", "run")

    def connect(self, token, url=None):
        return hedgerow.connect(url or self.cluster["url"], token, ca_file=self.cluster["ca_file"])

    def read(self, pin=None):
        pin, order = pin or self.pin, random.Random(2).sample(range(len(self.rows)), 150)
        assert pin.scan().read_all().equals(self.rows)
        assert pin.take(order).equals(self.rows.take(order))
        assert pin.get(self.rows["id"][::-1]).equals(self.rows[::-1])

    def await_all(self):
        nodes, deadline = self.store.session._transport()._nodes, time.monotonic() + 60
        while any(it.is_down for it in nodes.all.values()):
            assert time.monotonic() < deadline
            self.store.branches()
            time.sleep(0.1)

    @contextmanager
    def signalled(self, number, *indexes):
        nodes = [self.cluster["nodes"][at] for at in indexes]
        for node in nodes:
            os.killpg(node["pid"], number)
        try:
            yield
        finally:
            for node in nodes:
                if number == signal.SIGSTOP:
                    os.killpg(node["pid"], signal.SIGCONT)
                else:
                    psutil.wait_procs(
                        [psutil.Process(node["pid"])] if psutil.pid_exists(node["pid"]) else [], 5
                    )
                    local.start(self.folder, node["name"])
            self.cluster = json.loads((self.folder / "cluster.json").read_text())


@pytest.fixture(scope="module")
def shared_lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("plans")
    try:
        yield Lab(folder)
    finally:
        local.down(folder)


@pytest.fixture
def lab(shared_lab):
    shared_lab.await_all()
    return shared_lab


@pytest.fixture
def plans(monkeypatch):
    """How many read plans were carried out, and how many were left to a front."""
    counts, filled = Counter(), holders.PlanReader.filled

    def counted(*given):
        table = filled(*given)
        counts["left" if table is None else "done"] += 1
        return table

    monkeypatch.setattr(holders.PlanReader, "filled", counted)
    return counts


def test_every_kind_of_payload_comes_from_its_holders(lab, plans):
    lab.read()
    assert plans["done"] >= 3 and not plans["left"]


@pytest.mark.parametrize("do_plans_fail", [False, True])
@pytest.mark.parametrize("is_mixed", [False, True])
def test_batches_that_are_planned_ahead_are_those_read_alone(lab, monkeypatch, is_mixed, do_plans_fail):
    mixture = Mixture([(lab.pin, 1), (lab.store.snapshot("main"), 2)] if is_mixed else lab.pin)
    schema, takes, post = mixture.schema(None), [], remote.Remote._post
    batches = [
        np.random.default_rng(seed).integers(len(lab.rows) * (1 + is_mixed), size=20) for seed in range(14)
    ]
    monkeypatch.setattr(remote.Remote, "_post", lambda *given: takes.append(given[1]) or post(*given))
    if do_plans_fail:
        monkeypatch.setattr(holders.PlanReader, "filled", lambda *_: None)
    reads = list(Lookahead(mixture, schema).reads(batches))
    for batch, (rows, read) in zip(batches, reads, strict=True):
        assert rows is batch and read().equals(lab.rows.take(batch % len(lab.rows)))
    assert do_plans_fail or len(takes) <= 5 * (1 + is_mixed)


@pytest.mark.parametrize("most_bytes", [0, 7 << 20, 1 << 30])
def test_a_few_batches_fetch_their_clips_together(lab, monkeypatch, most_bytes):
    mixture, fetched, filled = Mixture(lab.pin), [], holders.PlanReader.filled
    batches = [np.random.default_rng(seed).integers(200, size=20) for seed in range(5)]

    def noted(reader, planned, *given):
        table = filled(reader, planned, *given)
        sizes = [len(each or b"") for each in table["payload"].to_pylist()]
        assert planned_bytes(planned).tolist() == [size * (size >= LARGE_BYTES) for size in sizes]
        fetched.append(len(table) // 20)
        return table

    monkeypatch.setattr(holders.PlanReader, "filled", noted)
    monkeypatch.setattr(batching_mixture, "_BYTES_A_HOLDER", most_bytes)
    monkeypatch.setattr(batching_mixture, "_MOST_BUNCH_BYTES", most_bytes)
    for rows, read in Lookahead(mixture, mixture.schema(None)).reads(batches):
        assert read().equals(lab.rows.take(rows))
    assert sum(fetched) == 5 and len(fetched) in {0: [5], 7 << 20: [3, 4], 1 << 30: [2]}[most_bytes]


def test_one_clip_and_a_client_of_one_node_go_through_a_front(lab, plans):
    assert lab.pin.get(["01000"]).equals(clips(1000, [5 << 20]))
    lab.read(lab.connect(lab.cluster["token"], lab.cluster["nodes"][0]["url"]).snapshot("run"))
    assert not plans


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_living_holders_decode_for_two_that_are_gone(lab, plans, number):
    with lab.signalled(number, 1, 3):
        lab.read()
        lab.read()
    assert plans["done"] >= 3


def test_holders_that_cannot_be_reached_are_not_tried_for_each_batch(lab, plans, monkeypatch):
    nodes, dials = lab.store.session._transport()._nodes, []

    async def refuse(connection, *_):
        dials.append(connection)
        raise ConnectionRefusedError

    monkeypatch.setattr(RangeConnection, "read", refuse)
    with monkeypatch.context() as patch:
        patch.setattr(nodes, "_start_check", lambda node: None)
        lab.read()
        before = len(dials)
        for _ in range(5):
            lab.read()
    assert 0 < before == len(dials) and not plans["done"]


def test_a_wrong_byte_on_a_holders_disk_is_read_around(lab, plans, n):
    branch = lab.store.create_branch(n.damaged)
    branch.import_rows(rows := clips(5000 * len(lab.store.branches()), [100_000] * 20))
    for node in lab.cluster["nodes"]:
        for path in Path(node["data"], "objects").rglob("*"):
            if path.is_file() and (at := path.read_bytes().find(rows["payload"][3].as_py()[:64])) >= 0:
                with open(path, "r+b") as file:
                    file.seek(at)
                    file.write(b"rot")
    assert lab.store.snapshot(n.damaged).scan().read_all().equals(rows)
    assert plans["left"] == 1


def test_a_plan_is_worth_nothing_to_another_token_or_to_a_revoked_one(lab):
    name, secret = f"reader-{os.urandom(4).hex()}", os.urandom(16).hex()
    lab.store.session.call(CreateToken(name, 0, digest_of(secret), "read"))
    way = lab.connect(secret).session._transport()
    assert isinstance(way, remote.Remote)
    request = messages.Take(lab.pin.id, ["id", "payload"], takes_plan=True)
    _, planned = way._post(request, pa.table({"position": range(100)}), time.monotonic() + 60)
    assert PLAN in planned.column_names

    def read(token):
        return holders.reader_of(way._nodes).filled(planned, token, time.monotonic() + 60)

    assert read(secret).equals(lab.rows[:100])
    assert read(lab.cluster["token"]) is None
    lab.store.session.call(RevokeToken(name, lab.store.session.call(GetTokenRevision(name))))
    time.sleep(2.1)  # What the manual allows a revocation.
    assert read(secret) is None


def test_a_holders_name_is_checked(lab):
    nodes = lab.store.session._transport()._nodes
    port = next(iter(nodes.all))[1]

    def ask(host):
        return asyncio.run(
            RangeConnection(Node((host, port), nodes)).read(
                lab.cluster["token"], b"", [], time.monotonic() + 60
            )
        )

    assert ask("127.0.0.1") == []
    with pytest.raises(ssl.SSLCertVerificationError):
        ask("127.1")  # The same address, by a name that the certificate lacks.


def test_readers_go_on_while_fragments_move_to_new_holders(tmp_path, plans):
    try:
        lab = Lab(tmp_path)
        for words in ["add", tmp_path, "--nodes", "1"], ["retire", tmp_path, "node2", "--yes"]:
            with subprocess.Popen([sys.executable, "-m", "hedgerow", "cluster", *words]) as command:
                while command.poll() is None:
                    lab.read()
                    time.sleep(0.1)
            assert command.returncode == 0
        lab.await_all()
        plans.clear()
        lab.read()
        assert plans["done"] >= 3 and not plans["left"]
    finally:
        local.down(tmp_path)
