"""The examples of the README and the docs run, and their links lead somewhere.

What a page takes for granted is set up by the page of the same name in `before/`.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from doc_examples import examples

from hedgerow.cluster import local

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
OTHER_PAGES = [ROOT / "CHANGELOG.md", ROOT / "ERRATA.md", *ROOT.glob("[a-z]*/README.md")]
RUNNABLE = [page for page in PAGES if examples(page) and page.name != "benchmarks.md"]


@pytest.mark.parametrize("page", RUNNABLE, ids=lambda page: page.stem)
def test_the_examples_run(page, tmp_path):
    if any("import" in example.code and "torch" in example.code for example in examples(page)):
        pytest.importorskip("torch")
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HEDGEROW_")}
    environment["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{environment['PATH']}"
    command = [sys.executable, HERE / "doc_examples.py", *HERE.glob(f"before/{page.name}"), page]
    try:
        subprocess.run(command, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, check=True)
    finally:
        for description in tmp_path.rglob("cluster.json"):
            local.down(description.parent)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES + OTHER_PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors(target), f"{path}#{anchor}"


def test_the_readme_lists_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"({page.relative_to(ROOT)})" not in readme] == []


def test_the_contributors_pages_name_files_that_exist():
    text = "".join(
        (ROOT / page).read_text() for page in ("docs/internals/contributing.md", "tests/README.md")
    )
    paths = re.findall(r"`([\w/]+/(?:\w+\.py)?)`", text)
    assert len(paths) > 30
    assert [
        p for p in paths if not (ROOT / p).exists() and not (ROOT / "src" / "hedgerow" / p).exists()
    ] == []
