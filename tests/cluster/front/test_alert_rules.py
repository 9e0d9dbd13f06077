"""The rules in `deploy/alerts.yml`."""

import re
import subprocess
from pathlib import Path

import pytest
from prometheus_client import generate_latest

from hedgerow.cluster.front import metrics
from hedgerow.cluster.node.status import NodeReport

ROOT = Path(__file__).parents[3]
PROMTOOL, RULES, CASES = ROOT / ".tools/promtool", ROOT / "deploy/alerts.yml", ROOT / "deploy/alerts.test.yml"


@pytest.mark.skipif(not PROMTOOL.exists(), reason="run scripts/fetch-promtool.sh")
def test_each_alert_fires_when_it_should():
    subprocess.run([PROMTOOL, "test", "rules", CASES], check=True)
    alerts = set(re.findall(r"alert: (\w+)", RULES.read_text()))
    assert alerts == set(re.findall(r'alertname="(\w+)"', CASES.read_text()))


def test_the_rules_use_only_metrics_that_a_node_has():
    home = metrics.NodeMetrics(None, None)
    home._tallies["Merge", "ok", "lab"] = metrics._Tally()
    report = NodeReport("a", "z", restarts={"front": 1}, **dict.fromkeys(metrics._GAUGES, 1))
    text = generate_latest(metrics._Families([*metrics._of_node(report), *home._of_requests()])).decode()
    assert set(re.findall(r"hedgerow_\w+", RULES.read_text())) <= set(re.findall(r"^\w+", text, re.MULTILINE))
    assert 'hedgerow_request_seconds_count{outcome="ok",request="Merge",token="lab"}' in text
