"""`hedgerow ui`, in Chromium and over plain HTTP."""

import io
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import soundfile
from click.testing import CliRunner
from playwright.sync_api import expect

from hedgerow import Review, cli
from hedgerow.cli.ui import pages
from hedgerow.cli.ui.pages import Query

RATE = 8000
MARKUP = """"'></td><img src=x onerror=alert(1)><script>alert(1)</script>{{7*7}}&amp;#?%41+"""


def sound(seconds, kind="WAV", coding=None):
    """Silent in its first half."""
    samples = np.sin(np.arange(int(seconds * RATE)) / 3) * 0.8
    samples[: len(samples) // 2] = 0
    soundfile.write(file := io.BytesIO(), samples, RATE, format=kind, subtype=coding)
    return file.getvalue()


def get(address, data=None, **query):
    try:
        answer = build_opener(ProxyHandler({})).open(f"{address}?{urlencode(query)}", data)
    except HTTPError as error:
        answer = error
    with answer:
        return answer.status, answer.read()


def table(page, name):
    rows = page.locator(f"#{name} tbody tr")
    rows.first.wait_for()
    page.wait_for_load_state()
    return rows.evaluate_all("rows => rows.map(row => [...row.cells].map(cell => cell.innerText.trim()))")


def test_a_reader_finds_a_branch_filters_it_and_turns_the_pages_of_one_commit(store, n, url, page):
    main = store.create_branch(n.main)
    main.import_rows({"id": [f"s{i:03}" for i in range(100)], "n": range(100)})
    page.goto(url)
    page.get_by_label("Part of a name").fill(n.prefix)
    page.get_by_role("button").first.click()
    page.get_by_role("link", name=n.main).click()
    assert len(table(page, "samples")) == 25

    page.get_by_label("Filter").fill("m >= 70")
    page.get_by_role("button").first.click()
    expect(page.get_by_role("alert")).to_contain_text("'m'")
    page.get_by_label("Filter").fill("n >= 70")
    page.get_by_role("button").first.click()
    first = table(page, "samples")
    main.remove(["s070", "s099"])
    page.get_by_role("link", name="Next").click()
    expect(page.get_by_text("26 to 30")).to_be_visible()
    assert sorted(first + table(page, "samples")) == [["", f"s{i:03}", str(i)] for i in range(70, 100)]
    expect(page.get_by_role("link", name="Next")).to_have_count(0)


def test_each_clip_plays_its_own_audio_and_shows_its_waveform(store, n, url, page):
    clips = {kind: sound(2, kind) for kind in ("WAV", "FLAC", "OGG", "MP3", "NIST", "AIFF")}
    clips |= {coding: sound(2, "WAV", coding) for coding in ("DOUBLE", "IMA_ADPCM", "GSM610")}
    clips |= {"part": sound(10), "junk": b"not audio", "none": None}
    store.create_branch(n.main).import_rows(
        {
            "id": list(clips),
            "payload": list(clips.values()),
            "payload_start": [4.0 if id == "part" else None for id in clips],
            "duration": [2.0] * len(clips),
        }
    )
    page.goto(f"{url}samples?{urlencode({'ref': n.main})}")
    rows = {id: page.locator("tr", has=page.get_by_role("link", name=id, exact=True)) for id in clips}
    expect(rows.pop("junk")).to_contain_text("9 bytes: its audio cannot be decoded")
    expect(rows.pop("none")).to_contain_text("no payload")
    for id, row in rows.items():
        audio = row.locator("audio").element_handle()
        assert page.wait_for_function("it => it.duration", arg=audio).json_value() == pytest.approx(
            2, abs=0.2
        ), id
        page.wait_for_function("it => !!it.onclick", arg=row.locator("canvas").element_handle())
        quiet, loud = row.locator("canvas").evaluate(
            "it => [0.25, 0.75].map(at => it.getContext('2d').getImageData(at * it.width, 0, 1, it.height)"
            ".data.filter((value, index) => value && index % 4 == 3).length / it.height)"
        )
        assert quiet < 0.1 and loud > 0.8, id
    rows["part"].locator("canvas").click()
    page.wait_for_function("it => it.currentTime > 1.1", arg=audio)


def test_a_clip_that_cannot_be_drawn_still_plays(store, n, url, page):
    """Decoded whole, an hour of stereo takes over a gigabyte."""
    soundfile.write(file := io.BytesIO(), np.zeros(3600 * RATE, np.int16), RATE, format="FLAC")
    store.create_branch(n.main).import_rows({"id": ["long"], "payload": [file.getvalue()]})
    page.goto(f"{url}samples?{urlencode({'ref': n.main})}")
    expect(page.locator(".clip")).to_contain_text("too long to draw")
    assert page.locator("audio").evaluate("it => it.duration") == 3600


def test_a_review_reads_only_the_values_that_it_shows(store, n, monkeypatch):
    store.create_branch(n.main)
    store.create_branch(n.new).import_rows({"id": [str(i) for i in range(3000)]})
    asked, read = [], Review._get
    monkeypatch.setattr(Review, "_get", lambda *args: asked.extend(args[-1]) or read(*args))
    content = pages.review(store, Query({"ref": [n.new], "into": [n.main]}))
    assert content["has_more"] and len(asked) == len(content["changes"]) == 200


def test_a_busy_port_is_named(address, url):
    port = str(urlsplit(url).port)
    result = CliRunner().invoke(
        cli.main, ["ui", "--port", port, "--store", address[0]], env={"HEDGEROW_TOKEN": address[1]}
    )
    assert result.exit_code and f"port {port}" in result.output


def test_keys_log_history_and_review_agree_with_what_was_done(store, n, url, page):
    main = store.create_branch(n.main)
    main.import_rows({"id": ["a", "b"], "text": ["helo", "world"]}, message="the corpus")
    store.enrich(n.main, "len", ["n"], lambda rows: {"id": rows["id"], "n": pc.utf8_length(rows["text"])})
    fixes = store.create_branch(n.fixes, n.main)
    fixes.import_rows({"id": ["a", "b", "c"], "text": ["hello", "word", "new"]}, replace=True)
    main.import_rows({"id": ["b"], "text": ["whirled"]}, replace=True)
    before = store.snapshot(n.main).id, store.snapshot(n.fixes).id

    page.goto(f"{url}keys?{urlencode({'ref': n.fixes})}")
    expect(page.locator("#keys td")).to_have_text(["len/n", "", "2", "1", "2"])
    page.get_by_role("link", name="Log").click()
    assert table(page, "log")[-2][-2:] == ["2 added, 0 unchanged", "the corpus"]
    page.get_by_role("link", name="Review").click()
    page.get_by_label("merged into").fill(n.main)
    page.get_by_role("button").first.click()
    (conflict,) = table(page, "conflicts")
    assert conflict[0] == "b" and "whirled" in str(conflict) and "word" in str(conflict)
    assert sorted(table(page, "changes")) == [
        ["added", "c", "text", "", '"new"'],
        ["changed", "a", "text", '"helo"', '"hello"'],
    ]
    page.get_by_role("link", name="a", exact=True).click()
    assert sorted(row[:2] for row in table(page, "history")) == [
        ["len/n = 4", "current, stale"],
        ["row", "current"],
        ["row", "superseded"],
    ]
    assert (store.snapshot(n.main).id, store.snapshot(n.fixes).id) == before


def test_stored_text_stays_text(store, n, url, page):
    column = MARKUP.replace("/", "")
    store.create_branch(n.main).import_rows({"id": [MARKUP + "2"], column: ["other"]})
    store.create_branch(n.new).import_rows(
        {"id": [MARKUP, MARKUP + "2"], column: [MARKUP] * 2}, message=MARKUP
    )
    for name in "samples", "log", "review", "sample":
        page.goto(f"{url}{name}?{urlencode({'ref': n.new, 'into': n.main, 'id': MARKUP})}")
        if name == "sample":
            assert MARKUP in table(page, "history")[0]
        expect(page.get_by_text(MARKUP, exact=True).first).to_be_visible()
        expect(page.locator("main img, main script")).to_have_count(0)
    for query in {"ref": MARKUP}, {"ref": n.new, "where": MARKUP}, {"ref": n.new}:
        page.goto(f"{url}samples?{urlencode(query)}")
        expect(page.locator("main img, main script")).to_have_count(0)
    page.get_by_role("link", name=MARKUP, exact=True).click()
    expect(page.get_by_role("heading", name=MARKUP, exact=True)).to_be_visible()


def test_the_cluster_shows_its_machines(store, n, url, page):
    page.goto(f"{url}cluster")
    if not store.session.is_remote:
        return expect(page.get_by_text("This store is a folder")).to_be_visible()
    assert [row[0] for row in table(page, "machines")] == ["node1", "node2", "node3"]
    expect(page.get_by_text("The cluster can take 1 more failure.")).to_be_visible()


def test_ticked_clips_are_downloaded_as_ids_that_remove_takes(store, address, n, url, page, tmp_path):
    odd = [MARKUP, "a\r\nb ", "é\u202e"]
    ids = [*odd, *(f"s{i:02}" for i in range(40))]
    store.create_branch(n.main).import_rows({"id": ids, "is_odd": [each in odd for each in ids]})
    page.goto(f"{url}samples?{urlencode({'ref': n.main, 'where': 'is_odd == True'})}")
    expect(page.get_by_role("button", name="Download ids")).to_be_disabled()
    for box in page.locator(".tick").all():
        box.check()
    page.goto(f"{url}samples?{urlencode({'ref': n.main, 'start': 25})}")
    page.get_by_label("Tick s30").check()
    page.get_by_label("Tick s31").check()
    page.reload()
    page.get_by_label("Tick s31").uncheck()
    expect(page.locator("#ticks")).to_contain_text("4 ticked")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download ids").click()
    download.value.save_as(path := tmp_path / "ids.json")
    assert store.snapshot(n.main).count() == len(ids)
    arguments = ["remove", "--ids-file", str(path), "--from", n.main, "--store", address[0]]
    assert CliRunner().invoke(cli.main, arguments, env={"HEDGEROW_TOKEN": address[1]}).exit_code == 0
    assert set(ids) - set(store.snapshot(n.main).head(99)["id"].to_pylist()) == {*odd, "s30"}
    page.get_by_role("button", name="Clear").click()
    expect(page.get_by_label("Tick s30")).not_to_be_checked()


def test_a_notebook_plays_whole_clips_and_no_recording_in_the_place_of_its_part(store, n, page):
    clips = {"a": sound(1), "b": sound(2, "FLAC"), "c": sound(10)}
    store.create_branch(n.main).import_rows(
        {"id": list(clips), "payload": list(clips.values()), "payload_start": [None, None, 4.0]}
    )
    page.set_content(store.snapshot(n.main)._repr_html_())
    players = page.locator("audio").element_handles()
    assert [page.wait_for_function("it => it.duration", arg=each).json_value() for each in players] == [1, 2]


def test_nothing_is_served_without_the_secret_and_the_token_never_is(store, address, n, url):
    store.create_branch(n.main).import_rows({"id": ["a"], "when": pa.array([2**62], pa.timestamp("us"))})
    origin, secret, _ = url.rsplit("/", 2)
    assert origin.startswith("http://127.0.0.1:") and len(secret) >= 32
    for root in "", f"/{secret[:-1]}", f"/{secret}x":
        assert [get(f"{origin}{root}/{name}")[0] for name in ("", "refs", "page.js")] == [403] * 3
    assert get(url, b"")[0] == 501
    assert get(url + "../server.py")[0] == 404
    assert get(url + "samples", ref=n.main, start=-1)[0] == 400
    assert get(url + "samples", ref=n.absent)[0] == 404
    for name in "refs", "samples", "sample", "history", "keys", "log", "review", "machines", "page.js":
        status, body = get(url + name, ref=n.main, at=n.main, id="a")
        assert status == 200 and (address[1] or secret).encode() not in body
