"""Runs this test's load and the audit's side by side, and has each checked by its own checks."""

import os
import secrets
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import audit.load
import audit.report
from audit.recorder import Recorder
from faults import clips, progress, report, workers
from faults.client import Client, Target
from faults.scenarios import Plan


class Loads(ThreadPoolExecutor):
    def __init__(self, target: Target, folder: Path, with_audit: bool, **load: Any) -> None:
        super().__init__()
        self._target, self._folder = target, folder
        self._audit: Future[Any] | None = None
        folder.mkdir(exist_ok=True)
        if with_audit:  # Its clients and commands find these as any user's would.
            settings = {"HEDGEROW_TOKEN": target.token, "HEDGEROW_CA": target.ca_file}
            os.environ.update({name: value for name, value in settings.items() if value})
            self._audit = self.submit(audit.load.start(target.url, folder, load["seconds"]))
        self.plan = Plan(run=secrets.token_hex(4), start=time.monotonic(), **load)
        self._own = self.submit(workers.work, target, self.plan, folder)

    def merges_go_on(self) -> bool:
        return progress.merges_go_on(self._target, self.plan.bulk_trunk, self._own.done)

    def read_back(self) -> None:
        """Adds a read of all the audio to the record."""
        with closing(Recorder(self._folder / f"read-back{time.time_ns()}.calls")) as recorder:
            clips.read_back(self.plan, Client(self._target, recorder))

    def wait(self) -> None:
        self._own.result()

    def judge(self, members: Target) -> report.Verdict:
        """The store must be idle, with every node up. `members` names those that it has now."""
        if self._audit:
            load = self._audit.result()
            load.nodes = [node.url for node in members.nodes()]
            audit.load.conclude(load)
        return judge(members, self._folder)


def judge(target: Target, folder: Path) -> report.Verdict:
    verdict = report.judge(target, folder)
    if any(folder.glob("*.events")):
        verdict.violations += audit.report.report(folder)
    return verdict
