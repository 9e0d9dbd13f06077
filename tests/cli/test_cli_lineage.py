"""`show --lineage`."""

import json

from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main


def test_show_gives_the_lineage_and_keeps_text_as_text(tmp_path, monkeypatch):
    def run(*arguments):
        result = CliRunner().invoke(main, arguments, env={"HEDGEROW_STORE": "corpus"}, color=True)
        assert result.exit_code == 0, result.output
        return result.stdout

    monkeypatch.chdir(tmp_path)
    (tmp_path / "ro\x1b[2Jws.csv").write_text("id,text\na,hello\n")
    (tmp_path / "lineage_model.py").write_text("def run(rows):\n    return {'id': rows['id'], 'k': [1]}\n")
    run("import", "ro\x1b[2Jws.csv", "--into", "main")
    run(
        "enrich", "main", "--producer", "p", "--keys", "k", "--fn", "lineage_model:run", "-m", "a\n  filter b"
    )
    run("pin", "main", "v1", "--where", "text != '\x1b[0m'")

    assert "lineage" not in run("show", "v1")
    assert run("show", "v1", "--lineage").partition("\nlineage\n")[2].splitlines() == [
        r'  import    "ro\u001b[2Jws.csv"',
        "  producer  p",
        "    keys      k",
        "    inputs    text",
        "    function  lineage_model:run",
        r'    message   "a\n  filter b"',
        r"  filter    text != '\x1b[0m'",
    ]
    shown = json.loads(run("show", "v1", "--lineage", "--json"))["lineage"]
    assert shown == hedgerow.connect("corpus").snapshot("v1").lineage()
    run("copy", "v1", "--to", "other")
    assert "It is incomplete" in run("show", "v1", "--lineage", "--store", "other")
