"""A bucket's server and credentials, from the environment or else from AWS's files. No address is ever asked."""

import configparser
import os
import re
from functools import cache, lru_cache
from typing import NamedTuple
from urllib.parse import SplitResult, urlsplit

_KEYS = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
_Sections = dict[str, dict[str, str]]


class Settings(NamedTuple):
    url: SplitResult
    region: str
    credentials: list[str]
    """The `_KEYS`, or none for a public bucket."""
    ca_file: str | None


def current() -> Settings:
    """Raises `OSError`."""
    get = os.environ.get
    name = get("AWS_PROFILE") or get("AWS_DEFAULT_PROFILE") or "default"
    profile = cache(lambda: _profile(name))

    def setting(key: str, *variables: str) -> str:
        return next(filter(None, map(get, variables)), "") or (profile() or {}).get(key, "")

    region = setting("region", "AWS_REGION", "AWS_DEFAULT_REGION") or "us-east-1"
    given = setting("endpoint_url", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
    if (
        not given and name != "default" and profile() is None
    ):  # It may have been meant to name another server.
        raise OSError(f"AWS_PROFILE names {name!r}, and AWS's files have no such profile")
    try:
        url = urlsplit(given or f"https://s3.{region}.amazonaws.com")
    except ValueError:
        raise OSError("AWS_ENDPOINT_URL, or the profile's endpoint_url, is no URL") from None
    if url.scheme not in ("http", "https"):
        raise OSError("AWS_ENDPOINT_URL, or the profile's endpoint_url, must start with https:// or http://")
    credentials = []
    if get("AWS_SKIP_SIGNATURE") != "true":
        credentials = [get(key.upper(), "").strip() for key in _KEYS]
        credentials = credentials if credentials[0] else list(map(setting, _KEYS))
        if not (credentials[0] and credentials[1]):
            raise OSError("there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    # The error of a malformed header would quote it.
    if re.search("[^ -~]", "".join([region, *url[1:3], *credentials[::2]])):
        raise OSError("AWS_REGION, AWS_ENDPOINT_URL or a credential has a character that is not plain ASCII")
    ca_file = setting("ca_bundle", "AWS_CA_BUNDLE") if url.scheme == "https" else ""
    return Settings(url, region, credentials, os.path.expanduser(ca_file) or None)


def _profile(name: str) -> dict[str, str] | None:
    """As in AWS's own tools, the file of credentials overrules that of settings, and S3's endpoint any other."""
    config = _sections(os.environ.get("AWS_CONFIG_FILE", "~/.aws/config"))
    secrets = _sections(os.environ.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")).get(name)
    own = config.get(f"profile {name}", config.get(name) if name == "default" else None)
    if own is None and secrets is None:
        return None
    own, secrets = own or {}, secrets or {}
    if _KEYS[0] in secrets:  # A token goes only with its own key.
        own = {key: value for key, value in own.items() if key not in _KEYS}
    found = own | secrets
    if (services := found.get("services")) and f"services {services}" not in config:
        raise OSError(f"the profile {name!r} names the services {services!r}, which AWS's config file lacks")
    for section in found, config.get(f"services {services}", {}):
        if nested := re.search(r"(?m)^endpoint_url\s*=\s*(\S+)", section.get("s3", "")):
            found["endpoint_url"] = nested[1]
    return found


def _sections(path: str) -> _Sections:
    if not os.path.exists(path := os.path.expanduser(path)):
        return {}
    try:
        with open(path, encoding="utf-8-sig") as file:
            return _parsed(file.read())
    except OSError as error:
        raise OSError(f"cannot read {path}: {error.strerror}") from None
    except (configparser.Error, ValueError):  # The parser's message could quote a secret.
        raise OSError(f"{path} is not a file of AWS's settings or credentials") from None


@lru_cache(4)
def _parsed(text: str) -> _Sections:
    (file := configparser.RawConfigParser()).read_string(text)
    return {re.sub(r"""["']""", "", " ".join(name.split())): dict(file[name]) for name in file.sections()}
