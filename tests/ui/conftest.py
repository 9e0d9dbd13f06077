import os
import shutil
import signal
import subprocess
import sys

import pytest

OFFLINE = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture
def url(address, store):
    target, token = address
    command = [sys.executable, "-m", "hedgerow", "ui", "--store", target]
    environment = os.environ | {"HEDGEROW_TOKEN": token or ""}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.send_signal(signal.SIGTERM)
        assert process.stderr.read() == ""


@pytest.fixture
def page(url):
    """It is not shared between tests, since Playwright keeps an event loop running in this thread."""
    if not (chromium := shutil.which("chromium")):
        pytest.skip("needs Chromium")
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=60_000)
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=chromium, args=OFFLINE) as browser,
    ):
        page, requests, errors = browser.new_page(viewport={"width": 1400, "height": 900}), [], []
        page.set_default_timeout(60_000)
        page.on("request", lambda request: requests.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert not errors
    assert [each for each in requests if not each.startswith((url, "blob:", "data:"))] == []
