"""How the command ends."""

from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main
from hedgerow.cli.ui.server import Server


def test_ctrl_c_is_no_failure(tmp_path, monkeypatch):
    def interrupt(_):
        raise KeyboardInterrupt

    monkeypatch.setattr(Server, "service_actions", interrupt)
    hedgerow.connect(tmp_path).create_branch("main")
    ended = CliRunner().invoke(main, ["ui", "--store", str(tmp_path)])
    assert (ended.exit_code, ended.stderr) == (0, "")
