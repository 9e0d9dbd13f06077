"""An empty secret would be matched by a request that has none."""

import pytest

from hedgerow.cluster.settings import secrets
from hedgerow.errors import InvalidInput


@pytest.mark.parametrize("name", ["admin.token", "peer.secret"])
@pytest.mark.parametrize("text", ["", "\n", " \t\r\n"])
def test_an_empty_secret_is_refused_by_name(tmp_path, name, text):
    secrets.create(tmp_path, [])
    (tmp_path / name).write_text(text)

    with pytest.raises(InvalidInput, match=f"{name} is empty"):
        secrets.Secrets(tmp_path)
