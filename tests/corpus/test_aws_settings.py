"""Where a bucket's settings come from. These tests only read settings, and open no connection."""

import os

import pytest

from hedgerow.client.links import sources

KEYS = "aws_access_key_id = id\naws_secret_access_key = key\n"
OWN, OTHER = "http://127.0.0.1:1", "http://127.0.0.1:2"


@pytest.fixture
def settings(tmp_path, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / ".aws").mkdir()

    def read(config, credentials=f"[default]\n{KEYS}[lab]\n{KEYS}", **variables):
        (tmp_path / ".aws/config").write_text(config)
        (tmp_path / ".aws/credentials").write_text(credentials)
        for name, value in variables.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        return sources.current_settings()

    return read


@pytest.mark.parametrize(
    ("section", "variables"),
    [
        ("default", {}),
        ("profile default", {}),
        ("profile lab", {"PROFILE": "lab"}),
        ('profile  "lab"', {"DEFAULT_PROFILE": "lab"}),
    ],
)
@pytest.mark.parametrize(
    "endpoint",
    [
        f"endpoint_url = {OWN}\n",
        f"endpoint_url={OTHER}\ns3 =\n  max_queue_size = 9\n  endpoint_url = {OWN}\n",
        f"endpoint_url = {OTHER}\nservices = ours\n[services ours]\ns3 =\n  endpoint_url = {OWN}\n",
        f"endpoint_url = {OWN}\nservices = ours\n[services ours]\nsqs =\n  endpoint_url = {OTHER}\n",
    ],
)
def test_a_profile_gives_the_region_and_the_server(settings, section, variables, endpoint):
    config = f"\ufeff# ours\n[profile other]\nregion = far\n[{section}]\r\nregion = garage\r\n{endpoint}"
    found = settings(config, **variables)
    assert (found.url.geturl(), found.region, found.credentials) == (OWN, "garage", ["id", "key", ""])
    found = settings(config, REGION="near", ENDPOINT_URL=OTHER)
    assert (found.url.geturl(), found.region) == (OTHER, "near")


def test_the_profile_counts_beside_keys_from_the_environment_or_none(settings):
    config = f"[default]\nendpoint_url = {OWN}\n"
    found = settings(config, "", ACCESS_KEY_ID="mine", SECRET_ACCESS_KEY="hush")
    assert (found.url.geturl(), found.credentials[0]) == (OWN, "mine")
    found = settings(config, "", SKIP_SIGNATURE="true")
    assert (found.url.geturl(), found.credentials) == (OWN, [])


def test_either_file_may_hold_any_setting(settings, tmp_path):
    assert settings(f"[default]\n{KEYS}", "").credentials == ["id", "key", ""]
    found = settings(
        "[default]\nregion = far\naws_session_token = old\n", f"[default]\n{KEYS}region = near\n"
    )
    assert (found.region, found.credentials[2]) == ("near", "")
    (tmp_path / "moved").write_text("[default]\nregion = eu-west-1\nca_bundle = ~/ca.pem\n")
    found = settings("", CONFIG_FILE=str(tmp_path / "moved"))
    assert (found.url.hostname, found.ca_file) == ("s3.eu-west-1.amazonaws.com", f"{tmp_path}/ca.pem")


@pytest.mark.parametrize(
    ("config", "variables", "cause"),
    [
        ("[profile lob]\n", {"PROFILE": "lba", "SKIP_SIGNATURE": "true"}, "no such profile"),
        ("[default]\nservices = gone\n", {}, "services 'gone'"),
        ("[default]\nendpoint_url = hush:9000\n", {}, "must start with"),
        ("aws_secret_access_key = hush\n", {}, "config is not a file of AWS's"),
    ],
)
def test_settings_that_may_hide_the_server_are_refused(settings, config, variables, cause):
    with pytest.raises(OSError, match=cause) as refusal:
        settings(config, **variables)
    assert "hush" not in str(refusal.value)
